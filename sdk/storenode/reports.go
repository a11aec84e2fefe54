package storenode

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/holdings"
	"quarry.example/quarry/region"
)

// reports is the Node's state for keeping the map up to date.
type reports struct {
	reporter *client.Reporter
	// reporting keeps a report with an old size from getting a later counter.
	reporting sync.Mutex
	// firstCounter is where each region's counter starts: a timestamp, which is above the last process's counters.
	firstCounter atomic.Uint64
	// unanswered has, by tag, each message that waits for its verdicts.
	unanswered sync.Map
	tags       atomic.Uint64
}

// led is a region that the store owns. Its Claim never changes: a new epoch is a new led.
type led struct {
	*holdings.Claim
	counter, bytes, keys atomic.Uint64
	// measured says that bytes and keys are up to date.
	measured atomic.Bool
	// known says that the map has saved it at some time.
	known atomic.Bool
	// refusals counts its reports that the map has refused since it last saved one.
	refusals atomic.Uint64
	// unanswered counts its reports that wait for a verdict.
	unanswered atomic.Int64
}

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
	answered int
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
	report.Counter, report.Bytes, report.Keys = n.firstCounter.Load()+r.counter.Add(1), r.bytes.Load(), r.keys.Load()
	return report
}

// send reports neighbours in one step.
func (n *Node) send(in *round, pieces []*led, measure bool) (err error) {
	n.reporting.Lock()
	defer n.reporting.Unlock()
	m, tag := &message{round: in, pieces: pieces}, n.tags.Add(1)
	var reports []region.Report
	for _, r := range pieces {
		reports = append(reports, n.report(r, measure))
	}
	// After a reset, the map would take it for the present state.
	if slices.ContainsFunc(pieces, func(r *led) bool { return !n.view.Load().Has(r.Claim) }) {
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

// canReport takes the first counter, which a closed cluster refuses.
func (n *Node) canReport(ctx context.Context) error {
	if n.firstCounter.Load() != 0 {
		return nil
	}
	now, err := n.Timestamp(ctx)
	if err == nil {
		n.firstCounter.CompareAndSwap(0, min(uint64(now), region.MaxSequence/2))
	}
	return err
}

// announce reports the new regions that have some keys, and waits for the verdicts. ctx must end with the node.
func (n *Node) announce(ctx context.Context, keys region.Range) error {
	pieces := slices.DeleteFunc(slices.Clone(n.view.Load().served), func(r *led) bool { return !r.Range.Overlaps(keys) || r.known.Load() })
	if err := n.canReport(ctx); err != nil {
		return err
	}
	return n.reportAll(pieces, true).wait(ctx)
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
	if n.canReport(n.life) == nil {
		n.reportAll(slices.DeleteFunc(slices.Clone(n.view.Load().served), func(r *led) bool { return !r.known.Load() && r.unanswered.Load() > 0 }), true)
	}
}

// reportAgain sends the reports that feeds wait for. It leaves out those that are still on their way.
func (n *Node) reportAgain(unmapped []region.Range) {
	if n.canReport(n.life) == nil {
		n.reportAll(slices.DeleteFunc(n.view.Load().servedIn(unmapped), func(r *led) bool { return r.unanswered.Load() > 0 }), true)
	}
}

func (n *Node) onAnswers(answers []client.Answer) {
	for i := range answers {
		a := &answers[i]
		sent, _ := n.unanswered.Load(a.Tag)
		m := sent.(*message)
		r := m.pieces[a.Piece]
		if a.Verdict != region.Superseded {
			n.note(r, a)
		}
		if m.answered++; m.answered == len(m.pieces) {
			n.unanswered.Delete(a.Tag)
		}
		r.unanswered.Add(-1)
		m.round.answered(1)
	}
}

// note records a verdict, which changes nothing that the store owns.
func (n *Node) note(r *led, a *client.Answer) {
	// A report is also outdated by a later one of the same region.
	saved := a.Verdict == region.Saved || a.Held != nil && holdings.SameState(&a.Held.Region, &r.Region) && a.Held.Leader == r.Leader
	if saved {
		r.known.Store(true)
		if r.refusals.Swap(0) > 0 && n.view.Load().Has(r.Claim) {
			n.config.Logger.Info("the map has saved a region that it had refused", "store", r.Leader, "region", r.ID)
		}
		return
	}
	// A store in the wrong cluster is about to stop, and says why then.
	if r.refusals.Add(1) == 1 && n.view.Load().Has(r.Claim) && !errors.Is(a.Err, client.ErrWrongCluster) {
		n.config.Logger.Warn("the map refuses a region of this store, so routers cannot find it: if that lasts, run `quarry reset-range`",
			"store", r.Leader, "region", r.ID, "from", string(r.Range.Start), "to", string(r.Range.End), "cause", a.Err)
	}
}
