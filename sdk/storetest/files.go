package storetest

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// missingFiles starts store 1, which has a region's only copy, on its folder less each file in turn. It may refuse, or serve everything.
func (s *suite) missingFiles() {
	s.needsReads()
	if s.Refusal == nil {
		s.Skip("the check needs Config.Refusal")
	}
	store, harmless := s.stores[0], map[string]bool{}
	for round, more := 0, true; more; round++ {
		// These fill several of an engine's logs, and too few for it to merge them.
		saved := someValues("saved", 150, strings.Repeat(fmt.Sprint(round%10), 5000))
		s.commitOn("the only peer commits writes", saved, 1)
		s.stop(1)
		lacks := s.takeAwayAFile(store, harmless)
		s.start(store)
		s.mustHold(fmt.Sprintf("a node has served from a folder that lacks %q (obligation 9)", lacks), saved, 1)
		more = lacks != ""
	}
}

// takeAwayAFile gives a stopped store the first copy of its folder that it starts on, and returns the file which that lacks, if there is one.
func (s *suite) takeAwayAFile(store *store, harmless map[string]bool) string {
	for _, file := range s.filesOf(store.Dir) {
		if harmless[file.role] {
			continue
		}
		partial := store.Setting
		partial.Dir, partial.Disk = s.TempDir(), func(bool) error { return nil }
		must(s.T, os.CopyFS(partial.Dir, os.DirFS(store.Dir)))
		must(s.T, os.Remove(filepath.Join(partial.Dir, file.path)))
		if err := s.Refusal(s.T, partial); err != nil {
			s.Logf("without %s: %v", file.path, err)
			must(s.T, os.RemoveAll(partial.Dir))
			continue
		}
		// That start has made the whole folder an old copy.
		store.Dir, harmless[file.role] = partial.Dir, true
		return file.path
	}
	return ""
}

// file has a role that outlasts the numbers in its path, such as the second newest of the logs.
type file struct {
	path, role string
	changed    time.Time
}

var numbers = regexp.MustCompile(`[0-9]+`)

// filesOf lists the newest first.
func (s *suite) filesOf(dir string) (files []file) {
	must(s.T, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			files = append(files, file{path: path, changed: info.ModTime()})
		}
		return err
	}))
	slices.SortFunc(files, func(a, b file) int { return cmp.Or(b.changed.Compare(a.changed), cmp.Compare(b.path, a.path)) })
	newer := map[string]int{}
	for i, f := range files {
		kind := numbers.ReplaceAllString(f.path, "#")
		files[i].role = fmt.Sprint(kind, " ", newer[kind])
		newer[kind]++
	}
	return files
}
