package source

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

func TestAServerThatIsStillAttachingHasNotCaughtUp(t *testing.T) {
	s, request := &Source{lease: lease{adopted: sighting{1 << 40, time.Now().Add(-time.Hour)}}}, new(quarryv1.RenewFeedLeaseRequest)
	s.report(request, new(measurement), 0, time.Now().Add(time.Hour))
	require.False(t, request.GetCaughtUp())
	s.report(request, new(measurement), 0, time.Now().Add(-2*longestCatchUp))
	require.True(t, request.GetCaughtUp())
}

func TestProgressGoesNoFurtherThanASessionThatWaits(t *testing.T) {
	s := new(Source)
	s.SetView(new(View))
	s.Await(7)
	s.Await(5)
	require.EqualValues(t, 5, s.progress(&measurement{now: 9}).GetCaptured())
	require.EqualValues(t, 9, s.progress(&measurement{now: 9}).GetCaptured())
}
