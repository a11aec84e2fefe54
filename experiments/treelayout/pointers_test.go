package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

func TestPointerTreeMatchesTheModel(t *testing.T) {
	world, model, tree := regionmodel.NewWorld(1, 40), regionmodel.New(), newPointerTree()
	for range 1000 {
		reports := world.Next().Reports
		verdicts := make([]region.Verdict, len(reports))
		tree.apply(reports, verdicts)
		require.Equal(t, model.Apply(regionmodel.Message{Reports: reports}, 1), verdicts)
		key := world.Key()
		require.Equal(t, model.Spans(region.Range{Start: key})[0].ID, tree.locate(key))
	}
}
