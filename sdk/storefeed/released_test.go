package storefeed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

func TestAScanKeepsWhatItHadReadBeforeARelease(t *testing.T) {
	changes := []region.Change{changeOf("a", 1), changeOf("a", 2), changeOf("b", 3), changeOf("b", 4), changeOf("c", 5)}
	keys := region.Range{Start: []byte("a")}
	// A key is known to be whole only once a later one has been yielded.
	for before, end := range []string{"", "", "", "b", "b"} {
		storage := &shown{changes: changes}
		store := New(1, storage)
		require.NoError(t, store.Adopt(Handover{Range: keys}))
		storage.before = func(next region.Change) {
			if next.Timestamp == changes[before].Timestamp {
				store.Release(keys)
			}
		}
		answer := attach(t, store, keys)
		require.Len(t, answer.Parts, 1)
		if part := answer.Parts[0]; end == "" {
			require.Equal(t, storewire.Released, part.Outcome)
			require.Empty(t, part.Changes)
		} else {
			require.Equal(t, storewire.Complete, part.Outcome)
			require.Equal(t, encoded(changes[:2]...), part.Changes)
			require.Equal(t, []string{end, end}, []string{string(part.Keys.End), string(answer.Next)})
		}
	}
}
