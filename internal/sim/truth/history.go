package truth

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
)

// History finds each life's end, from records that may arrive in any order. It keeps the lives
// whose milestones or end may still change, and the newest settled life of each key, and those only for
// the slots that have seen a change.
type History struct {
	keys *keyspace.Map
	// open holds the unsettled lives, and the settled ones that share a key or an ID with them.
	open map[Name]*life
	// newest cuts the keyspace into stretches, and gives the newest settled life of each by its start.
	// That is nil for a slot that has not been entered.
	newest btree.Map[string, *life]
	// newestByID holds the last life of each ID that is in newest.
	newestByID map[uint64]*life
	entered    keyspace.SlotSet
	// added says that a record has come since the ends were last worked out.
	added   bool
	scratch []byte
}

type life struct {
	name         Name
	print, store uint64
	slot         int
	start, limit string // an empty limit is the end of the keyspace
	// startSlot and limitSlot hold those two keys.
	startSlot, limitSlot int32
	milestones, end      Milestones
	// stretches counts those of which the life is the newest.
	stretches        int
	changed, settled bool
}

func (l *life) endsAfter(key string) bool { return l.limit == "" || key < l.limit }

// byAge orders lives so that, of two that share a key or an ID, the later replaces the earlier.
func byAge(a, b *life) int {
	return cmp.Or(cmp.Compare(a.name.Epoch.Version, b.name.Epoch.Version),
		cmp.Compare(a.name.Epoch.ConfVer, b.name.Epoch.ConfVer), cmp.Compare(a.name.Term, b.name.Term))
}

// byAgeThenPlace also keeps neighbours together, for the sake of the processor's caches.
func byAgeThenPlace(a, b *life) int {
	return cmp.Or(byAge(a, b), cmp.Compare(a.startSlot, b.startSlot))
}

// NewHistory returns the history of a map whose initial regions are all saved.
func NewHistory(keys *keyspace.Map) *History {
	h := &History{keys: keys, open: map[Name]*life{}, newestByID: map[uint64]*life{}, entered: keys.NewSlotSet()}
	h.newest.Set("", nil)
	return h
}

// Add takes in a record.
func (h *History) Add(record *Record) {
	r, name := &record.Region, NameOf(&record.Region)
	if h.open[name] == nil {
		first, last := h.keys.Touched(r.Range)
		l := h.newLife(r, Unsent, first, last)
		h.scratch = h.keys.AppendStart(h.scratch[:0], last+1)
		if string(h.scratch) == l.limit {
			l.limitSlot++
		}
		h.enterSlots(first, last)
		if slot, _ := h.keys.InitialSlot(r); slot >= 0 && slot < h.keys.Regions() {
			h.enterSlots(slot, slot)
		}
		h.open[name] = l
		h.newest.Ascend(h.stretchAt(l.start), func(start string, settled *life) bool {
			inside := l.endsAfter(start)
			if inside {
				h.open[settled.name] = settled
			}
			return inside
		})
		if settled := h.newestByID[name.ID]; settled != nil {
			h.open[settled.name] = settled
		}
	}
	l := h.open[name]
	l.milestones.Merge(record.Milestones)
	l.changed, h.added = true, true
}

func (h *History) newLife(r *region.Region, milestones Milestones, startSlot, limitSlot int) *life {
	l := &life{
		name: NameOf(r), print: Print(r), store: r.Leader, slot: NoSlot,
		start: string(r.Range.Start), limit: string(r.Range.End), startSlot: int32(startSlot), limitSlot: int32(limitSlot),
		milestones: milestones, end: Unsent,
	}
	if slot, ok := h.keys.InitialSlot(r); ok {
		l.slot = slot
	}
	return l
}

func (h *History) enterSlots(first, last int) {
	var initial region.Region
	for slot := first; slot <= last; slot++ {
		if !h.entered.Has(slot) {
			h.entered.Add(slot)
			h.keys.FillShape(&initial, slot)
			h.settle(h.newLife(&initial, Milestones{}, slot, slot+1))
		}
	}
}

// stretchAt returns the start of the stretch that holds key.
func (h *History) stretchAt(key string) (start string) {
	h.newest.Descend(key, func(found string, _ *life) bool {
		start = found
		return false
	})
	return start
}

func (h *History) cut(key string) {
	if start := h.stretchAt(key); start != key {
		l, _ := h.newest.Get(start)
		h.newest.Set(key, l)
		h.count(l, +1)
	}
}

// count notes that a life has gained or lost a stretch.
func (h *History) count(l *life, change int) {
	if l == nil {
		return
	}
	l.stretches += change
	switch last := h.newestByID[l.name.ID]; {
	case l.stretches == 0 && last == l:
		delete(h.newestByID, l.name.ID)
	case change > 0 && (last == nil || byAge(l, last) > 0):
		h.newestByID[l.name.ID] = l
	}
}

// settle makes l the newest life of those of its keys that have no newer one.
func (h *History) settle(l *life) {
	l.settled = true
	h.cut(l.start)
	h.cut(l.limit)
	var starts []string
	h.newest.Ascend(l.start, func(start string, _ *life) bool {
		starts = append(starts, start)
		return l.endsAfter(start)
	})
	continues := false
	for _, start := range starts {
		held, _ := h.newest.Get(start)
		switch {
		case !l.endsAfter(start) || held != nil && byAge(l, held) <= 0:
			continues = false
			continue
		case continues:
			h.newest.Delete(start)
		default:
			h.newest.Set(start, l)
			h.count(l, +1)
		}
		h.count(held, -1)
		continues = true
	}
}

// TakeNews works out the ends, and returns what was learnt since the last call. It goes from the
// newest life to the oldest, so each one ends at the earliest milestones seen so far on its keys or ID.
func (h *History) TakeNews() (news []News) {
	if !h.added {
		return nil
	}
	h.added = false
	lives := slices.SortedFunc(maps.Values(h.open), byAgeThenPlace)
	onKeys, onID := newSegmentTree(lives), make(map[uint64]Milestones, len(lives))
	for i, l := range slices.Backward(lives) {
		ofID, seen := onID[l.name.ID]
		if !seen {
			ofID = Unsent
		}
		end := onKeys.exchange(i, l.milestones)
		end.Merge(ofID)
		ofID.Merge(l.milestones)
		onID[l.name.ID] = ofID
		if l.end.Merge(end) || l.changed {
			news = append(news, News{
				Name: l.name, Print: l.print, Store: l.store, Slot: l.slot, Start: []byte(l.start), Sent: l.milestones.Sent, Position: l.milestones.Position, End: l.end,
			})
		}
		l.changed = false
	}
	return news
}

// Forget settles the lives that were acknowledged before the horizon, and drops those that were
// replaced by then. The milestones of every report sent before then must have been added and its news
// taken, so that no later record can make their ends any earlier.
func (h *History) Forget(horizon time.Duration) {
	var settling []*life
	for name, l := range h.open {
		acked := l.milestones.Acked < horizon
		if acked && !l.settled {
			settling = append(settling, l)
		}
		if l.end.Acked < horizon || acked && l.end.Sent == measure.Never {
			delete(h.open, name)
		}
	}
	// Oldest first, each one's stretches are soon swept into one by the next.
	slices.SortFunc(settling, byAgeThenPlace)
	for _, l := range settling {
		h.settle(l)
	}
}

// CheckGaps counts a fault for each gap that the map cannot have had. All news must have been
// taken. Slack is how far two clocks may differ.
func (h *History) CheckGaps(gaps []Gap, slack time.Duration, sheet *measure.Sheet) {
	if len(gaps) == 0 {
		return
	}
	slices.SortFunc(gaps, func(a, b Gap) int { return bytes.Compare(a.Key, b.Key) })
	highest, blamed := make([]uint64, len(gaps)), make([]bool, len(gaps))
	hold := func(i int, l *life) {
		highest[i] = max(highest[i], l.name.Epoch.Version)
		blamed[i] = blamed[i] || contradicts(l, &gaps[i], slack, sheet)
	}
	for _, l := range h.open {
		i, _ := slices.BinarySearchFunc(gaps, []byte(l.start), func(gap Gap, key []byte) int { return bytes.Compare(gap.Key, key) })
		for ; i < len(gaps) && l.endsAfter(string(gaps[i].Key)); i++ {
			hold(i, l)
		}
	}
	for i, gap := range gaps {
		slot := h.keys.SlotOf(gap.Key)
		h.enterSlots(slot, slot)
		settled, _ := h.newest.Get(h.stretchAt(string(gap.Key)))
		hold(i, settled)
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
