package spoil_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/spoil"
)

func TestOnlyRaceBuildsOverwriteAndOnlyWhatWasLent(t *testing.T) {
	text, ids, names := []byte("lent:kept"), []uint64{1, 2}, []string{"a"}
	require.Empty(t, spoil.Slice(text[:5]))
	require.Equal(t, 2, cap(spoil.Slice(ids)))
	spoil.Slice(names)
	require.Nil(t, spoil.Slice([]byte(nil)))

	want := []any{"lent:kept", []uint64{1, 2}, []string{"a"}}
	if spoil.Enabled {
		want = []any{"\xdb\xdb\xdb\xdb\xdbkept", []uint64{0xdbdbdbdbdbdbdbdb, 0xdbdbdbdbdbdbdbdb}, []string{""}}
	}
	require.Equal(t, want, []any{string(text), ids, names})
}
