package server

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

// logBase is where a bench's log begins, and how far it starts out resolved.
const logBase = 100_000

// bench is a server with no source and no sockets, on a test's own clock.
type bench struct {
	*Server
	Stores
	t       *testing.T
	ctx     context.Context
	serving sync.WaitGroup
	// Reads of the stores wait until answer is closed.
	answer  chan struct{}
	reading atomic.Int64
}

func onBench(t *testing.T, test func(*testing.T, *bench)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		b := &bench{t: t, ctx: ctx, answer: make(chan struct{})}
		limits := changelog.Limits{MemoryBytes: 1 << 20}
		b.Server = newServer(Config{Stores: b, Limits: limits})
		b.log = changelog.New(t.TempDir(), logBase, limits)
		b.spans.whole.raise(logBase, 0)
		defer b.history.running.Wait()
		defer b.serving.Wait()
		defer cancel()
		test(t, b)
	})
}

// History has a change to the first key at every timestamp.
func (b *bench) History(ctx context.Context, keys region.Range, after, through region.Timestamp, yield func(*region.Change) error) error {
	err := b.Contents(ctx, keys, through, yield)
	for c := (region.Change{Key: keys.Start, Value: make([]byte, 1000), Timestamp: after}); err == nil && c.Timestamp < through; {
		c.Timestamp++
		err = yield(&c)
	}
	return err
}

func (b *bench) Contents(ctx context.Context, _ region.Range, _ region.Timestamp, _ func(*region.Change) error) error {
	b.reading.Add(1)
	defer b.reading.Add(-1)
	select {
	case <-b.answer:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// listener records what a subscriber is sent.
type listener struct {
	mu                 sync.Mutex
	messages, resolves []time.Time
	resolved           region.Timestamp
	lost               atomic.Uint32
}

func (b *bench) subscribe(request *quarryv1.SubscribeRequest) *listener {
	l := new(listener)
	sub, err := b.admit(b.ctx, request, "", func(_ []byte, resolved region.Timestamp) error {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.messages = append(l.messages, time.Now()); resolved != 0 {
			l.resolves, l.resolved = append(l.resolves, time.Now()), resolved
		}
		return nil
	})
	require.NoError(b.t, err)
	sub.pace.path = func() pathState { return pathState{lost: l.lost.Load()} }
	b.serving.Go(func() {
		defer b.dismiss(sub)
		_ = sub.serve(b.ctx)
	})
	return l
}

// take returns the gaps between messages, and between resolved timestamps, since the last call.
func (l *listener) take() (messages, resolves []time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	gaps := func(times *[]time.Time) (gaps []time.Duration) {
		for ; len(*times) > 1; *times = (*times)[1:] {
			gaps = append(gaps, (*times)[1].Sub((*times)[0]))
		}
		return gaps
	}
	return gaps(&l.messages), gaps(&l.resolves)
}

// tickFor resolves further every millisecond, and has the lossy lose a packet each time.
func (b *bench) tickFor(d time.Duration, lossy ...*listener) {
	for range d.Milliseconds() {
		b.spans.whole.resolved.Add(1)
		for _, l := range lossy {
			l.lost.Add(1)
		}
		time.Sleep(time.Millisecond)
	}
}

func (b *bench) crowd(n int) (last *subscriber) {
	for range n {
		var err error
		last, err = b.admit(b.ctx, &quarryv1.SubscribeRequest{After: logBase}, "", nil)
		require.NoError(b.t, err)
	}
	return last
}

func TestMessagesThinOutAsSubscribersCome(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		l := b.subscribe(&quarryv1.SubscribeRequest{After: logBase})
		for _, step := range []struct{ subscribers, millis int }{{1, 10}, {100, 10}, {400, 40}, {750, 75}, {3000, 75}} {
			b.crowd(step.subscribers - int(b.subscriberCount.Load()))
			b.tickFor(time.Second)
			gaps, _ := l.take()
			require.Equal(t, time.Duration(step.millis)*time.Millisecond, gaps[len(gaps)-1], step.subscribers)
		}
	})
}

func TestLostPacketsSlowOnlyTheirOwnSubscriberAndNotForLong(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.crowd(1000)
		lossy, other := b.subscribe(&quarryv1.SubscribeRequest{After: logBase}), b.subscribe(&quarryv1.SubscribeRequest{After: logBase})
		b.tickFor(2*time.Second, lossy)
		gaps, _ := lossy.take()
		require.Equal(t, 250*time.Millisecond, slices.Max(gaps))
		b.tickFor(11 * time.Second)
		gaps, _ = lossy.take()
		require.Equal(t, longestFlush, gaps[len(gaps)-1])
		gaps, _ = other.take()
		require.Equal(t, longestFlush, slices.Max(gaps))
	})
}

func TestOnlyTheLossesOfAFullNetworkSlowASubscriber(t *testing.T) {
	for name, test := range map[string]struct {
		lossEvery, packets uint32
		queued             time.Duration
		slowed             bool
	}{
		"rare losses":           {lossEvery: 20},
		"a queue and no loss":   {lossEvery: 1000, queued: 40 * time.Millisecond},
		"rare losses, queueing": {lossEvery: 20, queued: 5 * time.Millisecond, slowed: true},
		"frequent losses":       {lossEvery: 5, slowed: true},
		"full packets":          {lossEvery: 5, packets: 8, queued: 5 * time.Millisecond},
	} {
		var flushes uint32
		p := pacer{path: func() pathState {
			return pathState{flushes * max(test.packets, 1), flushes / test.lossEvery, test.queued}
		}}
		for ; flushes <= 100; flushes++ {
			p.adjust(1000)
		}
		require.Equal(t, test.slowed, p.wait(time.Now()) > longestFlush, name)
	}
}

func TestAQuietSubscriberHearsTwiceASecond(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.crowd(1000)
		l := b.subscribe(&quarryv1.SubscribeRequest{After: logBase})
		for second := range 30 {
			time.Sleep(time.Second)
			l.lost.Store(2 * uint32(max(second-10, 0)))
		}
		gaps, resolves := l.take()
		require.Empty(t, resolves)
		require.GreaterOrEqual(t, len(gaps), 59)
		require.LessOrEqual(t, slices.Max(gaps), feedwire.KeepAlive)
	})
}

func TestResolvedEverySpacesResolvedTimestamps(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		l := b.subscribe(&quarryv1.SubscribeRequest{After: logBase, ResolvedEveryMillis: 700})
		b.tickFor(5 * time.Second)
		_, gaps := l.take()
		require.Len(t, gaps, 7)
		require.GreaterOrEqual(t, slices.Min(gaps), 700*time.Millisecond)

		// The last advance is only put off, though no other follows it.
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, b.spans.resolved(b.spans.whole), l.resolved)
	})
}

func TestAFullServerRefusesUntilOneLeaves(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		last := b.crowd(20_000)
		_, err := b.admit(b.ctx, &quarryv1.SubscribeRequest{After: logBase}, "", nil)
		require.ErrorIs(t, err, refusal.Overloaded)
		require.True(t, refusal.Retryable(err))
		b.dismiss(last)
		b.crowd(1)
	})
}

func TestReadsOfTheStoresTakeTurnsInBoundedMemory(t *testing.T) {
	for contents, atOnce := range map[bool]int64{false: 2, true: 4} {
		t.Run(fmt.Sprint("contents ", contents), func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				var listeners []*listener
				for i := range byte(5) {
					keys := wire.RangeToProto(region.Range{Start: []byte{i}, End: []byte{i + 1}})
					listeners = append(listeners, b.subscribe(&quarryv1.SubscribeRequest{Range: keys, After: logBase - 1500, Contents: contents}))
				}
				time.Sleep(time.Second)
				require.Equal(t, atOnce, b.reading.Load())
				close(b.answer)
				time.Sleep(time.Minute)
				synctest.Wait()
				for _, l := range listeners {
					require.EqualValues(t, logBase, l.resolved)
				}
				// Each subscriber has read 1.5 MB, through a server with 1 MiB for history.
				var kept int
				for _, r := range b.history.finished {
					kept += r.size
				}
				require.Positive(t, kept)
				require.LessOrEqual(t, kept, 512<<10)
			})
		})
	}
}
