//go:build ignore

package sizedesigns

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
	"quarry.example/quarry/server/internal/replica/regiontree"
)

func TestEachDesignMatchesTheModelAtRest(t *testing.T) {
	for _, name := range []string{"locked-scan", "chunked-scan", "snapshot-scan", "inline-sums"} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("SIZE_DESIGN", name)
			world, model, tree := regionmodel.NewWorld(1, 40), regionmodel.New(), regiontree.New()
			index := New(func(read func(*regiontree.Tree)) uint64 { read(tree); return tree.Position() }, slog.Default())
			switch s := index.design.(type) {
			case *scan:
				s.holdSpans = min(s.holdSpans, 3)
			case *snapshotScan:
				s.pageSpans = 3
			}
			for position := uint64(1); position < 400; position++ {
				reports := world.Next().Reports
				model.Apply(regionmodel.Message{Reports: reports}, 1)
				tree.Begin(position, 1)
				tree.Heartbeats(reports, make([]region.Verdict, len(reports)))
				tree.End()
				index.Applied(tree.Backlog())

				keys := world.Range()
				want := model.Size(keys)
				want.Position = position
				got, err := index.Size(t.Context(), position, keys)
				require.NoError(t, err)
				require.Equal(t, want, got)
			}
		})
	}
}
