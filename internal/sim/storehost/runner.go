package storehost

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/server/internal/sim/reuse"
)

const (
	// itemsPerYield is how many items a long job handles before it lets the event loop have the lock.
	itemsPerYield = 32
	// pollInterval is how often await looks again.
	pollInterval = 2 * time.Millisecond
)

// errClosed is why a host that has not failed stops.
var errClosed = errors.New("the store host is closed")

// runner owns the host's lifetime, lock, goroutines and timers.
type runner struct {
	// ctx ends when the host closes or fails.
	ctx        context.Context
	fail       context.CancelCauseFunc
	goroutines *reuse.Group

	// turnstile gives the event loop priority: it holds this while it waits for mu, and yield must pass it.
	turnstile sync.Mutex
	// mu guards the state of every part. Critical sections are short, since heartbeats wait for it.
	mu sync.Mutex
	// timers holds retries and takeovers.
	timers timerQueue[func()]
	// jobs counts the goroutines that Drain waits for.
	jobs int
	// looping says that the event loop has started, and chores are what has been left to it.
	looping bool
	chores  []*chore
}

// chore is a call of each that waits for the event loop.
type chore struct {
	do          func(item int)
	next, count int
	done        chan error
}

func newRunner(ctx context.Context) *runner {
	r := &runner{}
	r.ctx, r.fail = context.WithCancelCause(context.WithoutCancel(ctx))
	r.goroutines = reuse.NewGroup(r.ctx)
	return r
}

// stop ends every goroutine. It is called without the lock.
func (r *runner) stop() {
	r.fail(errClosed)
	r.goroutines.Wait()
}

// must stops the host on an error that only a bug can cause. Carrying on would blame the metadata
// service for the simulator's mistake.
func (r *runner) must(err error) {
	if err != nil {
		r.fail(err)
	}
}

// locked takes the lock around do.
func (r *runner) locked(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
}

// lockWithPriority takes the lock ahead of any job that yields.
func (r *runner) lockWithPriority() {
	r.turnstile.Lock()
	r.mu.Lock()
	r.turnstile.Unlock()
}

// lockedInTurn is locked for each step of a long job, which must let a waiting event loop go first.
func (r *runner) lockedInTurn(do func()) {
	r.lockWithPriority()
	defer r.mu.Unlock()
	do()
}

// yield is called with the index of each item of a long job. Every so often it lets the event loop
// have the lock. A plain unlock would not, since the job would win it straight back.
func (r *runner) yield(item int) {
	if item%itemsPerYield == itemsPerYield-1 {
		r.mu.Unlock()
		r.lockWithPriority()
	}
}

// each does the items of a long job in order, and may release the lock meanwhile. It leaves many to the
// event loop: on a busy host, passing the lock to and fro would take as long as the work.
func (r *runner) each(count int, do func(item int)) {
	if count <= itemsPerStep || !r.looping {
		for i := range count {
			do(i)
			r.yield(i)
		}
		return
	}
	c := &chore{do: do, count: count, done: make(chan error)}
	r.chores = append(r.chores, c)
	r.mu.Unlock()
	_ = r.receive(r.ctx, c.done) // If the host has stopped, the rest is dropped.
	r.lockWithPriority()
	c.count = c.next
}

func (r *runner) doChores() {
	r.chores = slices.DeleteFunc(r.chores, func(c *chore) bool {
		for end := min(c.next+2*itemsPerYield, c.count); c.next < end; c.next++ {
			c.do(c.next)
		}
		if c.next == c.count {
			close(c.done)
		}
		return c.next == c.count
	})
}

// spawn starts a loop that ends with the host. It needs no lock.
func (r *runner) spawn(loop func()) { r.goroutines.Go(loop) }

// background starts a job that Drain waits for. The job runs without the lock.
func (r *runner) background(job func()) {
	if r.ctx.Err() != nil {
		return
	}
	r.jobs++
	r.goroutines.Go(func() {
		job()
		r.locked(func() { r.jobs-- })
	})
}

// after has the event loop call do once delay has passed.
func (r *runner) after(delay time.Duration, do func()) { r.timers.add(time.Now().Add(delay), do) }

// fireTimers fires few in a step, since a takeover takes as long as ten heartbeats.
func (r *runner) fireTimers(now time.Time) {
	for range itemsPerYield {
		do, _, ok := r.timers.take(now)
		if !ok {
			return
		}
		do()
	}
}

func (r *runner) idle() bool { return r.jobs == 0 && r.timers.empty() }

// sleep reports whether the host is still running afterwards. It is called without the lock.
func (r *runner) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-r.ctx.Done():
	}
	return r.ctx.Err() == nil
}

// await polls done, taking the lock for each call, until it returns true.
func (r *runner) await(ctx context.Context, done func() bool) error {
	for {
		var finished bool
		r.locked(func() { finished = done() })
		if finished {
			return nil
		}
		if !r.sleep(pollInterval) || ctx.Err() != nil {
			return cmp.Or(context.Cause(r.ctx), context.Cause(ctx))
		}
	}
}

// receive waits for a result, unless ctx or the host ends first. It is called without the lock.
func (r *runner) receive(ctx context.Context, result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	case <-r.ctx.Done():
	}
	return cmp.Or(context.Cause(r.ctx), context.Cause(ctx))
}
