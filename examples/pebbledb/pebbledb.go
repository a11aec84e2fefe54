// Package pebbledb opens Pebble for the example stores. It refuses a folder that lacks a file, which Pebble would take for a
// whole one. Every write must go through the log: none is ingested.
package pebbledb

import (
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// DB is Pebble, on a folder that has been seen to lack no file.
type DB struct {
	// DB is replaced once, by AllowWrites.
	*pebble.DB
	dir string
	// AllowWrites comes before each write. Until the replicas have accepted the folder's mark, it is only read: its newest log may be
	// missing. Pebble would number its new files past that, and delete it once it was put back.
	AllowWrites func() error

	// open is held for reading by each read, since feed servers' may outlast the store.
	open   sync.RWMutex
	closed bool
}

// Open makes a database if the folder has none.
func Open(dir string) (*DB, error) {
	files, _ := os.ReadDir(dir)
	used := slices.ContainsFunc(files, func(f os.DirEntry) bool { return filepath.Ext(f.Name()) == ".log" || filepath.Ext(f.Name()) == ".sst" })
	d := &DB{dir: dir, AllowWrites: func() error { return nil }}
	if err := d.openPebble(used); err != nil || !used {
		return d, err
	}
	d.AllowWrites = sync.OnceValue(d.reopen)
	err := d.checkLogs()
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *DB) openPebble(readOnly bool) (err error) {
	d.DB, err = pebble.Open(d.dir, &pebble.Options{Logger: quietLogger{pebble.DefaultLogger}, EventListener: new(exitOnFailure), ReadOnly: readOnly})
	switch d.closed = err != nil; {
	case errors.Is(err, pebble.ErrDBDoesNotExist):
		return d.lacks("marker.manifest.*")
	case errors.Is(err, syscall.EAGAIN):
		return fmt.Errorf("another process is using the data folder %s: %w", d.dir, err)
	default:
		return err
	}
}

func (d *DB) reopen() error {
	d.open.Lock()
	defer d.open.Unlock()
	if d.closed {
		return pebble.ErrClosed
	}
	_ = d.DB.Close() // It has nothing to save.
	return d.openPebble(false)
}

// Close waits for calls of Iterate, and fails later ones.
func (d *DB) Close() error {
	d.open.Lock()
	defer d.open.Unlock()
	if d.closed {
		return nil
	}
	d.closed = true
	return d.DB.Close()
}

// Iterate gives use an iterator, which that closes. It is safe beside AllowWrites and Close.
func (d *DB) Iterate(bounds *pebble.IterOptions, use func(*pebble.Iterator) error) error {
	d.open.RLock()
	defer d.open.RUnlock()
	if d.closed {
		return pebble.ErrClosed
	}
	it, err := d.NewIter(bounds)
	if err != nil {
		return err
	}
	return use(it)
}

// UsedBytes is the room that the database takes on its disk.
func (d *DB) UsedBytes() uint64 {
	d.open.RLock()
	defer d.open.RUnlock()
	if d.closed {
		return 0
	}
	return d.Metrics().DiskSpaceUsage()
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// exitOnFailure ends the process, as a failed write to Pebble's log does. Pebble would retry for good, and hold up every write and Close.
var exitOnFailure = pebble.EventListener{BackgroundError: func(err error) {
	log.Fatalf("the disk has failed: %v: make room on it or mend it, and start the store again", err)
}}

func (d *DB) lacks(pattern string) error {
	return fmt.Errorf("the data folder is not whole: it lacks a file %s: put that back, or if it is lost, give up the store "+
		"(see `quarry store remove --help`), and start an empty folder under a new ID", filepath.Join(d.dir, pattern))
}
