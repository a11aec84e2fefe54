package alarm

import (
	"context"
	"time"

	"quarry.example/quarry/internal/transport/poll"
)

const (
	// turn is how long a pulse may keep the loop: half of the time between two of its sweeps. With one processor
	// it is more than that time, so that the loop does not rest while the pulse is behind.
	turn, turnAlone = 250 * time.Microsecond, 750 * time.Microsecond
	// longestSleep is how soon the end of a pulse's context is noticed.
	longestSleep = 50 * time.Millisecond
)

// Pulse calls step at once, and then at each time that it returns, until it returns the zero time or
// ctx ends. Then it calls ended. step must not wait.
//
// It runs on the goroutine that serves the process's clients, and shares their wake-ups, each of which
// costs as much as several messages. So a step may be half a millisecond late. Work that outlasts its
// turn there goes on beside the loop, until it has caught up, if there is a processor for that.
func Pulse(ctx context.Context, step func(now time.Time) (next time.Time), ended func()) {
	p := &pulse{ctx: ctx, step: step, ended: ended, next: time.Now()}
	p.timer = poll.Main.NewTimer(func() { p.run(true) })
	p.timer.Set(0)
}

type pulse struct {
	ctx   context.Context
	step  func(time.Time) time.Time
	ended func()
	timer *poll.Timer
	next  time.Time
}

func (p *pulse) run(onLoop bool) {
	began, single, length := time.Now(), alone.Load(), turn
	if single {
		length = turnAlone
	}
	for now := began; p.ctx.Err() == nil && !p.next.IsZero(); now = time.Now() {
		switch inTurn := now.Sub(began) < length; {
		case p.next.After(now) || inTurn && p.next.After(began) || !inTurn && single:
			p.timer.Set(min(p.next.Sub(now), longestSleep))
			return
		case onLoop && !inTurn:
			go p.run(false)
			return
		}
		p.next = p.step(now)
	}
	p.ended()
}
