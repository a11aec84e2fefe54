package sink_test

import (
	"errors"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sink"
)

func TestAFolderIsTakenFromASinkThatIsStillWriting(t *testing.T) {
	for range 200 {
		config := sink.Config{URL: t.TempDir()}
		open := func(run region.Timestamp) (sink.Destination, error) {
			to, _, err := config.Destination()
			require.NoError(t, err)
			return to, to.Open(t.Context(), run, func() error { return nil })
		}
		old, err := open(1)
		require.NoError(t, err)
		var writing sync.WaitGroup
		writing.Go(func() {
			for resolved := range region.Timestamp(100) {
				if old.Mark(t.Context(), resolved) != nil {
					return
				}
			}
		})
		_, err = open(2)
		writing.Wait()
		require.NoError(t, err)
		require.ErrorContains(t, old.Mark(t.Context(), 100), "another sink has taken")
	}
}

// A copy whose run begins at any other number is taken to lack a file.
func TestEachRunNumbersItsFilesFromOne(t *testing.T) {
	dir := t.TempDir()
	to, _, err := sink.Config{URL: dir}.Destination()
	require.NoError(t, err)
	for run := range region.Timestamp(2) {
		require.NoError(t, errors.Join(to.Open(t.Context(), run+1, owner), to.Mark(t.Context(), run+1)))
		to.Close()
	}
	require.FileExists(t, filepath.Join(dir, "00000000000000000002-0000000001.resolved"))
}
