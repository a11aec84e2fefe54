package sinks

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

// readFolder is a sink's folder with two parts, and a reader that remembers what it has deleted.
type readFolder struct {
	*harness.Rig
	store *harness.Node
	dir   string
	taken [2][]harness.Arrival
	truth []region.Change

	sink  *exec.Cmd
	ended chan struct{}
	log   string
}

func newReadFolder(t *testing.T) *readFolder {
	t.Parallel()
	f := &readFolder{dir: filepath.Join(t.TempDir(), "changes")}
	f.Rig, _, f.store = harness.StartFed(t, "", 1)
	f.Quarry("subscription", "create", "out", "--split-at=m")
	f.start()
	f.goesOn()
	return f
}

func (f *readFolder) part(index int) string {
	return filepath.Join(f.dir, fmt.Sprintf("part-%02d", index))
}

// filesIn lists twice, as the manual says to.
func filesIn(t *testing.T, dir string) []string {
	first, err := filepath.Glob(filepath.Join(dir, "[0-9]*"))
	require.NoError(t, err)
	second, err := filepath.Glob(filepath.Join(dir, "[0-9]*"))
	require.NoError(t, err)
	return slices.DeleteFunc(second, func(name string) bool { return len(first) == 0 || name > first[len(first)-1] })
}

func replaceByACopy(t *testing.T, dir string) {
	copied := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	require.NoError(t, os.RemoveAll(dir))
	require.NoError(t, os.Rename(copied, dir))
}

func (f *readFolder) arrivals(part int, files []string) []harness.Arrival {
	all := slices.Clone(f.taken[part])
	for _, name := range files {
		text, err := os.ReadFile(name)
		require.NoError(f.T, err)
		all = append(all, harness.ParseLines(f.T, text)...)
	}
	return all
}

func (f *readFolder) read() [][]harness.Arrival {
	return [][]harness.Arrival{f.arrivals(0, filesIn(f.T, f.part(0))), f.arrivals(1, filesIn(f.T, f.part(1)))}
}

func (f *readFolder) lowest() region.Timestamp {
	all := f.read()
	return min(lastMarker(all[0]), lastMarker(all[1]))
}

func (f *readFolder) remove(files []string) {
	for _, name := range files {
		require.NoError(f.T, os.Remove(name))
	}
}

func (f *readFolder) readAndDelete() {
	for part := range f.taken {
		files := filesIn(f.T, f.part(part))
		f.taken[part] = f.arrivals(part, files)
		f.remove(files)
	}
}

func (f *readFolder) start(flags ...string) {
	sink := harness.Command(f.T, "", "quarry", f.Aimed(append([]string{"sink", "out", "--resolved-every=50ms", "--to", f.dir}, flags...)...)...)
	ended := make(chan struct{})
	f.sink, f.ended, f.log = sink, ended, filepath.Join(f.T.TempDir(), "log")
	log, err := os.Create(f.log)
	require.NoError(f.T, err)
	defer log.Close()
	sink.Stderr = log
	require.NoError(f.T, sink.Start())
	go func() { _ = sink.Wait(); close(ended) }()
	f.T.Cleanup(func() { _ = sink.Process.Kill(); <-ended })
}

func (f *readFolder) stop() {
	_ = f.sink.Process.Kill()
	<-f.ended
	// No save of its can now arrive late.
	require.NoError(f.T, harness.ErrorOf(f.Client.ResumeSubscription(f.T.Context(), "out")))
}

func (f *readFolder) write(keys ...string) (last region.Timestamp) {
	for _, key := range keys {
		last = f.store.Put([]byte("v"), []byte(key))
		f.truth = append(f.truth, region.Change{Key: []byte(key), Value: []byte("v"), Timestamp: last})
	}
	return last
}

// outcome writes to both parts, and returns nothing once markers have passed that, or else the sink's last words.
func (f *readFolder) outcome() string {
	written := f.write("a", "z")
	for deadline := time.Now().Add(harness.Patience); f.lowest() < written; time.Sleep(10 * time.Millisecond) {
		require.True(f.T, time.Now().Before(deadline), "the sink neither goes on nor ends")
		select {
		case <-f.ended:
			said, _ := os.ReadFile(f.log)
			return "it has ended: " + string(said)
		default:
		}
	}
	return ""
}

// goesOn requires that no change is missing, and none behind its marker.
func (f *readFolder) goesOn() {
	require.Empty(f.T, f.outcome())
	harness.Destination{Fenced: true}.Check(f.T, f.read(), f.truth)
}

func (f *readFolder) isRefused(words string, flags ...string) string {
	f.start(flags...)
	said := f.outcome()
	require.Contains(f.T, said, words)
	return said
}

func (f *readFolder) createAgain(after string) {
	f.Quarry("subscription", "drop", "out")
	f.Quarry("subscription", "create", "out", "--split-at=m", "--after="+after)
}

func (f *readFolder) followAdvice(said string) {
	advice := regexp.MustCompile(`spare subscription with --after (\d+)`).FindStringSubmatch(said)
	require.NotNil(f.T, advice, said)
	f.createAgain(advice[1])
	f.start("--after=" + advice[1])
}

// copyLive lists the parts in the given order while the sink goes on, and takes the notes last. Its result puts that copy in the folder's place.
func (f *readFolder) copyLive(order ...int) (putBack func()) {
	var listed []string
	for _, part := range order {
		listed = append(listed, filesIn(f.T, f.part(part))...)
		f.goesOn()
	}
	return func() {
		all := slices.Concat(filesIn(f.T, f.part(0)), filesIn(f.T, f.part(1)))
		f.remove(slices.DeleteFunc(all, func(name string) bool { return slices.Contains(listed, name) }))
		replaceByACopy(f.T, f.dir)
	}
}

func TestTheAdviceForALiveCopyFillsEveryPart(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			f := newReadFolder(t)
			putBack := f.copyLive(order...)
			f.stop()
			putBack()
			f.followAdvice(f.isRefused("is a copy"))
			f.goesOn()
		})
	}
}

func TestALiveCopyStaysRefusedOnceItsReaderHasDeletedItsFiles(t *testing.T) {
	f := newReadFolder(t)
	putBack := f.copyLive(0, 1)
	f.stop()
	putBack()
	f.isRefused("is a copy")
	f.readAndDelete()
	f.isRefused("the lowest last marker that its readers have had")
	after := fmt.Sprint(uint64(f.lowest()))
	f.createAgain(after)
	f.start("--after=" + after)
	require.Empty(t, f.outcome())
	// Nothing shows how far the part that is ahead had got, so only the reader's rule drops its repeats.
	harness.Destination{}.Check(t, f.read(), f.truth)
}

// The second part is held back, so the subscription's checkpoint is one that both parts' files reach.
func TestAnAfterForTheLowestPartExcusesNoOther(t *testing.T) {
	f := newReadFolder(t)
	require.NoError(t, f.store.Feed.Begin(openWrite, []byte("z")))
	reach := func(through region.Timestamp) {
		require.Eventually(t, func() bool { return lastMarker(f.read()[0]) >= through }, harness.Patience, 10*time.Millisecond)
	}
	reach(f.write("a"))
	listed := len(filesIn(t, f.part(0)))
	reach(f.write("b"))
	f.stop()
	f.remove(filesIn(t, f.part(0))[listed:])
	replaceByACopy(t, f.part(0))
	f.store.Feed.Abort(openWrite, []byte("z"))
	f.followAdvice(f.isRefused("is a copy", fmt.Sprint("--after=", f.Checkpoint())))
	f.goesOn()
}

func TestACopyThatTakesARunningSinksPlaceStopsIt(t *testing.T) {
	f := newReadFolder(t)
	putBack := f.copyLive(0, 1)
	require.NoError(t, f.sink.Process.Signal(syscall.SIGSTOP))
	var status syscall.WaitStatus
	require.NoError(t, harness.ErrorOf(syscall.Wait4(f.sink.Process.Pid, &status, syscall.WUNTRACED, nil)))
	putBack()
	require.NoError(t, f.sink.Process.Signal(syscall.SIGCONT))
	said := f.outcome()
	require.Contains(t, said, "is a copy")
	f.followAdvice(said)
	f.goesOn()
}

func TestACopyThatLacksAFileAmongOthersIsRefused(t *testing.T) {
	f := newReadFolder(t)
	f.goesOn()
	f.stop()
	files := filesIn(t, f.part(1))
	missed := 1 + slices.IndexFunc(files[1:], func(name string) bool { return strings.HasSuffix(name, ".jsonl") })
	f.remove(files[missed : missed+1])
	replaceByACopy(t, f.dir)
	f.isRefused("a file is missing before "+filepath.Base(files[missed+1]), fmt.Sprint("--after=", f.Checkpoint()))
	f.remove(files[missed+1:])
	f.followAdvice(f.isRefused("is a copy"))
	f.goesOn()
}

func TestNoAdviceForAnOlderCopyPassesAMissingFile(t *testing.T) {
	f := newReadFolder(t)
	f.goesOn()
	f.stop()
	older := filepath.Join(t.TempDir(), "older")
	require.NoError(t, os.CopyFS(older, os.DirFS(f.dir)))
	f.start()
	f.goesOn()
	f.stop()
	f.dir = older
	f.remove(filesIn(t, f.part(1))[1:2])
	require.NotContains(t, f.isRefused("a file is missing"), "spare subscription")
}

func TestACopyOfAStoppedSinksFolderGoesOn(t *testing.T) {
	f := newReadFolder(t)
	f.goesOn()
	f.stop()
	replaceByACopy(t, f.dir)
	f.start()
	f.goesOn()

	f.stop()
	f.readAndDelete()
	replaceByACopy(t, f.dir)
	f.isRefused("delete its .marked/sealed")
	f.isRefused("delete its .marked/sealed")
	f.remove([]string{filepath.Join(f.part(0), ".marked", "sealed"), filepath.Join(f.part(1), ".marked", "sealed")})
	f.start()
	f.goesOn()
}

func TestAFolderThatIsRenamedGoesOnWhateverItsReaderHasDeleted(t *testing.T) {
	f := newReadFolder(t)
	f.stop()
	f.readAndDelete()
	require.NoError(t, os.Rename(f.dir, f.dir+".moved"))
	f.dir += ".moved"
	f.start()
	f.goesOn()
}
