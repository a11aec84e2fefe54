package main

import (
	"bytes"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// horizon says that the history of some keys is missing before a timestamp: it was discarded, or lost with all its copies.
// Each snapshot brings those of its sender.
type horizon struct {
	Keys   region.Range
	Before region.Timestamp
}

func (d *data) checkHorizons(keys region.Range, since region.Timestamp) error {
	for _, h := range *d.horizons.Load() {
		if since >= h.Before || !h.Keys.Overlaps(keys) {
			continue
		}
		if keys.Contains(h.Keys.Start) {
			keys.Start = h.Keys.Start
		}
		if len(h.Keys.End) > 0 && keys.EndsAfter(h.Keys.End) {
			keys.End = h.Keys.End
		}
		return storefeed.ExpiredError{Keys: keys}
	}
	return nil
}

// raise adds a horizon, and keeps them in key order.
func (s *store) raise(h horizon) {
	all := []horizon{h}
	for _, old := range s.folder.Horizons {
		if !old.Keys.Equal(h.Keys) {
			all = append(all, old)
		} else if old.Before >= h.Before {
			return
		}
	}
	slices.SortFunc(all, func(a, b horizon) int { return bytes.Compare(a.Keys.Start, b.Keys.Start) })
	s.folder.Horizons, s.mustSync = all, true
	s.data.horizons.Store(&all)
}

// discard drops the history that no feed may ask for. It reads every version, which is good enough for an example.
func (s *store) discard() {
	point, _, err := s.cluster.Retention(s.life)
	if err != nil || s.do(func() error { s.raise(horizon{Before: point}); return nil }) != nil {
		return
	}
	s.readEach(s.find(func(*group) bool { return true }), func(held state) { check(s.data.discard(held.Range, point)) })
}

// discard keeps each key's value as of point, and all that is later.
func (d *data) discard(keys region.Range, point region.Timestamp) error {
	d.replacing.Lock()
	defer d.replacing.Unlock()
	b := d.db.NewBatch()
	defer b.Close()
	var last region.Change
	err := d.versions(keys, math.MaxUint64, func(c region.Change) error {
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
	return b.Commit(pebble.NoSync)
}
