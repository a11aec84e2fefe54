package backups

import (
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestABackupLeavesAReplicaWhoseDiskHangs(t *testing.T) {
	var disk sync.RWMutex
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Prepare: func(p *localcluster.Process) error {
		if p.Name == "meta-2" {
			p.HoldDiskCalls(func() time.Duration { disk.RLock(); defer disk.RUnlock(); return 0 })
		}
		return nil
	}})
	learner := c.StartSpare()
	c.Quarry("member", "add", "--learner", learner.Addr)
	c.WaitHealthy()
	backUp := func(config client.Config) error {
		caller, err := client.New(config)
		require.NoError(t, err)
		defer caller.Close()
		ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
		defer cancel()
		err = caller.Backup(ctx, io.Discard)
		require.NoError(t, ctx.Err(), "the backup hung")
		return err
	}

	disk.Lock()
	mend := sync.OnceFunc(disk.Unlock)
	defer mend()
	require.NoError(t, backUp(client.Config{Endpoints: []string{learner.Addr}, Timeout: harness.Patience}))
	alone := client.Config{Endpoints: []string{learner.Addr}, OnlyEndpoints: true, Timeout: time.Second}
	require.Eventually(t, func() bool {
		err := backUp(alone)
		return err != nil && strings.Contains(err.Error(), "disk hangs")
	}, harness.Patience, 20*time.Millisecond)
	c.AwaitStatus("its disk has")

	mend()
	alone.Timeout = harness.Patience
	require.NoError(t, backUp(alone))
}
