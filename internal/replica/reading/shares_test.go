package reading

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadersGiveWayDuringACollectionThoughNothingQueuesYet(t *testing.T) {
	var s Service
	s.YieldDuring(func() { require.True(t, s.congested()) })
	require.False(t, s.yielding.Load())
}
