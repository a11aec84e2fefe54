// Package disk is the one flat folder that a replica keeps its files in,
// behind an interface that a simulation can crash.
//
// The caller's obligations: written bytes are durable only after File.Sync,
// and a file's name (created, renamed or removed) only after Folder.Sync. A
// failed sync may have dropped the data, so it must never be retried.
package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gofrs/flock"
)

// ErrDamaged marks bytes that fail their checksum or make no sense.
var ErrDamaged = errors.New("damaged")

// ErrNewerFormat marks a file written by a later version of the program.
var ErrNewerFormat = errors.New("written in a newer format than this version of quarry reads")

// Folder is a directory whose subdirectories are never read. It is safe for concurrent use.
type Folder interface {
	// Create makes an empty file, replacing any of that name.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// OpenForReading opens a file that may be another user's. The caller must not write to it.
	OpenForReading(name string) (File, error)
	Rename(from, to string) error
	Remove(name string) error
	// List returns the names in order. A subdirectory's ends in a slash, so it is never taken for a file's.
	List() ([]string, error)
	Sync() error
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
}

// Free returns how many bytes the file system of a path has left.
func Free(path string) (bytes int64, err error) {
	var stat syscall.Statfs_t
	err = syscall.Statfs(path, &stat)
	return int64(stat.Bavail * uint64(stat.Bsize)), os.NewSyscallError("statfs", err)
}

// LockFile is the file by which processes exclude each other from a Dir.
const LockFile = "lock"

// Dir is a Folder on a real disk, locked against other processes.
type Dir struct {
	path string
	lock *flock.Flock
	// access is os.O_RDWR or os.O_RDONLY.
	access int
}

// Lock creates the directory if need be and takes it for this process.
func Lock(path string) (*Dir, error) {
	if err := MakeDir(path); err != nil {
		return nil, fmt.Errorf("create the data folder: %w", err)
	}
	d := &Dir{path: path, lock: flock.New(filepath.Join(path, LockFile)), access: os.O_RDWR}
	return d, d.take(d.lock.TryLock)
}

// LockForReading keeps writers out of a directory without changing it, so it works on a full or
// read-only disk. Files open read-only, and the caller must only Open and List.
func LockForReading(path string) (*Dir, error) {
	if _, err := os.ReadDir(path); err != nil {
		return nil, err
	}
	d := &Dir{path: path, lock: flock.New(filepath.Join(path, LockFile), flock.SetFlag(os.O_RDONLY)), access: os.O_RDONLY}
	// A copy of a folder may lack the lock file, and then no replica is running on it.
	if err := d.take(d.lock.TryRLock); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return d, nil
}

func (d *Dir) take(try func() (bool, error)) error {
	held, err := try()
	if err != nil {
		return fmt.Errorf("lock the data folder %s: %w", d.path, err)
	}
	if !held {
		return fmt.Errorf("the data folder %s is in use by another process", d.path)
	}
	return nil
}

// Unlock gives the directory up.
func (d *Dir) Unlock() error { return d.lock.Unlock() }

// Create implements Folder.
func (d *Dir) Create(name string) (File, error) { return d.open(name, d.access|os.O_CREATE|os.O_TRUNC) }

// Open implements Folder.
func (d *Dir) Open(name string) (File, error) { return d.open(name, d.access) }

// OpenForReading implements Folder.
func (d *Dir) OpenForReading(name string) (File, error) { return d.open(name, os.O_RDONLY) }

func (d *Dir) open(name string, flags int) (File, error) {
	f, err := os.OpenFile(filepath.Join(d.path, name), flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

// Rename implements Folder.
func (d *Dir) Rename(from, to string) error {
	return os.Rename(filepath.Join(d.path, from), filepath.Join(d.path, to))
}

// Remove implements Folder.
func (d *Dir) Remove(name string) error { return os.Remove(filepath.Join(d.path, name)) }

// List implements Folder.
func (d *Dir) List() ([]string, error) {
	entries, err := os.ReadDir(d.path)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
		if info, err := os.Stat(filepath.Join(d.path, names[i])); err == nil && info.IsDir() {
			names[i] += "/"
		}
	}
	return names, err
}

// Sync implements Folder.
func (d *Dir) Sync() error { return SyncDir(d.path) }

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
