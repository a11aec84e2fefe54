package storenode

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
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
	// If so, suspects has the rivals of all such regions, and served is a roll call since which each has been served.
	suspects []uint64
	served   uint64
	// outdated says that the map has called it so, and rivals has every store that was then said to have its keys.
	outdated bool
	rivals   []uint64
	// checked is a roll call since which it has been served, or if it is inherited perhaps only refused. refused is one since which
	// this process has had it refused.
	checked, refused uint64
}

// outdatedBy adds to d, which may be nil, as may held.
func (d *doubt) outdatedBy(held *region.Span, called uint64) *doubt {
	next := *cmp.Or(d, &doubt{checked: called})
	next.refused = called
	if next.outdated = true; held != nil && !slices.Contains(next.rivals, held.Leader) {
		next.rivals = append(slices.Clone(next.rivals), held.Leader)
	}
	return &next
}

// rivalled says whether another store is known to have had the keys, or may be. d may be nil.
func (d *doubt) rivalled() bool { return d != nil && (d.outdated || d.inherited) }

// allRivals returns the stores that have outdated the region, or may be the ones that did before a restart.
func (d *doubt) allRivals() []uint64 { return slices.Concat(d.rivals, d.suspects) }

// lastServed returns a roll call since which the region has been served.
func (d *doubt) lastServed() uint64 {
	if d.inherited {
		return d.served
	}
	return d.checked
}

// predatesRestore says whether the map may have lost the record of where the keys went from here. It has all that
// happened since the last restore or forced recovery. s is any store.
func (d *doubt) predatesRestore(s *client.Store) bool {
	return s.Restored && (s.RestoredAt == 0 || d.lastServed() <= s.RestoredAt)
}

// awaitsRival says whether a store may have a newer copy, though the map has forgotten that.
func (d *doubt) awaitsRival(s *client.Store) bool {
	return s.Awaited && (d.inherited || slices.Contains(d.rivals, s.ID))
}

// displacedFrom says whether a newer copy of r was taken from a store. This process knows that it led what it has
// served, so only a displaced region that is known to be the store's own counts against that.
func (d *doubt) displacedFrom(s *client.Store, r *region.Region) bool {
	return slices.ContainsFunc(s.Displaced, func(other region.Region) bool { return isNewer(&other, r) && (d.loaded || other.Term > 0) })
}

func isNewer(other, r *region.Region) bool {
	return other.Range.Overlaps(r.Range) && other.CompareState(r) > 0
}

// noteCall is for a roll call that has begun.
func (n *Node) noteCall(number uint64) {
	n.judging.Lock()
	defer n.judging.Unlock()
	n.called.Store(max(n.called.Load(), number))
	n.judged.Raise()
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
		next := *cmp.Or(r.doubt.Load(), &doubt{checked: n.called.Load()})
		next.loaded = true
		r.doubt.Store(&next)
		r.allowed.Store(false)
		n.overturn(r)
	}
	n.resaved.Raise()
}

// adoptCluster puts the saved roll calls before those of a restored cluster, whose floors may be lower than its predecessor's.
func (n *Node) adoptCluster() error {
	id, last := n.config.Client.ClusterID(), uint64(math.MaxUint64)
	if n.bounds.Cluster != 0 && n.bounds.Cluster != id {
		stores, err := n.config.Client.AllStores(n.life)
		if err != nil {
			return err
		}
		if len(stores) > 0 {
			last = cmp.Or(stores[0].RestoredAt, last)
		}
	}
	return n.changeBounds(func(next *Bounds) {
		next.Cluster, next.Checked, next.Served = id, min(next.Checked, last), min(next.Served, last)
	})
}

// mostDoubted bounds the size of Bounds.Doubted.
const mostDoubted = 1024

// saveDoubts warns the next process, since a restore would leave nobody else who knows.
func (n *Node) saveDoubts() {
	outdated, checked := false, n.called.Load()
	served, rivals, doubted := checked, map[uint64]bool{}, map[uint64]bool{}
	for _, r := range n.led() {
		if d := r.doubt.Load(); d != nil {
			outdated, checked, served = outdated || d.rivalled(), min(checked, max(d.checked, d.refused)), min(served, d.lastServed())
			doubted[r.ID] = true
			for _, id := range d.allRivals() {
				rivals[id] = true
			}
		}
	}
	if !outdated || len(doubted) > mostDoubted {
		doubted = nil
	}
	_ = n.changeBounds(func(next *Bounds) {
		next.Outdated, next.Rivals, next.Doubted, next.Checked, next.Served = outdated, formatIDs(rivals), formatIDs(doubted), checked, served
	})
}

// loadDoubts returns the doubt of each region on disk, by its ID.
func loadDoubts(bounds Bounds) (func(id uint64) *doubt, error) {
	rivals, rivalsErr := parseIDs(bounds.Rivals)
	doubted, err := parseIDs(bounds.Doubted)
	return func(id uint64) *doubt {
		if _, found := slices.BinarySearch(doubted, id); bounds.Outdated && (found || len(doubted) == 0) {
			return &doubt{loaded: true, inherited: true, suspects: rivals, served: bounds.Served, checked: bounds.Checked}
		}
		return &doubt{loaded: true, checked: bounds.Checked}
	}, cmp.Or(rivalsErr, err)
}

// formatIDs puts them in order.
func formatIDs(ids map[uint64]bool) string {
	return strings.Trim(fmt.Sprint(slices.Sorted(maps.Keys(ids))), "[]")
}

func parseIDs(list string) (ids []uint64, _ error) {
	for text := range strings.FieldsSeq(list) {
		id, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("the engine's bounds: %w", err)
		}
		ids = append(ids, id)
	}
	return ids, nil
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
	if len(stores) > 0 {
		n.noteCall(stores[0].ForgottenAt)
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
	for _, r := range regions {
		if !doubts[r].lacksWrites(&r.Region, stores) {
			n.allow(r, doubts[r])
		} else if err := n.succeed(r, doubts[r], stores); err != nil {
			return err
		}
	}
	return waiting
}

// allow serves a region, unless its doubt has grown.
func (n *Node) allow(r *led, d *doubt) {
	n.judging.Lock()
	defer n.judging.Unlock()
	if r.doubt.CompareAndSwap(d, nil) {
		r.allowed.Store(true)
		n.overturn(r)
	}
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
	newer := func(other region.Region) bool { return isNewer(&other, r) }
	// A version that leaps would outdate whoever has yet to report.
	leaps := d.lacksWrites(r, stores)
	for _, rival := range d.allRivals() {
		if rival != 0 && len(stores) > 0 && stores[0].Restored && !slices.ContainsFunc(stores, func(s client.Store) bool { return s.ID == rival }) {
			return fmt.Errorf("store %d had a newer copy, and a restore or forced recovery has lost its registration: start it, or remove it with --give-up-keys", rival)
		}
	}
	for i := range stores {
		switch s := &stores[i]; {
		case s.ID == n.config.Store.ID, s.Removed:
		case s.Awaited && (leaps || d.outdated && !s.Down), d.awaitsRival(s), d.displacedFrom(s, r):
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
