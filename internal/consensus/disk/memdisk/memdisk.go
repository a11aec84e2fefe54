// Package memdisk is a disk.Folder in memory that can lose power, fail and rot,
// for tests. Each sector of an unsynced write survives a power loss or not by
// chance, and so does each tail of the unsynced changes of name.
//
// The caller's obligation: after PowerLoss, open the files afresh.
package memdisk

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"quarry.example/quarry/server/internal/consensus/disk"
)

const sectorBytes = 512

// ErrPowerLoss is for FailAfter. It stops the disk in the middle of some work
// and leaves what is unsynced for PowerLoss to decide.
var ErrPowerLoss = errors.New("the power failed")

// Disk is a folder in memory.
type Disk struct {
	mu    sync.Mutex
	names directory
	// durable[0] is the directory as last synced, and the rest its later states.
	durable   []directory
	failure   error
	failAfter int
	reads     int
}

// Reads counts the calls of ReadAt.
func (d *Disk) Reads() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.reads
}

type directory map[string]*file

type file struct {
	disk         *Disk
	cached, kept []byte
	dirty        map[int]bool // sectors
}

// New returns an empty disk.
func New() *Disk { return &Disk{names: directory{}, durable: []directory{{}}} }

// FailAfter lets that many more changes succeed, and fails every later one with
// failure; nil mends the disk. As on Linux, a failed sync forgets that the data
// is unsaved, so a later one succeeds without saving it.
func (d *Disk) FailAfter(changes int, failure error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failure, d.failAfter = failure, changes
}

// change runs apply unless the disk is to fail.
func (d *Disk) change(apply func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failAfter--
	if d.failure != nil && d.failAfter < 0 {
		return d.failure
	}
	return apply()
}

// PowerLoss drops a random part of all that is unsynced.
func (d *Disk) PowerLoss(random *rand.Rand) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.names = d.durable[random.IntN(len(d.durable))]
	d.durable = []directory{maps.Clone(d.names)}
	for _, name := range slices.Sorted(maps.Keys(d.names)) {
		f := d.names[name]
		if random.IntN(2) == 0 {
			f.kept = resize(f.kept, len(f.cached))
		}
		for _, sector := range slices.Sorted(maps.Keys(f.dirty)) {
			if random.IntN(2) == 0 {
				f.keep(sector)
			}
		}
		f.cached = slices.Clone(f.kept)
		clear(f.dirty)
	}
}

// Copy returns a disk that holds what this one's files read as now.
func (d *Disk) Copy() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := New()
	for name, f := range d.names {
		c.names[name] = &file{disk: c, cached: slices.Clone(f.cached), kept: slices.Clone(f.cached), dirty: map[int]bool{}}
	}
	c.durable[0] = maps.Clone(c.names)
	return c
}

// Rot flips a bit of the named file, at offset modulo its size.
func (d *Disk) Rot(name string, offset int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.names[name]; len(f.cached) > 0 {
		offset %= len(f.cached)
		if offset < len(f.kept) {
			f.kept[offset] ^= 0x10
		}
		f.cached[offset] ^= 0x10
	}
}

func (d *Disk) rename(from, to string, f *file) error {
	return d.change(func() error {
		if f == nil {
			f = d.names[from]
			if f == nil {
				return &fs.PathError{Op: "unlink", Path: from, Err: fs.ErrNotExist}
			}
			delete(d.names, from)
		}
		if to != "" {
			d.names[to] = f
		}
		d.durable = append(d.durable, maps.Clone(d.names))
		return nil
	})
}

// Create implements disk.Folder.
func (d *Disk) Create(name string) (disk.File, error) {
	f := &file{disk: d, dirty: map[int]bool{}}
	return f, d.rename("", name, f)
}

// Rename implements disk.Folder.
func (d *Disk) Rename(from, to string) error { return d.rename(from, to, nil) }

// Remove implements disk.Folder.
func (d *Disk) Remove(name string) error { return d.rename(name, "", nil) }

// Open implements disk.Folder.
func (d *Disk) Open(name string) (disk.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.names[name]; f != nil {
		return f, nil
	}
	return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
}

// OpenForReading implements disk.Folder.
func (d *Disk) OpenForReading(name string) (disk.File, error) { return d.Open(name) }

// List implements disk.Folder.
func (d *Disk) List() ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.names)), nil
}

// Sync implements disk.Folder.
func (d *Disk) Sync() error {
	return d.change(func() error {
		d.durable = []directory{maps.Clone(d.names)}
		return nil
	})
}

func resize(b []byte, size int) []byte {
	return append(b[:min(size, len(b))], make([]byte, max(size-len(b), 0))...)
}

func (f *file) keep(sector int) {
	if start := sector * sectorBytes; start < min(len(f.kept), len(f.cached)) {
		copy(f.kept[start:], f.cached[start:min(start+sectorBytes, len(f.cached))])
	}
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.disk.reads++
	if n := copy(p, f.cached[min(int(offset), len(f.cached)):]); n < len(p) {
		return n, io.EOF
	}
	return len(p), nil
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.disk.change(func() error {
		start, end := int(offset), int(offset)+len(p)
		f.cached = resize(f.cached, max(end, len(f.cached)))
		n = copy(f.cached[start:], p)
		for sector := start / sectorBytes; sector*sectorBytes < end; sector++ {
			f.dirty[sector] = true
		}
		return nil
	})
	return n, err
}

func (f *file) Truncate(size int64) error {
	return f.disk.change(func() error {
		f.cached = resize(f.cached, int(size))
		return nil
	})
}

func (f *file) Sync() error {
	err := f.disk.change(func() error {
		f.kept = resize(f.kept, len(f.cached))
		for sector := range f.dirty {
			f.keep(sector)
		}
		clear(f.dirty)
		return nil
	})
	if err != nil && !errors.Is(err, ErrPowerLoss) {
		f.disk.mu.Lock()
		defer f.disk.mu.Unlock()
		clear(f.dirty)
	}
	return err
}

func (f *file) Size() (int64, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return int64(len(f.cached)), nil
}

func (f *file) Close() error { return nil }
