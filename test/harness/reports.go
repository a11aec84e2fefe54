package harness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

// RunMetered has a store that process has registered report on itself. serve is called ten times a second.
func (c *Rig) RunMetered(process *client.Client, config client.StoreConfig, serve func(*client.Meter)) {
	ctx := c.T.Context()
	var running sync.WaitGroup
	config.Meter = new(client.Meter)
	running.Go(func() { assert.ErrorIs(c.T, process.RunStore(ctx, config), context.Canceled) })
	running.Go(func() {
		for wake.Sleep(ctx, 100*time.Millisecond) {
			serve(config.Meter)
		}
	})
	c.T.Cleanup(running.Wait)
}

// AnnouncePieces replaces the whole map at once. Region i starts at the key "t/i/", of five digits, and its size is its version.
func (c *Rig) AnnouncePieces(regions int, stores, version uint64) (pieces []region.Report) {
	for id := uint64(1); id <= stores && version == 1; id++ {
		require.NoError(c.T, c.Client.RegisterStore(c.T.Context(), client.Store{ID: id, Address: "127.0.0.1:1"}))
	}
	for i := range uint64(regions) {
		r := RegionOf(i+1, fmt.Sprintf("t/%05d/", i), fmt.Sprintf("t/%05d/", i+1), i%stores+1, version)
		r.Peers, r.Epoch.Version = append(r.Peers, (i+1)%stores+1, (i+2)%stores+1), version
		pieces = append(pieces, region.Report{Region: r, Counter: 1})
	}
	pieces[0].Range.Start, pieces[regions-1].Range.End = nil, nil
	answered := make(chan client.Answer, 1)
	reporter := c.Client.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { answered <- answers[0] }})
	defer reporter.Close()
	assert.NoError(c.T, reporter.Announce(pieces, 0))
	answer := <-answered
	assert.Equal(c.T, region.Saved, answer.Verdict, answer.Err)
	return pieces
}

// GroupLeader is store 1, which leads region 1. The test plays its Raft group.
type GroupLeader struct {
	*Rig
	R region.Report
	// Send reports the region, read returns it as a lookup, a scan and a watch do, and told returns the store's next new step.
	Send func(short bool)
	Read func() []region.Region
	Told func() client.Step
}

// RunStores registers stores that can swap peers, in the zones 1, 2, 0, 1 and so on, and passes on their orders.
func (c *Rig) RunStores(first, last uint64) <-chan client.Order {
	orders := make(chan client.Order, 64)
	var running sync.WaitGroup
	c.T.Cleanup(running.Wait)
	for id := first; id <= last; id++ {
		require.NoError(c.T, c.Client.RegisterStore(c.T.Context(), client.Store{ID: id, Address: "127.0.0.1:1", Labels: map[string]string{"zone": fmt.Sprint(id % 3)}}))
		running.Go(func() {
			_ = c.Client.RunStore(c.T.Context(), client.StoreConfig{ID: id, SwapsPeers: true, Obey: func(_ context.Context, o client.Order) error {
				orders <- o
				return nil
			}})
		})
	}
	return orders
}

// LeadInGo sends through the Go client.
func (c *Rig) LeadInGo() *GroupLeader {
	t, g, orders := c.T, &GroupLeader{Rig: c}, c.RunStores(1, 1)
	verdicts := make(chan client.Answer, 1)
	reporter := c.Client.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { verdicts <- answers[0] }})
	t.Cleanup(reporter.Close)
	g.Send = func(short bool) {
		if short {
			require.NoError(t, reporter.Heartbeat(&g.R, 0))
		} else {
			require.NoError(t, reporter.Announce([]region.Report{g.R}, 0))
		}
		require.NoError(t, (<-verdicts).Err)
	}
	g.Read = func() []region.Region {
		span, err := c.Client.Locate(t.Context(), nil)
		require.NoError(t, err)
		page, err := c.Client.ScanPage(t.Context(), region.Range{}, region.Filter{}, 1)
		require.NoError(t, err)
		views := []region.Region{span.Region, page.Spans[0].Region}
		require.ErrorIs(t, c.Client.WatchMap(t.Context(), client.MapWatch{}, func(update client.MapUpdate) error {
			views = append(views, update.Regions[0])
			return errors.ErrUnsupported
		}), errors.ErrUnsupported)
		return views
	}
	g.Told = func() client.Step {
		select {
		case o := <-orders:
			return o.Step()
		case <-time.After(Patience):
			require.FailNow(t, "the store was told nothing")
			return client.Step{}
		}
	}
	return g
}

// Become raises conf_ver for a change of peers or learners, and otherwise sends a short heartbeat.
func (g *GroupLeader) Become(peers, learners, lagging []uint64) {
	same := slices.Equal(peers, g.R.Peers) && slices.Equal(learners, g.R.Learners())
	if g.R.Counter++; !same {
		g.R.Epoch.ConfVer++
	}
	g.R.Peers, g.R.Roles = peers, (&region.Roles{Learners: learners, Lagging: lagging}).Clone()
	g.Send(same)
}

func (g *GroupLeader) RequireShown(words string) {
	for _, view := range g.Read() {
		require.Equal(g.T, g.R.Peers, view.Peers)
		require.Equal(g.T, g.R.Roles, view.Roles)
	}
	require.Contains(g.T, g.Quarry("scan"), " "+words+" ")
}
