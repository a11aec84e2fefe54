package disk

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/google/renameio/v2"
)

// SyncDir makes the names in a directory durable.
func SyncDir(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// MakeDir is os.MkdirAll for a private directory, whose name must outlast a loss of power as its
// files do.
func MakeDir(path string) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return os.MkdirAll(path, 0o700)
	}
	if err := MakeDir(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDir(parent)
}

// WriteFile is os.WriteFile, but whole or not at all, and durable once it returns.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	path, err := FollowLinks(path)
	if err != nil {
		return err
	}
	dir := filepath.Dir(path)
	if err := renameio.WriteFile(path, data, mode, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	return SyncDir(dir)
}

// RemoveUnfinished removes, as far as it can, what writes of path by killed processes have left. It spares
// files of the last minute, since a write of a longer name that ends in digits may be using one.
func RemoveUnfinished(path string) {
	dir, name := filepath.Split(path)
	unfinished := regexp.MustCompile(`^\.` + regexp.QuoteMeta(strings.ToValidUTF8(name, "")) + `\d{10,}$`)
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if !unfinished.MatchString(entry.Name()) {
			continue
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > time.Minute {
			_ = os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
}

// FollowLinks returns the file that writing to path would reach, which need not exist. Renaming onto a link replaces the link.
func FollowLinks(path string) (string, error) {
	file, err := filepath.EvalSymlinks(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	parent, name := filepath.Split(path)
	dir, err := filepath.EvalSymlinks(cmp.Or(parent, "."))
	if err != nil {
		return "", err
	}
	target, err := os.Readlink(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return filepath.Join(dir, name), nil
	case err != nil:
		return "", err
	case filepath.IsAbs(target):
		return FollowLinks(target)
	default:
		return FollowLinks(dir + string(filepath.Separator) + target)
	}
}
