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
		saved := someValues("saved", 200, strings.Repeat(fmt.Sprint(round%10), 5000))
		s.commitOn("the only peer commits writes", saved, 1)
		s.stop(1)
		lacks := s.takeAwayAFile(store, harmless)
		if lacks == "" {
			s.putAFileBack(store)
		}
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
		partial := s.without(store, file.path)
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

// without returns a store's setting with a copy of its folder, less a file.
func (s *suite) without(store *store, path string) Setting {
	partial := store.Setting
	partial.Dir, partial.Disk = s.TempDir(), func(bool) error { return nil }
	must(s.T, os.CopyFS(partial.Dir, os.DirFS(store.Dir)))
	must(s.T, os.Remove(filepath.Join(partial.Dir, path)))
	return partial
}

// putAFileBack gives a stopped store a folder on which it has been started without the newest file, as a supervisor would try.
func (s *suite) putAFileBack(store *store) {
	path := s.filesOf(store.Dir)[0].path
	partial := s.without(store, path)
	content, err := os.ReadFile(filepath.Join(store.Dir, path))
	must(s.T, err)
	store.Dir = partial.Dir
	for range 3 {
		if s.Refusal(s.T, partial) == nil {
			return
		}
	}
	must(s.T, os.WriteFile(filepath.Join(partial.Dir, path), content, 0o600))
	if err := s.Refusal(s.T, partial); err != nil {
		s.Fatalf("a node has damaged a folder that it refused, and does not start once %s is back (obligation 9): %v", path, err)
	}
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
