package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestATurnThatWasDescheduledDoesNotStopItsLaneForLong(t *testing.T) {
	l, q := lane{Share: Share{Cores: 0.5}}, new(queue)
	l.charge(q, 10*time.Millisecond, time.Second)
	require.Equal(t, time.Second+20*time.Millisecond, l.paidUntil)
	l.charge(q, time.Minute, time.Second)
	require.Less(t, l.paidUntil, time.Second+500*time.Millisecond)
	require.Equal(t, time.Minute+10*time.Millisecond, q.used, "its client still goes last")
}
