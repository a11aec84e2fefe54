package keymap

import (
	"bytes"
	"slices"

	"quarry.example/quarry/region"
)

// Union returns the keys of some ranges as ranges that are in order, and neither overlap nor touch.
func Union(ranges []region.Range) (union []region.Range) {
	for _, next := range slices.SortedFunc(slices.Values(ranges), func(a, b region.Range) int { return bytes.Compare(a.Start, b.Start) }) {
		switch last := len(union) - 1; {
		case last < 0 || !union[last].EndsAfter(next.Start) && !bytes.Equal(union[last].End, next.Start):
			union = append(union, next)
		case !union[last].Covers(next):
			union[last].End = next.End
		}
	}
	return union
}

// Hull returns the range from the first of a Union's keys to its last.
func Hull(union []region.Range) region.Range {
	return region.Range{Start: union[0].Start, End: union[len(union)-1].End}
}

// ClipAll returns what some ranges have of keys.
func ClipAll(ranges []region.Range, keys region.Range) (shared []region.Range) {
	for _, r := range ranges {
		if r.Overlaps(keys) {
			shared = append(shared, Clip(r, keys))
		}
	}
	return shared
}
