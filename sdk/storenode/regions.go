package storenode

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// led is a region that the store's disk says it leads. Its Region never changes: a new epoch is a new led.
type led struct {
	region.Region
	counter, bytes, keys atomic.Uint64
	// measured says that bytes and keys are up to date.
	measured atomic.Bool

	// known says that the map has saved it at some time, and refused that it did not save its last report. allowed
	// says that the map has saved it, or the regions that it was made of, and has not called it outdated since.
	known, refused, allowed atomic.Bool
	// doubt is set from when it is loaded, or the map calls it outdated, until it is reinstated.
	doubt atomic.Pointer[doubt]
	// judged is the counter of the last report to get a verdict.
	judged atomic.Uint64
	// unanswered counts its reports that wait for a verdict.
	unanswered atomic.Int64
	// gone says that it has been reshaped or released.
	gone atomic.Bool
	// inFeed follows allowed. The node's mu guards it.
	inFeed bool
}

// served says whether the region takes reads, writes and orders. r may be nil. The caller holds mu.
func (r *led) served() bool { return r != nil && r.inFeed && r.allowed.Load() }

func sameState(a, b *region.Region) bool {
	return a.ID == b.ID && a.Epoch == b.Epoch && a.Term == b.Term
}

func (n *Node) led() []*led {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return slices.Clone(n.regions)
}

func (n *Node) search(key []byte) int {
	return sort.Search(len(n.regions), func(i int) bool { return n.regions[i].Range.EndsAfter(key) })
}

// find returns the region that holds key, or nil. The caller holds mu, as for search, guarded, copyOf and install.
func (n *Node) find(key []byte) *led {
	if i := n.search(key); i < len(n.regions) && n.regions[i].Range.Contains(key) {
		return n.regions[i]
	}
	return nil
}

func (n *Node) guarded(guard *region.Region) bool {
	r := n.find(guard.Range.Start)
	return r != nil && sameState(&r.Region, guard)
}

// copyOf returns a region on the store's disk that has some of keys. One that is leaving comes last.
func (n *Node) copyOf(keys region.Range) (here region.Region, some bool) {
	if i := n.search(keys.Start); i < len(n.regions) && n.regions[i].Range.Overlaps(keys) {
		return n.regions[i].Region, true
	}
	if i := slices.IndexFunc(n.leaving, func(d *region.Region) bool { return d.Range.Overlaps(keys) }); i >= 0 {
		return *n.leaving[i], true
	}
	return here, false
}

func errStillHere(here *region.Region) error {
	return fmt.Errorf("the store still has another copy of these keys, in region %d at version %d", here.ID, here.Epoch.Version)
}

// install puts neighbours in place of whatever has their keys. They are served at once only if those were.
func (n *Node) install(next []region.Region, served bool) (installed []*led) {
	keys := region.Range{Start: next[0].Range.Start, End: next[len(next)-1].Range.End}
	first, allowed := n.search(keys.Start), served
	end := first
	for ; end < len(n.regions) && n.regions[end].Range.Overlaps(keys); end++ {
		n.regions[end].gone.Store(true)
		allowed = allowed && n.regions[end].allowed.Load()
	}
	for _, r := range next {
		l := &led{Region: r, inFeed: served}
		l.counter.Store(n.firstCounter)
		if l.allowed.Store(allowed); allowed != served {
			n.overturn(l)
		}
		installed = append(installed, l)
	}
	n.regions = slices.Replace(n.regions, first, end, installed...)
	return installed
}

// resume takes up what is on disk after a restart. Every write that was open is on disk or gone by now.
//
// A region's epoch and term rise only while it is served, so that an old folder never catches up with the true leader.
// Its counter starts from the fence's timestamp instead, which is above the last process's counters.
func (n *Node) resume(fence region.Timestamp) error {
	regions, bounds, err := n.config.Engine.Load()
	if err != nil {
		return err
	}
	n.bounds, n.firstCounter = bounds, min(uint64(fence), region.MaxSequence/2)
	if err := n.adoptCluster(); err != nil {
		return err
	}
	bounds = n.bounds
	n.recovery.Store(n.config.Client.Recovery())
	n.called.Store(bounds.Checked)
	n.history.lost.Store(uint64(bounds.Lost))
	doubtOf, err := loadDoubts(bounds)
	if err != nil {
		return err
	}
	slices.SortFunc(regions, func(a, b region.Region) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
	n.mu.Lock()
	defer n.mu.Unlock()
	for i := range regions {
		n.install(regions[i:i+1], false)[0].doubt.Store(doubtOf(regions[i].ID))
	}
	if n.config.Courier == nil {
		return nil
	}
	leaving, err := n.config.Courier.Leaving()
	if err != nil {
		return err
	}
	for _, r := range leaving {
		n.depart(r)
	}
	return nil
}

// overturn has followVerdicts look at a region. That takes mu, which the client's callbacks must not wait for.
func (n *Node) overturn(r *led) {
	n.overturned.Store(r, nil)
	n.judged.Raise()
}

// followVerdicts puts regions into the feed, and takes them out, as the map has said.
func (n *Node) followVerdicts() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if recovery := n.config.Client.Recovery(); recovery != n.recovery.Load() {
		n.doubtAll()
		defer n.recovery.Store(recovery)
	}
	for key := range n.overturned.Range {
		n.overturned.Delete(key)
		r := key.(*led)
		if r.gone.Load() || r.inFeed == r.allowed.Load() {
			continue
		}
		if r.inFeed = !r.inFeed; r.inFeed {
			_ = n.fatal(n.feed.Adopt(storefeed.Handover{Range: r.Range}))
		} else {
			n.feed.Release(r.Range)
		}
	}
}
