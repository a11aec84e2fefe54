package storefeed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestAWriteThatIsStampedLaterIsNotGivenAtItsFirstStamp(t *testing.T) {
	move := func(s *Store) { require.NoError(t, s.Adopt(s.Release(region.Range{}))) }
	stay := func(*Store) {}
	for name, around := range map[string][2]func(*Store){
		"young": {stay, stay}, "held": {func(s *Store) { s.Tick(8) }, stay}, "moved before": {move, stay}, "moved after": {stay, move},
	} {
		t.Run(name, func(t *testing.T) {
			first, second := changeOf("k", 7), changeOf("k", 9)
			storage := &shown{changes: []region.Change{first}}
			store := New(1, storage)
			require.NoError(t, store.Adopt(Handover{}))
			require.NoError(t, store.Begin(1, first.Key))
			require.NoError(t, store.Stamp(1, first.Key, first.Timestamp))
			for _, step := range around {
				step(store)
				require.NoError(t, store.Stamp(1, first.Key, second.Timestamp))
			}
			store.Tick(20)
			changes, _ := attachAll(t, store)
			require.Empty(t, changes)
			resolved, _ := store.Resolved(region.Range{})
			require.Less(t, resolved, first.Timestamp, "a read of history would have it")

			storage.changes = []region.Change{second}
			require.NoError(t, store.Commit(1, second))
			changes, waiting := attachAll(t, store)
			require.Equal(t, encoded(second), changes)
			require.Empty(t, waiting)
		})
	}
}
