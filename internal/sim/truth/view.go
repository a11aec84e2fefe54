package truth

import (
	"cmp"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/alarm"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
)

// Sighting is a region in an answer, reduced to what is needed to check it later.
type Sighting struct {
	Print, ID uint64
	Slot      int32
}

// Sight reduces r.
func Sight(keys *keyspace.Map, r *region.Region) Sighting {
	s := Sighting{Print: Print(r), ID: r.ID, Slot: NoSlot}
	if slot, ok := keys.InitialSlot(r); ok {
		s.Slot = int32(slot)
	}
	return s
}

// View is a load worker's copy of the history: enough to check answers, and free of pointers.
// An answer can be checked once the view has learnt of all reports sent before it arrived.
type View struct {
	keys *keyspace.Map
	// initial holds the prints of the initial regions, each worked out when first needed.
	initial []uint64
	scratch region.Region
	// disturbed marks the slots whose initial regions are, or were, in lives.
	disturbed keyspace.SlotSet
	lives     map[uint64]span
	ended     []ending
	marks     []Mark
	slack     time.Duration
	// forgotten is the time before which ended lives and marks may have been dropped.
	forgotten time.Duration
}

// span is when a life's first report was sent, and when the first that replaces it was acknowledged.
type span struct {
	sent, replaced time.Duration
}

type ending struct {
	print uint64
	at    time.Duration
}

// NewView returns the view of a map that holds its initial regions.
func NewView(keys *keyspace.Map) *View {
	return &View{keys: keys, initial: make([]uint64, keys.Regions()), disturbed: keys.NewSlotSet(), lives: map[uint64]span{}}
}

// Learn takes in news and marks. Slack is how far two clocks may differ.
func (v *View) Learn(news Bulletin, marks []Mark, slack time.Duration) {
	v.slack = slack
	for n := range news.All() {
		known, ok := v.lives[n.Print]
		if !ok {
			known = span{measure.Never, measure.Never}
		}
		if known.replaced == measure.Never && n.End.Acked != measure.Never {
			v.ended = append(v.ended, ending{n.Print, n.End.Acked})
		}
		v.lives[n.Print] = span{min(known.sent, n.Sent), min(known.replaced, n.End.Acked)}
		if n.Slot != NoSlot {
			v.disturbed.Add(n.Slot)
		}
	}
	v.addMarks(marks)
}

// Forget drops what only a call that was sent before the horizon could need. To such a call the view
// can no longer tell a right answer from a wrong one, so that counts as unchecked.
func (v *View) Forget(horizon time.Duration) {
	v.forgotten = max(v.forgotten, horizon)
	horizon -= v.slack
	for len(v.ended) > 0 && v.ended[0].at < horizon {
		alarm.Yield(len(v.ended))
		delete(v.lives, v.ended[0].print)
		v.ended = v.ended[1:]
	}
	for len(v.marks) > 1 && v.marks[1].At < horizon {
		v.marks = v.marks[1:]
	}
}

// addMarks merges marks with the known ones from the last that is earlier than them all. Sorting
// the rest again would take milliseconds.
func (v *View) addMarks(marks []Mark) {
	from := len(v.marks)
	for _, mark := range marks {
		from = min(from, max(v.lastMarkBefore(mark.At), 0))
	}
	v.marks = append(v.marks, marks...)
	v.marks = v.marks[:from+len(MergeMarks(v.marks[from:]))]
}

// lastMarkBefore returns an index into marks, or -1.
func (v *View) lastMarkBefore(t time.Duration) int {
	return sort.Search(len(v.marks), func(i int) bool { return v.marks[i].At >= t }) - 1
}

// MergeMarks sorts marks in place, keeps one for each time, and makes their positions rise.
func MergeMarks(marks []Mark) []Mark {
	slices.SortFunc(marks, func(a, b Mark) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(b.Position, a.Position)) })
	marks = slices.CompactFunc(marks, func(a, b Mark) bool { return a.At == b.At })
	for i := 1; i < len(marks); i++ {
		marks[i].Position = max(marks[i].Position, marks[i-1].Position)
	}
	return marks
}

// CheckRegion counts a fault unless the map may have held the region at some moment of a call.
func (v *View) CheckRegion(s Sighting, sent, answered time.Duration, sheet *measure.Sheet) {
	isInitial := s.Slot != NoSlot && s.Print == v.initialPrint(int(s.Slot), &v.scratch)
	if isInitial && !v.disturbed.Has(int(s.Slot)) {
		return
	}
	known, ok := v.lives[s.Print]
	switch {
	case !ok && sent < v.forgotten:
		sheet.Fault(measure.Unchecked, "a call sent at %v got region %d after the history up to %v was dropped", sent, s.ID, v.forgotten)
	case !ok && isInitial:
		sheet.Fault(measure.StaleEpochLookups, "a call sent at %v got region %d as it was at the start, long replaced", sent, s.ID)
	case !ok || known.sent > answered+v.slack:
		sheet.Fault(measure.WrongAnswers, "a call sent at %v got region %d in a form that no store had reported, or none lately", sent, s.ID)
	case known.replaced < sent-v.slack:
		sheet.Fault(measure.StaleEpochLookups, "a call sent at %v got region %d in a form whose replacement was acknowledged at %v",
			sent, s.ID, known.replaced)
	}
}

func (v *View) initialPrint(slot int, scratch *region.Region) uint64 {
	if v.initial[slot] == 0 {
		v.keys.FillShape(scratch, slot)
		v.initial[slot] = Print(scratch)
	}
	return v.initial[slot]
}

// ExpectLookups touches the memory of the initial regions' prints now. The first checks would otherwise fault it all in, and make the lookups late.
func (v *View) ExpectLookups() { clear(v.initial) }

// ExpectScans works out all the initial regions' prints now. A scanner would need a million a second, and hold up the checks.
func (v *View) ExpectScans() {
	var working sync.WaitGroup
	parts := runtime.GOMAXPROCS(0)
	for part := range parts {
		working.Go(func() {
			var scratch region.Region
			for slot := part * len(v.initial) / parts; slot < (part+1)*len(v.initial)/parts; slot++ {
				v.initialPrint(slot, &scratch)
			}
		})
	}
	working.Wait()
}

// CheckPosition counts a fault if a size answer describes a log position older than one that was
// acknowledged before the query was sent.
func (v *View) CheckPosition(position uint64, sent time.Duration, sheet *measure.Sheet) {
	before := v.lastMarkBefore(sent - v.slack)
	if before < 0 && sent < v.forgotten {
		sheet.Fault(measure.Unchecked, "a size query sent at %v was answered after the history up to %v was dropped", sent, v.forgotten)
	} else if before >= 0 && position < v.marks[before].Position {
		sheet.Fault(measure.WrongAnswers, "a size query sent at %v was answered for position %d, but %d was acknowledged by %v",
			sent, position, v.marks[before].Position, v.marks[before].At)
	}
}
