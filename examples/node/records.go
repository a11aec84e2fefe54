package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"

	"quarry.example/quarry/region"
)

// record is a region on this store's disk. No two share a key.
type record struct {
	region.Region
	// Since is the timestamp before which its history is gone. If that differs between its keys, it is the latest, and Horizons has each.
	Since    region.Timestamp
	Horizons []horizon `json:",omitempty"`
	// Leaving says that it has been released to its Leader.
	Leaving bool
}

// horizon says that the history of some keys is whole only after Since.
type horizon struct {
	Keys  region.Range
	Since region.Timestamp
}

func recordKey(r *region.Region) []byte { return append([]byte{recordPrefix}, r.Range.Start...) }

func (e *engine) eachRecord(prefix byte, visit func(record)) error {
	return e.each([]byte{prefix}, []byte{prefix + 1}, func(_, value []byte) error {
		var r record
		err := json.Unmarshal(value, &r)
		visit(r)
		return err
	})
}

// replace swaps records, together with whatever else fill writes.
func (e *engine) replace(old []region.Region, next []record, fill func(*batch)) error {
	err := e.write(func(b *batch) {
		for _, r := range old {
			b.err = errors.Join(b.err, b.Delete(recordKey(&r), nil))
		}
		for _, r := range next {
			b.put(recordKey(&r.Region), r)
		}
		fill(b)
	})
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, r := range old {
		delete(e.records, string(r.Range.Start))
	}
	for _, r := range next {
		e.records[string(r.Range.Start)] = r
	}
	return err
}

// regions returns those that are leaving, or the others.
func (e *engine) regions(leaving bool) (regions []region.Region) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, r := range e.records {
		if r.Leaving == leaving {
			regions = append(regions, r.Region)
		}
	}
	return regions
}

// recordOf returns a region with the horizons that its keys have now.
func (e *engine) recordOf(r region.Region) record {
	next := record{Region: r, Horizons: e.horizons(r.Range)}
	for _, h := range next.Horizons {
		next.Since = max(next.Since, h.Since)
	}
	if len(next.Horizons) == 1 {
		next.Horizons = nil
	}
	return next
}

// horizons returns some that cover keys, in order.
func (e *engine) horizons(keys region.Range) (found []horizon) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, r := range e.records {
		all := r.Horizons
		if all == nil {
			all = []horizon{{r.Range, r.Since}}
		}
		for _, h := range all {
			if h.Keys.Overlaps(keys) {
				found = append(found, horizon{h.Keys, max(h.Since, e.discarded)})
			}
		}
	}
	if len(found) == 0 {
		return []horizon{{keys, e.discarded}}
	}
	slices.SortFunc(found, func(a, b horizon) int { return bytes.Compare(a.Keys.Start, b.Keys.Start) })
	// Each stands for the keys up to the next.
	found = slices.CompactFunc(found, func(a, b horizon) bool { return a.Since == b.Since })
	found[0].Keys.Start, found[len(found)-1].Keys.End = keys.Start, keys.End
	for i := 1; i < len(found); i++ {
		found[i-1].Keys.End = found[i].Keys.Start
	}
	return found
}
