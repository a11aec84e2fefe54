package reading

import (
	"context"
	"runtime/metrics"
	"time"

	"quarry.example/quarry/internal/transport/accept"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/serving/budget"
	"quarry.example/quarry/server/internal/serving/cores"
)

const (
	sharesPeriod = 20 * time.Millisecond
	// Reads are held back for this long after a report was applied.
	protectFor = time.Second
)

func budgetLimits() budget.Limits {
	return budget.Limits{
		Connections: accept.MaxConnections(), OpenBytes: 384 << 20, RequestBytes: 32 << 20, AnswerBytes: 128 << 20, Stall: 2 * time.Second,
	}
}

// shares says how many cores small reads may use, and large ones. A follower has about half of a
// leader's work for each report, and is where the Go client sends its reads.
func shares(cores float64, reports, leads bool) (small, large float64) {
	switch {
	case !reports:
		return cores, cores
	case leads:
		return cores / 4, cores / 8
	default:
		return cores * 5 / 8, cores / 4
	}
}

// adjustShares keeps the budget in step with the reports that there are to protect, until ctx ends.
func (s *Service) adjustShares(ctx context.Context) {
	var reports uint64
	var reported time.Time
	for more := true; more; more = wake.Sleep(ctx, sharesPeriod) {
		if count := s.state.ReportCount(); count != reports {
			reports, reported = count, time.Now()
		}
		_, _, leads := s.node.Leader()
		protects := time.Since(reported) < protectFor
		s.Budget.SetShares(shares(float64(cores.Count()), protects, leads))
		if protects && leads {
			s.Budget.YieldWhile(s.congested)
		} else {
			s.Budget.YieldWhile(nil)
		}
	}
}

// YieldDuring does work that takes much of the cores, while a leader's readers give way.
func (s *Service) YieldDuring(work func()) {
	s.yielding.Store(true)
	defer s.yielding.Store(false)
	work()
}

// congested reports whether goroutines are queueing for the cores, or soon would. Go has no priorities, so each step of a report then queues too.
// A gRPC call costs several times its usual price during a garbage collection, and no fixed share allows for that.
func (s *Service) congested() bool {
	if s.yielding.Load() {
		return true
	}
	const usualBurst = 8
	waiting := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(waiting)
	return waiting[0].Value.Uint64() > uint64(max(cores.Count(), usualBurst))
}
