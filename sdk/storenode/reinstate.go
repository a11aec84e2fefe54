package storenode

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

// After a reset the map saves whichever copy it hears of first, and a folder can be an old one. So being saved is not enough for
// a region that was loaded from disk, or has been outdated. It is served once the stores that may have a newer copy have had their say.

// doubt is why a region is not served when the map saves it. It is replaced, and never changed.
type doubt struct {
	// loaded says that this process has not served it since it started, or since a forced recovery.
	loaded bool
	// inherited says that the last process had an outdated region. This may be the one, and any store its rival.
	inherited bool
	// outdated says that the map has called it so, and rivals has every store that was then said to have its keys.
	outdated bool
	rivals   []uint64
}

// outdatedBy adds to d, which may be nil, as may held.
func (d *doubt) outdatedBy(held *region.Span) *doubt {
	next := *cmp.Or(d, new(doubt))
	if next.outdated = true; held != nil && !slices.Contains(next.rivals, held.Leader) {
		next.rivals = append(slices.Clone(next.rivals), held.Leader)
	}
	return &next
}

// rivalled says whether another store is known to have had the keys, or may be. d may be nil.
func (d *doubt) rivalled() bool { return d != nil && (d.outdated || d.inherited) }

// awaitsRival says whether a store may have a newer copy, though the map has forgotten that.
func (d *doubt) awaitsRival(s *client.Store) bool {
	return s.Awaited && (d.inherited || slices.Contains(d.rivals, s.ID))
}

// checkRecovery follows a timestamp. After a forced recovery that no longer shows that the store was never removed, so
// nothing is served on an earlier verdict.
func (n *Node) checkRecovery() error {
	if n.config.Client.Recovery() == n.recovery.Load() {
		return nil
	}
	n.judged.Raise()
	return ErrNotLeader
}

// doubtAll treats every region as if it had just been loaded. The caller holds mu.
func (n *Node) doubtAll() {
	n.judging.Lock()
	defer n.judging.Unlock()
	for _, r := range n.regions {
		next := *cmp.Or(r.doubt.Load(), new(doubt))
		next.loaded = true
		r.doubt.Store(&next)
		r.allowed.Store(false)
		n.overturn(r)
	}
	n.resaved.Raise()
}

// saveDoubts warns the next process, since a restore would leave nobody else who knows.
func (n *Node) saveDoubts() {
	outdated := slices.ContainsFunc(n.led(), func(r *led) bool { return r.doubt.Load().rivalled() })
	_ = n.changeBounds(func(next *Bounds) { next.Outdated = outdated })
}

var errNoVerdict = errors.New("it has yet to be reported since the stores were last asked")

// reinstateAll runs until the node stops.
func (n *Node) reinstateAll() {
	var logged time.Time
	for {
		select {
		case <-n.resaved:
		case <-n.life.Done():
			return
		}
		for pause := firstPause; ; pause = min(2*pause, longestPause) {
			err := n.reinstate()
			if err == nil || !wake.Sleep(n.life, pause) {
				break
			}
			if pause == longestPause && time.Since(logged) > time.Minute {
				logged = time.Now()
				n.config.Logger.Warn("a region that may be outdated is not served yet, and its data is kept", "store", n.config.Store.ID, "cause", err)
			}
		}
	}
}

// reinstate serves those of the regions in doubt that it can, and says what one of the others waits for.
func (n *Node) reinstate() (waiting error) {
	regions := slices.DeleteFunc(n.led(), func(r *led) bool { return r.doubt.Load() == nil || r.refused.Load() })
	if len(regions) == 0 {
		return nil
	}
	stores, err := n.config.Client.AllStores(n.life)
	if err != nil {
		return err
	}
	doubts, counters := map[*led]*doubt{}, map[*led]uint64{}
	regions = slices.DeleteFunc(regions, func(r *led) bool {
		doubts[r], counters[r] = r.doubt.Load(), r.counter.Load()
		err := n.checkUnrivalled(&r.Region, doubts[r], stores)
		if err != nil {
			waiting = fmt.Errorf("region %d: %w", r.ID, err)
		}
		return err != nil
	})
	// Those that have answered have reported, so a verdict from now on allows for them. Serving waits for it, so it waits for no sizes.
	if err := n.reportAll(regions, false).wait(n.life); err != nil || len(regions) == 0 {
		return cmp.Or(err, waiting)
	}
	regions = slices.DeleteFunc(regions, func(r *led) bool {
		if r.judged.Load() <= counters[r] {
			waiting = fmt.Errorf("region %d: %w", r.ID, errNoVerdict)
			return true
		}
		return r.refused.Load()
	})
	if _, err := n.storesSince(stores); err != nil {
		return err
	}
	n.judging.Lock()
	defer n.judging.Unlock()
	for _, r := range regions {
		if r.doubt.CompareAndSwap(doubts[r], nil) {
			r.allowed.Store(true)
			n.overturn(r)
		}
	}
	return waiting
}

// storesSince lists the stores again, and fails if the map has forgotten something since an earlier list.
func (n *Node) storesSince(earlier []client.Store) ([]client.Store, error) {
	stores, err := n.config.Client.AllStores(n.life)
	if err == nil && (len(stores) == 0 || len(earlier) == 0 || stores[0].ForgottenAt != earlier[0].ForgottenAt) {
		return nil, errNotWhole
	}
	return stores, err
}

// checkUnrivalled waits for a store that is down only if something says that it had the keys.
func (n *Node) checkUnrivalled(r *region.Region, d *doubt, stores []client.Store) error {
	newer := func(other region.Region) bool { return other.Range.Overlaps(r.Range) && other.CompareState(r) > 0 }
	// This process knows that it led what it has served, so only a displaced region that is known to be a store's own counts against that.
	displaced := func(other region.Region) bool { return newer(other) && (d.loaded || other.Term > 0) }
	for i := range stores {
		switch s := &stores[i]; {
		case s.ID == n.config.Store.ID:
		case d.outdated && s.Awaited && !s.Down, d.awaitsRival(s), slices.ContainsFunc(s.Displaced, displaced):
			return fmt.Errorf("store %d may have a newer copy, and has not reported since the reset or restore: start it, or remove it", s.ID)
		case s.Unaccounted && slices.ContainsFunc(s.Kept, newer):
			// Otherwise the map has shown all that the store had, and has kept older copies out since.
			return errNewerCopy(s.ID)
		}
	}
	return nil
}

// waitingForRivals returns those of some regions, which the map has saved, that do so.
func (n *Node) waitingForRivals(regions []*led) (waiting []region.Region, err error) {
	var stores []client.Store
	for _, r := range regions {
		d := r.doubt.Load()
		if !d.rivalled() {
			continue
		}
		if stores == nil {
			if stores, err = n.config.Client.AllStores(n.life); err != nil {
				return nil, err
			}
		}
		if slices.ContainsFunc(stores, func(s client.Store) bool { return s.ID != n.config.Store.ID && d.awaitsRival(&s) }) {
			waiting = append(waiting, r.Region)
		}
	}
	return waiting, nil
}
