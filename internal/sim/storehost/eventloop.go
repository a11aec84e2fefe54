package storehost

import (
	"time"

	"quarry.example/quarry/server/internal/sim/alarm"
)

const (
	// longestSleep is how soon the event loop notices what other goroutines have scheduled.
	longestSleep = 4 * time.Millisecond
	// itemsPerStep is the most items of one kind that one step of the event loop handles.
	itemsPerStep = 256
)

// startEventLoop begins all that happens at a set time: heartbeats, tasks, commits and timers.
func (h *Host) startEventLoop() {
	h.run.looping = true
	h.run.goroutines.Add(1)
	alarm.Pulse(h.run.ctx, func(now time.Time) (next time.Time) {
		h.run.lockedInTurn(func() { next = h.step(now) })
		return next
	}, h.run.goroutines.Done)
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
	if h.run.doChores(); len(h.run.chores) > 0 {
		return h.clock.zero
	}
	return h.reporting.delayed.earliest(h.run.timers.earliest(next))
}

func (h *Host) skipToNow() {
	h.clock.resumedAt = max(h.clock.elapsed(), 0)
	h.reporting.restartHeartbeats()
}
