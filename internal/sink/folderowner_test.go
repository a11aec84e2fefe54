package sink_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sink"
)

func openFolder(t *testing.T, dir, name string) error {
	to, _, err := sink.Config{URL: dir, Subscription: name}.Destination()
	if err != nil {
		return err
	}
	defer to.Close()
	return to.Open(t.Context(), 1, func() error { return nil })
}

func TestOneOfTheSinksThatBeginTogetherGetsTheFolder(t *testing.T) {
	for range 30 {
		dir := filepath.Join(t.TempDir(), "new")
		for range 2 {
			var admitted atomic.Int32
			var opening sync.WaitGroup
			for _, name := range []string{"a", "b", "c", "d"} {
				opening.Go(func() {
					if openFolder(t, dir, name) == nil {
						admitted.Add(1)
					}
				})
			}
			opening.Wait()
			require.EqualValues(t, 1, admitted.Load())
		}
	}
}

func TestAFolderThatHasOnlyANameKeepsItsOwner(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(dir, fmt.Sprintf(".subscription-%.8x", sha256.Sum256([]byte("a")))), 0o777))
	require.ErrorContains(t, openFolder(t, dir, "b"), "is for another subscription")
	require.ErrorContains(t, openFolder(t, dir, "a"), "give one of them --after")
}

func TestAFolderKnowsItsLastMarkerFromEitherTrace(t *testing.T) {
	// The note is a timestamp, a seal, and the sign that it has one.
	for removed, entries := range map[string]int{"*.resolved": 1, ".marked/*": 3} {
		config := sink.Config{URL: t.TempDir()}
		for _, marked := range []region.Timestamp{0, 7} {
			to, _, err := config.Destination()
			require.NoError(t, err)
			require.NoError(t, to.Open(t.Context(), marked, owner))
			require.Equal(t, marked, to.Marked())
			require.NoError(t, to.Mark(t.Context(), marked+7))
			names, err := filepath.Glob(filepath.Join(config.URL, removed))
			require.NoError(t, err)
			require.Len(t, names, entries, "only the other trace may be left")
			for _, name := range names {
				require.NoError(t, os.Remove(name))
			}
		}
	}
}

func TestANewFolderStaysFreeUntilASinkOpensIt(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	refused, err := checkFolder(t, dir, sink.Source{ID: 1})
	require.NoError(t, err)
	next, err := checkFolder(t, dir+"/../new", sink.Source{ID: 2})
	require.NoError(t, err)
	require.Equal(t, refused.ID(), next.ID())
	require.NoError(t, next.Open(t.Context(), 1, owner))
	require.ErrorContains(t, refused.Open(t.Context(), 1, owner), "is for another subscription")
}
