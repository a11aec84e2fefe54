package subscribers

import (
	"cmp"
	"slices"
)

// longWriteMicros is how long a write must stay open to count as trouble for its keys.
const longWriteMicros = 100_000

// trouble is a time, in Unix microseconds, in which a range could not be expected to advance.
type trouble struct{ from, to int64 }

// troubles are in order, and apart.
type troubles []trouble

func (all troubles) with(t trouble) troubles {
	first, _ := slices.BinarySearchFunc(all, t.from, func(other trouble, from int64) int { return cmp.Compare(other.to, from) })
	end := first
	for ; end < len(all) && all[end].from <= t.to; end++ {
		t = trouble{min(t.from, all[end].from), max(t.to, all[end].to)}
	}
	return slices.Replace(all, first, end, t)
}

// healthySince returns the end of the last trouble to have begun by the given time, or 0.
func (all troubles) healthySince(micros int64) int64 {
	begun, _ := slices.BinarySearchFunc(all, micros+1, func(t trouble, at int64) int { return cmp.Compare(t.from, at) })
	if begun == 0 {
		return 0
	}
	return all[begun-1].to
}

// trouble notes one in some cells.
func (a *audit) trouble(in cells, t trouble) {
	for cell := in.first; cell < in.end; cell++ {
		a.troubles[cell] = a.troubles[cell].with(t)
	}
}

// troublesOf joins those of some cells, and the outages of all feeds.
func (a *audit) troublesOf(in cells) (all troubles) {
	config := &a.group.config
	for _, outage := range config.Outages {
		all = all.with(trouble{config.Epoch.Add(outage[0].Duration()).UnixMicro(), config.Epoch.Add(outage[1].Duration()).UnixMicro()})
	}
	for _, ofCell := range a.troubles[in.first:in.end] {
		for _, t := range ofCell {
			all = all.with(t)
		}
	}
	return all
}
