package storenode

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// Once a store has been given up, an older copy of its keys is the best that is left. It is served as a region that is taken
// back is: its feeds expire, since they may have had writes that it lacks, and it leaps past the states that the lost copy went through.

// longestLeap keeps a leap past a wrong report's version within what the map takes in one jump.
const longestLeap = region.MaxEpochJump / 2

// lacksWrites says whether later writes to r's keys may have gone with a store that was given up. What was lost before r was last served
// does not count, since one displaced region can stand for many, and for other stores' keys among them.
func (d *doubt) lacksWrites(r *region.Region, stores []client.Store) bool {
	return slices.ContainsFunc(stores, func(s client.Store) bool {
		since := d.checked <= s.LostAt
		// The keys of an outdated copy may have gone on to any store, but only a restore loses the record of which.
		rival := d.lastServed() <= s.LostAt && (slices.Contains(d.rivals, s.ID) || d.rivalled() && d.predatesRestore(&s))
		return s.GivenUp && d.checked < s.ForgottenAt && (rival || (since || d.inherited) && d.displacedFrom(&s, r))
	})
}

// successor returns r once it has leapt. After a restore, unless a store that was given up is known to have had the keys, they may be
// with one that the map has lost, even if r has been served since. That became a peer after r's time, so its epoch is later, and must stay so.
func (d *doubt) successor(r *region.Region, stores []client.Store) region.Region {
	next, known, highest := r.Clone(), false, r.Epoch.Version
	for i := range stores {
		s := &stores[i]
		if !s.GivenUp {
			continue
		}
		known = known || slices.Contains(d.rivals, s.ID)
		for _, lost := range s.Displaced {
			if isNewer(&lost, r) {
				// One that goes past both ends of r may stand for regions on either side.
				around := bytes.Compare(lost.Range.Start, r.Range.Start) < 0 && lost.Range.EndsAfter(r.Range.End) && len(r.Range.End) > 0
				known, highest = known || lost.Term > 0 && !around, max(highest, lost.Epoch.Version)
			}
		}
	}
	if stores[0].Restored && !known {
		next.Term += versionLead
	} else {
		next.Epoch.Version = min(highest, r.Epoch.Version+longestLeap) + versionLead
	}
	return next
}

// succeed puts r in place of what was given up, unless its doubt has grown. It is then reinstated like a region that has been loaded.
func (n *Node) succeed(r *led, d *doubt, stores []client.Store) error {
	now, err := n.Timestamp(n.life)
	if err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := context.Cause(n.life); err != nil || r.gone.Load() || r.doubt.Load() != d {
		return err
	}
	if r.inFeed {
		n.feed.Release(r.Range)
	}
	next := d.successor(&r.Region, stores)
	if err := n.fatal(n.saveLoss(r.Region, next, now)); err != nil {
		return err
	}
	n.config.Logger.Warn("a newer copy of a region may have been given up, so its feeds expire", "store", r.Leader, "region", r.ID)
	n.install([]region.Region{next}, false)[0].doubt.Store(&doubt{loaded: true, checked: stores[0].ForgottenAt})
	n.resaved.Raise()
	return nil
}

func (n *Node) saveLoss(r, next region.Region, lost region.Timestamp) error {
	if n.config.Courier != nil {
		return n.config.Courier.TakeBack(r, next, lost)
	}
	n.history.lost.Store(uint64(lost))
	if err := n.changeBounds(func(next *Bounds) { next.Lost = lost }); err != nil {
		return err
	}
	return n.config.Engine.SaveRegions([]region.Region{r}, []region.Region{next})
}

// history is the engine as feed servers read it. Without a Courier the engine cannot be told of a loss, so that counts here, for all keys.
type history struct {
	storefeed.Storage
	// lost is that of the Bounds.
	lost atomic.Uint64
}

func (h *history) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) error {
	if uint64(after) < h.lost.Load() {
		return storefeed.ErrExpired
	}
	return h.Storage.History(keys, after, through, yield)
}

func (h *history) Contents(keys region.Range, at region.Timestamp, yield func(region.Change) error) error {
	if uint64(at) < h.lost.Load() {
		return storefeed.ErrExpired
	}
	return h.Storage.Contents(keys, at, yield)
}

// checkLossPassed fails while a region's next leader would answer reads that this store refuses.
func (n *Node) checkLossPassed(ctx context.Context) error {
	if n.history.lost.Load() == 0 {
		return nil
	}
	point, _, err := n.config.Client.Retention(ctx)
	if err == nil && uint64(point) < n.history.lost.Load() {
		return errors.New("the store has keys whose newest copy was given up, and hands nothing over until the retention point has passed that")
	}
	return err
}
