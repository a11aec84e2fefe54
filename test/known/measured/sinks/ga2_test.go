//go:build known

package cases

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"
)

func partsOf(dir string, parts int) destination {
	return destination{dir, func() (all [][]line) {
		for p := range parts {
			var lines []line
			names, _ := filepath.Glob(fmt.Sprintf("%s/part-%02d/0*", dir, p))
			for _, name := range names {
				text, _ := os.ReadFile(name)
				lines = append(lines, parseLines(text)...)
			}
			all = append(all, lines)
		}
		return all
	}}
}

// A folder with four parts is copied beside its sink, one part after another, and the notes last. The cluster is backed up meanwhile.
// Both are restored, and the sink's own advice is followed. In the control all parts are listed at one moment.
func ga2(t *testing.T, inTurn bool) {
	const parts = 4
	k := newCluster(t, shape{stores: 1})
	dir, kept := k.dir+"/changes", k.dir+"/copy"
	to := partsOf(dir, parts)
	round := func() {
		for _, key := range []string{"a", "h", "n", "u"} {
			k.put(key, noise(4))
		}
		ts := k.now()
		k.eventually("a marker passes", func() bool { return to.complete() >= ts })
	}
	const splits = "--split-at g --split-at m --split-at t"
	k.do("subscription create s --contents %s", splits)
	flags := []string{"sink", "s", "--to", dir, "--resolved-every", "500ms"}
	sink := k.begin(flags...)
	round()
	cp := func(from, to string) {
		names, _ := filepath.Glob(from)
		must(t, os.MkdirAll(to, 0o777))
		must(t, exec.Command("cp", append(append([]string{"-r"}, names...), to)...).Run())
	}
	for _, p := range []int{2, 0, 3, 1} {
		cp(fmt.Sprintf("%s/part-%02d/0*", dir, p), fmt.Sprintf("%s/part-%02d", kept, p))
		if inTurn {
			round()
		}
	}
	round()
	k.do("backup b")
	round()
	sink.kill()
	cp(dir+"/.*", kept)
	for p := range parts {
		cp(fmt.Sprintf("%s/part-%02d/.*", dir, p), fmt.Sprintf("%s/part-%02d", kept, p))
	}
	must(t, os.RemoveAll(dir))
	must(t, os.Rename(kept, dir))
	k.reopen("b", func() {})
	more := []string{"--after", fmt.Sprint(to.complete())}
	t.Log("the lowest last marker is ", more[1])
	for range 4 {
		sink = k.begin(append(flags, more...)...)
		ts := k.put("b", "1")
		if within(20*time.Second, func() bool { return to.complete() >= ts || !sink.running() }); sink.running() {
			break
		}
		t.Logf("with %q: %s", more, sink.tail(1))
		more = nil
		if advice := regexp.MustCompile(`spare subscription with --after (\d+)`).FindStringSubmatch(sink.tail(1)); advice != nil {
			k.do("subscription create spare --after %s", advice[1])
			k.do("subscription drop s")
			k.do("subscription create s --after %s %s", advice[1], splits)
			k.do("subscription drop spare")
			more = []string{"--after", advice[1]}
		}
	}
	if missing := k.lacks(to, 0); len(missing) > 0 {
		t.Errorf("markers have passed %v, which the folder lacks", missing)
	} else if !sink.running() {
		t.Error("no advice works")
	}
}
