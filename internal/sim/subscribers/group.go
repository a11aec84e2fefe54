// Package subscribers runs one process's share of a workload's subscribers, through the public
// client or plain gRPC, and holds every stream against promises P7 and P8.
//
// Call Start, inject faults with Kill and Pause, and once all writes have ended call Drain and then
// Check. Order and resolved timestamps are judged as changes arrive. Completeness, delivery latency
// and resolved lag need the store hosts' journals, which each process reads by itself after the
// load, so nothing funnels through one process. Every change is checked; latency and lag are
// sampled.
package subscribers

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/workload"
)

// Cohort is this process's part of a workload's cohort. Its To is 0 unless that is before the end of the run.
type Cohort struct {
	workload.Cohort
	// Index is the cohort's place in the workload.
	Index int
	// Ranges has one range for each subscriber in this process.
	Ranges []region.Range
}

// Config describes a Group.
type Config struct {
	// Registry keeps the named subscriptions. Each connection has a client of its own, made from Client.
	Registry *client.Client
	Client   client.Config
	// Epoch is the workload's time 0.
	Epoch   time.Time
	Seed    uint64
	Cohorts []Cohort
	// Outages are the workload's FeedOutages.
	Outages [][2]workload.Seconds
}

// window returns the timestamps that a cohort wants: those later than after, up to end.
func (c *Config) window(cohort *Cohort) (after, end region.Timestamp) {
	// A subscription after timestamp 0 would start from now.
	after, end = max(region.TimestampAt(c.Epoch.Add((cohort.From-cohort.Rewind).Duration())), 1), math.MaxUint64
	if cohort.To > 0 {
		end = region.TimestampAt(c.Epoch.Add(cohort.To.Duration()))
	}
	return after, end
}

// Group is the running subscribers of one process.
type Group struct {
	config      Config
	subscribers []*subscriber
	running     sync.WaitGroup
	stop        context.CancelFunc
	draining    context.Context
	startDrain  context.CancelFunc
	// undrained is how many subscribers the last Drain gave up on.
	undrained uint64

	// stride is how many deliveries each sample of latency stands for.
	stride atomic.Int64
	lags   []lagSample
	// stalls and the last list of feed servers belong to watchStalls.
	stalls  []measure.Stall
	servers []string

	mu  sync.Mutex
	rng *rand.Rand
}

// Start starts the subscribers, each at its cohort's time, or at once if that is 0. They run until
// Check, or until ctx ends.
func Start(ctx context.Context, config Config) *Group {
	g := newGroup(config)
	ctx, g.stop = context.WithCancel(ctx)
	g.draining, g.startDrain = context.WithCancel(ctx)
	for _, s := range g.subscribers {
		g.running.Go(func() { s.run(ctx) })
	}
	g.running.Go(g.sample)
	g.running.Go(g.watchStalls)
	return g
}

func newGroup(config Config) *Group {
	g := &Group{config: config, rng: rand.New(rand.NewPCG(config.Seed, 0))}
	g.stride.Store(1)
	for i := range config.Cohorts {
		cohort := &config.Cohorts[i]
		after, end := config.window(cohort)
		var via *connection
		for n, keys := range cohort.Ranges {
			if n%cohort.PerConnection == 0 {
				via = &connection{config: config.Client, cohort: cohort}
			}
			s := &subscriber{
				group: g, cohort: cohort, via: via, keys: keys, stream: stream{resolved: after, promised: after, end: end},
				contents: contents{awaited: cohort.Contents},
				rng:      rand.New(rand.NewPCG(config.Seed, g.rng.Uint64())), disconnect: func() {}, sampleWeight: 1,
			}
			if cohort.Named {
				s.name = fmt.Sprintf("simulated-%x-%x-%d", config.Epoch.Unix(), config.Seed, len(g.subscribers))
			}
			s.changed.L = &s.mu
			s.resolved.Store(uint64(after))
			s.untimed.Store(!cohort.IsLive())
			g.subscribers = append(g.subscribers, s)
		}
	}
	return g
}

// Kill disconnects a random share of a cohort, or of all subscribers if cohort is negative. After
// undo they resume from their last resolved timestamps.
func (g *Group) Kill(cohort int, fraction float64) (undo func()) {
	return g.afflict(cohort, fraction, func(s *subscriber, change int) {
		s.kills += change
		if change > 0 {
			s.disconnect()
		}
	})
}

// Pause is like Kill, but only stops them reading.
func (g *Group) Pause(cohort int, fraction float64) (undo func()) {
	return g.afflict(cohort, fraction, func(s *subscriber, change int) {
		s.pauses += change
		s.untimed.Store(true)
	})
}

// afflict applies a fault to the chosen subscribers. The drain undoes it, if nothing else has.
func (g *Group) afflict(cohort int, fraction float64, apply func(s *subscriber, change int)) (undo func()) {
	var chosen []*subscriber
	for _, s := range g.subscribers {
		if cohort < 0 || s.cohort.Index == cohort {
			chosen = append(chosen, s)
		}
	}
	g.mu.Lock()
	g.rng.Shuffle(len(chosen), func(i, j int) { chosen[i], chosen[j] = chosen[j], chosen[i] })
	g.mu.Unlock()
	chosen = chosen[:min(int(math.Ceil(fraction*float64(len(chosen)))), len(chosen))]
	applyAll := func(change int) {
		for _, s := range chosen {
			s.update(func() { apply(s, change) })
		}
	}
	applyAll(1)
	undo = sync.OnceFunc(func() { applyAll(-1) })
	context.AfterFunc(g.draining, undo)
	return undo
}

// Deliveries returns how many changes have been delivered so far, repeats included.
func (g *Group) Deliveries() (total uint64) {
	for _, s := range g.subscribers {
		total += s.deliveries.Load()
	}
	return total
}

// Drain lifts read caps, kills and pauses, and waits until every subscriber has resolved past, or
// has ended. It returns an error if ctx ends first.
func (g *Group) Drain(ctx context.Context, past region.Timestamp) error {
	const poll = 5 * time.Millisecond
	g.startDrain()
	for {
		var behind []*subscriber
		for _, s := range g.subscribers {
			if !s.ended.Load() && region.Timestamp(s.resolved.Load()) < past {
				behind = append(behind, s)
			}
		}
		if len(behind) == 0 {
			return nil
		}
		select {
		case <-time.After(poll):
		case <-ctx.Done():
			g.undrained = uint64(len(behind))
			stuck := region.Timestamp(behind[0].resolved.Load())
			return fmt.Errorf("%d subscribers have not resolved past the last write and the end of the load; %s is %v short",
				len(behind), behind[0], past.Time().Sub(stuck.Time()))
		}
	}
}
