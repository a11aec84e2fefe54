package rebalance

import (
	"math/bits"
	"time"
)

// laggard is a peer that is lagging.
type laggard struct{ region, store uint64 }

// noteLagging marks the regions with a peer that has been lagging in every plan for as long as a store may be down, and
// returns since when each has. It marks none while so many have that they are likelier to be cut off than broken.
func (l *layout) noteLagging(before map[laggard]time.Time, now time.Time, options *Options) map[laggard]time.Time {
	since, stores := map[laggard]time.Time{}, map[uint64]bool{}
	var marked []*entry
	for i := range l.regions {
		r := &l.regions[i]
		for left := r.lagging; left != 0; left &= left - 1 {
			at := bits.TrailingZeros16(left)
			store := l.peersOf(r)[at]
			// The time starts again when a store comes back.
			if int(store) >= len(l.stores) || l.stores[store].Down {
				continue
			}
			peer := laggard{r.id, l.ids[store]}
			if since[peer] = before[peer]; since[peer].IsZero() {
				since[peer] = now
			}
			if now.Sub(since[peer]) >= options.LostAfter {
				r.stalled, stores[peer.store], marked = r.stalled|1<<at, true, append(marked, r)
			}
		}
	}
	if len(stores) > 1 && float64(len(marked)) > options.MaxLost*float64(len(l.peers)) {
		for _, r := range marked {
			r.stalled = 0
		}
	}
	return since
}
