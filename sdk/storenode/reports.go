package storenode

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

// round is reports whose verdicts are waited for together.
type round struct {
	// open counts the reports without a verdict, and one more until wait is called.
	open atomic.Int64
	done chan struct{}
}

func newRound() *round {
	r := &round{done: make(chan struct{})}
	r.open.Store(1)
	return r
}

func (r *round) answered(reports int) {
	if r.open.Add(-int64(reports)) == 0 {
		close(r.done)
	}
}

// wait may be called once.
func (r *round) wait(ctx context.Context) error {
	r.answered(1)
	select {
	case <-r.done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// message is one heartbeat or announcement that has been sent.
type message struct {
	round    *round
	pieces   []*led
	counters []uint64
	answered int
	// called is the node's from before it was sent.
	called uint64
}

// report returns a region's next report. It can measure the region first, if that has been written to.
func (n *Node) report(r *led, measure bool) region.Report {
	report := region.Report{Region: r.Region, Unmeasured: !measure}
	if measure && !r.measured.Swap(true) {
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

// send reports neighbours in one step.
func (n *Node) send(in *round, pieces []*led, measure bool) (err error) {
	n.reporting.Lock()
	defer n.reporting.Unlock()
	m, tag := &message{round: in, pieces: pieces, called: n.called.Load()}, n.tags.Add(1)
	var reports []region.Report
	for i, r := range pieces {
		reports = append(reports, n.report(r, measure))
		m.counters = append(m.counters, reports[i].Counter)
	}
	// After a reset, the map would take it for the present state.
	if slices.ContainsFunc(pieces, func(r *led) bool { return r.gone.Load() }) {
		return errors.New("the region has changed")
	}
	count := func(change int64) {
		in.open.Add(change * int64(len(pieces)))
		for _, r := range pieces {
			r.unanswered.Add(change)
		}
	}
	count(1)
	n.unanswered.Store(tag, m)
	if len(pieces) == 1 && pieces[0].known.Load() {
		err = n.reporter.Heartbeat(&reports[0], tag)
	} else {
		err = n.reporter.Announce(reports, tag)
	}
	if err != nil {
		n.unanswered.Delete(tag)
		count(-1)
	}
	return err
}

// announce reports new regions, and waits for the verdicts.
func (n *Node) announce(ctx context.Context, pieces []*led) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.life, cancel)()
	if in := newRound(); n.send(in, pieces, true) == nil {
		_ = in.wait(ctx)
	}
}

// awaitVerdicts waits until no report of some keys, which have been released, is on its way. Once their next leader
// serves them, a reset would let such a report name this store again.
func (n *Node) awaitVerdicts(ctx context.Context, keys region.Range) bool {
	for {
		open := false
		n.reporting.Lock()
		for _, m := range n.unanswered.Range {
			open = open || slices.ContainsFunc(m.(*message).pieces, func(r *led) bool { return r.Range.Overlaps(keys) })
		}
		n.reporting.Unlock()
		if !open || !wake.Sleep(ctx, firstPause) {
			return !open
		}
	}
}

// reportAll reports regions, which are in key order. Those that may be the pieces of a split that the map
// has yet to hear of go together, so that no reader sees half of it.
func (n *Node) reportAll(regions []*led, measure bool) *round {
	in := newRound()
	for len(regions) > 0 {
		pieces := regions[:siblings(regions)]
		regions = regions[len(pieces):]
		if len(pieces) > 1 && n.send(in, pieces, measure) == nil {
			continue
		}
		for i := range pieces {
			// One that finds the reporter full is sent next time.
			_ = n.send(in, pieces[i:i+1], measure)
		}
	}
	n.reporter.Flush()
	return in
}

// siblings returns how many of the first regions go together. A split's pieces have new IDs that rise, and then the old one.
func siblings(regions []*led) (count int) {
	for count = 1; count < len(regions); count++ {
		last, next := regions[count-1], regions[count]
		if last.known.Load() || next.known.Load() || last.Epoch != next.Epoch || last.Term != next.Term || !bytes.Equal(last.Range.End, next.Range.Start) {
			break
		}
		if next.ID < last.ID {
			return count + 1
		}
	}
	return count
}

// heartbeat leaves out announcements that are still on their way, which the reporter could not coalesce.
func (n *Node) heartbeat() {
	n.reportAll(slices.DeleteFunc(n.led(), func(r *led) bool { return !r.known.Load() && r.unanswered.Load() > 0 }), true)
}

// rollCall is client.StoreConfig's. It ends at a moment when each region has had a verdict on a report made during the call.
func (n *Node) rollCall(ctx context.Context, number uint64) (kept []region.Region, err error) {
	n.noteCall(number)
	before := map[*led]uint64{}
	for {
		regions, leaving := n.holdings()
		var unjudged, saved []*led
		kept = leaving
		for _, r := range regions {
			if _, seen := before[r]; !seen {
				before[r] = r.counter.Load()
			}
			switch {
			case r.judged.Load() <= before[r]:
				unjudged = append(unjudged, r)
			case r.refused.Load():
				kept = append(kept, r.Region)
			default:
				saved = append(saved, r)
			}
		}
		if len(unjudged) == 0 {
			rivalled, err := n.waitingForRivals(saved)
			return append(kept, rivalled...), err
		}
		if n.reportAll(unjudged, true).wait(ctx) != nil || !wake.Sleep(ctx, firstPause) {
			return nil, context.Cause(ctx)
		}
	}
}

// holdings returns all that is on the store's disk.
func (n *Node) holdings() (regions []*led, leaving []region.Region) {
	n.arriving.Lock()
	defer n.arriving.Unlock()
	n.mu.RLock()
	defer n.mu.RUnlock()
	for _, r := range n.leaving {
		leaving = append(leaving, *r)
	}
	return slices.Clone(n.regions), leaving
}

func (n *Node) onAnswers(answers []client.Answer) {
	for i := range answers {
		a := &answers[i]
		sent, _ := n.unanswered.Load(a.Tag)
		m := sent.(*message)
		r := m.pieces[a.Piece]
		if counter := m.counters[a.Piece]; a.Verdict != region.Superseded && counter > r.judged.Load() {
			n.heed(r, a, m.called)
			r.judged.Store(counter)
		}
		if m.answered++; m.answered == len(m.pieces) {
			n.unanswered.Delete(a.Tag)
		}
		r.unanswered.Add(-1)
		m.round.answered(1)
	}
}

// heed acts on a region's newest verdict, which is from after the roll call called.
func (n *Node) heed(r *led, a *client.Answer, called uint64) {
	// A report is also outdated by a later one of the same region.
	saved := a.Verdict == region.Saved || a.Held != nil && sameState(&a.Held.Region, &r.Region) && a.Held.Leader == r.Leader
	if saved {
		r.known.Store(true)
	}
	if r.refused.Swap(!saved) == saved && !r.gone.Load() {
		if saved {
			n.config.Logger.Info("the map has saved a region that it had refused", "store", r.Leader, "region", r.ID)
		} else {
			n.config.Logger.Warn("the map refuses a region, whose data is kept", "store", r.Leader, "region", r.ID, "cause", a.Err)
		}
	}
	n.judging.Lock()
	defer n.judging.Unlock()
	switch {
	case a.Verdict == region.Invalid:
		// It says nothing of who owns the keys.
		return
	case !saved:
		r.doubt.Store(r.doubt.Load().outdatedBy(a.Held, called))
		n.judged.Raise()
	case r.doubt.Load() != nil:
		n.resaved.Raise()
		return
	}
	if r.allowed.Swap(saved) != saved {
		n.overturn(r)
	}
}
