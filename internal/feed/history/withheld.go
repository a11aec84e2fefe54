package history

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
)

// maxWithheld is how many stuck ranges a reader tells apart.
const maxWithheld = 4096

// Withheld covers the keys that a reading of history has left out, in order. Any other key that it covers only has to wait.
type Withheld []region.Range

// Add joins keys with the ranges that they touch.
func (w *Withheld) Add(keys region.Range) {
	all := *w
	reaches := func(r region.Range, key []byte) bool { return r.EndsAfter(key) || bytes.Equal(r.End, key) }
	first := sort.Search(len(all), func(i int) bool { return reaches(all[i], keys.Start) })
	end := first
	for ; end < len(all) && reaches(keys, all[end].Start); end++ {
		if bytes.Compare(all[end].Start, keys.Start) < 0 {
			keys.Start = all[end].Start
		}
		if len(keys.End) > 0 && all[end].EndsAfter(keys.End) {
			keys.End = all[end].End
		}
	}
	if *w = slices.Replace(all, first, end, keys); len(*w) > maxWithheld {
		w.joinNearest()
	}
}

// joinNearest halves the number of ranges.
func (w *Withheld) joinNearest() {
	all := *w
	gaps := make([]int, len(all)-1)
	for i := range gaps {
		gaps[i] = i
	}
	nearness := func(gap int) int { return keymap.SharedBytes(all[gap].End, all[gap+1].Start) }
	slices.SortStableFunc(gaps, func(a, b int) int { return cmp.Compare(nearness(a), nearness(b)) })
	joined, first := Withheld{}, 0
	for _, last := range append(slices.Sorted(slices.Values(gaps[:maxWithheld/2])), len(gaps)) {
		joined, first = append(joined, region.Range{Start: all[first].Start, End: all[last].End}), last+1
	}
	*w = joined
}

// Has reports whether it covers a key.
func (w *Withheld) Has(key []byte) bool {
	_, found := w.find(key)
	return found
}

func (w *Withheld) find(key []byte) (keys region.Range, found bool) {
	all := *w
	if i := sort.Search(len(all), func(i int) bool { return all[i].EndsAfter(key) }); i < len(all) {
		return all[i], bytes.Compare(all[i].Start, key) <= 0
	}
	return keys, false
}

// Exceeds reports whether it has any key that other lacks.
func (w *Withheld) Exceeds(other Withheld) bool {
	return slices.ContainsFunc(*w, func(keys region.Range) bool {
		around, found := other.find(keys.Start)
		return !found || !keymap.Clip(keys, around).Equal(keys)
	})
}
