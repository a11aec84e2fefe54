package wire

import (
	"encoding/binary"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/region"
)

// lists holds the peers and roles of decoded regions, so that decoding allocates nothing once it is warm.
type lists struct {
	stores []uint64
	roles  []region.Roles
}

func (l *lists) reset() { l.stores, l.roles = spoil.Slice(l.stores), spoil.Slice(l.roles) }

// readStores reads a counted list. Of one that is too long it keeps only enough to show that, since a
// byte of it would take eight.
func (l *lists) readStores(d *Decoder) []uint64 {
	start := len(l.stores)
	for n := d.Uint(); n > 0 && !d.failed; n-- {
		if store := d.Uint(); len(l.stores)-start <= region.MaxPeers {
			l.stores = append(l.stores, store)
		}
	}
	if len(l.stores) == start {
		return nil
	}
	return l.stores[start:len(l.stores):len(l.stores)]
}

func (l *lists) readRoles(d *Decoder) *region.Roles {
	l.roles = append(l.roles, region.Roles{Learners: l.readStores(d), Lagging: l.readStores(d)})
	return &l.roles[len(l.roles)-1]
}

func appendCounted(buf []byte, values []uint64) []byte {
	return AppendUints(binary.AppendUvarint(buf, uint64(len(values))), values...)
}

func appendRoles(buf []byte, roles *region.Roles) []byte {
	return appendCounted(appendCounted(buf, roles.Learners), roles.Lagging)
}
