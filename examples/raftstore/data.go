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

// data is the committed versions of users' keys. Any goroutine may read it.
type data struct {
	db *pebbledb.DB
	// replacing is held to take a snapshot or discard history, since either could undo part of the other.
	replacing sync.Mutex
}

func openData(dir string) (*data, error) {
	db, err := pebbledb.Open(dir)
	return &data{db: db}, err
}

// saveRoll may come before the store is open, but only once the cluster has judged the folder.
func (d *data) saveRoll(roll []byte) error {
	if err := d.db.AllowWrites(); err != nil {
		return err
	}
	return d.db.Set([]byte{rollPrefix}, roll, pebble.Sync)
}

// write commits a batch. The store stops after an error.
func (d *data) write(b *pebble.Batch, how *pebble.WriteOptions) error {
	if b.Empty() {
		return nil
	}
	return b.Commit(how)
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

// versions visits all that are kept of some keys.
func (d *data) versions(bounds *pebble.IterOptions, visit func(region.Change) error) error {
	return d.db.Iterate(bounds, func(it *pebble.Iterator) error { return drain(it, visit) })
}

func (d *data) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) error {
	bounds := boundsOf(keys)
	bounds.LowerBound = versionKey(keys.Start, after)
	return d.versions(bounds, func(c region.Change) error {
		if c.Timestamp <= after || c.Timestamp > through {
			return nil
		}
		return yield(c)
	})
}

// contentsOfOne seeks, since a key that is read often may have many versions.
func (d *data) contentsOfOne(key []byte, at region.Timestamp, yield func(region.Change) error) error {
	return d.db.Iterate(&pebble.IterOptions{LowerBound: versionKey(key, 0), UpperBound: append(versionKey(key, at), 0)}, func(it *pebble.Iterator) (err error) {
		if it.Last() {
			if newest := changeAt(it); !newest.Deleted {
				err = yield(newest)
			}
		}
		return errors.Join(err, it.Close())
	})
}

func (d *data) Contents(keys region.Range, at region.Timestamp, yield func(region.Change) error) error {
	if string(keys.End) == string(keys.Start)+"\x00" {
		return d.contentsOfOne(keys.Start, at, yield)
	}
	newest := region.Change{Deleted: true}
	err := d.versions(boundsOf(keys), func(c region.Change) (err error) {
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

// discard keeps each key's value as of point, and all that is later. It reads every version, which is good enough for an example.
func (d *data) discard(keys region.Range, point region.Timestamp) error {
	d.replacing.Lock()
	defer d.replacing.Unlock()
	b := d.db.NewBatch()
	defer b.Close()
	var last region.Change
	err := d.versions(boundsOf(keys), func(c region.Change) error {
		if c.Timestamp > point {
			return nil
		}
		if last.Timestamp != 0 && bytes.Equal(last.Key, c.Key) {
			check(b.Delete(versionKey(last.Key, last.Timestamp), nil))
		}
		if last = c; c.Deleted {
			check(b.Delete(versionKey(c.Key, c.Timestamp), nil))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return d.write(b, pebble.NoSync)
}
