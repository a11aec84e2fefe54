package storekit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// emptyStore has no records and no history.
type emptyStore struct{ Store }

func (emptyStore) Record(string) ([]byte, error) { return nil, nil }

func (emptyStore) History(region.Range, region.Timestamp, region.Timestamp, func(region.Change) error) error {
	return nil
}

// idleKit is that of store 1, and has not been started.
func idleKit(t *testing.T) *Kit {
	k, err := New(t.Context(), Config{ID: 1}, emptyStore{})
	require.NoError(t, err)
	return k
}

func between(from, to string) region.Range { return region.Range{Start: []byte(from), End: []byte(to)} }

func TestLostHistoryExpiresOnlyItsOwnKeys(t *testing.T) {
	k := idleKit(t)
	k.folder.raise(Horizon{between("c", "e"), 20})
	k.folder.raise(Horizon{Before: 10})
	k.folder.raise(Horizon{Before: 5})
	checkHorizons := func(keys region.Range, since region.Timestamp) error {
		return k.expiring().History(keys, since, 99, nil)
	}
	require.Equal(t, storefeed.ExpiredError{Keys: between("a", "z")}, checkHorizons(between("a", "z"), 9))
	require.Equal(t, storefeed.ExpiredError{Keys: between("c", "e")}, checkHorizons(between("a", ""), 10))
	require.Equal(t, storefeed.ExpiredError{Keys: between("d", "e")}, checkHorizons(between("d", "z"), 19))
	require.NoError(t, checkHorizons(between("e", "z"), 10))
	require.NoError(t, checkHorizons(between("a", "z"), 20))
}
