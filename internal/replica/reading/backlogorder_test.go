package reading

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/replica/regionmap"
)

// The quicker ones ask for room three times as often.
func TestNoSlowWatcherGetsAnotherTurnBeforeThoseThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSplitting(t, 8<<10)
		for range 200 {
			s.split()
		}
		s.backlogs.held = map[*watcher]*backlog{{}: {pages: slices.Repeat([][]byte{make([]byte, 1<<20)}, 64), taken: time.Now()}}
		var watchers []*watcher
		for range 6 {
			watchers = append(watchers, &watcher{Service: s.Service, after: 1, whole: 1})
		}
		turns := make([]int, len(watchers))
		step := func(some []*watcher) {
			s.report(s.regions, (*regionmap.Writer).Hinted)
			for i, w := range some {
				before := w.whole
				_, err := w.respond(nil)
				require.NoError(t, err)
				if w.whole > before {
					turns[i]++
				}
			}
		}
		for range 12 {
			step(watchers)
		}
		// They all wait by now, and room for about two comes free.
		for _, held := range s.backlogs.held {
			held.pages = held.pages[:54]
		}
		for i := 0; slices.Min(turns) == 0; i++ {
			require.Less(t, i, 100)
			require.LessOrEqual(t, slices.Max(turns), 2, "%v: a second turn may overlap the last one's first", turns)
			step(watchers)
			step(watchers[:2])
			step(watchers[:2])
		}
	})
}
