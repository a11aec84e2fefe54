package disk

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"
)

// inUseFile marks a scratch folder, and is locked for as long as its process lives.
const inUseFile = ".in-use"

// Scratch is a temporary folder. If its process is killed, the next that makes one of the same kind removes it.
type Scratch struct {
	Path string
	lock *flock.Flock
}

// NewScratch is os.MkdirTemp. It first removes, as far as it can, the folders with that prefix whose processes have ended.
func NewScratch(parent, prefix string) (*Scratch, error) {
	parent = cmp.Or(parent, os.TempDir())
	removeAbandoned(parent, prefix)
	path, err := os.MkdirTemp(parent, prefix)
	if err != nil {
		return nil, err
	}
	// The mark has its name only once it is locked. Where there are no locks it gets none, and the folder is never taken for abandoned.
	s := &Scratch{Path: path, lock: flock.New(filepath.Join(path, inUseFile+".new"))}
	if locked, _ := s.lock.TryLock(); !locked || os.Rename(s.lock.Path(), filepath.Join(path, inUseFile)) != nil {
		_ = os.Remove(s.lock.Path())
	}
	return s, nil
}

func removeAbandoned(parent, prefix string) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), prefix) {
			continue
		}
		found := &Scratch{Path: filepath.Join(parent, entry.Name())}
		// Over NFS a lock needs the right to write. No mark is made where there is none.
		found.lock = flock.New(filepath.Join(found.Path, inUseFile), flock.SetFlag(os.O_RDWR))
		if locked, _ := found.lock.TryLock(); locked {
			// Keep may have come between opening the mark and locking it.
			if _, err := os.Lstat(found.lock.Path()); err == nil {
				_ = found.Remove()
			}
			_ = found.lock.Unlock()
		}
	}
}

// Remove takes the mark last, so that a kill leaves nothing unmarked.
func (s *Scratch) Remove() error {
	entries, err := os.ReadDir(s.Path)
	for _, entry := range entries {
		if entry.Name() != inUseFile {
			err = errors.Join(err, os.RemoveAll(filepath.Join(s.Path, entry.Name())))
		}
	}
	if err != nil {
		return errors.Join(err, s.lock.Unlock())
	}
	s.Keep()
	return os.Remove(s.Path)
}

// Keep makes it an ordinary folder.
func (s *Scratch) Keep() {
	_ = os.Remove(filepath.Join(s.Path, inUseFile))
	_ = s.lock.Unlock()
}
