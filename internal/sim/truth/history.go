package truth

import (
	"slices"
	"time"

	"github.com/tidwall/btree"

	"quarry.example/quarry/internal/sim/keyspace"
	"quarry.example/quarry/internal/sim/measure"
	"quarry.example/quarry/region"
)

// History finds each life's end, from records that may arrive in any order. It keeps the lives
// whose end may still change and the newest life of each key, and only for the slots that have
// seen a change.
type History struct {
	keys *keyspace.Map
	// stretches cuts the keyspace at the ends of all kept lives, and lists those that cover the
	// keys from each cut to the next.
	stretches btree.Map[string, []*life]
	byID      map[uint64][]*life
	// entered marks the slots whose initial regions have been put into stretches.
	entered bitset
	changed []*life
	// acked holds the acknowledged lives that have yet to clear away those they replace.
	acked []*life
}

type life struct {
	name         Name
	print, store uint64
	slot         int
	start, limit string // an empty limit is the end of the keyspace
	fate, end    Fate
	// stretches counts those that list the life.
	stretches int
	changed   bool
}

// NewHistory returns the history of a map whose initial regions are all saved.
func NewHistory(keys *keyspace.Map) *History {
	h := &History{keys: keys, byID: map[uint64][]*life{}, entered: newBitset(keys.Regions())}
	h.stretches.Set("", nil)
	return h
}

// Add takes in a record.
func (h *History) Add(record *Record) {
	h.enterSlots(h.keys.Touched(record.Region.Range))
	name := NameOf(&record.Region)
	var l *life
	if i := slices.IndexFunc(h.byID[name.ID], func(l *life) bool { return l.name == name }); i >= 0 {
		l = h.byID[name.ID][i]
	} else {
		l = h.enter(&record.Region, Unborn)
	}
	if l.fate.Acked == measure.Never && record.Fate.Acked != measure.Never {
		h.acked = append(h.acked, l)
	}
	l.fate.Merge(record.Fate)
	h.touch(l)
	h.eachStretch(l, func(_ string, lives []*life) { h.meet(l, lives) })
	h.meet(l, h.byID[name.ID])
}

func (h *History) enterSlots(first, last int) {
	var initial region.Region
	for slot := first; slot <= last; slot++ {
		if !h.entered.has(slot) {
			h.entered.add(slot)
			h.keys.Fill(&initial, slot)
			h.enter(&initial, Fate{})
		}
	}
}

func (h *History) enter(r *region.Region, fate Fate) *life {
	l := &life{
		name: NameOf(r), print: Print(r), store: r.Leader, slot: NoSlot,
		start: string(r.Range.Start), limit: string(r.Range.End), fate: fate, end: Unborn,
	}
	if slot, ok := h.keys.InitialSlot(r); ok {
		l.slot = slot
	}
	h.byID[r.ID] = append(h.byID[r.ID], l)
	h.cut(l.start)
	h.cut(l.limit)
	h.eachStretch(l, func(start string, lives []*life) {
		h.stretches.Set(start, append(lives, l))
		l.stretches++
	})
	return l
}

func (h *History) stretchAt(key string) (start string, lives []*life) {
	h.stretches.Descend(key, func(foundStart string, found []*life) bool {
		start, lives = foundStart, found
		return false
	})
	return start, lives
}

func (h *History) cut(key string) {
	if start, lives := h.stretchAt(key); start != key {
		h.stretches.Set(key, slices.Clone(lives))
		for _, l := range lives {
			l.stretches++
		}
	}
}

// eachStretch visits the stretches that start inside l's range. The visitor may change the one it is given.
func (h *History) eachStretch(l *life, visit func(start string, lives []*life)) {
	type stretch struct {
		start string
		lives []*life
	}
	found := make([]stretch, 0, 4)
	h.stretches.Ascend(l.start, func(start string, lives []*life) bool {
		inside := l.limit == "" || start < l.limit
		if inside {
			found = append(found, stretch{start, lives})
		}
		return inside
	})
	for _, s := range found {
		visit(s.start, s.lives)
	}
}

// meet lets l end those of others that it replaces, and be ended by those that replace it.
func (h *History) meet(l *life, others []*life) {
	for _, other := range others {
		switch {
		case l.name.replaces(other.name):
			if other.end.Merge(l.fate) {
				h.touch(other)
			}
		case other.name.replaces(l.name):
			l.end.Merge(other.fate)
		}
	}
}

func (h *History) touch(l *life) {
	if !l.changed {
		l.changed = true
		h.changed = append(h.changed, l)
	}
}

// TakeNews returns what was learnt since the last call.
func (h *History) TakeNews() []News {
	news := make([]News, len(h.changed))
	for i, l := range h.changed {
		l.changed = false
		news[i] = News{Name: l.name, Print: l.print, Store: l.store, Slot: l.slot, Start: []byte(l.start), Sent: l.fate.Sent, End: l.end}
	}
	h.changed = nil
	return news
}

// Forget drops the lives that were replaced before the horizon. The fate of every report sent
// before then must have been added, so that no later record can make their ends any earlier.
func (h *History) Forget(horizon time.Duration) {
	h.acked = slices.DeleteFunc(h.acked, func(l *life) bool {
		if l.fate.Acked >= horizon {
			return false
		}
		h.clearReplaced(l)
		return true
	})
}

func (h *History) clearReplaced(l *life) {
	var previous []*life
	h.eachStretch(l, func(start string, lives []*life) {
		lives = slices.DeleteFunc(lives, func(other *life) bool {
			replaced := l.name.replaces(other.name)
			if replaced {
				h.release(other)
			}
			return replaced
		})
		if previous == nil || !slices.Equal(previous, lives) {
			h.stretches.Set(start, lives)
			previous = lives
			return
		}
		h.stretches.Delete(start)
		for _, other := range lives {
			h.release(other)
		}
	})
}

func (h *History) release(l *life) {
	if l.stretches--; l.stretches > 0 {
		return
	}
	id := l.name.ID
	if h.byID[id] = slices.DeleteFunc(h.byID[id], func(other *life) bool { return other == l }); len(h.byID[id]) == 0 {
		delete(h.byID, id)
	}
}

// CheckGap counts a fault if the map cannot have had that gap. Slack is how far two clocks may differ.
func (h *History) CheckGap(gap Gap, slack time.Duration, sheet *measure.Sheet) {
	slot := h.keys.SlotOf(gap.Key)
	h.enterSlots(slot, slot)
	_, lives := h.stretchAt(string(gap.Key))
	var highest uint64
	for _, l := range lives {
		highest = max(highest, l.name.Epoch.Version)
		switch {
		case l.fate.Acked >= gap.Sent-slack:
		case l.name.Epoch.Version > gap.Floor:
			sheet.Fault(measure.StaleEpochLookups, "at %v, key %.64q was in a gap of version %d, but %v was acknowledged at %v",
				gap.Sent, gap.Key, gap.Floor, l.name, l.fate.Acked)
			return
		case l.end.Sent > gap.Answered+slack:
			sheet.Fault(measure.WrongAnswers, "at %v, key %.64q was in a gap, but nothing had replaced %v", gap.Sent, gap.Key, l.name)
			return
		}
	}
	if gap.Floor > highest {
		sheet.Fault(measure.WrongAnswers, "at %v, key %.64q was in a gap of version %d, which it never had", gap.Sent, gap.Key, gap.Floor)
	}
}

type bitset []uint64

func newBitset(n int) bitset    { return make(bitset, (n+63)/64) }
func (b bitset) has(i int) bool { return b[i/64]&(1<<(i%64)) != 0 }
func (b bitset) add(i int)      { b[i/64] |= 1 << (i % 64) }
