//go:build !linux

package poll

import (
	"time"

	"quarry.example/quarry/internal/stage"
)

// Loop stands for Go's own poller and timers.
type Loop struct {
	// Sweeps stays empty, since it makes none.
	Sweeps stage.Meter
}

// The process's loops, each of which starts when it is first used.
var (
	// Main serves all that is in a hurry.
	Main = new(Loop)
	// Background serves whatever must not delay that.
	Background = new(Loop)
)

// Sibling returns a new loop.
func (*Loop) Sibling() *Loop { return new(Loop) }

// SetFullLoad does nothing, since this loop never rests.
func (*Loop) SetFullLoad(float64) {}

// Awaited does nothing.
func (*Loop) Awaited() {}

type polled struct{}

func (*Socket) join(*Loop) error              { return nil }
func (s *Socket) close() error                { return s.TCPConn.Close() }
func (*Socket) writeSome([]byte) (int, error) { return 0, nil }
func (s *Socket) writeAll(p []byte)           { s.writeWaiting(p) }

func (s *Socket) Read(p []byte) (int, error) { return s.readWaiting(p) }

// HungUp is never known.
func (*Socket) HungUp() bool { return false }

// Move does nothing.
func (*Socket) Move(*Loop) {}

// Lend calls step until it fails.
func (*Socket) Lend(step func() error) error {
	for {
		if err := step(); err != nil {
			return err
		}
	}
}

// Timer calls a function.
type Timer struct {
	timer *time.Timer
	fire  func()
}

// NewTimer returns a Timer that is not set.
func (*Loop) NewTimer(fire func()) *Timer {
	t := &Timer{timer: time.AfterFunc(time.Hour, fire), fire: fire}
	t.Stop()
	return t
}

// Set has the function called once, after wait.
func (t *Timer) Set(wait time.Duration) { t.timer.Reset(wait) }

// Stop undoes Set.
func (t *Timer) Stop() { t.timer.Stop() }

// AfterSweep calls the function.
func (t *Timer) AfterSweep() { t.fire() }
