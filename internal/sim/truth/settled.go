package truth

import (
	"bytes"
	"math"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/encoding/protowire"

	"quarry.example/quarry/internal/transport/wire"
)

// settledLives holds the newest life of some keys, so that no two overlap. There may be one for each region of the
// map, so they are packed, and hold no pointer for the collector to follow.
type settledLives struct {
	byStart *btree.BTreeG[settled]
	// near is where byStart was last searched, and sought the key that it was searched for.
	near   btree.PathHint
	sought []byte
	shelf  shelf

	// The rest is working space.
	packed []byte
	items  []settled
	found  []life
}

// settled is the slot in which a life starts, and its place on the shelf.
type settled struct {
	slot int32
	at   uint32
}

// atSought stands for the place of the key that is searched for.
const atSought = math.MaxUint32

func newSettledLives() *settledLives {
	s := &settledLives{shelf: shelf{vacant: map[int][]uint32{}}}
	s.byStart = btree.NewBTreeGOptions(func(a, b settled) bool {
		return a.slot < b.slot || a.slot == b.slot && bytes.Compare(s.keyOf(a), s.keyOf(b)) < 0
	}, btree.Options{NoLocks: true})
	return s
}

func (s *settledLives) keyOf(item settled) []byte {
	if item.at == atSought {
		return s.sought
	}
	d := wire.Decode(s.shelf.get(item.at))
	return d.Bytes()
}

// put adds l for some of its keys, if there are any between the two places. No other life may have them.
func (s *settledLives) put(l *life, start, limit place) {
	if !start.before(limit) {
		return
	}
	b := wire.AppendBytes(wire.AppendBytes(s.packed[:0], []byte(start.key)), []byte(limit.key))
	b = wire.AppendUints(b, uint64(limit.slot-start.slot), l.name.ID, l.name.Epoch.Version, l.name.Epoch.ConfVer, l.name.Term, l.print, l.store, uint64(l.slot-NoSlot))
	s.packed = l.end.appendTo(l.milestones.appendTo(b))
	s.byStart.SetHint(settled{start.slot, s.shelf.put(s.packed)}, &s.near)
}

func (s *settledLives) unpack(item settled) life {
	d := wire.Decode(s.shelf.get(item.at))
	start, limitKey := place{item.slot, string(d.Bytes())}, string(d.Bytes())
	return life{
		start: start, limit: place{item.slot + int32(d.Uint()), limitKey},
		name: readName(&d), print: d.Uint(), store: d.Uint(), slot: int(d.Uint()) + NoSlot, milestones: readMilestones(&d), end: readMilestones(&d),
	}
}

// find returns the life that has a key, and those that start after it and before a limit. They are valid until the next call.
func (s *settledLives) find(from, limit place) []life {
	s.sought, s.items, s.found = append(s.sought[:0], from.key...), s.items[:0], s.found[:0]
	pivot := settled{from.slot, atSought}
	s.byStart.DescendHint(pivot, func(item settled) bool {
		if l := s.unpack(item); from.before(l.limit) {
			s.items, s.found = append(s.items, item), append(s.found, l)
		}
		return false
	}, &s.near)
	if len(s.found) > 0 && !s.found[0].limit.before(limit) {
		return s.found
	}
	s.byStart.AscendHint(pivot, func(item settled) bool {
		if item.slot > limit.slot || item.slot == limit.slot && (limit.key == "" || string(s.keyOf(item)) >= limit.key) {
			return false
		}
		if len(s.items) == 0 || item != s.items[0] {
			s.items, s.found = append(s.items, item), append(s.found, s.unpack(item))
		}
		return true
	}, &s.near)
	return s.found
}

// take is find for the lives that share a key with l, and removes them.
func (s *settledLives) take(l *life) []life {
	found := s.find(l.start, l.limit)
	for _, item := range s.items {
		s.byStart.DeleteHint(item, &s.near)
		s.shelf.release(item.at)
	}
	return found
}

// lay gives l those of its keys that have no newer life.
func (s *settledLives) lay(l *life) {
	from, under := l.start, s.take(l)
	for i := range under {
		if u := &under[i]; byAge(u, l) < 0 {
			s.put(u, u.start, l.start)
			s.put(u, l.limit, u.limit)
		} else {
			s.put(l, from, u.start)
			s.put(u, u.start, u.limit)
			from = u.limit
		}
	}
	s.put(l, from, l.limit)
}

// A shelf's page has room for a life with two keys of any length.
const unitBytes, pageUnits = 8, 1 << 14

// shelf stores strings of bytes, and reuses the room of each for the next of its size. Places and sizes are in units.
type shelf struct {
	pages  []*[pageUnits * unitBytes]byte
	filled int
	vacant map[int][]uint32
}

func unitsFor(length int) int { return (protowire.SizeBytes(length) + unitBytes - 1) / unitBytes }

func (s *shelf) from(at uint32) []byte { return s.pages[at/pageUnits][at%pageUnits*unitBytes:] }

func (s *shelf) put(b []byte) (at uint32) {
	units := unitsFor(len(b))
	if vacant := s.vacant[units]; len(vacant) > 0 {
		at, s.vacant[units] = vacant[len(vacant)-1], vacant[:len(vacant)-1]
	} else {
		if s.filled+units > len(s.pages)*pageUnits {
			s.filled, s.pages = len(s.pages)*pageUnits, append(s.pages, new([pageUnits * unitBytes]byte))
		}
		at, s.filled = uint32(s.filled), s.filled+units
	}
	wire.AppendBytes(s.from(at)[:0], b)
	return at
}

func (s *shelf) get(at uint32) []byte {
	d := wire.Decode(s.from(at))
	return d.Bytes()
}

func (s *shelf) release(at uint32) {
	units := unitsFor(len(s.get(at)))
	s.vacant[units] = append(s.vacant[units], at)
}
