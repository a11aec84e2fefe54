package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/region"
)

const (
	pulseEvery = 50 * time.Millisecond
	// A replica is prompt once promptPulses trial reads in a row have each taken under promptRead,
	// and for promptFor after the last of them began.
	promptPulses          = 4
	promptRead, promptFor = 40 * time.Millisecond, 200 * time.Millisecond
	// It is stuck unless a trial read that began within stuckAfter has succeeded.
	stuckAfter = time.Second
)

// pulse knows whether reads here are quick. A replica that was frozen or cut off serves again at
// once, but keeps each read waiting until it has caught up, so clients prefer the others meanwhile.
type pulse struct {
	promptUntil, unstuckUntil atomic.Pointer[time.Time]
}

func (p *pulse) behind() bool { return passed(p.promptUntil.Load()) }
func (p *pulse) stuck() bool  { return passed(p.unstuckUntil.Load()) }

func passed(until *time.Time) bool { return until == nil || time.Until(*until) < 0 }

// takePulse makes trial reads until ctx ends, and keeps gRPC health up to date.
func (s *Server) takePulse(ctx context.Context) {
	var health sync.WaitGroup
	defer health.Wait()
	health.Go(func() { s.publishHealth(ctx) })
	prompt := 0
	for tick := time.Tick(pulseEvery); ; {
		_ = s.skipAheadIfForced() // only the leader can, and the next pulse tries again
		began := time.Now()
		position, err := s.barrier(ctx)
		if err == nil {
			_, err = s.state.Map.Size(ctx, position, region.Range{})
		}
		if err == nil {
			s.pulse.unstuckUntil.Store(new(began.Add(stuckAfter)))
		}
		if prompt++; err != nil || time.Since(began) > promptRead || s.pulse.behind() && prompt > promptPulses {
			prompt = 0
		}
		if prompt >= promptPulses {
			s.pulse.promptUntil.Store(new(began.Add(promptFor)))
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}
