package stores

import (
	"unsafe"

	"quarry.example/quarry/server/internal/replica/slab"
)

// Warm fetches what Hear will need of a store.
func (t *Table) Warm(id uint64) {
	if s := t.byID[id]; s != nil {
		slab.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(s)), unsafe.Offsetof(s.registered)))
	}
}
