package frontier

import (
	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/region"
)

// rangeSet is some keys, each with a need. The zero value is empty.
type rangeSet struct {
	needs  *keymap.Map[need]
	ranges int
}

func (r *rangeSet) isEmpty() bool { return r.ranges == 0 }

func (r *rangeSet) has(key []byte) bool { return !r.isEmpty() && r.needs.At(key) != none }

// add raises the keys' need. The set must not be copied afterwards.
func (r *rangeSet) add(keys region.Range, least need) {
	if r.needs == nil {
		r.needs = keymap.New(none, func(n need, delta int) {
			if n != none {
				r.ranges += delta
			}
		})
	}
	r.needs.Update(keys, func(n need) need { return max(n, least) })
}

func (r *rangeSet) remove(keys region.Range) {
	if !r.isEmpty() {
		r.needs.Set(keys, none)
	}
}

func (r *rangeSet) overlaps(keys region.Range) bool {
	if r.isEmpty() {
		return false
	}
	for _, n := range r.needs.Pieces(keys) {
		if n != none {
			return true
		}
	}
	return false
}

// move hands the set's parts of keys to another, and removes them.
func (r *rangeSet) move(keys region.Range, to func(region.Range)) {
	for part, n := range r.needs.Pieces(keys) {
		if n != none {
			to(part)
		}
	}
	r.remove(keys)
}
