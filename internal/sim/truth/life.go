package truth

import (
	"bytes"
	"cmp"
	"math"
	"strings"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
)

// place is a key and the slot that holds it. Most keys start a slot, and those are left out.
type place struct {
	slot int32
	key  string
}

// lastPlace is the end of the keyspace.
var lastPlace = place{slot: math.MaxInt32}

func placeOf(keys *keyspace.Map, key []byte) place {
	var scratch [128]byte
	slot := keys.SlotOf(key)
	if bytes.Equal(key, keys.AppendStart(scratch[:0], slot)) {
		return place{slot: int32(slot)}
	}
	return place{int32(slot), string(key)}
}

func limitOf(keys *keyspace.Map, end []byte) place {
	if len(end) == 0 {
		return lastPlace
	}
	return placeOf(keys, end)
}

func (p place) appendKey(buf []byte, keys *keyspace.Map) []byte {
	if p.key == "" {
		return keys.AppendStart(buf, int(p.slot))
	}
	return append(buf, p.key...)
}

func (p place) compare(other place) int {
	if p.slot != other.slot {
		return int(p.slot) - int(other.slot)
	}
	return strings.Compare(p.key, other.key)
}

func (p place) before(other place) bool { return p.compare(other) < 0 }

// life has all its keys, unless newer ones had taken some by the time that it was settled.
type life struct {
	name            Name
	print, store    uint64
	slot            int
	start, limit    place
	milestones, end Milestones
	changed         bool
}

func newLife(keys *keyspace.Map, r *region.Region, start, limit place, milestones Milestones) *life {
	l := &life{name: NameOf(r), print: Print(r), store: r.Leader, slot: NoSlot, start: start, limit: limit, milestones: milestones, end: Unsent}
	if slot, ok := keys.InitialSlot(r); ok {
		l.slot = slot
	}
	return l
}

func (l *life) covers(other *life) bool {
	return !other.start.before(l.start) && !l.limit.before(other.limit)
}

// byAge orders lives so that, of two that share a key, the later replaces the earlier.
func byAge(a, b *life) int {
	if a.name.Epoch.Version != b.name.Epoch.Version {
		return cmp.Compare(a.name.Epoch.Version, b.name.Epoch.Version)
	}
	return cmp.Or(cmp.Compare(a.name.Epoch.ConfVer, b.name.Epoch.ConfVer), cmp.Compare(a.name.Term, b.name.Term))
}
