package regionmap

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

// The map is small and applying never rests, so most slots that the worker is about to read change first,
// and many pass to another region.
func TestSizesAreExactForTheirPositionWhileApplyingRuns(t *testing.T) {
	forEachSeed(t, func(t *trial) {
		keys := t.world.Range()
		messages, sizes := make([]regionmodel.Message, 1500), []region.Size{t.model.Size(keys)}
		totals := [][]region.StoreTotal{t.model.StoreTotals()}
		for i := range messages {
			messages[i] = t.world.Next()
			t.model.Apply(messages[i], t.real.now)
			sizes, totals = append(sizes, t.model.Size(keys)), append(totals, t.model.StoreTotals())
			sizes[i+1].Position = uint64(i + 1)
		}
		t.real.publish()
		t.real.run()
		var asker sync.WaitGroup
		asker.Go(func() {
			for next := uint64(0); next < uint64(len(sizes)); {
				size, err := t.real.Size(t.Context(), next, keys)
				if !assert.NoError(t, err) || !assert.Equal(t, sizes[size.Position], size) {
					return
				}
				stores, position, err := t.real.StoreTotals(t.Context(), next)
				if !assert.NoError(t, err) || !assert.Equal(t, totals[position], stores) {
					return
				}
				next = position + 1
			}
		})
		for _, message := range messages {
			t.real.deliver(message)
		}
		asker.Wait()
		t.real.auditAll(4 * len(t.world.Regions))
	})
}
