package sink

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"quarry.example/quarry/region"
)

const (
	// fileBytes is how many bytes of keys and values end a file before a resolved timestamp does.
	fileBytes     = 64 << 20
	stagingPrefix = ".staging-"
	partPrefix    = "part-"
	// markedDir has a folder named for the last timestamp that was synced, since readers may read and delete every file.
	markedDir = ".marked"
)

// folder writes files of lines, whose names sort in the order in which they appear.
//
// Each is written in the run's own staging folder, and then moved into place. A run removes
// the staging folders of earlier ones, so a sink that was frozen and replaced can add nothing.
//
// Within the staging folder it works in one that is renamed after each file. So it can add nothing to an earlier state of the folder either.
type folder struct {
	// dir is root, or a part's folder in it.
	root, dir, staging, subscription string
	source                           Source
	run, marked, noted               region.Timestamp
	files                            int
	id                               uint64

	// file is nil between two.
	file    *os.File
	buffer  *bufio.Writer
	written int
}

func partName(index int) string { return fmt.Sprintf("%s%02d", partPrefix, index) }

func fileName(run region.Timestamp, number int, extension string) string {
	return fmt.Sprintf("%020d-%010d.%s", run, number, extension)
}

// ForPart gives each part a folder, since the names of two writers' files would not sort in the order in which they appear.
func (f *folder) ForPart(index int) (Destination, bool) { return f.part(index), true }

func (f *folder) part(index int) *folder {
	return &folder{root: f.root, dir: filepath.Join(f.root, partName(index)), subscription: f.subscription, source: f.source, id: f.id}
}

func (f *folder) Open(_ context.Context, run region.Timestamp, owns func() error) error {
	if err := f.checkID(); err != nil {
		return err
	}
	if err := f.claim(make([]region.Timestamp, f.parts())); err != nil {
		return err
	}
	if err := f.stamp(); err != nil {
		return err
	}
	f.run, f.staging, f.buffer = run, filepath.Join(f.dir, fmt.Sprint(stagingPrefix, uint64(run))), bufio.NewWriterSize(nil, 256<<10)
	if err := makeDurably(f.drafts(f.files)); err != nil {
		return f.explain(err)
	}
	if err := f.keepCuts(); err != nil {
		return f.explain(err)
	}
	// Only what was there before owns succeeded is known to be an earlier run's.
	entries, err := os.ReadDir(f.dir)
	if err == nil {
		err = owns()
	}
	for _, entry := range entries {
		if other := filepath.Join(f.dir, entry.Name()); err == nil && strings.HasPrefix(entry.Name(), stagingPrefix) && other != f.staging {
			err = removeStaging(other)
		}
	}
	f.marked, f.noted = f.shownMarker(entries), f.lastMarker(entries)
	_, errStamp := f.checkStamp() // Another's sink may have begun before this one had fenced it.
	return cmp.Or(err, errStamp)
}

// drafts is where the run works once it has published so many files.
func (f *folder) drafts(files int) string { return filepath.Join(f.staging, strconv.Itoa(files)) }

func (f *folder) String() string { return f.dir }
func (f *folder) left() holding  { return holding{Through: f.noted} }

func (f *folder) holds(_ context.Context, wanted holding) (holding, error) {
	entries, err := os.ReadDir(f.dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return holding{}, err
	}
	found := holding{Through: f.lastMarker(entries)}
	if found.lacks(wanted) {
		found.Through = f.shownMarker(entries)
	}
	return found, f.checkID()
}

// lastMarker returns 0 if there is no trace of one. Older folders lack markedDir, or did not sync it.
func (f *folder) lastMarker(entries []os.DirEntry) region.Timestamp {
	last := f.filedMarker(entries)
	notes, _ := os.ReadDir(filepath.Join(f.dir, markedDir))
	for _, note := range notes {
		number, _ := strconv.ParseUint(note.Name(), 10, 64)
		last = max(last, region.Timestamp(number))
	}
	return last
}

// shownMarker goes by the files while any marker is left. A copy that was made while a sink wrote can have a later note, and lack the files between.
func (f *folder) shownMarker(entries []os.DirEntry) region.Timestamp {
	return cmp.Or(f.filedMarker(entries), f.lastMarker(entries))
}

func (f *folder) lastFiled(context.Context) (marker region.Timestamp, alone bool, _ error) {
	entries, err := os.ReadDir(f.dir)
	files := slices.DeleteFunc(slices.Clone(entries), func(e os.DirEntry) bool { return strings.HasPrefix(e.Name(), ".") })
	return f.filedMarker(entries), len(files) == 1, err
}

func (f *folder) lowerNote(_ context.Context, marked region.Timestamp) error {
	f.marked, f.noted = marked, marked
	return f.explain(f.note(marked))
}

func (f *folder) filedMarker(entries []os.DirEntry) region.Timestamp {
	var last Line
	for _, entry := range slices.Backward(entries) {
		if filepath.Ext(entry.Name()) == ".resolved" {
			text, _ := os.ReadFile(filepath.Join(f.dir, entry.Name()))
			_ = json.Unmarshal(text, &last)
			break
		}
	}
	return last.Resolved
}

func (f *folder) Marked() region.Timestamp { return f.marked }
func (*folder) Covers(region.Change) bool  { return true }

// removeStaging goes on while the folder is not empty, since its sink may still be beginning files in it.
func removeStaging(dir string) error {
	for {
		if err := os.RemoveAll(dir); !errors.Is(err, os.ErrExist) {
			return err
		}
	}
}

func (f *folder) Write(_ context.Context, changes []region.Change) error {
	if err := f.begin(); err != nil {
		return err
	}
	f.source.Format.writeChanges(f.buffer, changes)
	// A failure sticks in the buffer, and any later write returns it.
	if _, err := f.buffer.Write(nil); err != nil {
		return err
	}
	for i := range changes {
		f.written += changes[i].Size()
	}
	if f.written < fileBytes {
		return nil
	}
	return f.publish("jsonl")
}

func (f *folder) Sync(_ context.Context, resolved region.Timestamp) error {
	if f.file != nil {
		if err := f.publish("jsonl"); err != nil {
			return err
		}
	}
	return f.explain(f.note(resolved))
}

// note adds an entry to markedDir, and then removes those that it had.
func (f *folder) note(resolved region.Timestamp) error {
	resolved = max(resolved, f.noted)
	draft, dir, name := filepath.Join(f.drafts(f.files), markedDir), filepath.Join(f.dir, markedDir), fmt.Sprint(uint64(resolved))
	if _, err := os.Stat(f.drafts(f.files)); err != nil {
		return err
	}
	// The parents are not made again, since they may have been a mount.
	if err := os.Mkdir(dir, 0o777); err == nil {
		if err := syncDir(f.dir); err != nil {
			return err
		}
	} else if !errors.Is(err, os.ErrExist) {
		return err
	}
	earlier, err := os.ReadDir(dir)
	if err != nil || slices.ContainsFunc(earlier, func(e os.DirEntry) bool { return e.Name() == name }) {
		return err
	}
	if err := os.Mkdir(draft, 0o777); err != nil {
		return err
	}
	if err := os.Rename(draft, filepath.Join(dir, name)); err != nil {
		return err
	}
	if err := syncDir(dir); err != nil {
		return err
	}
	f.noted = resolved
	for _, entry := range earlier {
		_ = os.Remove(filepath.Join(dir, entry.Name())) // Otherwise the next marker does.
	}
	return nil
}

func (f *folder) Mark(_ context.Context, resolved region.Timestamp) error {
	if err := f.note(resolved); err != nil {
		return f.explain(err)
	}
	if err := f.begin(); err != nil {
		return err
	}
	if err := NewEncoder(f.buffer).Encode(ResolvedLine(resolved)); err != nil {
		return err
	}
	return f.publish("resolved")
}

func (f *folder) begin() (err error) {
	if f.file == nil {
		f.file, err = os.Create(filepath.Join(f.drafts(f.files), "next"))
		f.buffer.Reset(f.file)
	}
	return f.explain(err)
}

func (f *folder) publish(extension string) error {
	file, name := f.file, filepath.Join(f.dir, fileName(f.run, f.files+1, extension))
	f.file, f.written = nil, 0
	if err := errors.Join(f.buffer.Flush(), file.Sync(), checkNamed(file), file.Close()); err != nil {
		return f.explain(err)
	}
	if err := os.Rename(file.Name(), name); err != nil {
		return f.explain(err)
	}
	if err := syncDir(f.dir); err != nil {
		return f.explain(err)
	}
	f.files++
	return f.explain(os.Rename(f.drafts(f.files-1), f.drafts(f.files)))
}

// checkNamed is os.ErrNotExist if a file's name now stands for another, such as a copy from when it was half written.
func checkNamed(file *os.File) error {
	own, errOwn := file.Stat()
	named, errNamed := os.Stat(file.Name())
	if err := errors.Join(errOwn, errNamed); err != nil || os.SameFile(own, named) {
		return err
	}
	return fmt.Errorf("%s: %w", file.Name(), os.ErrNotExist)
}

// explain ends only the run if its staging folder is gone. The next finds out why.
func (f *folder) explain(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: another sink has taken %s over, or it has been removed or put back: %w", errInterrupted, f.dir, err)
	}
	return err
}

func (f *folder) Close() {
	if f.file != nil {
		_ = f.file.Close()
		f.file, f.written = nil, 0
	}
	_ = os.RemoveAll(f.staging) // Otherwise the next run does.
}

// makeDurably is os.MkdirAll for a folder that must outlast a power cut.
func makeDurably(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := makeDurably(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	return syncDir(filepath.Dir(dir))
}

func syncDir(name string) error {
	dir, err := os.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
