package writing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/wire"
)

func TestTheNetworksWaitIsTheMedianTripLessTheTimeSpentHere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(Service)
		period := func(here time.Duration, tripsMillis ...int) {
			for _, trip := range tripsMillis {
				s.NoteTrip(time.Duration(trip) * time.Millisecond)
				s.latency.observe(here, 100)
			}
			time.Sleep(wire.TripPeriod)
		}
		period(2*time.Millisecond, 900, 11, 12, 3, 13)
		require.Equal(t, 10*time.Millisecond, s.NetworkWait(), "one slow store does not count")

		period(30*time.Millisecond, 31, 31)
		require.Equal(t, time.Millisecond, s.NetworkWait(), "nor does a slow disk")

		period(0)
		require.Zero(t, s.NetworkWait(), "nor what was told long ago")
	})
}
