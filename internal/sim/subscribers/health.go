package subscribers

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// longWriteMicros is how long a write must stay open to count as trouble for its keys.
	longWriteMicros = 100_000
	// reachMicros is how far short of an open write's timestamp a subscriber may stand and yet be held by it.
	// One that is further behind has plenty to read meanwhile.
	reachMicros = 1_000_000
)

// trouble is a time, in Unix microseconds, in which a range could not be expected to advance.
type trouble struct{ from, to int64 }

// troubles are in the order of their beginnings, and of their ends.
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

// longWrites has the last commit among the long writes that were stamped in each tenth of a second.
type longWrites map[int64]int64

func (all *longWrites) add(stamped, committed int64) {
	if *all == nil {
		*all = longWrites{}
	}
	stamped -= stamped % longWriteMicros
	(*all)[stamped] = max((*all)[stamped], committed)
}

// health is what may rightly hold a range back. An outage stops even the reading of the past, but
// an open write stops only those who have reached it.
type health struct{ outages, writes troubles }

// freeSince returns since when nothing has kept a subscriber from passing the timestamp that it has resolved.
func (h *health) freeSince(resolved, now int64) int64 {
	return max(resolved, h.outages.healthySince(now), h.writes.healthySince(min(resolved+reachMicros, now)))
}

// healthOf joins the troubles of some cells, and the outages of all feeds.
func (a *audit) healthOf(in cells) *health {
	config, h := &a.group.config, new(health)
	for _, outage := range config.Outages {
		h.outages = h.outages.with(trouble{config.Epoch.Add(outage[0].Duration()).UnixMicro(), config.Epoch.Add(outage[1].Duration()).UnixMicro()})
	}
	var writes longWrites
	for cell := in.first; cell < in.end; cell++ {
		for _, t := range a.outages[cell] {
			h.outages = h.outages.with(t)
		}
		for stamped, committed := range a.longWrites[cell] {
			writes.add(stamped, committed)
		}
	}
	var last int64
	for _, stamped := range slices.Sorted(maps.Keys(writes)) {
		last = max(last, writes[stamped])
		h.writes = append(h.writes, trouble{stamped, last})
	}
	return h
}
