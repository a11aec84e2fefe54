package truth

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/tidwall/btree"

	"quarry.example/quarry/server/internal/sim/measure"
)

// peakStep is how finely the highest timestamp is kept. It is well under a round trip.
const peakStep = 20 * time.Microsecond

// Grant is the timestamps that one call got.
type Grant struct {
	First, Last    uint64
	Sent, Answered time.Duration
}

// Timestamps checks that none is handed out twice, and that each is above all that had been answered when its call began.
type Timestamps struct {
	// waiting are the grants that may have been answered after one that is yet to be told of.
	waiting []Grant
	// peaks has the highest timestamp that had been answered by each time, as its position. The first stands for all before it.
	peaks []Mark
	// runs has the last of each run of timestamps that have been handed out, by its first. It leaves out those below the first peak.
	runs btree.Map[uint64, uint64]
}

// Add takes grants in any order.
func (t *Timestamps) Add(grants []Grant) { t.waiting = append(t.waiting, grants...) }

// Check judges the grants that were answered before complete, all of which must have been added. slack is how far two
// clocks may differ, and longestCall how long a call may take and still be checked.
func (t *Timestamps) Check(complete, slack, longestCall time.Duration, sheet *measure.Sheet) {
	slices.SortFunc(t.waiting, func(a, b Grant) int { return cmp.Compare(a.Answered, b.Answered) })
	for ; len(t.waiting) > 0 && t.waiting[0].Answered < complete; t.waiting = t.waiting[1:] {
		g := t.waiting[0]
		switch peak := t.peakAt(g.Sent - slack); {
		case g.Answered-g.Sent > longestCall:
			sheet.Fault(measure.Unchecked, "a call for timestamps sent at %v took %v", g.Sent, g.Answered-g.Sent)
		case peak >= 0 && g.First <= t.peaks[peak].Position:
			sheet.Fault(measure.WrongTimestamps, "a call sent at %v got timestamp %d, though %d had been answered by %v", g.Sent, g.First, t.peaks[peak].Position, t.peaks[peak].At)
		case !t.claim(g):
			sheet.Fault(measure.WrongTimestamps, "a call sent at %v got timestamps %d to %d, and another call got some of those", g.Sent, g.First, g.Last)
		}
		t.raise(g)
		sheet.Counts[measure.CheckedTimestamps] += g.Last - g.First + 1
	}
	if oldest := t.peakAt(complete - slack - longestCall); oldest >= 0 {
		t.peaks = t.peaks[oldest:]
		for _, last, found := t.runs.Min(); found && last <= t.peaks[0].Position; _, last, found = t.runs.Min() {
			t.runs.PopMin()
		}
	}
}

// peakAt returns the index of the last peak up to a time, or -1.
func (t *Timestamps) peakAt(at time.Duration) int {
	return sort.Search(len(t.peaks), func(i int) bool { return t.peaks[i].At > at }) - 1
}

func (t *Timestamps) raise(g Grant) {
	switch last, at := len(t.peaks)-1, g.Answered.Truncate(peakStep)+peakStep; {
	case last >= 0 && g.Last <= t.peaks[last].Position:
	case last >= 0 && at <= t.peaks[last].At:
		t.peaks[last].Position = g.Last
	default:
		t.peaks = append(t.peaks, Mark{At: at, Position: g.Last})
	}
}

// claim adds a grant to the runs, unless it overlaps one.
func (t *Timestamps) claim(g Grant) bool {
	first, last, free := g.First, g.Last, true
	t.runs.Descend(g.Last, func(from, to uint64) bool {
		if free = to < g.First; to+1 == g.First {
			first = from
		}
		return false
	})
	if free {
		if to, joins := t.runs.Delete(last + 1); joins {
			last = to
		}
		t.runs.Set(first, last)
	}
	return free
}
