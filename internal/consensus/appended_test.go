package consensus

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
)

func TestEveryApplicationHearsOfAnEntryBeforeItIsCommitted(t *testing.T) {
	c := newCluster(t, 3)
	leader := c.leader()
	require.NoError(t, leader.write(1))
	last := leader.app.appended.Load()
	var blocked sync.WaitGroup
	blocked.Add(1)
	unblock := sync.OnceFunc(blocked.Done)
	defer unblock()
	for _, r := range c {
		(*host)(r.node).Run(core.LogQueue, func() error { blocked.Wait(); return nil }, nil)
	}
	written := make(chan error, 1)
	go func() { written <- leader.write(1) }()
	for _, r := range c {
		eventually(t, func() bool { return r.app.appended.Load() > last })
	}
	require.EqualValues(t, 1, leader.app.value())
	unblock()
	require.NoError(t, <-written)
}
