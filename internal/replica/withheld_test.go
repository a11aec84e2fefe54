package replica_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestAStepThatWasHeldBackIsObeyedOnceAndKeepsItsResult(t *testing.T) {
	cluster, ctx := replicatest.Start(t, 1), t.Context()
	var leader *client.Client
	for id := uint64(3); id > 0; id-- {
		leader = cluster.Client()
		require.NoError(t, leader.RegisterStore(ctx, client.Store{ID: id, Address: "s:1"}))
	}
	saved, reports, begun, decline := make(chan struct{}, 1), make(chan struct{}), make(chan struct{}, 2), make(chan struct{})
	reporter := leader.NewReporter(client.ReporterConfig{OnAnswers: func([]client.Answer) { saved <- struct{}{} }})
	defer reporter.Close()
	r := region.Report{Region: region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1, 2, 3}}}
	lag := func(stores ...uint64) {
		r.Counter, r.Roles = r.Counter+1, &region.Roles{Lagging: stores}
		require.NoError(t, reporter.Announce([]region.Report{r}, 0))
		<-saved
		<-reports
		<-reports
	}
	var calls atomic.Int32
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		_ = leader.RunStore(ctx, client.StoreConfig{
			ID: 1,
			OnDraining: func(bool) {
				select {
				case reports <- struct{}{}:
				default:
				}
			},
			Obey: func(ctx context.Context, _ client.Order) error {
				calls.Add(1)
				begun <- struct{}{}
				select {
				case <-decline:
					return errors.New("disk on fire")
				case <-ctx.Done():
					return ctx.Err()
				}
			},
		})
	})
	lag()
	id, err := leader.AddOrder(ctx, client.Order{Region: r.Region, Steps: []client.Step{{Kind: client.RemovePeer, Store: 2}}})
	require.NoError(t, err)
	<-begun
	lag(3)
	close(decline)
	lag(3)
	lag()
	ended, err := leader.AwaitOrder(ctx, id)
	require.NoError(t, err)
	require.Contains(t, ended.Detail, "disk on fire")
	require.EqualValues(t, 1, calls.Load())
}
