package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/transport/framedserver"
)

func TestThePaceFollowsQueuesAndNotDistanceOrOneStall(t *testing.T) {
	var p pacer
	after := func(count int, trip time.Duration) time.Duration {
		for range count {
			p.note(trip)
		}
		return p.pace()
	}
	const near, far = time.Millisecond, 80 * time.Millisecond
	require.Equal(t, framedserver.QuickestPace, after(100, far))
	require.Equal(t, time.Millisecond, p.gap())
	require.Equal(t, framedserver.QuickestPace, after(100, near))

	require.Less(t, after(1, time.Second), framedserver.CrowdedPace)
	require.Equal(t, framedserver.QuickestPace, after(lateOneIn, near))

	require.Equal(t, framedserver.SlowestPace, after(10, far))
	require.Greater(t, p.gap(), 3*time.Millisecond)
	require.Equal(t, framedserver.QuickestPace, after(10_000, far), "the route has grown longer for good")
}

func TestThePaceSettlesWhereTheNetworkKeepsUp(t *testing.T) {
	var p pacer
	const enough = 7 * time.Millisecond
	p.note(time.Millisecond)
	late := 0
	for range 1000 {
		trip := time.Millisecond
		if p.pace() < enough {
			trip, late = 50*time.Millisecond, late+1
		}
		p.note(trip)
	}
	require.InDelta(t, enough, p.pace(), float64(paceStep))
	require.Less(t, late, 60)
}
