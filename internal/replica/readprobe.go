package replica

import (
	"context"
	"sync/atomic"
	"time"

	"quarry.example/quarry/region"
)

const (
	readProbePeriod = 50 * time.Millisecond
	// A replica is behind unless fastProbes probes in a row have each taken under fastRead,
	// and the last of them began within fastFor.
	fastProbes        = 4
	fastRead, fastFor = 40 * time.Millisecond, 200 * time.Millisecond
	// It is stuck unless a probe that began within stuckAfter has succeeded.
	stuckAfter = time.Second
)

// readProbe knows whether reads here are fast. A replica that was frozen or cut off takes reads again
// at once, but keeps each waiting until it has caught up, so clients prefer the others meanwhile.
type readProbe struct {
	behindAt, stuckAt atomic.Pointer[time.Time]
}

func (p *readProbe) behind() bool { return passed(p.behindAt.Load()) }
func (p *readProbe) stuck() bool  { return passed(p.stuckAt.Load()) }

func passed(until *time.Time) bool { return until == nil || time.Until(*until) < 0 }

// probeReads times a read in each period, until ctx ends.
func (s *Server) probeReads(ctx context.Context) {
	fast := 0 // probes in a row
	for tick := time.Tick(readProbePeriod); ; {
		_ = s.skipAheadIfForced() // only the leader can, and the next period tries again
		began := time.Now()
		position, err := s.barrier(ctx)
		if err == nil {
			_, err = s.state.Map.Size(ctx, position, region.Range{})
		}
		if err == nil {
			s.readProbe.stuckAt.Store(new(began.Add(stuckAfter)))
		}
		fast++
		if err != nil || time.Since(began) > fastRead || s.readProbe.behind() && fast > fastProbes {
			fast = 0
		}
		if fast >= fastProbes {
			s.readProbe.behindAt.Store(new(began.Add(fastFor)))
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}
