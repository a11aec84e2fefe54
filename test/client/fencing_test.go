package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

// lateTimer is a context that ends a while after its deadline, as any may on a busy machine.
type lateTimer struct {
	context.Context
	deadline time.Time
}

func (c lateTimer) Deadline() (time.Time, bool) { return c.deadline, true }

func TestAStoreThatRestartsElsewhereFencesItsOldProcess(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 1)
	original, second := cluster.Client(), cluster.Client()
	require.NoError(t, original.RegisterStore(t.Context(), client.Store{ID: 7, Address: "old:1"}))

	moved := client.Store{ID: 7, Address: "new:1"}
	tryBriefly := func() error {
		_, err := original.Timestamp(t.Context())
		require.NoError(t, err)
		brief, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		return second.RegisterStore(lateTimer{brief, time.Now().Add(time.Second)}, moved)
	}
	err := tryBriefly()
	// If the replica was silent for that second, its silence is the cause.
	for tries := 1; tries < 10 && err != nil && strings.Contains(err.Error(), "has not answered"); tries++ {
		err = tryBriefly()
	}
	require.ErrorContains(t, err, "live at old:1")
	require.NoError(t, second.RegisterStore(t.Context(), moved))

	_, err = original.Timestamp(t.Context())
	require.ErrorIs(t, err, client.ErrFenced)
	_, err = second.Timestamp(t.Context())
	require.NoError(t, err)
}

func TestExpiryCountsIdleTimeButNoOutage(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 1)
	c := cluster.Client()
	require.NoError(t, c.SetRetention(t.Context(), time.Second))
	saved, err := c.SaveSubscription(t.Context(), client.NamedSubscription{Name: "audit", TTL: 3 * time.Second})
	require.NoError(t, err)
	cluster.Stop(0)
	time.Sleep(saved.TTL + 2*time.Second)
	cluster.Restart(0)
	_, err = c.RenewSubscription(t.Context(), saved)
	require.NoError(t, err)

	require.Eventually(t, func() bool {
		point, _, err := c.Retention(t.Context())
		return err == nil && point > saved.Checkpoint
	}, time.Minute, 50*time.Millisecond)
	_, err = c.Subscription(t.Context(), "audit")
	require.ErrorIs(t, err, client.ErrNotFound)
}
