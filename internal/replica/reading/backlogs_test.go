package reading

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// Every region changes between any two responses, and they fill four.
func TestAWatcherThatIsSlowerThanTheChangesStillGetsWholeStates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSplitting(t, 8<<10)
		for range 200 {
			s.split()
		}
		w, terms, position := &watcher{Service: s.Service, after: 1, whole: 1}, map[uint64]uint64{}, uint64(1)
		raisesIn := func(responses int) (raises int) {
			for range responses {
				s.report(s.regions, (*regionmap.Writer).Hinted)
				out, err := w.respond(nil)
				require.NoError(t, err)
				response, err := Decode[quarryv1.WatchResponse](out)
				require.NoError(t, err)
				for _, r := range response.GetRegions() {
					terms[r.GetId()] = r.GetTerm()
				}
				if response.GetPosition() != position {
					position, raises = response.GetPosition(), raises+1
					require.Equal(t, s.terms[position], terms)
				}
			}
			return raises
		}
		require.Equal(t, 1, raisesIn(13))

		// It stalls within a backlog, and loses that to another watcher.
		time.Sleep(time.Hour)
		_, err := (&watcher{Service: s.Service, after: 2, whole: 1}).respond(nil)
		require.NoError(t, err)
		require.Zero(t, raisesIn(3))
		require.Equal(t, 1, raisesIn(2))
	})
}
