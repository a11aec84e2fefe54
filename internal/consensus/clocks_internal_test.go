package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The clocks agree while this replica follows, and stamps nothing. Then the leader dies, and the other's two clocks have run ahead.
func TestAFollowerThatComesToLeadIsNotDraggedByAFastClock(t *testing.T) {
	t.Parallel()
	n := &Node{opened: time.Now()}
	n.clock.SetVoters(1, []uint64{1, 2, 3})
	pingAheadBy := func(lead time.Duration) ping {
		now := time.Now().Add(lead)
		return ping{Clock: now, Kept: now.UnixMilli()}
	}
	n.hear(2, pingAheadBy(0))
	n.hear(3, pingAheadBy(0))
	n.clock.Forget(2)
	n.hear(3, pingAheadBy(time.Hour))
	require.WithinDuration(t, time.Now(), time.UnixMilli(n.Stamp()), 30*time.Minute)
}
