package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storenode"
)

func (e *engine) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) error {
	return e.versions(keys, func(c region.Change) error {
		if c.Timestamp <= after || c.Timestamp > through {
			return nil
		}
		return yield(c)
	})
}

func (e *engine) Contents(keys region.Range, at region.Timestamp, yield func(region.Change) error) error {
	newest := region.Change{Deleted: true}
	flush := func() (err error) {
		if !newest.Deleted {
			err = yield(newest)
		}
		newest.Deleted = true
		return err
	}
	err := e.versions(keys, func(c region.Change) (err error) {
		if !bytes.Equal(c.Key, newest.Key) {
			err = flush()
		}
		if c.Timestamp <= at {
			newest = c
		}
		return err
	})
	if err != nil {
		return err
	}
	return flush()
}

func (e *engine) Save(save storenode.Batch) (uint64, error) {
	return e.write(true, func(b *batch) {
		for _, keys := range save.Clear {
			from, to := boundsOf(keys)
			b.note(b.DeleteRange(from, to, nil))
		}
		for _, c := range save.Changes {
			b.putChange(c)
		}
		for name, value := range save.Records {
			if key := []byte(recordPrefix + name); value == nil {
				b.note(b.Delete(key, nil))
			} else {
				b.note(b.Set(key, value, nil))
			}
		}
	})
}

func (e *engine) Saves() (saves uint64, err error) {
	err = e.under(savesKey, func(_, value []byte) error {
		_, err := binary.Decode(value, binary.BigEndian, &saves)
		return err
	})
	return saves, err
}

func (e *engine) Records(prefix string, yield func(value []byte) error) error {
	return e.under(recordPrefix+prefix, func(_, value []byte) error { return yield(value) })
}

// Discard reads every version, which is good enough for an example.
func (e *engine) Discard(point region.Timestamp) error {
	_, err := e.write(false, func(b *batch) {
		var last region.Change
		b.note(e.versions(region.Range{}, func(c region.Change) (err error) {
			if c.Timestamp > point {
				return nil
			}
			if last.Timestamp != 0 && bytes.Equal(last.Key, c.Key) {
				err = b.Delete(versionKey(last.Key, last.Timestamp), nil)
			}
			if last = c; c.Deleted {
				err = errors.Join(err, b.Delete(versionKey(c.Key, c.Timestamp), nil))
			}
			return err
		}))
	})
	return err
}

func (e *engine) Measure(keys region.Range) (total, count uint64, middle []byte, err error) {
	var ends []uint64
	var starts [][]byte
	err = e.Contents(keys, math.MaxUint64, func(c region.Change) error {
		total += uint64(len(c.Key) + len(c.Value))
		starts, ends = append(starts, c.Key), append(ends, total)
		return nil
	})
	if at, _ := slices.BinarySearch(ends, total/2); len(starts) > 1 {
		middle = starts[min(at+1, len(starts)-1)]
	}
	return total, uint64(len(starts)), middle, err
}
