package port

import (
	"sync"
	"time"

	"quarry.example/quarry/server/internal/serving/bucket"
	"quarry.example/quarry/server/internal/serving/cores"
)

const (
	// A read of less than smallReadBytes costs more in system calls and wake-ups than in work.
	smallReadBytes = 1 << 10
	// smallReadsPerCore is how many of them a second take about half of a core.
	smallReadsPerCore = 10_000
	// A connection can always be read once in readPeriod, and saves up readBurst of that.
	readPeriod, readBurst = 7 * time.Millisecond, 8 * readPeriod
	// sharedBurst is how much of the shared rate is saved up.
	sharedBurst = time.Millisecond
)

// readPacer coalesces a port's small reads, as a network card does interrupts. Connections that
// send more often than readPeriod take turns at a shared rate. Below that rate nobody waits. Above
// it each read takes several messages, whose answers then share a write.
type readPacer struct {
	spacing time.Duration

	mu     sync.Mutex
	shared bucket.Bucket
}

func newReadPacer() *readPacer {
	return &readPacer{spacing: time.Second / time.Duration(smallReadsPerCore*cores.Count())}
}

// pause counts a small read against its connection's bucket, and returns how long the next must wait.
func (p *readPacer) pause(own *bucket.Bucket, now time.Time) time.Duration {
	alone := own.Debt(now) + readPeriod - readBurst
	wait := max(alone, 0)
	if wait > 0 {
		p.mu.Lock()
		if turn := p.shared.Debt(now) + p.spacing - sharedBurst; turn < alone {
			p.shared.Charge(now, p.spacing, readBurst)
			wait = max(turn, 0)
		}
		p.mu.Unlock()
	}
	own.Charge(now, readPeriod, readBurst+wait)
	return wait
}
