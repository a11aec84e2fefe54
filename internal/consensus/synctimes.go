package consensus

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// syncHistory is how many seconds of sync times are kept.
const syncHistory = 600

// SyncSecond describes the writes of the log that began in one second, each
// timed with its sync.
type SyncSecond struct {
	Unix           int64
	Count          int
	Total, Slowest time.Duration
}

type syncTimes struct {
	mu      sync.Mutex
	seconds [syncHistory]SyncSecond
}

func (s *syncTimes) record(began time.Time, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	unix := began.Unix()
	second := &s.seconds[uint64(unix)%syncHistory]
	if second.Unix != unix {
		*second = SyncSecond{Unix: unix}
	}
	second.Count++
	second.Total += took
	second.Slowest = max(second.Slowest, took)
}

// SyncTimes returns the last ten minutes' seconds that had a sync, in order.
func (n *Node) SyncTimes() []SyncSecond {
	n.syncs.mu.Lock()
	seconds := slices.Clone(n.syncs.seconds[:])
	n.syncs.mu.Unlock()
	oldest := time.Now().Unix() - syncHistory
	seconds = slices.DeleteFunc(seconds, func(s SyncSecond) bool { return s.Unix <= oldest })
	slices.SortFunc(seconds, func(a, b SyncSecond) int { return cmp.Compare(a.Unix, b.Unix) })
	return seconds
}
