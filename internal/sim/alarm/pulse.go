package alarm

import (
	"context"
	"time"

	"quarry.example/quarry/internal/transport/poll"
)

// turn is how long a job that is behind goes on before the clients' sockets are read again.
const turn = 500 * time.Microsecond

// Pulse calls step at once, and then at each time that it returns, until it returns the zero time or
// ctx ends. Then it calls ended. step must not wait.
//
// It runs on the goroutine that serves the process's clients, and shares their wake-ups, each of which
// costs as much as several messages. So a step may be half a millisecond late.
func Pulse(ctx context.Context, step func(now time.Time) (next time.Time), ended func()) {
	// longestSleep is how soon the end of ctx is noticed.
	const longestSleep = 50 * time.Millisecond
	var timer *poll.Timer
	next := time.Now()
	timer = poll.Main.NewTimer(func() {
		began := time.Now()
		for now := began; ctx.Err() == nil && !next.IsZero(); now = time.Now() {
			if next.After(began) || now.Sub(began) > turn {
				timer.Set(min(next.Sub(now), longestSleep))
				return
			}
			next = step(now)
		}
		ended()
	})
	timer.Set(0)
}
