package storehost

import (
	"time"
)

const (
	// shortestSleep bounds the wake-ups of a host whose heartbeats all fall due at different times.
	shortestSleep = 200 * time.Microsecond
	// longestSleep is how soon the event loop notices what other goroutines have scheduled.
	longestSleep = 4 * time.Millisecond
	// itemsPerStep is the most items of one kind that one step of the event loop handles.
	itemsPerStep = 256
)

// eventLoop does all that happens at a set time: heartbeats, tasks, commits and timers.
func (h *Host) eventLoop() {
	for h.run.ctx.Err() == nil {
		began := time.Now()
		h.run.lockWithPriority()
		next := h.step(time.Now())
		h.run.mu.Unlock()
		if !next.After(began) {
			continue
		}
		if !h.alarm.WaitUntil(began.Add(max(next.Sub(began), shortestSleep))) {
			return
		}
	}
}

// step does some of what is due, heartbeats first, and returns when more will be.
func (h *Host) step(now time.Time) time.Time {
	next := now.Add(longestSleep)
	if h.clock.running() {
		h.reporting.sendHeartbeats(now)
		next = h.reporting.nextHeartbeats.earliest(next)
	}
	h.reporting.sendDelayed(now, false)
	if h.clock.started {
		next = h.generator.generate(now, next)
	}
	h.writes.commitDue(now)
	h.run.fireTimers(now)
	return h.reporting.delayed.earliest(h.run.timers.earliest(next))
}

func (h *Host) skipToNow() {
	h.clock.resumedAt = max(h.clock.elapsed(), 0)
	h.reporting.restartHeartbeats()
}
