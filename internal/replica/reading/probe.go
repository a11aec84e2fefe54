package reading

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	probePeriod = 50 * time.Millisecond
	// A replica is behind unless fastProbes probes in a row have each taken under fastRead,
	// and the last of them began within fastFor. Every client is told of each change, so a brief
	// stall must not make one, or telling them would cause the next.
	fastProbes        = 4
	fastRead, fastFor = 40 * time.Millisecond, time.Second
	// It is stuck unless a probe that began within stuckAfter has succeeded.
	stuckAfter = time.Second
)

// probe knows whether reads here are fast. A replica that was frozen or cut off takes reads again
// at once, but keeps each waiting until it has caught up, so clients prefer the others meanwhile.
type probe struct {
	behindAt, stuckAt atomic.Pointer[time.Time]
}

// Behind reports whether reads here are slow for now.
func (s *Service) Behind() bool { return passed(s.probe.behindAt.Load()) }

// Stuck reports whether reads here fail, or take most of a second.
func (s *Service) Stuck() bool { return passed(s.probe.stuckAt.Load()) }

func passed(until *time.Time) bool { return until == nil || time.Until(*until) < 0 }

// probeReads times a read in each period, until ctx ends.
func (s *Service) probeReads(ctx context.Context) {
	fast := 0 // probes in a row
	for tick := time.Tick(probePeriod); ; {
		began := time.Now()
		err := s.probeOnce(ctx)
		fast++
		if err != nil || time.Since(began) > fastRead || s.Behind() && fast > fastProbes {
			fast = 0
		}
		if fast >= fastProbes {
			s.probe.behindAt.Store(new(began.Add(fastFor)))
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

// RecheckTimeout is how long Recheck waits for its probe.
const RecheckTimeout = stuckAfter / 4

// Recheck probes now, if the replica counts as stuck. It does from its start, and after any outage, until its next probe.
func (s *Service) Recheck(ctx context.Context) {
	if s.Stuck() {
		ctx, cancel := context.WithTimeout(ctx, RecheckTimeout)
		defer cancel()
		_ = s.probeOnce(ctx) // It then stays stuck.
	}
}

func (s *Service) probeOnce(ctx context.Context) error {
	began := time.Now()
	err := s.catchUp(ctx, s.node.NextReadBatch(), needsSizes)
	if err == nil {
		s.probe.stuckAt.Store(new(began.Add(stuckAfter)))
	}
	return err
}
