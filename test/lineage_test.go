package test

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica"
)

// loseWrites has only two replicas save what write does. Then one of them dies, and the other is emptied and forced.
func (c *cluster) loseWrites(write func()) (absent *localcluster.Process) {
	c.issue()
	c.waitHealthy()
	absent, emptied, survivor := c.Replicas[0], c.Replicas[1], c.Replicas[2]
	survivor.Kill()
	write()
	absent.Kill()
	emptied.Kill()
	require.NoError(c.t, emptied.Wipe())
	require.NoError(c.t, emptied.Start())
	require.NoError(c.t, survivor.Start())
	c.force(emptied)
	return absent
}

func (c *cluster) force(emptied *localcluster.Process) {
	require.Eventually(c.t, func() bool {
		code, _, _ := run(c.t, "member", "force-recover", emptied.Addr, "--accept-data-loss")
		return code == 0
	}, patience, 10*time.Millisecond)
}

func TestAReplicaThatMissedAForcedRecoverySetsItsLogAsideAndIsRefilled(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Unpinned: true})
	var lostID uint64
	absent := c.loseWrites(func() {
		c.flood()
		lostID, _ = c.issue()
	})
	laterID, _ := c.issue()
	require.NoError(t, absent.Start())
	c.waitHealthy()
	succeeds(t, c.aimed("member", "transfer", "1")...)
	id, _ := c.issue()
	require.Greater(t, id, laterID)

	aside, err := filepath.Glob(filepath.Join(absent.DataDir, "set-aside-*"))
	require.NoError(t, err)
	require.Len(t, aside, 1)
	lost, err := replica.ReadSurvivor(aside[0], slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer lost.Close()
	require.GreaterOrEqual(t, lost.Issued().ID, lostID)
	require.Less(t, lost.Issued().ID, laterID)
}

func TestAStoreWhoseRegistrationWasLostRunsOnUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Unpinned: true})
	register := func(highest region.Timestamp, id uint64) *client.Client {
		process := c.newClient(c.Endpoints()...)
		require.NoError(t, process.RegisterStore(t.Context(), client.Store{ID: id, Address: "store.invalid:7600", HighestTimestamp: highest}))
		return process
	}
	register(0, 1)
	var replaced, running, writing *client.Client
	var last, bound region.Timestamp
	c.loseWrites(func() {
		replaced, running, writing = register(0, 1), register(0, 1), register(0, 2)
		_, err := replaced.Timestamp(t.Context())
		require.ErrorIs(t, err, client.ErrFenced)
		register(region.TimestampAt(time.Now().Add(10*time.Minute)), 3)
		last, err = writing.Timestamp(t.Context())
		require.NoError(t, err)
		bound = region.TimestampAt(time.Now().Add(20 * time.Minute))
		require.NoError(t, writing.RegisterStore(t.Context(), client.Store{ID: 4, Address: "store.invalid:7600", HighestTimestamp: bound}))
	})
	next, err := writing.Timestamp(t.Context())
	require.NoError(t, err)
	require.Greater(t, next, max(last, bound))
	_, err = replaced.Timestamp(t.Context())
	require.ErrorIs(t, err, client.ErrFenced)

	reported := wake.NewSignal()
	ended := make(chan error, 1)
	go func() {
		ended <- running.RunStore(t.Context(), client.StoreConfig{ID: 1, OnDraining: func(bool) { reported.Raise() }})
	}()
	select {
	case <-reported:
	case err := <-ended:
		require.Fail(t, "RunStore ended", "%v", err)
	}
	register(0, 1)
	require.ErrorIs(t, <-ended, client.ErrFenced)
}

func TestAStoreThatOnlyReportsRegistersAgainAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Unpinned: true})
	moved, added := c.newClient(c.Endpoints()...), c.newClient(c.Endpoints()...)
	require.NoError(t, moved.RegisterStore(t.Context(), client.Store{ID: 1, Address: "old.invalid:7600"}))
	c.loseWrites(func() {
		require.NoError(t, moved.RegisterStore(t.Context(), client.Store{ID: 1, Address: "new.invalid:7600"}))
		require.NoError(t, added.RegisterStore(t.Context(), client.Store{ID: 2, Address: "added.invalid:7600"}))
	})
	for i, process := range []*client.Client{moved, added} {
		id := uint64(i + 1)
		report := region.Report{Region: region.Region{
			ID: id, Range: region.Range{Start: []byte{byte(id)}, End: []byte{byte(id + 1)}}, Epoch: region.Epoch{Version: 1}, Leader: id, Peers: []uint64{id},
		}}
		require.NoError(t, process.NewReporter(client.ReporterConfig{}).Heartbeat(&report, 0))
	}
	require.Eventually(t, func() bool {
		stores, err := added.Stores(t.Context())
		return err == nil && len(stores) == 2 && stores[0].Address == "new.invalid:7600"
	}, patience, 10*time.Millisecond)
}

func TestAStoreThatRegistersAgainAfterAForcedRecoveryGetsNoEarlierTimestamp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Unpinned: true})
	process, store := c.newClient(c.Endpoints()...), client.Store{ID: 1, Address: "store.invalid:7600"}
	require.NoError(t, process.RegisterStore(t.Context(), store))
	var last region.Timestamp
	c.loseWrites(func() {
		ahead := client.Store{ID: 2, Address: "store.invalid:7600", HighestTimestamp: region.TimestampAt(time.Now().Add(10 * time.Minute))}
		require.NoError(t, c.newClient(c.Endpoints()...).RegisterStore(t.Context(), ahead))
		var err error
		last, err = process.Timestamp(t.Context())
		require.NoError(t, err)
	})
	require.NoError(t, process.RegisterStore(t.Context(), store))
	next, err := process.Timestamp(t.Context())
	require.NoError(t, err)
	require.Greater(t, next, last)
}
