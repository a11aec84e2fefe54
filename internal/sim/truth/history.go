package truth

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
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
	// newest cuts the keyspace into stretches. near is where it was last searched.
	newest *btree.BTreeG[stretch]
	near   btree.PathHint
	// newestByID holds the last life of each ID that is in newest.
	newestByID map[uint64]*life
	entered    keyspace.SlotSet
	// added says that a record has come since the ends were last worked out.
	added bool

	// The rest is working space.
	initial region.Region
	found   []stretch
}

// place is a key and the slot that holds it. Slots decide most comparisons without a look at the keys, which lie all over memory.
type place struct {
	slot int32
	key  string
}

// lastPlace is the end of the keyspace.
var lastPlace = place{slot: math.MaxInt32}

func (p place) compare(other place) int {
	if p.slot != other.slot {
		return int(p.slot) - int(other.slot)
	}
	return strings.Compare(p.key, other.key)
}

// stretch is the keys from a place to the next stretch, and their newest settled life. That is nil for a slot that has not been entered.
type stretch struct {
	start place
	life  *life
}

type life struct {
	name            Name
	print, store    uint64
	slot            int
	start, limit    place
	milestones, end Milestones
	// stretches counts those of which the life is the newest.
	stretches        int
	changed, settled bool
}

func (l *life) endsAfter(p place) bool { return p.compare(l.limit) < 0 }

// byAge orders lives so that, of two that share a key or an ID, the later replaces the earlier.
func byAge(a, b *life) int {
	if a.name.Epoch.Version != b.name.Epoch.Version {
		return cmp.Compare(a.name.Epoch.Version, b.name.Epoch.Version)
	}
	return cmp.Or(cmp.Compare(a.name.Epoch.ConfVer, b.name.Epoch.ConfVer), cmp.Compare(a.name.Term, b.name.Term))
}

// byAgeThenPlace also keeps neighbours together, for the sake of the processor's caches.
func byAgeThenPlace(a, b *life) int {
	return cmp.Or(byAge(a, b), cmp.Compare(a.start.slot, b.start.slot))
}

// NewHistory returns the history of a map whose initial regions are all saved.
func NewHistory(keys *keyspace.Map) *History {
	h := &History{keys: keys, open: map[Name]*life{}, newestByID: map[uint64]*life{}, entered: keys.NewSlotSet()}
	h.newest = btree.NewBTreeGOptions(func(a, b stretch) bool { return a.start.compare(b.start) < 0 }, btree.Options{NoLocks: true, Degree: 16})
	h.newest.Set(stretch{})
	return h
}

// Add takes in a record.
func (h *History) Add(record *Record) {
	r, name := &record.Region, NameOf(&record.Region)
	if h.open[name] == nil {
		first, last := h.keys.Touched(r.Range)
		l := h.newLife(r, Unsent, first, h.keys.SlotOf(r.Range.End))
		h.enterSlots(first, last)
		if slot, _ := h.keys.InitialSlot(r); slot >= 0 && slot < h.keys.Regions() {
			h.enterSlots(slot, slot)
		}
		h.open[name] = l
		for _, s := range h.stretchesOf(l) {
			h.open[s.life.name] = s.life
		}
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
		start: place{int32(startSlot), string(r.Range.Start)}, limit: place{int32(limitSlot), string(r.Range.End)},
		milestones: milestones, end: Unsent,
	}
	if len(r.Range.End) == 0 {
		l.limit = lastPlace
	}
	if slot, ok := h.keys.InitialSlot(r); ok {
		l.slot = slot
	}
	return l
}

func (h *History) enterSlots(first, last int) {
	for slot := first; slot <= last; slot++ {
		if !h.entered.Has(slot) {
			h.entered.Add(slot)
			h.keys.FillShape(&h.initial, slot)
			h.settle(h.newLife(&h.initial, Milestones{}, slot, min(slot+1, h.keys.Regions()-1)))
		}
	}
}

// stretchAt returns the stretch that holds a place.
func (h *History) stretchAt(p place) (s stretch) {
	h.newest.DescendHint(stretch{start: p}, func(found stretch) bool {
		s = found
		return false
	}, &h.near)
	return s
}

// stretchesOf returns those that share a key with l. They are valid until the next call.
func (h *History) stretchesOf(l *life) []stretch {
	h.found = h.found[:0]
	h.newest.AscendHint(h.stretchAt(l.start), func(s stretch) bool {
		inside := l.endsAfter(s.start)
		if inside {
			h.found = append(h.found, s)
		}
		return inside
	}, &h.near)
	return h.found
}

func (h *History) cut(p place) {
	if s := h.stretchAt(p); s.start != p && p != lastPlace {
		h.newest.SetHint(stretch{p, s.life}, &h.near)
		h.count(s.life, +1)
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
	continues := false
	for _, s := range h.stretchesOf(l) {
		switch {
		case s.life != nil && byAge(l, s.life) <= 0:
			continues = false
			continue
		case continues:
			h.newest.DeleteHint(s, &h.near)
		default:
			h.newest.SetHint(stretch{s.start, l}, &h.near)
			h.count(l, +1)
		}
		h.count(s.life, -1)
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
	news = make([]News, 0, len(lives)/2)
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
				Name: l.name, Print: l.print, Store: l.store, Slot: l.slot, Start: []byte(l.start.key), Sent: l.milestones.Sent, Position: l.milestones.Position, End: l.end,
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
	places := make([]place, len(gaps))
	for i, gap := range gaps {
		places[i] = place{int32(h.keys.SlotOf(gap.Key)), string(gap.Key)}
	}
	hold := func(i int, l *life) {
		highest[i] = max(highest[i], l.name.Epoch.Version)
		blamed[i] = blamed[i] || contradicts(l, &gaps[i], slack, sheet)
	}
	for _, l := range h.open {
		i, _ := slices.BinarySearchFunc(gaps, []byte(l.start.key), func(gap Gap, key []byte) int { return bytes.Compare(gap.Key, key) })
		for ; i < len(gaps) && l.endsAfter(places[i]); i++ {
			hold(i, l)
		}
	}
	for i, gap := range gaps {
		slot := int(places[i].slot)
		h.enterSlots(slot, slot)
		hold(i, h.stretchAt(places[i]).life)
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
