package reading

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/regionmodel"
	"quarry.example/quarry/server/internal/replica/regiontree"
	"quarry.example/quarry/server/internal/replica/state"
)

// A region's term is the position of its last change. Watchers go at different paces, and some rounds leave changes for the next.
func TestWatchersThatShareRoundsMissNothingAndNeverGoBack(t *testing.T) {
	s, rng, grid := &Service{state: state.New(slog.New(slog.DiscardHandler))}, rand.New(rand.NewPCG(1, 1)), regionmodel.Grid{Regions: 300}
	defer s.state.Map.Close()
	changedAt := [][]uint64{nil}
	watchers, terms, rounds := make([]watcher, 8), make([][301]uint64, 8), 0
	for position := uint64(1); position < 150; position++ {
		reports, ids := []region.Report{}, []uint64{}
		for _, i := range rng.Perm(grid.Regions)[:1+rng.IntN(grid.Regions)] {
			r := grid.Report(i)
			r.Term = position
			reports, ids = append(reports, r), append(ids, r.ID)
		}
		changedAt = append(changedAt, ids)
		s.state.Map.Apply(position, 1, func(w *regionmap.Writer) {
			w.Hinted(reports, make([]regiontree.Hint, len(reports)), make([]region.Verdict, len(reports)))
		})
		for turns := rng.IntN(16); turns > 0 && position%40 < 20; turns-- {
			i := rng.IntN(1 + rng.IntN(len(watchers)))
			w, before := &watchers[i], watchers[i].after
			w.Service = s
			out, err := w.respond(nil)
			require.NoError(t, err)
			response, err := Decode[quarryv1.WatchResponse](out)
			require.NoError(t, err)
			rounds += min(len(response.GetRegions()), 1)
			for _, r := range response.GetRegions() {
				require.GreaterOrEqual(t, r.GetTerm(), terms[i][r.GetId()])
				terms[i][r.GetId()] = r.GetTerm()
			}
			for at := before + 1; at <= response.GetPosition(); at++ {
				for _, id := range changedAt[at] {
					require.GreaterOrEqual(t, terms[i][id], at)
				}
			}
		}
	}
	require.Less(t, s.shared.count, rounds*2/3)
}
