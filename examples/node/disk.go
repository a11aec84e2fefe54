package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"quarry.example/quarry/region"
)

// The first byte of a Pebble key says what it holds.
const (
	versionPrefix = 'v' // the user's key, escaped, and a timestamp
	recordPrefix  = 'k' // a region's first key
	receiptPrefix = 'h' // a region's ID, term and epoch: that handover has been taken
	storeKey      = "s"
	boundsKey     = "b"
	discardedKey  = "d"
	// Records were once kept by ID, which a region that arrives can share with one that is leaving.
	byIDPrefix = 'r'
)

// engine is a storenode.Engine on Pebble.
type engine struct {
	db *pebble.DB
	// aroundWrite, if set, is called before and after each write. Tests use it to slow the disk and to fail it.
	aroundWrite func(written bool) error

	// open is held for reading by each read, since feed servers' may outlast the node.
	open   sync.RWMutex
	closed bool

	// mu guards the rest, which mirrors the disk.
	mu        sync.Mutex
	records   map[string]record
	discarded region.Timestamp
}

func openEngine(dir string) (*engine, error) {
	db, err := pebble.Open(dir, &pebble.Options{Logger: quietLogger{pebble.DefaultLogger}})
	if err != nil {
		return nil, err
	}
	e := &engine{db: db, records: map[string]record{}}
	var byID []record
	err = errors.Join(e.get([]byte(discardedKey), &e.discarded),
		e.eachRecord(recordPrefix, func(r record) { e.records[string(r.Range.Start)] = r }),
		e.eachRecord(byIDPrefix, func(r record) { byID = append(byID, r) }))
	if err != nil || len(byID) == 0 {
		return e, err
	}
	return e, e.replace(nil, byID, func(b *batch) {
		b.err = errors.Join(b.err, b.DeleteRange([]byte{byIDPrefix}, []byte{byIDPrefix + 1}, nil))
	})
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func (e *engine) close() error {
	e.open.Lock()
	defer e.open.Unlock()
	e.closed = true
	return e.db.Close()
}

func (e *engine) each(from, to []byte, visit func(key, value []byte) error) error {
	e.open.RLock()
	defer e.open.RUnlock()
	if e.closed {
		return pebble.ErrClosed
	}
	it, err := e.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		err = visit(it.Key(), it.Value())
	}
	return errors.Join(err, it.Close())
}

// get leaves value as it is if the key is absent.
func (e *engine) get(key []byte, value any) error {
	return e.each(key, append(slices.Clone(key), 0), func(_, encoded []byte) error { return json.Unmarshal(encoded, value) })
}

// batch is writes that reach the disk together.
type batch struct {
	*pebble.Batch
	err error
}

func (b *batch) put(key []byte, value any) {
	encoded, err := json.Marshal(value)
	b.err = errors.Join(b.err, err, b.Set(key, encoded, nil))
}

func (b *batch) putChange(c region.Change) {
	value := append([]byte{1}, c.Value...)
	if c.Deleted {
		value = []byte{0}
	}
	b.err = errors.Join(b.err, b.Set(versionKey(c.Key, c.Timestamp), value, nil))
}

func (b *batch) clear(keys region.Range) {
	from, to := boundsOf(keys)
	b.err = errors.Join(b.err, b.DeleteRange(from, to, nil))
}

func (e *engine) write(fill func(*batch)) (err error) {
	b := &batch{Batch: e.db.NewBatch()}
	defer b.Close()
	around := func(written bool) {
		if err == nil && e.aroundWrite != nil {
			err = e.aroundWrite(written)
		}
	}
	fill(b)
	err = b.err
	if around(false); err == nil {
		err = b.Commit(pebble.Sync)
	}
	around(true)
	return err
}

func numberKey(prefix byte, numbers ...uint64) []byte {
	key := []byte{prefix}
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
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
