package sink

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"quarry.example/quarry/region"
)

const (
	// fileBytes is how many bytes of keys and values end a file before a resolved timestamp does.
	fileBytes     = 64 << 20
	stagingPrefix = ".staging-"
	partPrefix    = "part-"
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
	// seal is the name of the note's, once the run has found that it holds.
	seal string

	// file is nil between two.
	file    *os.File
	buffer  *bufio.Writer
	written int
}

func partName(index int) string { return fmt.Sprintf("%s%02d", partPrefix, index) }

// ForPart gives each part a folder, since the names of two writers' files would not sort in the order in which they appear.
func (f *folder) ForPart(index int) (Destination, bool) { return f.part(index), true }

func (f *folder) part(index int) *folder {
	return &folder{root: f.root, dir: filepath.Join(f.root, partName(index)), subscription: f.subscription, source: f.source, id: f.id}
}

func (f *folder) Open(ctx context.Context, run region.Timestamp, owns func() error) error {
	if err := f.checkID(); err != nil {
		return err
	}
	if err := f.claim(make([]region.Timestamp, f.parts())); err != nil {
		return err
	}
	if err := f.stamp(); err != nil {
		return err
	}
	f.run, f.files = run, 0
	f.staging, f.buffer = filepath.Join(f.dir, fmt.Sprint(stagingPrefix, uint64(run))), bufio.NewWriterSize(nil, 256<<10)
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
	found, errNote := f.sight(ctx, 0)
	f.marked, f.noted, f.seal = found.noted, found.noted, ""
	_, errStamp := f.checkStamp() // Another's sink may have begun before this one had fenced it.
	return cmp.Or(err, errNote, errStamp)
}

// drafts is where the run works once it has published so many files.
func (f *folder) drafts(files int) string { return filepath.Join(f.staging, strconv.Itoa(files)) }

func (f *folder) String() string { return f.dir }
func (f *folder) left() holding  { return holding{Through: f.noted} }

func (f *folder) holds(ctx context.Context, _ holding) (holding, error) {
	found, err := f.sight(ctx, 0)
	return holding{Through: found.noted}, err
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
	return f.raiseNote(resolved)
}

func (f *folder) Mark(_ context.Context, resolved region.Timestamp) error {
	if err := f.raiseNote(resolved); err != nil {
		return err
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
	// The file goes into the folder that was checked, though another has taken its path since.
	dir, err := os.OpenRoot(f.dir)
	if err != nil {
		return f.explain(err)
	}
	defer dir.Close()
	file, draft := f.file, filepath.Join(filepath.Base(f.staging), strconv.Itoa(f.files), "next")
	f.file, f.written = nil, 0
	if err := errors.Join(f.buffer.Flush(), file.Sync(), f.checkSeal(), checkNamed(file), file.Close()); err != nil {
		return f.explain(err)
	}
	if err := dir.Rename(draft, fileName(f.run, f.files+1, extension)); err != nil {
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
