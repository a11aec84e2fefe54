package main

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
	"quarry.example/quarry/storenode"
)

// read checks for expiry afterwards too, since history may be discarded meanwhile.
func (e *engine) read(keys region.Range, from region.Timestamp, read func() error) error {
	if expired := e.expiry(keys, from); expired != nil {
		return expired
	}
	err := read()
	return cmp.Or(e.expiry(keys, from), err)
}

func (e *engine) expiry(keys region.Range, from region.Timestamp) error {
	for _, h := range e.horizons(keys) {
		if from < h.Since {
			return storefeed.ExpiredError{Keys: h.Keys}
		}
	}
	return nil
}

func (e *engine) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) error {
	return e.read(keys, after, func() error {
		return e.versions(keys, func(c region.Change) error {
			if c.Timestamp <= after || c.Timestamp > through {
				return nil
			}
			return yield(c)
		})
	})
}

func (e *engine) Contents(keys region.Range, at region.Timestamp, yield func(region.Change) error) error {
	return e.read(keys, at, func() error {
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
	})
}

func (e *engine) Save(changes []region.Change) error {
	return e.write(func(b *batch) {
		for _, c := range changes {
			b.putChange(c)
		}
	})
}

// Discard reads every version, which is good enough for an example.
func (e *engine) Discard(point region.Timestamp) error {
	e.mu.Lock()
	e.discarded = max(e.discarded, point)
	point = e.discarded
	e.mu.Unlock()
	return e.write(func(b *batch) {
		b.put([]byte(discardedKey), point)
		var last region.Change
		b.err = errors.Join(b.err, e.versions(region.Range{}, func(c region.Change) (err error) {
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

func (e *engine) Load() (led []region.Region, bounds storenode.Bounds, err error) {
	err = e.get([]byte(boundsKey), &bounds)
	return e.regions(false), bounds, err
}

func (e *engine) SaveRegions(old, next []region.Region) error {
	var records []record
	for _, r := range next {
		records = append(records, e.recordOf(r))
	}
	return e.replace(old, records, func(*batch) {})
}

func (e *engine) SaveBounds(bounds storenode.Bounds) error {
	return e.write(func(b *batch) { b.put([]byte(boundsKey), bounds) })
}
