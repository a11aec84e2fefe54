package repeats

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/tempfile"
	"quarry.example/quarry/region"
)

func TestExactlyTheRepeatsAreDroppedInBoundedMemory(t *testing.T) {
	const limit, steps = 100, 30_000
	f, rng := New(t.Context(), limit), rand.New(rand.NewPCG(1, 0))
	var unresolved []region.Change
	for now := region.Timestamp(1); now <= steps; now++ {
		fresh := region.Change{Key: fmt.Append(nil, rng.IntN(5000)), Timestamp: now}
		unresolved = append(unresolved, fresh)
		batch, resolved := []region.Change{fresh, unresolved[rng.IntN(len(unresolved))]}, region.Timestamp(0)
		if through := rng.IntN(len(unresolved)); rng.IntN(3000) == 0 {
			resolved, unresolved = unresolved[through].Timestamp, unresolved[through+1:]
		}
		kept, err := f.Drop(batch, resolved)
		require.NoError(t, err)
		require.Equal(t, []region.Change{fresh}, kept)
		require.LessOrEqual(t, len(f.newest), limit)
	}
	require.NotNil(t, f.overflow.file)
	_, err := f.Drop(nil, steps)
	require.NoError(t, err)
	require.Empty(t, f.newest)
	require.Nil(t, f.overflow.file)
}

// A page that the disk failed to take reads as zeros, or as it was before.
func TestAFileThatTheDiskHasNotKeptLetsNoRepeatThrough(t *testing.T) {
	for _, older := range []bool{false, true} {
		f, page := New(t.Context(), 0), make([]byte, bucketBytes)
		first, second := region.Change{Key: []byte("a"), Timestamp: 1}, region.Change{Key: []byte("a"), Timestamp: 2}
		_, err := f.Drop([]region.Change{first}, 0)
		require.NoError(t, err)
		if older {
			require.NoError(t, f.overflow.file.ReadBlock(0, page))
		}
		_, err = f.Drop([]region.Change{second}, 0)
		require.NoError(t, err)
		_, err = f.overflow.file.Disk().WriteAt(page, 0)
		require.NoError(t, err)
		_, err = f.Drop([]region.Change{second}, 0)
		require.ErrorIs(t, err, tempfile.ErrDamaged)
	}
}

func TestAKeyThatCannotBeKeptIsAnError(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	_, err := New(t.Context(), 1).Drop([]region.Change{{Key: []byte("a"), Timestamp: 1}, {Key: []byte("b"), Timestamp: 1}}, 0)
	require.ErrorIs(t, err, os.ErrNotExist)
}
