package truth

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
)

// History finds each life's end, from records that may arrive in any order. Two lives of one ID must share a key.
// It keeps the lives whose milestones or end may still change, and the newest settled life of each key, and those only for
// the slots that have seen a change.
type History struct {
	keys *keyspace.Map
	// open holds the unsettled lives, and those that shared a key with one when it came. The first sorted are in the order of their starts.
	open   []opened
	sorted int
	// byName finds them by their names' hashes.
	byName  map[uint64]*life
	settled *settledLives
	// entered marks the slots whose initial regions have been opened.
	entered keyspace.SlotSet
	// added says that a record has come since the ends were last worked out.
	added bool

	// The rest is working space.
	initial region.Region
	tail    []opened
	cluster []*life
	onKeys  segmentTree
}

// opened has the slot of a life's start beside it, which decides most comparisons.
type opened struct {
	slot int32
	life *life
}

func byStart(a, b opened) int {
	if a.slot != b.slot {
		return int(a.slot - b.slot)
	}
	return a.life.start.compare(b.life.start)
}

// NewHistory returns the history of a map whose initial regions are all saved.
func NewHistory(keys *keyspace.Map) *History {
	return &History{keys: keys, byName: map[uint64]*life{}, settled: newSettledLives(), entered: keys.NewSlotSet()}
}

// Add takes in a record.
func (h *History) Add(record *Record) {
	l := h.byName[NameOf(&record.Region).Hash()]
	if l == nil {
		l = h.openLifeOf(&record.Region)
	}
	l.milestones.Merge(record.Milestones)
	l.changed, h.added = true, true
}

// openLifeOf opens it with all that shares its keys, among which it may be itself.
func (h *History) openLifeOf(r *region.Region) *life {
	l := newLife(h.keys, r, placeOf(h.keys, r.Range.Start), limitOf(h.keys, r.Range.End), Unsent)
	anyEntered := false
	for slot := int(l.start.slot); slot < h.keys.Regions() && (place{slot: int32(slot)}).before(l.limit); slot++ {
		if h.entered.Has(slot) {
			anyEntered = true
		} else {
			h.entered.Add(slot)
			h.openLife(h.initialLife(slot))
		}
	}
	if anyEntered {
		for _, under := range h.settled.take(l) {
			h.openLife(&under)
		}
	}
	if known := h.byName[l.name.Hash()]; known != nil {
		return known
	}
	h.openLife(l)
	return l
}

func (h *History) openLife(l *life) {
	h.open, h.byName[l.name.Hash()] = append(h.open, opened{l.start.slot, l}), l
}

func (h *History) initialLife(slot int) *life {
	h.keys.FillShape(&h.initial, slot)
	limit := place{slot: int32(slot + 1)}
	if slot+1 == h.keys.Regions() {
		limit = limitOf(h.keys, h.initial.Range.End)
	}
	return newLife(h.keys, &h.initial, place{slot: int32(slot)}, limit, Milestones{})
}

// sortOpen merges the lives that are new with the others.
func (h *History) sortOpen() {
	h.tail = append(h.tail[:0], h.open[h.sorted:]...)
	slices.SortFunc(h.tail, byStart)
	for old, left := h.sorted, len(h.tail); left > 0; {
		if last := &h.open[old+left-1]; old > 0 && byStart(h.open[old-1], h.tail[left-1]) > 0 {
			*last, old = h.open[old-1], old-1
		} else {
			*last, left = h.tail[left-1], left-1
		}
	}
	clear(h.tail)
	h.sorted = len(h.open)
}

// clusters yields the open lives in the smallest groups of which no two share a key. Each is valid until the next.
func (h *History) clusters() iter.Seq[[]*life] {
	h.sortOpen()
	return func(yield func([]*life) bool) {
		for rest := h.open; len(rest) > 0; {
			h.cluster = append(h.cluster[:0], rest[0].life)
			limit := rest[0].life.limit
			for rest = rest[1:]; len(rest) > 0 && rest[0].life.start.before(limit); rest = rest[1:] {
				l := rest[0].life
				if h.cluster = append(h.cluster, l); limit.before(l.limit) {
					limit = l.limit
				}
			}
			if !yield(h.cluster) {
				return
			}
		}
	}
}

// TakeNews works out the ends, and returns what was learnt since the last call. It goes from the
// newest life to the oldest, so each one ends at the earliest milestones seen so far on its keys.
func (h *History) TakeNews() (news []News) {
	if !h.added {
		return nil
	}
	h.added, news = false, make([]News, 0, len(h.open)-h.sorted)
	var starts []byte
	for lives := range h.clusters() {
		if !slices.ContainsFunc(lives, func(l *life) bool { return l.changed }) {
			continue
		}
		slices.SortFunc(lives, byAge)
		h.onKeys.reset(lives)
		for i, l := range slices.Backward(lives) {
			if ends := l.end.Merge(h.onKeys.exchange(i, l.milestones)); !ends && !l.changed {
				continue
			}
			l.changed, starts = false, l.start.appendKey(withRoomForKey(starts), h.keys)
			news = append(news, News{
				Name: l.name, Print: l.print, Store: l.store, Slot: l.slot, Start: slices.Clip(starts), Sent: l.milestones.Sent, Position: l.milestones.Position, End: l.end,
			})
		}
	}
	return news
}

// withRoomForKey returns the unused end of some memory, or else new memory.
func withRoomForKey(used []byte) []byte {
	if cap(used)-len(used) < region.MaxKeyBytes {
		return make([]byte, 0, 4*region.MaxKeyBytes)
	}
	return used[len(used):]
}

// Forget closes the lives that were replaced before the horizon, or acknowledged by then and are not being replaced.
// The milestones of every report sent before then must have been added and its news
// taken, so that no later record can make their ends any earlier.
func (h *History) Forget(horizon time.Duration) {
	closes := func(l *life) bool {
		return l.end.Acked < horizon || l.milestones.Acked < horizon && l.end.Sent == measure.Never
	}
	for lives := range h.clusters() {
		lives = slices.DeleteFunc(lives, func(l *life) bool { return !closes(l) || l.milestones.Acked >= horizon })
		// Oldest first, each is laid over few others.
		slices.SortFunc(lives, byAge)
		for i, l := range lives {
			if i+1 == len(lives) || !lives[i+1].covers(l) {
				h.settled.lay(l)
			}
		}
	}
	h.open = slices.DeleteFunc(h.open, func(o opened) bool {
		if closes(o.life) {
			delete(h.byName, o.life.name.Hash())
		}
		return closes(o.life)
	})
	h.sorted = len(h.open)
}

// CheckGaps counts a fault for each gap that the map cannot have had. All news must have been
// taken. Slack is how far two clocks may differ.
func (h *History) CheckGaps(gaps []Gap, slack time.Duration, sheet *measure.Sheet) {
	if len(gaps) == 0 {
		return
	}
	slices.SortFunc(gaps, func(a, b Gap) int { return bytes.Compare(a.Key, b.Key) })
	highest, blamed := make([]uint64, len(gaps)), make([]bool, len(gaps))
	places := make([]place, len(gaps))
	for i, gap := range gaps {
		places[i] = placeOf(h.keys, gap.Key)
	}
	hold := func(i int, l *life) {
		highest[i] = max(highest[i], l.name.Epoch.Version)
		blamed[i] = blamed[i] || contradicts(l, &gaps[i], slack, sheet)
	}
	for _, o := range h.open {
		i, _ := slices.BinarySearchFunc(places, o.life.start, place.compare)
		for ; i < len(gaps) && places[i].before(o.life.limit); i++ {
			hold(i, o.life)
		}
	}
	for i, gap := range gaps {
		if slot := int(places[i].slot); !h.entered.Has(slot) {
			hold(i, h.initialLife(slot))
		} else if found := h.settled.find(places[i], places[i]); len(found) > 0 {
			hold(i, &found[0])
		}
		if !blamed[i] && gap.Floor > highest[i] {
			sheet.Fault(measure.WrongAnswers, "at %v, key %.64q was in a gap of version %d, which it never had", gap.Sent, gap.Key, gap.Floor)
		}
	}
}

// contradicts counts a fault if a life that covers a gap's key shows the gap to be wrong.
func contradicts(l *life, gap *Gap, slack time.Duration, sheet *measure.Sheet) bool {
	switch {
	case l.milestones.Acked >= gap.Sent-slack:
		return false
	case l.name.Epoch.Version > gap.Floor:
		sheet.Fault(measure.StaleEpochLookups, "at %v, key %.64q was in a gap of version %d, but %v was acknowledged at %v",
			gap.Sent, gap.Key, gap.Floor, l.name, l.milestones.Acked)
	case l.end.Sent > gap.Answered+slack:
		sheet.Fault(measure.WrongAnswers, "at %v, key %.64q was in a gap, but nothing had replaced %v", gap.Sent, gap.Key, l.name)
	default:
		return false
	}
	return true
}
