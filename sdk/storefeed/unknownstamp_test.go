package storefeed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// Until the write is finished, nothing tells its own first change from another's that has committed.
func TestAWriteListedWithoutItsStampIsNotGivenAtIt(t *testing.T) {
	first, second := changeOf("k", 7), changeOf("k", 9)
	for name, history := range map[string][]region.Change{"its own": {second}, "another's": {first, second}} {
		t.Run(name, func(t *testing.T) {
			storage := &shown{changes: []region.Change{first}}
			store := New(1, storage)
			require.NoError(t, store.Adopt(Handover{Open: []OpenWrite{{Txn: 1, Key: first.Key}}}))
			require.NoError(t, store.Stamp(1, first.Key, second.Timestamp))
			store.Tick(20)
			changes, waiting := attachAll(t, store)
			require.Empty(t, changes)
			require.Equal(t, []string{"k"}, waiting)
			resolved, _ := store.Resolved(region.Range{})
			require.Less(t, resolved, first.Timestamp, "a read of history would have it")

			storage.changes = history
			require.NoError(t, store.Commit(1, second))
			changes, waiting = attachAll(t, store)
			require.Equal(t, encoded(history...), changes)
			require.Empty(t, waiting)
		})
	}
}
