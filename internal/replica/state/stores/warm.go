package stores

import (
	"slices"
	"unsafe"

	"quarry.example/quarry/server/internal/replica/slab"
)

// likelyStores is how many stores are found without the map, if their IDs are consecutive.
const likelyStores = 1 << 13

// quickly is byID for each report. The map would take two more cache misses, which cannot be fetched ahead.
func (t *Table) quickly(id uint64) *store {
	if s := t.likely[id%likelyStores]; s != nil && s.id == id {
		return s
	}
	return t.byID[id]
}

// Warm fetches what Hear will need of some stores.
func (t *Table) Warm(ids []uint64) {
	type front [unsafe.Offsetof(store{}.registered)]byte
	var fronts [slab.WarmGroup]*front
	for group := range slices.Chunk(ids, len(fronts)) {
		for i, id := range group {
			fronts[i] = (*front)(unsafe.Pointer(t.likely[id%likelyStores]))
		}
		slab.PrefetchAll(fronts[:len(group)])
	}
}
