// Package abusers runs the clients that ask too much of the leader: heavy readers, readers that
// never read, and sick stores. They send bytes that were encoded beforehand and decode next to
// nothing, so they cost far less than the replica that serves them. Their waits are not measured,
// only how much they got done.
//
// The caller calls Prepare before the map is watched, then Start, then Finish.
package abusers

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/ops/probe"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// redialPause follows a broken connection. A refusal is retried at once.
	redialPause = 100 * time.Millisecond
	leaderPoll  = time.Second
	// rollCall is how often the abusers at work are counted.
	rollCall = 50 * time.Millisecond
)

// Config says which share of the abusers to run.
type Config struct {
	Workload *workload.Workload
	Keys     *keyspace.Map
	Clock    *measure.Clock
	// Client is made from Cluster. It finds the leader, and registers sick stores.
	Client  *client.Client
	Cluster client.Config
	Share   workload.Share
}

// Group is the abusers of one worker.
type Group struct {
	Config
	abusers []*abuser
	leader  atomic.Pointer[probe.Replica]
	running sync.WaitGroup

	mu     sync.Mutex
	faults *measure.Sheet
}

// entry is one of the workload's.
type entry struct {
	*workload.Abuser
	index int
	// requests are the lookups that its clients choose from.
	requests [][]byte
}

// abuser is one client, with a connection of its own.
type abuser struct {
	*entry
	group *Group
	// number counts the clients of all entries.
	number int
	// store is nil for a reader.
	store *sickStore

	// working is false before its start, after its end, and while it has no connection though it should.
	working atomic.Bool

	done, refused, failed, received, rollCalls atomic.Uint64
}

// Prepare encodes the requests, and puts the sick stores' regions in the map.
func Prepare(ctx context.Context, config Config) (*Group, error) {
	g := &Group{Config: config, faults: measure.NewSheet()}
	if err := g.findLeader(ctx); err != nil {
		return nil, err
	}
	loading, ctx := errgroup.WithContext(ctx)
	loading.SetLimit(storesAtOnce)
	number := 0
	for i := range config.Workload.Abusers {
		e := &entry{Abuser: &config.Workload.Abusers[i], index: i}
		e.requests = g.encodeLookups(e)
		for range e.Clients {
			number++
			if !config.Share.Has(number) {
				continue
			}
			a := &abuser{entry: e, group: g, number: number}
			g.abusers = append(g.abusers, a)
			if e.IsStore() {
				loading.Go(func() error { return a.loadStore(ctx) })
			}
		}
	}
	if err := loading.Wait(); err != nil {
		return nil, fmt.Errorf("loading a sick store: %w", err)
	}
	return g, nil
}

func (g *Group) findLeader(ctx context.Context) error {
	_, err := probe.Until(ctx, g.Client, g.Cluster.Endpoints, func(replicas probe.Replicas) bool {
		leader, found := replicas.Leader()
		if found {
			g.leader.Store(&leader)
		}
		return found
	})
	return err
}

// Start runs each abuser from its entry's start to its end, in a load that begins at zero.
func (g *Group) Start(ctx context.Context, zero time.Duration) {
	go func() {
		for sleep(ctx, leaderPoll) {
			_ = g.findLeader(ctx) // It fails only when ctx ends.
		}
	}()
	go g.callRoll(ctx)
	for _, a := range g.abusers {
		g.running.Go(func() {
			defer a.working.Store(false)
			ctx, stop := context.WithCancel(ctx)
			defer stop()
			// A deadline would travel with each call, and tell the replica when to stop waiting.
			time.AfterFunc(zero+a.When().Until(g.Workload.Duration)-g.Clock.Now(), stop)
			for wait := zero + a.From.Duration() - g.Clock.Now(); sleep(ctx, wait); wait = redialPause {
				a.working.Store(true)
				if err := a.connectAndRun(ctx); ctx.Err() == nil {
					// For the other kinds, being cut off is the answer.
					a.working.Store(!a.IsOwedAnswers())
					a.failed.Add(1)
					g.fault(measure.FailedAbuse, "abusers[%d] (%s): %v", a.index, a.Kind, err)
				}
			}
		})
	}
}

// callRoll counts the time for which each abuser is at work. It waits for a core as they do, and
// never makes up for being late, so a process that is starved counts less.
func (g *Group) callRoll(ctx context.Context) {
	for sleep(ctx, rollCall) {
		for _, a := range g.abusers {
			if a.working.Load() {
				a.rollCalls.Add(1)
			}
		}
	}
}

// connectAndRun repeats the entry's work on one connection, until that breaks or ctx ends.
func (a *abuser) connectAndRun(ctx context.Context) error {
	streams, ctx := errgroup.WithContext(ctx)
	l, err := a.dial(ctx, a.Protocol)
	if err != nil {
		return err
	}
	defer l.close()
	count := a.Calls()
	if a.IsStore() {
		count = 1 // Its messages share one stream.
	}
	for stream := range count {
		streams.Go(func() error {
			rng := a.group.Workload.Rand("abuser", a.number, stream)
			for {
				switch err := work[a.Kind](a, ctx, l, rng); {
				case ctx.Err() != nil:
					return ctx.Err()
				case isRefusal(err):
					a.refused.Add(1)
				case err != nil:
					return err
				}
				a.pause(ctx)
			}
		})
	}
	return streams.Wait()
}

// work holds what each kind does over and over.
var work = map[string]func(*abuser, context.Context, link, *rand.Rand) error{
	workload.Scan: (*abuser).scan, workload.FilteredScan: (*abuser).scan, workload.Cut: (*abuser).cut, workload.Size: (*abuser).size,
	workload.Lookup: (*abuser).lookup, workload.OversizedLookup: (*abuser).lookup, workload.UnreadLookup: (*abuser).unreadLookup,
	workload.Watch: (*abuser).watch, workload.UnreadWatch: (*abuser).watch,
	workload.Flood: (*abuser).flood, workload.Outdated: (*abuser).flood, workload.Evict: (*abuser).evict, workload.Split: (*abuser).evict,
}

func isRefusal(err error) bool {
	if err == nil {
		return false
	}
	reason := refusal.From(err).Reason
	return reason == refusal.Overloaded || reason == refusal.Invalid
}

func (a *abuser) pause(ctx context.Context) {
	if a.Pause > 0 {
		sleep(ctx, a.Pause.Duration())
	}
}

// sleep reports whether ctx outlasted the wait.
func sleep(ctx context.Context, wait time.Duration) bool {
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (g *Group) fault(counter measure.Counter, format string, args ...any) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.faults.Fault(counter, format, args...)
}

// Finish waits for the abusers to end, and returns what they got done.
func (g *Group) Finish() *measure.Sheet {
	g.running.Wait()
	sheet := g.faults
	for _, a := range g.abusers {
		counters := measure.OfAbuser(a.index)
		sheet.Counts[counters.Done] += a.done.Load()
		sheet.Counts[counters.Refused] += a.refused.Load()
		sheet.Counts[counters.Failed] += a.failed.Load()
		sheet.Counts[counters.Received] += a.received.Load()
		sheet.Counts[counters.Pressed] += a.rollCalls.Load() * uint64(rollCall)
		if a.done.Load() > 0 {
			sheet.Counts[counters.Served]++
		}
	}
	return sheet
}
