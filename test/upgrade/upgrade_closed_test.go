//go:build upgrade

package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
)

// A log of version 7 could not say that the leader has found an old replica.
func TestUpgradeMustEndBeforeAStoreOpensARestore(t *testing.T) {
	t.Parallel()
	current, err := os.Executable()
	require.NoError(t, err)
	released, backup, dir := seventhRelease.build(t), filepath.Join(t.TempDir(), "backup"), t.TempDir()
	old := harness.StartCluster(t, localcluster.Config{Binary: released, Replicas: 1, Unpinned: true, Host: harness.OwnLoopback()})
	store := client.Store{ID: 1, Address: "127.0.0.1:1"}
	old.Registered(store)
	old.Quarry("backup", backup)
	old.Lose()
	harness.Output(t, exec.CommandContext(t.Context(), released, "restore", backup, "--data", harness.FirstReplica(dir)))
	c := harness.StartCluster(t, localcluster.Config{Binary: released, Dir: dir, Unpinned: true})
	require.NoError(t, c.Client.NameStores(t.Context(), []uint64{1}, false))
	c.WaitHealthy()
	restartAll(c, current, c.Replicas[1:]...)
	c.VouchFor(c.Replicas[1:]...)

	c.AwaitLeader()
	request := &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: store.ID, Address: store.Address}, Session: 1}
	for i, deadline := 0, time.Now().Add(harness.Patience); ; i++ {
		conn, err := dial.GRPC(c.Replicas[1+i%2].Addr, nil, security.Replica)
		require.NoError(t, err)
		_, err = quarryv1.NewMapServiceClient(conn).RegisterStore(t.Context(), request)
		_ = conn.Close()
		require.Error(t, err)
		if strings.Contains(err.Error(), "needs every replica to run the new version") {
			break
		}
		require.True(t, time.Now().Before(deadline), err)
	}

	c.Replicas[0].SetBinary(current)
	require.NoError(t, c.Replicas[0].Start())
	awaitVersion(c, state.Newest)
	c.Registered(store)
}
