//go:build known

package cases

import (
	"context"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

const patience = 2 * time.Minute

// joinLearner returns a cluster's commands, and the address of a new learner whose syncs wait while disk is locked.
func joinLearner(t *testing.T, disk *sync.RWMutex) (quarry func(...string) (string, error), address string) {
	binary := os.Getenv("QUARRY_BIN")
	c, err := localcluster.Start(context.Background(), localcluster.Config{Dir: t.TempDir(), Replicas: 1, Unpinned: true, Binary: binary, Prepare: func(p *localcluster.Process) error {
		if p.Name == "meta-2" {
			p.HoldDiskCalls(func() time.Duration { disk.RLock(); defer disk.RUnlock(); return 0 })
		}
		return nil
	}})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	leader := c.Endpoints()[0]
	quarry = func(args ...string) (string, error) {
		printed, err := exec.CommandContext(t.Context(), binary, append(args, "--endpoints", leader)...).CombinedOutput()
		return string(printed), err
	}
	learner, err := c.StartSpareReplica()
	require.NoError(t, err)
	for _, line := range [][]string{{"member", "add", "--learner", learner.Addr, "--timeout=2m"}, {"status", "--wait=2m"}} {
		printed, err := quarry(line...)
		require.NoError(t, err, printed)
	}
	return quarry, learner.Addr
}

func backUpFrom(ctx context.Context, address string, timeout time.Duration) error {
	caller, err := client.New(client.Config{Endpoints: []string{address}, OnlyEndpoints: true, Timeout: timeout})
	if err != nil {
		return err
	}
	defer caller.Close()
	return caller.Backup(ctx, io.Discard)
}

func TestCI2_SometimesAReplicaWhoseDiskHangsDoesNotSaySo(t *testing.T) {
	var disk sync.RWMutex
	quarry, learner := joinLearner(t, &disk)
	disk.Lock()
	defer disk.Unlock()
	require.Eventually(t, func() bool {
		err := backUpFrom(t.Context(), learner, time.Second)
		return err != nil && strings.Contains(err.Error(), "disk hangs")
	}, patience, 20*time.Millisecond)
	require.Eventually(t, func() bool {
		printed, _ := quarry("status")
		return strings.Contains(printed, "its disk has")
	}, patience, 20*time.Millisecond)
}

func TestCI2_Control(t *testing.T) {
	_, learner := joinLearner(t, new(sync.RWMutex))
	require.NoError(t, backUpFrom(t.Context(), learner, patience))
}
