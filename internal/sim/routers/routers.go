// Package routers issues a load worker's share of a workload's lookups, size queries, scans and timestamps,
// each client on its own connection, and checks every answer.
//
// Answers are only noted as they arrive. The caller must call Check a few times a second, from one
// goroutine, or the notes pile up; and must call Close.
package routers

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/ledger"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// lastAnswersWait is how long calls may still take once the load has ended.
	lastAnswersWait = 10 * time.Second
	connectAtOnce   = 32
	// LongestCall is how long a call may stay open and still be sure of a check.
	LongestCall = time.Minute
)

// Config says which share of the reads to issue.
type Config struct {
	Workload *workload.Workload
	Keys     *keyspace.Map
	Clock    *measure.Clock
	Client   client.Config
	// Paced and Eager are this worker's shares of the two kinds of read.
	Paced, Eager workload.Share
}

// Group is the routers of one worker.
type Group struct {
	Config
	entries  []*entry
	current  *currentRegions
	view     *truth.View
	schedule *measure.Schedule

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup // the drivers, and every open call
}

// entry is this worker's share of a load entry.
type entry struct {
	*workload.Load
	index   int
	share   workload.Share
	routers []*router
	// surprises has a budget of its own, so that routine samples cannot crowd them out.
	sampler, surprises sampler
}

// Connect makes the routers and opens their connections.
func Connect(ctx context.Context, config Config) (*Group, error) {
	g := &Group{Config: config, view: truth.NewView(config.Keys), current: newCurrentRegions(config.Workload, config.Keys)}
	g.ctx, g.stop = context.WithCancel(context.Background())
	connecting, ctx := errgroup.WithContext(ctx)
	connecting.SetLimit(connectAtOnce)
	turns := map[bool]int{}
	for i := range config.Workload.Load {
		e := &entry{Load: &config.Workload.Load[i], index: i}
		if !e.IsRead() {
			continue
		}
		e.share = config.Paced
		if e.IsEager() {
			e.share = config.Eager
		}
		for range e.Clients {
			turns[e.IsEager()]++
			if !e.share.Has(turns[e.IsEager()]) {
				continue
			}
			c, err := client.New(config.Client)
			if err != nil {
				return nil, err
			}
			r := &router{group: g, entry: e, client: c}
			e.routers = append(e.routers, r)
			connecting.Go(func() error { return r.connect(ctx) })
		}
		if len(e.routers) > 0 {
			e.sampler.period = samplePeriod(config.Workload, e)
			e.surprises.period = e.sampler.period
			g.entries = append(g.entries, e)
		}
	}
	if err := connecting.Wait(); err != nil {
		g.Close()
		return nil, fmt.Errorf("connecting a router: %w", err)
	}
	has := func(kind string) bool {
		return slices.ContainsFunc(g.entries, func(e *entry) bool { return e.Kind == kind })
	}
	if has(workload.Scan) {
		g.view.ExpectScans()
	} else if has(workload.Lookup) {
		g.view.ExpectLookups()
	}
	return g, nil
}

func (r *router) connect(ctx context.Context) (err error) {
	switch r.entry.Kind {
	case workload.Lookup:
		_, err = r.client.Locate(ctx, nil)
	case workload.Size:
		_, err = r.client.Size(ctx, region.Range{})
	case workload.Timestamp:
		_, err = r.client.Timestamp(ctx)
	default:
		_, err = r.client.ScanPage(ctx, region.Range{}, region.Filter{}, 1)
	}
	return err
}

// Start begins the load.
func (g *Group) Start(schedule *measure.Schedule) {
	g.schedule = schedule
	for _, e := range g.entries {
		g.startDrivers(e)
	}
}

// Wait returns once the load is over and every call has ended. Those that take too long fail.
func (g *Group) Wait() {
	giveUp := time.AfterFunc(g.schedule.Load.To+lastAnswersWait-g.Clock.Now(), g.Close)
	defer giveUp.Stop()
	g.running.Wait()
}

// Close stops the load and fails the open calls.
func (g *Group) Close() {
	g.stop()
	for _, e := range g.entries {
		for _, r := range e.routers {
			r.client.Close()
		}
	}
}

// Briefing is what the coordinator has learnt from the store hosts.
type Briefing struct {
	News  truth.Bulletin
	Marks []truth.Mark
	// Complete is a time up to which the news is complete.
	Complete time.Duration
	// Slack is how far two clocks may differ.
	Slack time.Duration
	// Partial says that some host is lost, and with it the news of regions that answers may rightly hold.
	Partial bool
}

// Findings is what Check found, and what only the coordinator can check.
type Findings struct {
	Sheet   *measure.Sheet
	Samples []ledger.Sample
	Gaps    []truth.Gap
	Grants  []truth.Grant
	// Waiting counts the calls that have ended, and cannot be checked until there is more news.
	Waiting int
}

// Check times the calls that have ended, and checks those that ended before the news did.
func (g *Group) Check(b *Briefing) Findings {
	g.view.Learn(b.News, b.Marks, b.Slack)
	g.current.learn(b.News)
	f := Findings{Sheet: measure.NewSheet()}
	// The news may be far behind the clock. Every call still to be checked ends after it.
	horizon := min(b.Complete, g.Clock.Now()) - LongestCall
	for _, e := range g.entries {
		t := tally{Findings: &f, waits: f.Sheet.Series(measure.OfLoad(e.index)), lateness: f.Sheet.Series(measure.RouterLateness)}
		for _, r := range e.routers {
			r.collect(&t)
			if b.Partial {
				r.unchecked = nil
			}
			r.check(&t, b.Complete-b.Slack)
			for _, n := range r.unchecked {
				f.Waiting += len(n.calls) - n.checkedCalls
				for _, c := range n.calls[n.checkedCalls:] {
					horizon = min(horizon, c.sent)
				}
			}
		}
		f.Sheet.Series(measure.Metric(e.Kind)).Merge(t.waits)
		f.Sheet.Counts[measure.Offered(e.index)] += t.offered
		f.Sheet.Counts[measure.Done(e.index)] += t.done
		f.Sheet.Counts[checkedCounters[e.Kind]] += t.checked
	}
	g.view.Forget(horizon)
	return f
}

var checkedCounters = map[string]measure.Counter{
	workload.Lookup: measure.CheckedLookups, workload.Size: measure.CheckedSizes, workload.Scan: measure.CheckedScanned,
	workload.Timestamp: measure.CheckedTimestamps,
}
