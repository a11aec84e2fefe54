package disk

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"quarry.example/quarry/region"
)

// A version's database key is the user's key, with escape after each zero byte, then a zero, then
// terminator, then the timestamp. So versions sort by key and then by time. Its value is empty for
// a delete, and otherwise starts with putMark.
const (
	escape         = 0xff
	terminator     = 0x01
	timestampBytes = 8
	putMark        = 'p'
)

// Newest is later than every timestamp.
const Newest = region.Timestamp(math.MaxUint64)

// trimBatchBytes bounds the deletions that Trim gathers before it applies them.
const trimBatchBytes = 256 << 10

func appendVersionKey(out, key []byte, ts region.Timestamp) []byte {
	out = append(out, versionPrefix)
	for _, b := range key {
		out = append(out, b)
		if b == 0 {
			out = append(out, escape)
		}
	}
	return binary.BigEndian.AppendUint64(append(out, 0, terminator), uint64(ts))
}

// decodeVersion fills change, reusing its key's memory and sharing value's.
func decodeVersion(change *region.Change, key, value []byte) error {
	end := len(key) - timestampBytes - 2
	if end < 1 || key[0] != versionPrefix || key[end] != 0 || key[end+1] != terminator || len(value) > 0 && value[0] != putMark {
		return fmt.Errorf("the version at %.64x is damaged", key)
	}
	change.Key = change.Key[:0]
	for i := 1; i < end; i++ {
		change.Key = append(change.Key, key[i])
		if key[i] == 0 {
			i++
			if key[i] != escape {
				return fmt.Errorf("the key of the version at %.64x is damaged", key)
			}
		}
	}
	change.Timestamp = region.Timestamp(binary.BigEndian.Uint64(key[end+2:]))
	change.Value, change.Deleted = value[min(len(value), 1):], len(value) == 0
	return nil
}

// cursor walks the versions in a range of keys, as they stood when it was opened.
type cursor struct {
	it      *pebble.Iterator
	change  region.Change
	scratch []byte
	err     error
}

func (d *Disk) walk(keys region.Range, use func(*cursor) error) error {
	bounds := pebble.IterOptions{LowerBound: appendVersionKey(nil, keys.Start, 0), UpperBound: []byte{versionPrefix + 1}}
	if len(keys.End) > 0 {
		bounds.UpperBound = appendVersionKey(nil, keys.End, 0)
	}
	d.committing.RLock()
	it, err := d.db.NewIter(&bounds)
	d.committing.RUnlock()
	if err != nil {
		return err
	}
	c := &cursor{it: it}
	err = use(c)
	return errors.Join(err, c.err, it.Close())
}

// load reads the version that the iterator has moved to, if it found one.
func (c *cursor) load(found bool) bool {
	if found {
		c.err = decodeVersion(&c.change, c.it.Key(), c.it.Value())
	}
	return found && c.err == nil
}

// at returns the database key that the current key has at ts.
func (c *cursor) at(ts region.Timestamp) []byte {
	c.scratch = appendVersionKey(c.scratch[:0], c.change.Key, ts)
	return c.scratch
}

// History visits the versions with timestamps above after and up to upTo, by key and then by time.
// A change is valid only during its visit. An error from visit ends the read.
func (d *Disk) History(keys region.Range, after, upTo region.Timestamp, visit func(region.Change) error) error {
	return d.walk(keys, func(c *cursor) error {
		for found := c.it.First(); c.load(found); {
			switch ts := c.change.Timestamp; {
			case ts <= after:
				found = c.it.SeekGE(append(c.at(after), 0))
			case ts > upTo:
				found = c.it.SeekGE(append(c.at(Newest), 0))
			default:
				if err := visit(c.change); err != nil {
					return err
				}
				found = c.it.Next()
			}
		}
		return nil
	})
}

// Contents visits, in key order, each key's last version up to at, unless that is a delete.
func (d *Disk) Contents(keys region.Range, at region.Timestamp, visit func(region.Change) error) error {
	return d.walk(keys, func(c *cursor) error {
		for found := c.it.First(); c.load(found); found = c.it.SeekGE(append(c.at(Newest), 0)) {
			if c.change.Timestamp > at {
				continue
			}
			visible := c.load(c.it.SeekLT(append(c.at(at), 0)))
			if !visible || c.change.Deleted {
				continue
			}
			if err := visit(c.change); err != nil {
				return err
			}
		}
		return nil
	})
}

// Trim drops every version that a later one had replaced by upTo. A key's last tombstone stays: a host
// keeps its copy of a region that has left, and the tombstone must hide that copy if the region returns.
func (d *Disk) Trim(ctx context.Context, upTo region.Timestamp) error {
	batch := d.db.NewBatch()
	defer batch.Close()
	return d.walk(region.Range{}, func(c *cursor) error {
		var previous []byte
		for found := c.it.First(); c.load(found) && ctx.Err() == nil; found = c.it.Next() {
			key := c.it.Key()
			sameKey := len(previous) == len(key) && bytes.HasPrefix(previous, key[:len(key)-timestampBytes])
			if sameKey && c.change.Timestamp <= upTo {
				if err := batch.Delete(previous, nil); err != nil {
					return err
				}
			}
			previous = append(previous[:0], key...)
			if batch.Len() > trimBatchBytes {
				if err := batch.Commit(pebble.NoSync); err != nil {
					return err
				}
				batch.Reset()
			}
		}
		return batch.Commit(pebble.NoSync)
	})
}
