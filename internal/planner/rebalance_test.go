package planner

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

const liveStores, liveRegions = 8, 2000

func key(n int) []byte {
	if n%liveRegions == 0 {
		return nil
	}
	return []byte{byte(n >> 8), byte(n)}
}

// live is a replica, and stores that take its orders. They decline those for the first region.
type live struct {
	// reading holds up the first region's orders, which are declined.
	reading sync.Mutex
	Cluster
	client *client.Client
	// regions are as they were at the start.
	regions []region.Region
}

// lopsided reports a map in which the low stores lead most, and the last leads nothing.
func lopsided(t *testing.T) *live {
	l := &live{Cluster: StartReplica(t)}
	l.client = l.Client()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for id := range uint64(liveStores) {
		c, reported := l.Client(), make(chan struct{})
		require.NoError(t, c.RegisterStore(t.Context(), client.Store{ID: id + 1, Address: "127.0.0.1:1"}))
		first := sync.OnceFunc(func() { close(reported) })
		running.Go(func() {
			defer first()
			if err := c.RunStore(t.Context(), client.StoreConfig{ID: id + 1, Obey: l.obey, OnDraining: func(bool) { first() }}); t.Context().Err() == nil {
				t.Error(err)
			}
		})
		<-reported
	}
	rng := rand.New(rand.NewPCG(5, 6))
	for n := range liveRegions {
		leader := 1 + min(rng.Uint64N(liveStores-1), rng.Uint64N(liveStores-1))
		l.regions = append(l.regions, region.Region{
			ID: uint64(n + 1), Range: region.Range{Start: key(n), End: key(n + 1)}, Epoch: region.Epoch{Version: 1},
			Leader: leader, Peers: []uint64{leader, leader + 1}, Bytes: rng.Uint64N(1000),
		})
	}
	require.NoError(t, l.announce(l.regions...))
	return l
}

func (l *live) announce(regions ...region.Region) error {
	reports := make([]region.Report, len(regions))
	for i, r := range regions {
		reports[i].Region = r
	}
	var unanswered sync.WaitGroup
	unanswered.Add(len(reports))
	reporter := l.client.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { unanswered.Add(-len(answers)) }})
	defer reporter.Close()
	if err := reporter.Announce(reports, 0); err != nil {
		return err
	}
	unanswered.Wait()
	return nil
}

func (l *live) obey(_ context.Context, o client.Order) error {
	r, step := o.Region, o.Step()
	switch {
	case r.ID == 1:
		l.reading.Lock()
		defer l.reading.Unlock()
		return errors.New("disk on fire")
	case step.Kind == client.TransferLeader:
		r.Leader, r.Term = step.Store, r.Term+1
	case step.Kind == client.AddPeer:
		r.Peers, r.Epoch.ConfVer = append(r.Peers, step.Store), r.Epoch.ConfVer+1
	default:
		r.Peers, r.Epoch.ConfVer = slices.DeleteFunc(r.Peers, func(peer uint64) bool { return peer == step.Store }), r.Epoch.ConfVer+1
	}
	return l.announce(r)
}

// plan requires that a plan keeps to its range, and that its figures follow from its moves.
func (l *live) plan(t *testing.T, change func(*Options)) *Plan {
	options := usual
	change(&options)
	plan, err := Make(t.Context(), l.client, options)
	require.NoError(t, err)
	var stores [liveStores + 1]Store
	var regions, bytes uint64
	for _, r := range l.regions {
		if !r.Range.Overlaps(options.Range) {
			continue
		}
		regions, bytes = regions+1, bytes+r.Bytes
		peers, leader := r.Peers, r.Leader
		if at := slices.IndexFunc(plan.Moves, func(m Move) bool { return m.Region == r.ID }); at >= 0 {
			peers, leader = plan.Moves[at].Peers, plan.Moves[at].Leader
		}
		stores[r.Leader].Led += r.Bytes
		stores[leader].LedAfter += r.Bytes
		require.Len(t, peers, len(r.Peers))
		for i := range peers {
			stores[r.Peers[i]].Held += r.Bytes
			stores[peers[i]].HeldAfter += r.Bytes
		}
	}
	require.Equal(t, [2]uint64{regions, bytes}, [2]uint64{plan.Regions, plan.Bytes})
	for _, m := range plan.Moves {
		require.True(t, l.regions[m.Region-1].Range.Overlaps(options.Range))
		require.Contains(t, l.regions[m.Region-1].Peers, m.From)
	}
	require.Len(t, plan.Stores, liveStores)
	for _, s := range plan.Stores {
		stores[s.ID].Store = s.Store
		require.Equal(t, stores[s.ID], s)
	}
	return plan
}

func TestPlans(t *testing.T) {
	l := lopsided(t)
	for _, keys := range []region.Range{{}, {Start: key(500), End: key(1500)}, {Start: append(key(500), 1), End: append(key(1500), 1)}} {
		p := l.plan(t, func(o *Options) { o.Range = keys })
		require.False(t, p.Cut)
		mean, surplus, inFirstHalf := float64(p.Bytes)/liveStores, 0.0, 0
		for _, s := range p.Stores {
			require.InEpsilon(t, mean, s.LedAfter, 0.05)
			require.InEpsilon(t, 2*mean, s.HeldAfter, 0.05)
			surplus += max(float64(s.Held)-2*mean, 0)
		}
		for _, m := range p.Moves {
			if m.Region <= liveRegions/2 {
				inFirstHalf++
			}
		}
		require.Less(t, float64(p.CopiedBytes()), 1.05*surplus, "little more is moved than must be")
		require.InDelta(t, 0.5, float64(inFirstHalf)/float64(len(p.Moves)), 0.15, "the moves come from all over the range")

		p = l.plan(t, func(o *Options) { o.Range, o.Drain = keys, []uint64{1} })
		require.Zero(t, p.Stores[0].HeldAfter+p.Stores[0].LedAfter)
		for _, m := range p.Moves {
			require.EqualValues(t, 1, m.From)
			require.NotContains(t, l.regions[m.Region-1].Peers, m.To)
		}

		for _, drain := range [][]uint64{nil, {1}} {
			p = l.plan(t, func(o *Options) { o.Range, o.Drain, o.MaxMoves = keys, drain, 3 })
			require.Len(t, p.Moves, 3)
			require.True(t, p.Cut)
		}
	}
}

func TestSilentStoresNeitherGiveNorTake(t *testing.T) {
	w := newWorld(t, 6, 0, 6000)
	w.join(2, 0)
	w.stop(usual.LostAfter/2, func(s client.Store) bool { return s.ID == 1 || s.ID == 8 })
	plan := w.plan(usual)
	require.NotEmpty(t, plan.Moves)
	for _, s := range []Store{plan.Stores[0], plan.Stores[7]} {
		require.Equal(t, [2]uint64{s.Held, s.Led}, [2]uint64{s.HeldAfter, s.LedAfter})
	}
	w.stop(usual.LostAfter/2, func(client.Store) bool { return true })
	require.Empty(t, w.plan(usual).Moves)
}

func TestApplySkipsChangedRegionsAndStopsAtAFailure(t *testing.T) {
	l := lopsided(t)
	plan := l.plan(t, func(o *Options) { o.Drain = []uint64{l.regions[0].Leader} })
	slices.SortFunc(plan.Moves, func(a, b Move) int { return int(a.Region) - int(b.Region) })
	moves := plan.Moves
	requirePeers := func(m Move, peers []uint64) {
		spans, err := l.client.Lookup(t.Context(), []region.Query{{By: region.ByID, ID: m.Region}})
		require.NoError(t, err)
		require.ElementsMatch(t, peers, spans[0].Peers)
	}

	changed := l.regions[moves[2].Region-1]
	changed.Epoch.Version++
	require.NoError(t, l.announce(changed))
	plan.Moves = moves[:4]
	outcome, err := Apply(t.Context(), l.client, plan, Limits{StoreBytes: 1 << 30, PerSecond: 1e6}, func(Outcome) {})
	require.NoError(t, err)
	require.Contains(t, outcome.Cause, "disk on fire")
	require.Equal(t, Outcome{Moved: 2, MovedBytes: moves[1].Bytes + moves[3].Bytes, Skipped: 1, Declined: 1, Cause: outcome.Cause}, outcome)
	requirePeers(moves[0], l.regions[0].Peers)
	requirePeers(moves[1], moves[1].Peers)
	requirePeers(moves[2], changed.Peers)
	requirePeers(moves[3], moves[3].Peers)

	// The second move would be an hour later, and the client fails once the first is made.
	failing := l.Client()
	plan.Moves = moves[4:6]
	plan.Moves[0].handOver = nil // That would be an order of its own.
	outcome, err = Apply(t.Context(), failing, plan, Limits{StoreBytes: 1 << 30, PerSecond: 1.0 / 3600}, func(o Outcome) {
		if o.Moved > 0 {
			failing.Close()
		}
	})
	require.ErrorIs(t, err, client.ErrClosed)
	require.Equal(t, Outcome{Moved: 1, MovedBytes: moves[4].Bytes, Left: 1}, outcome)
	requirePeers(moves[5], l.regions[moves[5].Region-1].Peers)
	pending, err := l.client.Orders(t.Context())
	require.NoError(t, err)
	require.Empty(t, pending)
}

// Cluster has one replica, in this process.
type Cluster interface {
	Client(replicas ...int) *client.Client
	Address() string
	Stop(index int)
	Restart(index int)
}

// StartReplica is set by replica_test.go.
var StartReplica func(*testing.T) Cluster
