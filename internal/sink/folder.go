package sink

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"quarry.example/quarry/region"
)

const (
	// fileBytes is how many bytes of keys and values end a file before a resolved timestamp does.
	fileBytes                  = 64 << 20
	stagingPrefix, ownerPrefix = ".staging-", ".subscription-"
)

// folder writes files of lines, whose names sort in the order in which they appear.
//
// Each is written in the run's own staging folder, and then moved into place. A run removes
// the staging folders of earlier ones, so a sink that was frozen and replaced can add nothing.
type folder struct {
	// dir is root, or a part's folder in it.
	root, dir, staging, subscription string
	run                              region.Timestamp
	files                            int

	// file is nil between two.
	file    *os.File
	buffer  *bufio.Writer
	written int
}

// ForPart gives each part a folder, since the names of two writers' files would not sort in the order in which they appear.
func (f *folder) ForPart(index int) (Destination, bool) {
	return &folder{root: f.root, dir: filepath.Join(f.root, fmt.Sprintf("part-%02d", index)), subscription: f.subscription}, true
}

func (f *folder) Open(_ context.Context, run region.Timestamp, owns func() error) error {
	f.run, f.staging, f.buffer = run, filepath.Join(f.dir, fmt.Sprint(stagingPrefix, uint64(run))), bufio.NewWriterSize(nil, 256<<10)
	// It looks before it leaves its name, so as not to keep the owner out, and after, in case two have begun at once.
	if err := f.checkOwner(); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := cmp.Or(makeDurably(filepath.Join(f.root, f.owner())), makeDurably(f.staging), f.checkOwner()); err != nil {
		return err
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
	return err
}

// removeStaging goes on while the folder is not empty, since its sink may still be beginning files in it.
func removeStaging(dir string) error {
	for {
		if err := os.RemoveAll(dir); !errors.Is(err, os.ErrExist) {
			return err
		}
	}
}

// owner is the name of the entry that keeps other subscriptions out.
func (f *folder) owner() string {
	return fmt.Sprintf("%s%.8x", ownerPrefix, sha256.Sum256([]byte(f.subscription)))
}

// checkOwner refuses another subscription's folder, whose markers would pass this one's changes.
func (f *folder) checkOwner() error {
	entries, err := os.ReadDir(f.root)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ownerPrefix) && entry.Name() != f.owner() {
			return fmt.Errorf("%s is for another subscription: give each a folder of its own, or remove this one first", f.root)
		}
	}
	return err
}

func (f *folder) Write(ctx context.Context, changes []region.Change) error {
	if err := f.begin(); err != nil {
		return err
	}
	if err := writeChanges(f.buffer, changes); err != nil {
		return err
	}
	for i := range changes {
		f.written += size(&changes[i])
	}
	if f.written < fileBytes {
		return nil
	}
	return f.Sync(ctx)
}

func (f *folder) Sync(context.Context) error {
	if f.file == nil {
		return nil
	}
	return f.publish("jsonl")
}

func (f *folder) Mark(_ context.Context, resolved region.Timestamp) error {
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
		f.file, err = os.Create(filepath.Join(f.staging, "next"))
		f.buffer.Reset(f.file)
	}
	return f.explain(err)
}

func (f *folder) publish(extension string) error {
	file := f.file
	f.file, f.written, f.files = nil, 0, f.files+1
	if err := errors.Join(f.buffer.Flush(), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), filepath.Join(f.dir, fmt.Sprintf("%020d-%010d.%s", f.run, f.files, extension))); err != nil {
		return f.explain(err)
	}
	return syncDir(f.dir)
}

func (f *folder) explain(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("another sink has taken %s over, or it has been removed: %w", f.dir, err)
	}
	return err
}

func (f *folder) Close() {
	if f.file != nil {
		_ = f.file.Close()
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
