package storenode

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync/atomic"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// led is a region that the store leads. Its Region never changes: a new epoch is a new led.
type led struct {
	region.Region
	counter, bytes, keys atomic.Uint64
	// measured says that bytes and keys are up to date.
	measured atomic.Bool
}

func (n *Node) search(key []byte) int {
	return sort.Search(len(n.regions), func(i int) bool { return n.regions[i].Range.EndsAfter(key) })
}

// find returns the region that holds key, or nil. The caller holds mu, as for guarded and install.
func (n *Node) find(key []byte) *led {
	if i := n.search(key); i < len(n.regions) && n.regions[i].Range.Contains(key) {
		return n.regions[i]
	}
	return nil
}

func (n *Node) guarded(guard *region.Region) bool {
	r := n.find(guard.Range.Start)
	return r != nil && r.ID == guard.ID && r.Epoch == guard.Epoch && r.Term == guard.Term
}

// install puts neighbours in place of whatever has their keys.
func (n *Node) install(next []region.Region) (installed []*led) {
	for _, r := range next {
		installed = append(installed, &led{Region: r})
	}
	keys := region.Range{Start: next[0].Range.Start, End: next[len(next)-1].Range.End}
	first := n.search(keys.Start)
	end := first
	for end < len(n.regions) && n.regions[end].Range.Overlaps(keys) {
		end++
	}
	n.regions = slices.Replace(n.regions, first, end, installed...)
	return installed
}

// resume takes up the regions after a restart, each at a higher term. Every write that was open is on disk or gone by now.
func (n *Node) resume(old []region.Region) error {
	slices.SortFunc(old, func(a, b region.Region) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
	next := slices.Clone(old)
	for i := range next {
		next[i].Term++
	}
	if err := n.config.Engine.SaveRegions(old, next); err != nil {
		return err
	}
	for i := range next {
		if err := n.feed.Adopt(storefeed.Handover{Range: next[i].Range}); err != nil {
			return err
		}
		n.install(next[i : i+1])
	}
	n.running.Go(n.heartbeat)
	return nil
}

// Lead starts to serve a region that is new or has been handed over, and returns once the map has answered. The
// engine must have its history, and Load must return it. r is what the last leader's Release returned.
func (n *Node) Lead(ctx context.Context, r region.Region) error {
	if err := n.cover(Bounds{RegionID: r.ID}); err != nil {
		return err
	}
	n.mu.Lock()
	var installed []*led
	err := n.fatal(n.feed.Adopt(storefeed.Handover{Range: r.Range}))
	if err == nil {
		installed = n.install([]region.Region{r})
	}
	n.mu.Unlock()
	if err != nil {
		return err
	}
	n.announce(ctx, installed)
	return nil
}

// report returns a region's next report, and measures it first if it has been written to.
func (n *Node) report(r *led) region.Report {
	report := region.Report{Region: r.Region}
	if !r.measured.Swap(true) {
		bytes, keys, _, err := n.config.Engine.Measure(r.Range)
		r.bytes.Store(bytes)
		r.keys.Store(keys)
		if report.Unmeasured = err != nil; err != nil {
			r.measured.Store(false)
		}
	}
	report.Counter, report.Bytes, report.Keys = r.counter.Add(1), r.bytes.Load(), r.keys.Load()
	return report
}

// announce waits for the answer, so that whoever hears next of the change finds it in the map. If there is none,
// heartbeats bring the map up to date.
func (n *Node) announce(ctx context.Context, pieces []*led) {
	n.reporting.Lock()
	var reports []region.Report
	for _, r := range pieces {
		reports = append(reports, n.report(r))
	}
	tag, answered := n.tags.Add(1), make(chan struct{})
	n.answers.Store(tag, answered)
	defer n.answers.Delete(tag)
	err := n.reporter.Announce(reports, tag)
	n.reporting.Unlock()
	if err == nil {
		select {
		case <-answered:
		case <-ctx.Done():
		case <-n.life.Done():
		}
	}
}

func (n *Node) heartbeat() {
	n.mu.RLock()
	regions := slices.Clone(n.regions)
	n.mu.RUnlock()
	for _, r := range regions {
		n.reporting.Lock()
		// One that finds the reporter full is sent next time.
		_ = n.reporter.Heartbeat(new(n.report(r)), 0)
		n.reporting.Unlock()
	}
	n.reporter.Flush()
}

func (n *Node) onAnswers(answers []client.Answer) {
	for _, a := range answers {
		if answered, waited := n.answers.LoadAndDelete(a.Tag); waited {
			close(answered.(chan struct{}))
		}
		// A heartbeat is also outdated when it crosses a change of its region.
		if a.Verdict == region.Invalid || a.Verdict == region.Outdated && a.Tag != 0 {
			n.config.Logger.Warn("the map refused a report", "store", n.config.Store.ID, "cause", a.Err)
		}
	}
}
