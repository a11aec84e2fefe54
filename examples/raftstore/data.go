package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"quarry.example/quarry/region"
)

// data is the committed versions of users' keys, and a storefeed.Storage. Any goroutine may read it.
type data struct {
	db       *pebble.DB
	horizons atomic.Pointer[[]horizon]
	// replacing is held to take a snapshot or discard history, since either could undo part of the other.
	replacing sync.Mutex

	// open is held for reading by each read, since feed servers' may outlast the store.
	open   sync.RWMutex
	closed bool
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// exitOnFailure ends the process, as a failed write to Pebble's log does. Pebble would retry for good, and hold up every write and Close.
var exitOnFailure = pebble.EventListener{BackgroundError: func(err error) {
	log.Fatalf("the disk has failed: %v: make room on it or mend it, and start the store again", err)
}}

func openData(dir string) (d *data, err error) {
	d = new(data)
	d.horizons.Store(new([]horizon))
	d.db, err = pebble.Open(dir, &pebble.Options{Logger: quietLogger{pebble.DefaultLogger}, EventListener: new(exitOnFailure)})
	return d, err
}

func (d *data) close() {
	d.open.Lock()
	defer d.open.Unlock()
	d.closed = true
	_ = d.db.Close()
}

// versionKey sorts by the user's key, whatever bytes that has, and then by timestamp.
func versionKey(key []byte, at region.Timestamp) []byte {
	escaped := append([]byte{versionPrefix}, bytes.ReplaceAll(key, []byte{0}, []byte{0, 0xff})...)
	return binary.BigEndian.AppendUint64(append(escaped, 0, 0), uint64(at))
}

func boundsOf(keys region.Range) *pebble.IterOptions {
	bounds := &pebble.IterOptions{LowerBound: versionKey(keys.Start, 0), UpperBound: []byte{versionPrefix + 1}}
	if len(keys.End) > 0 {
		bounds.UpperBound = versionKey(keys.End, 0)
	}
	return bounds
}

func putChange(b *pebble.Batch, c region.Change) {
	value := []byte{0}
	if !c.Deleted {
		value = append([]byte{1}, c.Value...)
	}
	check(b.Set(versionKey(c.Key, c.Timestamp), value, nil))
}

func clearKeys(b *pebble.Batch, keys region.Range) {
	bounds := boundsOf(keys)
	check(b.DeleteRange(bounds.LowerBound, bounds.UpperBound, nil))
}

func changeAt(it *pebble.Iterator) region.Change {
	key, value := it.Key(), must(it.ValueAndErr())
	end := len(key) - 8
	return region.Change{
		Key: bytes.ReplaceAll(key[1:end-2], []byte{0, 0xff}, []byte{0}), Timestamp: region.Timestamp(binary.BigEndian.Uint64(key[end:])),
		Value: bytes.Clone(value[1:]), Deleted: value[0] == 0,
	}
}

// drain visits an iterator's versions in order, and closes it.
func drain(it *pebble.Iterator, visit func(region.Change) error) (err error) {
	for it.First(); it.Valid() && err == nil; it.Next() {
		err = visit(changeAt(it))
	}
	return errors.Join(err, it.Close())
}

// versions visits all that are kept of some keys, unless some that a reader from since needs are gone.
func (d *data) versions(keys region.Range, since region.Timestamp, visit func(region.Change) error) error {
	d.open.RLock()
	defer d.open.RUnlock()
	if d.closed {
		return pebble.ErrClosed
	}
	it := must(d.db.NewIter(boundsOf(keys)))
	// A horizon rises before anything is deleted, so it is read after the iterator has fixed its view.
	if err := d.checkHorizons(keys, since); err != nil {
		return errors.Join(err, it.Close())
	}
	return drain(it, visit)
}

// newest returns a key's last change, which is a delete if it has none. It is for the loop.
func (d *data) newest(key []byte) (region.Change, error) {
	it := must(d.db.NewIter(&pebble.IterOptions{LowerBound: versionKey(key, 0), UpperBound: versionKey(key, math.MaxUint64)}))
	change := region.Change{Key: key, Deleted: true}
	if it.Last() {
		change = changeAt(it)
	}
	return change, it.Close()
}

func (d *data) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) error {
	return d.versions(keys, after, func(c region.Change) error {
		if c.Timestamp <= after || c.Timestamp > through {
			return nil
		}
		return yield(c)
	})
}

func (d *data) Contents(keys region.Range, at region.Timestamp, yield func(region.Change) error) error {
	newest := region.Change{Deleted: true}
	err := d.versions(keys, at, func(c region.Change) (err error) {
		if c.Timestamp > at {
			return nil
		}
		if !newest.Deleted && !bytes.Equal(c.Key, newest.Key) {
			err = yield(newest)
		}
		newest = c
		return err
	})
	if err != nil || newest.Deleted {
		return err
	}
	return yield(newest)
}

// size measures some keys. It stops after the first key that has upTo bytes before it, and returns that too.
func (d *data) size(keys region.Range, upTo uint64) (total, count uint64, last []byte, err error) {
	errEnough := errors.New("enough")
	err = d.Contents(keys, math.MaxUint64, func(c region.Change) error {
		if count, last = count+1, c.Key; total >= upTo {
			return errEnough
		}
		total += uint64(len(c.Key) + len(c.Value))
		return nil
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return total, count, last, err
}
