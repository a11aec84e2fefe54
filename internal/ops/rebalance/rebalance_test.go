package rebalance

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

const stores, regions = 8, 2000

func key(n int) []byte {
	if n%regions == 0 {
		return nil
	}
	return []byte{byte(n >> 8), byte(n)}
}

// lopsided reports a map in which the low stores lead most, and the last leads nothing.
func lopsided(t *testing.T) (*client.Client, []region.Report) {
	c := replicatest.Start(t, 1).Client()
	for id := range uint64(stores) {
		require.NoError(t, c.RegisterStore(t.Context(), client.Store{ID: id + 1, Address: "127.0.0.1:1"}))
	}
	rng := rand.New(rand.NewPCG(5, 6))
	all := make([]region.Report, regions)
	for n := range all {
		leader := 1 + min(rng.Uint64N(stores-1), rng.Uint64N(stores-1))
		all[n].Region = region.Region{
			ID: uint64(n + 1), Range: region.Range{Start: key(n), End: key(n + 1)}, Epoch: region.Epoch{Version: 1},
			Leader: leader, Peers: []uint64{leader, leader + 1}, Bytes: rng.Uint64N(1000),
		}
	}
	var unanswered sync.WaitGroup
	unanswered.Add(regions)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { unanswered.Add(-len(answers)) }})
	defer reporter.Close()
	require.NoError(t, reporter.Announce(all, 0))
	unanswered.Wait()
	return c, all
}

func TestPlans(t *testing.T) {
	c, all := lopsided(t)
	plan := func(change func(*Options)) (*Plan, map[uint64]uint64) {
		options := Options{Tolerance: 0.05, Silence: time.Hour, MaxMoves: regions}
		change(&options)
		plan, err := Make(t.Context(), c, options)
		require.NoError(t, err)
		led := map[uint64]uint64{}
		for _, r := range all {
			if r.Range.Overlaps(options.Range) {
				led[r.Leader] += r.Bytes
			}
		}
		for _, m := range plan.Moves {
			require.Equal(t, all[m.Region-1].Leader, m.From)
			require.True(t, m.Range.Overlaps(options.Range))
			led[m.From] -= m.Bytes
			led[m.To] += m.Bytes
		}
		for _, s := range plan.Stores {
			require.Equal(t, led[s.ID], s.After, "store %d", s.ID)
		}
		return plan, led
	}

	for _, keys := range []region.Range{{}, {Start: key(500), End: key(1500)}} {
		p, led := plan(func(o *Options) { o.Range = keys })
		mean, surplus, moved, inFirstHalf := float64(p.Size.Bytes)/stores, 0.0, 0.0, 0
		for _, s := range p.Stores {
			require.InEpsilon(t, mean, led[s.ID], 0.05)
			surplus += max(float64(s.Before)-mean, 0)
		}
		for _, m := range p.Moves {
			moved += float64(m.Bytes)
			if m.Region <= regions/2 {
				inFirstHalf++
			}
		}
		require.Less(t, moved, 1.05*surplus, "little more is moved than must be")
		require.InDelta(t, 0.5, float64(inFirstHalf)/float64(len(p.Moves)), 0.15, "the moves come from all over the range")
	}

	p, led := plan(func(o *Options) { o.Drain = []uint64{1} })
	require.Zero(t, led[1])
	for _, m := range p.Moves {
		require.EqualValues(t, 1, m.From)
		require.NotContains(t, all[m.Region-1].Peers, m.To)
	}

	p, _ = plan(func(o *Options) { o.MaxMoves = 3 })
	require.Len(t, p.Moves, 3)
	require.True(t, p.Cut)

	p, _ = plan(func(o *Options) { o.Silence = -time.Hour })
	require.Empty(t, p.Moves, "silent stores neither give nor take")
}

func TestApplySkipsChangedRegionsAndStopsAtAFailure(t *testing.T) {
	failure := errors.New("disk on fire")
	move := func(_ context.Context, m *Move) error { return []error{nil, client.ErrNotFound, failure}[m.Region] }
	outcome, err := Apply(t.Context(), []Move{{Bytes: 5}, {Region: 1, Bytes: 7}, {Bytes: 6}}, 1e6, move)
	require.NoError(t, err)
	require.Equal(t, Outcome{Moved: 2, MovedBytes: 11, Skipped: 1}, outcome)

	// The second move would be an hour later.
	outcome, err = Apply(t.Context(), []Move{{Region: 2}, {}}, 1.0/3600, move)
	require.ErrorIs(t, err, failure)
	require.Zero(t, outcome)
}
