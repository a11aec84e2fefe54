package replica

import (
	"strings"
	"sync"

	"quarry.example/quarry/server/internal/consensus"
)

// detours are the addresses to dial, by member ID, instead of those that the cluster has on record.
type detours struct {
	mu  sync.Mutex
	via map[uint64]string
}

// address returns where to dial a member. A detour to where it has moved ends once that move is on
// record, so that it can move again. current is false while the record may be one from the past.
func (d *detours) address(id uint64, recorded string, current bool) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	via, ok := d.via[id]
	if !ok {
		return recorded
	}
	if via == recorded && current {
		delete(d.via, id)
	}
	return via
}

// aim has advice to vouch for a member name where that is reached, since one that has moved is still on record at its old address.
func (d *detours) aim(advice string, members []consensus.Member) string {
	for _, m := range members {
		advice = strings.ReplaceAll(advice, "vouch "+m.Address+"`", "vouch "+d.address(m.ID, m.Address, false)+"`")
	}
	return advice
}
