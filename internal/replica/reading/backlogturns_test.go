package reading

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/replica/regionmap"
)

// Each watcher wants another backlog as soon as it has taken one.
func TestSlowWatchersTakeTurnsAtTheRoomForBacklogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSplitting(t, 8<<10)
		for range 200 {
			s.split()
		}
		// One watcher's pages take all but the room for one.
		s.backlogs.held = map[*watcher]*backlog{{}: {pages: slices.Repeat([][]byte{make([]byte, 1<<20)}, 59), taken: time.Now()}}
		watchers := []*watcher{{Service: s.Service, after: 1, whole: 1}, {Service: s.Service, after: 1, whole: 1}, {Service: s.Service, after: 1, whole: 1}}
		for range 40 {
			s.report(s.regions, (*regionmap.Writer).Hinted)
			for _, w := range watchers {
				_, err := w.respond(nil)
				require.NoError(t, err)
			}
		}
		for i, w := range watchers {
			require.Greater(t, w.whole, uint64(1), "watcher %d", i)
		}
	})
}
