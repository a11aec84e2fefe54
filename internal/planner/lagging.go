package planner

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"quarry.example/quarry/client"
)

// laggard is a peer or learner that is lagging.
type laggard struct{ region, store uint64 }

// lag is how long one has been. A store that comes back gets the whole time to catch up, but only once, or one that keeps crashing would never be replaced.
type lag struct {
	// since is zero during the store's first outage.
	since   time.Time
	wasDown bool
}

func (l lag) at(now time.Time, down bool) lag {
	switch {
	case down && !l.wasDown:
		return lag{wasDown: true}
	case down:
		return l
	default:
		return lag{cmp.Or(l.since, now), l.wasDown}
	}
}

func (l lag) hasLasted(now time.Time, length time.Duration) bool {
	return !l.since.IsZero() && now.Sub(l.since) >= length
}

// noteLagging marks the regions with a peer that has been lagging in every plan for as long as a store may be down, and
// returns since when each has. It marks none while so many have that they are likelier to be cut off than broken.
func (l *layout) noteLagging(before map[laggard]lag, now time.Time, options *Options) map[laggard]lag {
	since, stores := map[laggard]lag{}, map[uint64]bool{}
	var marked []*entry
	for i := range l.regions {
		r := &l.regions[i]
		for left := r.lagging; left != 0; left &= left - 1 {
			at := bits.TrailingZeros16(left)
			store := l.peersOf(r)[at]
			if int(store) >= len(l.stores) {
				continue
			}
			peer := laggard{r.id, l.ids[store]}
			if since[peer] = before[peer].at(now, l.stores[store].Down); since[peer].hasLasted(now, options.LostAfter) {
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

// noteLearners gives up the learners that an order has awaited for too long, and returns since when each has been lagging.
// The time doubles with each that a region gives up, so that a copy which is only slow gets made in the end.
func (l *layout) noteLearners(before map[laggard]lag, failed map[uint64][]uint64, now time.Time, patience time.Duration) map[laggard]lag {
	since := map[laggard]lag{}
	l.failed, l.overdue = map[uint64][]uint64{}, map[uint64]bool{}
	for i := 0; i < len(l.regions) && len(failed) > 0; i++ {
		if r := &l.regions[i]; r.learners > 0 && failed[r.id] != nil {
			l.failed[r.id] = failed[r.id]
		}
	}
	for i := range l.orders {
		r, step := &l.orders[i].Region, l.orders[i].Step()
		if failed[r.ID] != nil {
			l.failed[r.ID] = failed[r.ID]
		}
		if step.Kind != client.AddPeer || !slices.Contains(r.Learners(), step.Store) || !slices.Contains(r.Lagging(), step.Store) {
			continue
		}
		learner := laggard{r.ID, step.Store}
		if since[learner] = before[learner].at(now, false); now.Sub(since[learner].since)>>len(failed[r.ID]) >= patience {
			l.failed[r.ID], l.overdue[r.ID] = append(slices.Clip(failed[r.ID]), step.Store), true
		}
	}
	return since
}

// failures returns how often a store has been given up as a learner of a region, or been refused a copy.
func (l *layout) failures(r *entry, store place) (times int) {
	for _, id := range slices.Concat(l.failed[r.id], l.refused[r.id]) {
		if id == l.ids[store] {
			times++
		}
	}
	return times
}

// stalledPeers returns those that are to be replaced for lagging.
func (l *layout) stalledPeers(r *entry) (ids []uint64) {
	for _, peer := range l.peersOf(r) {
		if l.isAmong(r, r.stalled, peer) {
			ids = append(ids, l.ids[peer])
		}
	}
	return ids
}
