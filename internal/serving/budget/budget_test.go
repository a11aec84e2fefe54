package budget

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/refusal"
)

// The tests run on synctest's clock, where work is a sleep.

var limits = Limits{Connections: 1 << 20, OpenBytes: 1 << 40, RequestBytes: 32 << 20, AnswerBytes: 32 << 20, Stall: time.Second}

type rig struct {
	*Budget
	ctx     context.Context
	running sync.WaitGroup
}

func run(t *testing.T, limits Limits, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		r := &rig{Budget: New(limits, sleepThrough), ctx: ctx}
		r.cpuTimeOf = func(work func()) time.Duration {
			began := time.Now()
			work()
			return time.Since(began)
		}
		defer time.Sleep(time.Second) // for the workers to end their rests
		defer r.running.Wait()
		defer cancel()
		r.SetShares(0.5, 1)
		r.running.Go(func() { r.Run(ctx) })
		test(t, r)
	})
}

func (r *rig) join() context.Context {
	ctx, _ := r.Join(r.ctx)
	return ctx
}

// work does one read, and returns how long it waited.
func work(ctx context.Context, cost time.Duration) (time.Duration, error) {
	asked := time.Now()
	err := ClientOf(ctx).Do(ctx, &Job{Large: cost >= 100*time.Microsecond, Keys: int(cost.Microseconds()), Task: cost}, time.Time{})
	return time.Since(asked) - cost, err
}

func sleepThrough(round []*Job) {
	for _, job := range round {
		cost, _ := job.Task.(time.Duration)
		time.Sleep(cost)
	}
}

// flood has a new client read without pause on so many streams, and returns the work that it gets.
func (r *rig) flood(streams int, cost time.Duration) *atomic.Int64 {
	ctx, worked := r.join(), new(atomic.Int64)
	for range streams {
		r.running.Go(func() {
			for _, err := work(ctx, cost); err == nil && ctx.Err() == nil; _, err = work(ctx, cost) {
				worked.Add(int64(cost))
			}
		})
	}
	return worked
}

func TestHeavyClientsDivideTheShareEqually(t *testing.T) {
	run(t, limits, func(t *testing.T, r *rig) {
		clients := []*atomic.Int64{r.flood(1000, time.Millisecond), r.flood(2, time.Millisecond), r.flood(2, 10*time.Millisecond), r.flood(50, 200*time.Microsecond)}
		time.Sleep(4 * time.Second)
		for _, worked := range clients {
			require.InEpsilon(t, time.Second, worked.Load(), 0.15)
		}
	})
}

func TestALightClientGoesFirstThoughItAsksForMoreThanOthersGet(t *testing.T) {
	run(t, limits, func(t *testing.T, r *rig) {
		light := r.join()
		time.Sleep(time.Second)
		var floods []*atomic.Int64
		for i := range 2000 {
			floods = append(floods, r.flood(1, []time.Duration{50 * time.Microsecond, time.Millisecond}[i%2]))
		}
		for range 1000 {
			waited, err := work(light, 50*time.Microsecond)
			require.NoError(t, err)
			require.Less(t, waited, time.Millisecond)
			time.Sleep(2 * time.Millisecond)
		}
		for _, worked := range floods {
			require.Positive(t, worked.Load())
		}
	})
}

func TestAClientThatDoesNotReadStopsOnlyItself(t *testing.T) {
	run(t, limits, func(t *testing.T, r *rig) {
		ctx := r.join()
		deaf := ClientOf(ctx)
		deaf.Owe(clientAnswerBytes + 1)
		err := deaf.Do(ctx, new(Job), time.Now().Add(5*time.Second))
		require.ErrorIs(t, err, refusal.Overloaded)
		require.NoError(t, ctx.Err(), "nobody needs its memory")

		time.AfterFunc(time.Second, func() { deaf.Owe(-1) })
		r.flood(1, time.Millisecond)
		waited, err := work(ctx, time.Millisecond)
		require.NoError(t, err)
		require.InDelta(t, time.Second, waited, float64(5*time.Millisecond))
		require.EqualValues(t, 1, r.Stats().Refusals)
	})
}

func TestStalledClientsGiveUpMemoryThatOthersNeed(t *testing.T) {
	run(t, limits, func(t *testing.T, r *rig) {
		deaf, mute, good := r.join(), r.join(), r.join()
		ClientOf(deaf).Owe(limits.AnswerBytes + 1)
		waited, err := work(good, time.Microsecond)
		require.NoError(t, err)
		require.Zero(t, waited)
		_, err = work(good, time.Millisecond)
		require.NoError(t, err)
		require.Error(t, deaf.Err())

		release, err := ClientOf(mute).Admit(mute, limits.RequestBytes, time.Time{})
		require.NoError(t, err)
		context.AfterFunc(mute, release)
		_, err = ClientOf(good).Admit(good, 1<<20, time.Now().Add(limits.Stall/2))
		require.ErrorIs(t, err, refusal.Overloaded)
		_, err = ClientOf(good).Admit(good, 1<<20, time.Time{})
		require.NoError(t, err)
		require.Error(t, mute.Err())
		require.NoError(t, good.Err())
	})
}

func TestConnectionsAreCappedAndWritersKeepTheirs(t *testing.T) {
	few := limits
	few.Connections, few.OpenBytes = 100, 8<<20
	run(t, few, func(t *testing.T, r *rig) {
		open := func(all []context.Context) (count int) {
			for _, ctx := range all {
				if ctx.Err() == nil {
					count++
				}
			}
			return count
		}
		replica := r.join()
		ClientOf(replica).Exempt()
		var readers, stores []context.Context
		addStores := func(count int) {
			for range count {
				stores = append(stores, r.join())
				ClientOf(stores[len(stores)-1]).Writes()
			}
		}
		for i := range 1000 {
			readers = append(readers, r.join())
			if i%20 == 0 {
				addStores(1)
			}
		}
		require.Equal(t, []int{50, 50}, []int{open(stores), open(readers)})

		// A connection with too many calls is the one to go.
		fat := r.join()
		ClientOf(fat).Grow(few.OpenBytes)
		require.Error(t, fat.Err())
		require.Equal(t, 49, open(readers))

		addStores(1000)
		require.Equal(t, []int{75, 25}, []int{open(stores), open(readers)})
		require.NoError(t, replica.Err())
	})
}

func TestARoundThatWasDescheduledDoesNotStopItsLaneForLong(t *testing.T) {
	run(t, limits, func(t *testing.T, r *rig) {
		r.SetShares(0.5, 0.1)
		ctx := r.join()
		_, err := work(ctx, 5*time.Second)
		require.NoError(t, err)
		r.mu.Lock()
		used := ClientOf(ctx).queues[large].used
		r.mu.Unlock()
		require.Equal(t, 5*time.Second, used, "its client still goes last")
		waited, err := work(ctx, time.Millisecond)
		require.NoError(t, err)
		require.Less(t, waited, time.Second/2)
	})
}

func TestWaitingJobsOfManyClientsShareRounds(t *testing.T) {
	const clients, jobsEach = 100, 1000
	var rounds, turns int
	b := New(limits, func(round []*Job) {
		rounds++
		for i, job := range round {
			if i == 0 || job.Client != round[i-1].Client {
				turns++
			}
		}
	})
	b.SetShares(1, 1)
	var accounts []*Client
	for range clients {
		ctx, _ := b.Join(t.Context())
		accounts = append(accounts, ClientOf(ctx))
	}
	offer := func(each int) {
		var done sync.WaitGroup
		var jobs []*Job
		for i := range clients * each {
			jobs = append(jobs, &Job{Client: accounts[i%clients], Keys: 1, Done: done.Done})
		}
		rounds, turns = 0, 0
		done.Add(len(jobs))
		go b.Work(jobs)
		done.Wait()
	}
	offer(1)
	require.Less(t, rounds, clients/10)
	offer(jobsEach)
	require.Less(t, turns, clients*jobsEach/50, "a client that has fallen behind gets many answers in a write")
}

func TestWaitingJobsCountAsTheirConnectionsMemory(t *testing.T) {
	small := limits
	small.OpenBytes = 1 << 20
	run(t, small, func(t *testing.T, r *rig) {
		light, greedy := r.join(), r.join()
		add := func(count int) {
			var jobs []*Job
			for range count {
				jobs = append(jobs, &Job{Client: ClientOf(greedy), Bytes: 1 << 10, Done: func() {}})
			}
			r.Work(jobs)
			synctest.Wait()
		}
		for range 10 {
			add(900)
		}
		require.NoError(t, greedy.Err())
		add(1100)
		require.Error(t, greedy.Err())
		require.NoError(t, light.Err())
	})
}

func TestLightClientsCannotStarveOneThatHasFallenBehind(t *testing.T) {
	run(t, limits, func(t *testing.T, r *rig) {
		behind := r.flood(100, 20*time.Microsecond)
		// Each of these has credit, and together they ask for more than there is.
		for range 20_000 {
			ctx := r.join()
			r.running.Go(func() {
				time.Sleep(time.Second)
				_, _ = work(ctx, 20*time.Microsecond)
			})
		}
		time.Sleep(time.Second + 10*time.Millisecond)
		before := behind.Load()
		time.Sleep(100 * time.Millisecond)
		require.Greater(t, r.Stats().Waiting, 10_000)
		require.Greater(t, behind.Load()-before, int64(10*time.Millisecond))
	})
}

func TestCongestionSlowsAllButTheSmallReadsThatStartNoGoroutine(t *testing.T) {
	for job, slower := range map[*Job]float64{{Large: true}: congestedPrice, {Outside: time.Millisecond}: 7.4, {}: 1} {
		run(t, limits, func(t *testing.T, r *rig) {
			done := map[bool]float64{}
			for _, congested := range []bool{true, false} {
				r.YieldWhile(func() bool { return congested })
				for ctx, end := r.join(), time.Now().Add(time.Second); time.Now().Before(end); done[congested]++ {
					require.NoError(t, ClientOf(ctx).Do(ctx, &Job{Large: job.Large, Outside: job.Outside, Task: 100 * time.Microsecond}, time.Time{}))
				}
			}
			require.InEpsilon(t, slower, done[false]/done[true], 0.1)
		})
	}
}
