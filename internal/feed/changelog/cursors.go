package changelog

import (
	"math"
	"sync"
	"sync/atomic"
)

// cursorsPerBlock is how many cursors may be looked at for each block sealed, on average.
const cursorsPerBlock = 1024

// cursors is a log's open cursors. It finds the slowest without a lock that readers or writers need.
type cursors struct {
	open  sync.Map
	count atomic.Int64
	// lowestPlaced is the earliest block at which a cursor was placed since the last survey began.
	lowestPlaced atomic.Uint64
	// surveyed is the slowest cursor's block when the log ended at surveyedAt. Only Trim uses them.
	surveyed, surveyedAt uint64
}

func (s *cursors) placed(number uint64) {
	for lowest := s.lowestPlaced.Load(); number < lowest && !s.lowestPlaced.CompareAndSwap(lowest, number); {
		lowest = s.lowestPlaced.Load()
	}
}

// slowest returns a block, of those from first up to end, before which no cursor has any to read.
func (s *cursors) slowest(first, end uint64) uint64 {
	if int64(end-s.surveyedAt) >= s.count.Load()/cursorsPerBlock {
		s.lowestPlaced.Store(math.MaxUint64)
		s.surveyed, s.surveyedAt = end, end
		for c := range s.open.Range {
			if next := c.(*Cursor).next.Load(); next >= first {
				s.surveyed = min(s.surveyed, next)
			}
		}
	}
	return min(s.surveyed, s.lowestPlaced.Load())
}
