package port

import (
	"runtime"
	"sync"
	"time"
)

const (
	// A read of less than smallReadBytes costs more in system calls and wake-ups than in work.
	smallReadBytes = 1 << 10
	// smallReadsPerCore is how many of them a second take about half of a core.
	smallReadsPerCore = 10_000
	// A connection can always be read once in readPeriod, and saves up to readBurst of those reads.
	readPeriod, readBurst = 7 * time.Millisecond, 8
	// sharedBurst is how much of the shared rate is saved up.
	sharedBurst = time.Millisecond
)

// readPacer coalesces a port's small reads, as a network card does interrupts. Connections that
// send more often than readPeriod take turns at a shared rate. Below that rate nobody waits. Above
// it each read takes several messages, whose answers then share a write.
type readPacer struct {
	spacing time.Duration

	mu sync.Mutex
	// last is when the last turn was or will be.
	last time.Time
}

func newReadPacer() *readPacer {
	return &readPacer{spacing: time.Second / time.Duration(smallReadsPerCore*runtime.GOMAXPROCS(0))}
}

// next returns when to read a connection again, given what it returned for that connection before.
// The time may have passed.
func (p *readPacer) next(previous, now time.Time) time.Time {
	own := later(previous, now.Add(-readBurst*readPeriod)).Add(readPeriod)
	if !own.After(now) {
		return own
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	turn := later(p.last, now.Add(-sharedBurst)).Add(p.spacing)
	if turn.After(own) {
		return own
	}
	p.last = turn
	return turn
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
