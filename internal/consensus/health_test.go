package consensus

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
)

func TestAFollowerThatIsBlockedDoesNotServe(t *testing.T) {
	for state, queue := range map[string]core.Queue{"behind": core.ApplyQueue, "stalled": core.LogQueue} {
		t.Run(state, func(t *testing.T) {
			c := newCluster(t, 3)
			leader, follower := c.leader(), c.followers()[0].node
			var blocked sync.WaitGroup
			blocked.Add(1)
			unblock := sync.OnceFunc(blocked.Done)
			defer unblock()
			(*host)(follower).Run(queue, func() error { blocked.Wait(); return nil }, nil)
			require.NoError(t, leader.write(1))

			eventually(t, func() bool {
				health := follower.CheckHealth(t.Context())
				return !health.Serving && health.State == state && health.Reason != ""
			})
			unblock()
			eventually(t, func() bool { return follower.CheckHealth(t.Context()).Serving })
		})
	}
}
