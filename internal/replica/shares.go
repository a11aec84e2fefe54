package replica

import (
	"context"
	"runtime"
	"time"

	"quarry.example/quarry/server/internal/transport/budget"
	"quarry.example/quarry/server/internal/transport/port"
)

const (
	sharesPeriod = 20 * time.Millisecond
	// Reads are held back for this long after a report was applied.
	protectFor = time.Second
	// mostLargeTurns bounds the memory of answers that are being made, which can be 50 MB each.
	mostLargeTurns = 8
	// A share is saved up only long enough to cover a late timer. On a follower, routers must also be
	// able to catch up after it has been kept off its cores.
	shortBurst, followerBurst = 3 * time.Millisecond, 100 * time.Millisecond
)

func newBudget() *budget.Budget {
	return budget.New(budget.Limits{
		Connections: port.MaxConnections(), OpenBytes: 384 << 20, RequestBytes: 32 << 20, AnswerBytes: 128 << 20, Stall: 2 * time.Second,
	})
}

// readShares says what reads may use of so many cores. A follower has about half of a leader's
// work for each report, and is where the Go client sends its reads.
func readShares(cores int, reports, leads bool) (small, large budget.Share) {
	// Most of those that have a small turn at any moment are waiting for the tree's lock.
	small.Turns, large.Turns = 8*cores, min(cores, mostLargeTurns)
	if !reports {
		return small, large
	}
	all := float64(cores)
	small.Cores, large.Cores, large.Turns = all*5/8, all/4, min(max(cores/4, 1), mostLargeTurns)
	small.Burst, large.Burst = followerBurst, shortBurst
	if leads {
		small.Cores, large.Cores, small.Burst = all/6, all/6, shortBurst
	}
	return small, large
}

// adjustShares keeps the read budget in step with the reports that there are to protect, until ctx ends.
func (s *Server) adjustShares(ctx context.Context) {
	var reports uint64
	var reported time.Time
	for tick := time.Tick(sharesPeriod); ; {
		if count := s.state.ReportCount(); count != reports {
			reports, reported = count, time.Now()
		}
		_, _, leads := s.node.Leader()
		s.budget.SetShares(readShares(runtime.GOMAXPROCS(0), time.Since(reported) < protectFor, leads))
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}
