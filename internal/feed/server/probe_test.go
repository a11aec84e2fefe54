package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/feedconn"
	"quarry.example/quarry/region"
)

// A subscriber that is reading the contents at the point asks servers whether they are resolved past the timestamp before.
func TestServersCanBeComparedAtTheRetentionPoint(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	s := f.serve()
	held, err := f.client.SaveSubscription(f.ctx, client.NamedSubscription{Name: "held"})
	require.NoError(t, err)
	require.NoError(t, f.client.SetRetention(f.ctx, time.Second))
	pool := feedconn.NewPool(f.ctx, nil)
	probe := func(after region.Timestamp) (err error) {
		stream := pool.Stream(f.ctx, s.address, &quarryv1.SubscribeRequest{After: uint64(after), Probe: true, Direct: true}, func(bool) {})
		defer stream.Close()
		f.await("the probe's answer", func() bool {
			var resolved region.Timestamp
			resolved, _, err = stream.Answer()
			return resolved != 0 || err != nil
		})
		return err
	}
	s.awaitResolved(held.Checkpoint)
	for probe(held.Checkpoint-2) == nil {
		require.NoError(t, f.ctx.Err())
	}
	require.ErrorIs(t, probe(held.Checkpoint-2), client.ErrExpired)
	require.NoError(t, probe(held.Checkpoint-1))
}
