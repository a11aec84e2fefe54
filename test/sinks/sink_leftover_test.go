package sinks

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

// aheadAndBehind is a folder whose sink has stopped, and whose first part has marked a change that the second has not passed.
type aheadAndBehind struct {
	*harness.Rig
	store *harness.Node
	to    harness.Destination
	// files are the first part's, and change the timestamp of its one change.
	files  []string
	change region.Timestamp
	lowest region.Timestamp
}

const openWrite = 2

func stopWithOnePartAhead(t *testing.T) *aheadAndBehind {
	t.Parallel()
	f := &aheadAndBehind{to: harness.ToFolder(t, "part-00", "part-01")}
	f.Rig, _, f.store = harness.StartFed(t, "", 1)
	f.Quarry("subscription", "create", "out", "--split-at=m")
	running := f.StartSink(f.to)
	// Two markers, so that the first is older than the lowest last one.
	f.to.AwaitMarkers(t, f.store.Timestamp())
	f.to.AwaitMarkers(t, f.store.Timestamp())
	require.NoError(t, f.store.Feed.Begin(openWrite, []byte("z")))
	f.change = f.store.Put(nil, []byte("a"))
	require.Eventually(t, func() bool { return lastMarker(f.to.Read()[0]) >= f.change }, harness.Patience, 10*time.Millisecond)
	require.NoError(t, running.Process.Kill())
	_ = running.Wait()
	f.lowest = lastMarker(f.to.Read()[1])
	dir, err := url.Parse(f.to.Flags[1])
	require.NoError(t, err)
	f.files, err = filepath.Glob(filepath.Join(dir.Path, "part-00", "[0-9]*"))
	require.NoError(t, err)
	// As after a restore.
	f.Quarry("subscription", "drop", "out")
	f.Quarry("subscription", "create", "out", "--split-at=m", fmt.Sprint("--after=", f.lowest))
	return f
}

func lastMarker(arrivals []harness.Arrival) (last region.Timestamp) {
	for _, a := range arrivals {
		last = max(last, a.Resolved)
	}
	return last
}

func (f *aheadAndBehind) remove(files []string) {
	for _, name := range files {
		require.NoError(f.T, os.Remove(name))
	}
}

// sendsTheChange runs a sink until both parts are up to date.
func (f *aheadAndBehind) sendsTheChange(flags ...string) bool {
	f.store.Feed.Abort(openWrite, []byte("z"))
	f.StartSink(f.to, flags...)
	return slices.ContainsFunc(f.to.AwaitMarkers(f.T, f.store.Timestamp())[0], func(a harness.Arrival) bool { return a.Timestamp == f.change })
}

func TestAnOldMarkerThatAReaderHasLeftBringsNoChangeBack(t *testing.T) {
	f := stopWithOnePartAhead(t)
	f.remove(f.files[1:])
	require.False(t, f.sendsTheChange(fmt.Sprint("--after=", f.lowest)))
}

// The copy lacks the change's file, and has a later note. The first sink ends before it has filled the gap, and a reader takes all.
func TestANoteThatWasDoubtedHidesNothingFromTheNextSink(t *testing.T) {
	f := stopWithOnePartAhead(t)
	lacking := slices.IndexFunc(f.files, func(name string) bool { return filepath.Ext(name) == ".jsonl" })
	f.remove(f.files[lacking:])
	marker := filepath.Join(filepath.Dir(f.files[0]), "00000000000000000001-0000000001.resolved")
	require.NoError(t, os.WriteFile(marker, fmt.Appendf(nil, "{\"resolved\":\"%d\"}\n", f.lowest), 0o600))
	f.remove(f.files[:lacking])
	replaceByACopy(t, filepath.Dir(marker))
	f.store.Reading.Lock()
	running, await := f.SinkLog(append(f.to.Flags, fmt.Sprint("--after=", f.lowest))...)
	await("part=0")
	require.NoError(t, running.Process.Kill())
	_ = running.Wait()
	f.store.Reading.Unlock()
	f.remove([]string{marker})
	require.True(t, f.sendsTheChange())
}

// Here it is not the part's only file, nor older than the other part's last.
func TestNorDoesAnyOtherFileThatAReaderHasLeft(t *testing.T) {
	f := stopWithOnePartAhead(t)
	f.remove(f.files[slices.IndexFunc(f.files, func(name string) bool { return filepath.Ext(name) == ".jsonl" }):])
	require.False(t, f.sendsTheChange(fmt.Sprint("--after=", f.lowest)))
}

// The folder's one marker, if it has any, is older than the checkpoint, and its note later. It may be a sound one, or a copy that lacks the change.
func TestANoteIsNotBelievedOfAFolderWhoseMarkerIsBeforeTheCheckpoint(t *testing.T) {
	t.Parallel()
	for _, run := range []struct {
		left       int
		givesAfter bool
	}{{1, false}, {1, true}, {0, true}} {
		c, _, store := harness.StartFed(t, "", 1)
		c.Quarry("subscription", "create", "out")
		to := harness.ToFolder(t)
		running := c.StartSink(to)
		to.AwaitMarkers(t, store.Timestamp())
		to.AwaitMarkers(t, store.Timestamp())
		require.NoError(t, running.Process.Kill())
		_ = running.Wait()
		dir, err := url.Parse(to.Flags[1])
		require.NoError(t, err)
		files, err := filepath.Glob(filepath.Join(dir.Path, "[0-9]*"))
		require.NoError(t, err)
		f := &aheadAndBehind{Rig: c, store: store, to: to, change: store.Put(nil, []byte("a"))}
		f.remove(files[run.left:])
		require.NoError(t, os.Mkdir(filepath.Join(dir.Path, ".marked", fmt.Sprint(store.Timestamp())), 0o700))
		var flags []string
		if run.givesAfter {
			flags = append(flags, fmt.Sprint("--after=", f.change-1))
		}
		require.True(t, f.sendsTheChange(flags...))
	}
}
