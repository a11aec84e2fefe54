package client

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// copyOfMap is what a watcher has learnt: a number for each region and store.
type copyOfMap struct {
	terms, stores map[uint64]uint64
	position      uint64
}

func (m *copyOfMap) apply(u MapUpdate) {
	if m.position = u.Position; u.Clear {
		m.terms, m.stores = map[uint64]uint64{}, map[uint64]uint64{}
	}
	for _, id := range u.Removed {
		delete(m.terms, id)
	}
	for _, r := range u.Regions {
		m.terms[r.ID] = r.Term
	}
	for _, s := range u.Stores {
		m.stores[s.ID] = s.Position
	}
}

func TestMergedUpdatesLeaveWhatTheyWouldInTurn(t *testing.T) {
	const ids = 8
	random, q := rand.New(rand.NewPCG(1, 2)), newMapUpdates(0)
	var prompt, slow copyOfMap
	for position := range uint64(5000) {
		u := MapUpdate{Position: position, Clear: position == 0 || random.IntN(50) == 0}
		for id := range uint64(ids) {
			switch random.IntN(8) {
			case 0:
				u.Removed = append(u.Removed, id)
			case 1:
				u.Regions = append(u.Regions, region.Region{ID: id, Term: position})
			case 2:
				u.Stores = append(u.Stores, Store{ID: id, Position: position})
			}
		}
		prompt.apply(u)
		require.NoError(t, q.put(t.Context(), u))
		if random.IntN(10) == 0 {
			merged := <-q.waiting
			slow.apply(merged)
			require.Equal(t, prompt, slow)
			require.LessOrEqual(t, max(len(merged.Removed)+len(merged.Regions), len(merged.Stores)), ids)
		}
	}
}

func TestAWatchReadsOnlySoFarAhead(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	q := newMapUpdates(0)
	require.NoError(t, q.put(t.Context(), MapUpdate{Position: 1, Removed: make([]uint64, mergedBytes/entryBytes)}))
	require.ErrorIs(t, q.put(ended, MapUpdate{Position: 2}), context.Canceled)
	require.EqualValues(t, 1, (<-q.waiting).Position)
}
