//go:build known

package cases

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

func TestGA4_ACopysPartThatWasAheadRepeatsNothing(t *testing.T) { continueFromTheLowest(t, true) }

// The folder is no copy.
func TestGA4_Control(t *testing.T) { continueFromTheLowest(t, false) }

// continueFromTheLowest has a reader delete every file of the part that is ahead.
func continueFromTheLowest(t *testing.T, copies bool) {
	const openWrite = 2
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out", "--split-at=m")
	to := harness.ToFolder(t, "part-00", "part-01")
	lastMarker := func(part int) (last region.Timestamp) {
		for _, a := range to.Read()[part] {
			last = max(last, a.Resolved)
		}
		return last
	}
	running := c.StartSink(to)
	to.AwaitMarkers(t, store.Timestamp())
	require.NoError(t, store.Feed.Begin(openWrite, []byte("z")))
	change := store.Put(nil, []byte("a"))
	require.Eventually(t, func() bool { return lastMarker(0) >= change }, harness.Patience, 10*time.Millisecond)
	require.NoError(t, running.Process.Kill())
	_ = running.Wait()
	store.Feed.Abort(openWrite, []byte("z"))

	dir, err := url.Parse(to.Flags[1])
	require.NoError(t, err)
	files, err := filepath.Glob(filepath.Join(dir.Path, "part-00", "[0-9]*"))
	require.NoError(t, err)
	for _, name := range files {
		require.NoError(t, os.Remove(name))
	}
	if copies {
		require.NoError(t, os.Rename(dir.Path, dir.Path+".old"))
		require.NoError(t, os.CopyFS(dir.Path, os.DirFS(dir.Path+".old")))
	}
	after := fmt.Sprint("--after=", lastMarker(1))
	c.Quarry("subscription", "drop", "out")
	c.Quarry("subscription", "create", "out", "--split-at=m", after)
	c.StartSink(to, after)
	require.False(t, slices.ContainsFunc(to.AwaitMarkers(t, store.Timestamp())[0], func(a harness.Arrival) bool { return a.Timestamp == change }))
}
