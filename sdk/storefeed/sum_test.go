package storefeed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

func between(start, end string) region.Range {
	return region.Range{Start: []byte(start), End: []byte(end)}
}

// sumOf has a store that owns some ranges answer for all keys, and passes that over the wire.
func sumOf(t *testing.T, storage *shown, maxBytes int, owned ...region.Range) *storewire.Answer {
	store := New(1, storage)
	for i, keys := range owned {
		require.NoError(t, store.Adopt(Handover{Range: keys, Epoch: region.Epoch{Version: 1}, Term: uint64(i + 1)}))
	}
	request := &storewire.Scan{Ranges: []storewire.Asked{{Purpose: storewire.Attach}}, Through: storewire.WithSum, MaxBytes: maxBytes, MaxParts: 1}
	answer, err := (&scan{store: store, request: request}).run(t.Context(), func() bool { return false })
	require.NoError(t, err)
	require.NoError(t, answer.Decode(storewire.AppendAnswer(nil, answer), request))
	require.True(t, answer.Abilities.Has(storewire.CanSum))
	return answer
}

func TestASumTellsSetsOfKeysApartAndNotHowTheyAreCut(t *testing.T) {
	want := storewire.SumOf(between("b", "d")).Plus(storewire.SumOf(between("f", "")))
	require.Equal(t, want, sumOf(t, new(shown), 0, between("b", "c"), between("c", "d"), between("f", "g"), between("g", "")).Sum)
	for name, owned := range map[string][]region.Range{
		"a gap":            {between("b", "c"), between("c\x00", "d"), between("f", "")},
		"one key more":     {between("b", "d\x00"), between("f", "")},
		"all the others":   {between("", "b"), between("d", "f")},
		"the gap filled":   {between("b", "")},
		"every key":        {between("", "")},
		"nothing":          nil,
		"the first at end": {between("", "b"), between("b", "d"), between("f", "")},
	} {
		answer := sumOf(t, new(shown), 0, owned...)
		require.True(t, answer.Summed, name)
		require.NotEqual(t, want, answer.Sum, name)
	}
	require.NotEqual(t, want, want.Plus(storewire.SumOf(between("b", "c"))), "an overlap")
	require.NotEqual(t, storewire.Sum{}, storewire.SumOf(region.Range{}))
}

func TestASumComesOnlyWithAllOfItsKeysChanges(t *testing.T) {
	changes, owned := []region.Change{changeOf("b", 5), changeOf("f", 6)}, []region.Range{between("b", "c"), between("d", "e"), between("f", "g")}
	whole := sumOf(t, &shown{changes: changes}, 1<<20, owned...)
	require.True(t, whole.Summed)
	require.Equal(t, encoded(changes...), whole.Parts[0].Changes)

	full := sumOf(t, &shown{changes: changes}, 1, owned...)
	require.False(t, full.Summed)
	require.Empty(t, full.Parts)

	lost := sumOf(t, &shown{changes: changes, lost: &owned[1]}, 1<<20, owned...)
	require.False(t, lost.Summed)
	require.Len(t, lost.Parts, 1)
	require.Equal(t, owned[1], lost.Parts[0].Keys)
}
