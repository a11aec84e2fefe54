package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/examples/pebbledb"
)

// The first byte of a Pebble key says what it holds.
const (
	versionPrefix = 'v' // the user's key, escaped, and a timestamp
	recordPrefix  = "n" // the name of one of storenode's records
	savesKey      = "m"
)

// engine is a storenode.Engine on Pebble.
type engine struct {
	db *pebbledb.DB
	// aroundWrite is called before and after each write. Tests use it to slow the disk and to fail it.
	aroundWrite func(written bool) error
	// ordering guards saves, which counts the batches that are in Pebble's log.
	ordering sync.Mutex
	saves    uint64
}

func openEngine(dir string) (e *engine, err error) {
	e = &engine{aroundWrite: func(bool) error { return nil }}
	if e.db, err = pebbledb.Open(dir); err != nil {
		return nil, err
	}
	e.saves, err = e.Saves()
	return e, err
}

func (e *engine) each(from, to []byte, visit func(key, value []byte) error) error {
	return e.db.Iterate(&pebble.IterOptions{LowerBound: from, UpperBound: to}, func(it *pebble.Iterator) (err error) {
		for it.First(); it.Valid() && err == nil; it.Next() {
			err = visit(it.Key(), it.Value())
		}
		return errors.Join(err, it.Close())
	})
}

// under visits the keys that start with prefix, whose last byte must not be 0xff.
func (e *engine) under(prefix string, visit func(key, value []byte) error) error {
	end := []byte(prefix)
	end[len(end)-1]++
	return e.each([]byte(prefix), end, visit)
}

// batch is writes that reach the disk together.
type batch struct {
	*pebble.Batch
	err error
}

func (b *batch) note(err error) { b.err = errors.Join(b.err, err) }

func (b *batch) putChange(c region.Change) {
	value := append([]byte{1}, c.Value...)
	if c.Deleted {
		value = []byte{0}
	}
	b.note(b.Set(versionKey(c.Key, c.Timestamp), value, nil))
}

// write makes a batch durable. If it is counted, it returns the count.
func (e *engine) write(counted bool, fill func(*batch)) (saves uint64, err error) {
	if err := e.db.AllowWrites(); err != nil {
		return 0, err
	}
	b := &batch{Batch: e.db.NewBatch()}
	defer b.Close()
	if fill(b); b.err != nil {
		return 0, b.err
	}
	if err := e.aroundWrite(false); err != nil {
		return 0, err
	}
	saves, err = e.apply(b, counted)
	if err != nil {
		return 0, err
	}
	if err := b.SyncWait(); err != nil {
		return 0, err
	}
	return saves, e.aroundWrite(true)
}

// apply gives a batch its place in the log, which a crash keeps from the start on. Batches still share their syncs.
func (e *engine) apply(b *batch, counted bool) (saves uint64, _ error) {
	e.ordering.Lock()
	defer e.ordering.Unlock()
	if saves = e.saves; counted {
		if saves++; saves == 1 {
			b.dropEarlier()
		}
		b.note(b.Set([]byte(savesKey), binary.BigEndian.AppendUint64(nil, saves), nil))
	}
	if b.err == nil {
		b.note(e.db.ApplyNoSyncWait(b.Batch, pebble.Sync))
	}
	if b.err == nil {
		e.saves = saves
	}
	return saves, b.err
}

// versionKey sorts by the user's key, whatever bytes that has, and then by timestamp.
func versionKey(key []byte, at region.Timestamp) []byte {
	escaped := append([]byte{versionPrefix}, bytes.ReplaceAll(key, []byte{0}, []byte{0, 0xff})...)
	return binary.BigEndian.AppendUint64(append(escaped, 0, 0), uint64(at))
}

func boundsOf(keys region.Range) (from, to []byte) {
	if len(keys.End) == 0 {
		return versionKey(keys.Start, 0), []byte{versionPrefix + 1}
	}
	return versionKey(keys.Start, 0), versionKey(keys.End, 0)
}

// versions visits all that are kept of some keys, in order.
func (e *engine) versions(keys region.Range, visit func(region.Change) error) error {
	from, to := boundsOf(keys)
	return e.each(from, to, func(key, value []byte) error {
		end := len(key) - 8
		return visit(region.Change{
			Key: bytes.ReplaceAll(key[1:end-2], []byte{0, 0xff}, []byte{0}), Timestamp: region.Timestamp(binary.BigEndian.Uint64(key[end:])),
			Value: bytes.Clone(value[1:]), Deleted: value[0] == 0,
		})
	})
}
