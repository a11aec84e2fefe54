package storehost

import (
	"context"
	"time"

	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// shortestSleep bounds the wake-ups of a host whose every heartbeat is due by itself.
	shortestSleep = 200 * time.Microsecond
	// longestSleep is how soon the clock notices what other goroutines have scheduled.
	longestSleep = 4 * time.Millisecond
	// stepItems is the most items of one kind that are handled in one hold of the lock.
	stepItems = 256
	// holdItems is the same for the costlier items of other goroutines, which delay the clock.
	holdItems = 32
)

// clock is the host's sense of the run's time.
type clock struct {
	started bool
	// zero is when the load began, and end is how long after that it stops.
	zero time.Time
	end  time.Duration
	// halts counts the calls of Halt that are still in force.
	halts int
	// since is when work last began to fall due. What was due before is passed over.
	since time.Duration
	// later holds retries and takeovers.
	later timeline[func()]
	// unfinished counts the goroutines that Drain waits for.
	unfinished int
	// drained is how much the host had done when Drain last returned.
	drained uint64
}

func (c *clock) ticking() bool { return c.started && c.halts == 0 }

// Start begins the heartbeats and the load, whose times count from zero. If that is in the past,
// what was due before now is passed over. Call it once.
func (h *Host) Start(zero time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	h.clock.zero = now.Add(zero.Sub(now)) // Gives it a monotonic reading.
	h.clock.end = new(workload.Where).Until(h.cfg.Workload.Duration)
	h.clock.started = true
	h.skipToNow()
	h.running.Go(h.keepTime)
	h.startCensus()
}

// Halt stops anything new from falling due until Continue is called as many times. What has begun
// goes on.
func (h *Host) Halt() { h.locked(func() { h.clock.halts++ }) }

// Continue undoes one Halt. Nothing is due for the time in between.
func (h *Host) Continue() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.clock.halts--; h.clock.ticking() {
		h.skipToNow()
	}
}

func (h *Host) skipToNow() {
	h.clock.since = max(time.Since(h.clock.zero), 0)
	h.restartHeartbeats()
}

// Drain releases the held-back reports of a halted host, and waits until its work is finished and
// its reports are answered. Finishing may give other hosts work, so a cluster is at rest only
// after a round of calls in which each host was quiet: it had done nothing since its last Drain.
func (h *Host) Drain(ctx context.Context) (quiet bool, err error) {
	err = h.await(ctx, func() bool {
		h.releaseHeld(time.Now(), true)
		if !h.idle() {
			return false
		}
		done := h.saver.saved + h.reports.sent + h.load.attempts
		quiet, h.clock.drained = done == h.clock.drained, done
		return true
	})
	return quiet, err
}

func (h *Host) idle() bool {
	return h.clock.unfinished == 0 && h.clock.later.empty() && h.saver.idle() &&
		h.reports.held.empty() && h.unanswered() == 0 && h.writesIdle()
}

// background runs a job that Drain waits for. The caller holds the lock, and the job does not.
func (h *Host) background(job func()) {
	if h.ctx.Err() != nil {
		return
	}
	h.clock.unfinished++
	h.running.Go(func() {
		job()
		h.locked(func() { h.clock.unfinished-- })
	})
}

// after calls do under the lock, once delay has passed.
func (h *Host) after(delay time.Duration, do func()) { h.clock.later.add(time.Now().Add(delay), do) }

func (h *Host) keepTime() {
	for {
		began := time.Now()
		h.turnstile.Lock()
		h.mu.Lock()
		h.turnstile.Unlock()
		next := h.step(time.Now())
		h.mu.Unlock()
		if next.After(began) && !h.alarm.WaitUntil(began.Add(max(next.Sub(began), shortestSleep))) || h.ctx.Err() != nil {
			return
		}
	}
}

// step does some of what is due, heartbeats first, and returns when more will be.
func (h *Host) step(now time.Time) time.Time {
	next := now.Add(longestSleep)
	if h.clock.ticking() {
		h.sendHeartbeats(now)
		next = h.reports.turns.earliest(next)
	}
	h.releaseHeld(now, false)
	if h.clock.started {
		next = h.drawWork(now, next)
	}
	h.ripenWrites(now)
	for range stepItems {
		do, _, ok := h.clock.later.take(now)
		if !ok {
			break
		}
		do()
	}
	return h.reports.held.earliest(h.clock.later.earliest(next))
}
