package regionmap_test

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/regionmodel"
	"quarry.example/quarry/server/internal/replica/regiontree"
)

func TestEveryWideReportOfAnEntryIsLogged(t *testing.T) {
	const wide, each = 20, 16
	var logged strings.Builder
	m, grid := regionmap.New(slog.New(slog.NewTextHandler(&logged, nil))), regionmodel.Grid{Regions: wide * each}
	defer m.Close()
	var reports []region.Report
	for i := range grid.Regions {
		reports = append(reports, grid.Report(i))
	}
	for i := range wide {
		merged := grid.Report(i * each)
		merged.ID, merged.Epoch.Version, merged.Range.End = uint64(1000+i), 2, grid.Key((i+1)*each)
		reports = append(reports, merged)
	}
	m.Apply(1, 1, func(w *regionmap.Writer) {
		w.Hinted(reports, make([]regiontree.Hint, len(reports)), make([]region.Verdict, len(reports)))
	})
	require.Equal(t, wide, strings.Count(logged.String(), "evicted=16"))
}
