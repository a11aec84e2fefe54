package framedserver

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// QuickestPace is the shortest that a store holds a heartbeat for others to share its message.
	QuickestPace = 3 * time.Millisecond
	// SlowestPace is the longest.
	SlowestPace = 10 * time.Millisecond
	// The pace moves by a step in each period, so one stall changes it little.
	paceStep, pacePeriod = time.Millisecond, 100 * time.Millisecond
	// CrowdedPace is reached only by a server that needs more gateways to share its messages.
	CrowdedPace = 2 * QuickestPace
	// The pace slows while writing answers takes over busyShare of the cores, and quickens under idleShare.
	busyShare, idleShare = 0.2, 0.16
	// flushesPerGoroutine take about a third of a millisecond.
	flushesPerGoroutine = 32
)

// Pacer writes the answers to many connections, and from the time that this takes sets the pace of
// their messages. The time grows with the messages and on a crowded machine, but not with a slow disk
// or network, so the pace slows only where fewer messages would help. The zero Pacer is ready for use.
type Pacer struct {
	// slower is how far the pace is from the quickest.
	slower atomic.Int64

	mu    sync.Mutex
	began time.Time
	busy  time.Duration
}

// Pace returns what stores should be told.
func (p *Pacer) Pace() time.Duration { return QuickestPace + time.Duration(p.slower.Load()) }

// Flush flushes each of to. It does not keep the slice.
func (p *Pacer) Flush(to []Replier) {
	for ; len(to) > flushesPerGoroutine; to = to[flushesPerGoroutine:] {
		go p.Flush(slices.Clone(to[:flushesPerGoroutine]))
	}
	began := time.Now()
	for _, replier := range to {
		replier.Flush()
	}
	p.note(began, time.Now(), runtime.GOMAXPROCS)
}

func (p *Pacer) note(from, now time.Time, cores func(int) int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.busy += now.Sub(from)
	elapsed := now.Sub(p.began)
	if elapsed < pacePeriod {
		return
	}
	switch share := p.busy.Seconds() / elapsed.Seconds() / float64(cores(0)); {
	case share > busyShare && p.Pace() < SlowestPace:
		p.slower.Add(int64(paceStep))
	case share < idleShare && p.Pace() > QuickestPace:
		p.slower.Add(-int64(paceStep))
	}
	p.began, p.busy = now, 0
}
