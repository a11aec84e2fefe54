package harness

import (
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
)

// AwaitServing waits until each of some replicas has caught up since its last start.
func (c *Rig) AwaitServing(replicas ...*localcluster.Process) {
	c.T.Helper()
	for _, p := range replicas {
		require.Eventually(c.T, func() bool {
			status, _ := c.Client.Status(c.T.Context(), p.Addr)
			return status.GetServing()
		}, Patience, 10*time.Millisecond, p.Name)
	}
}

// VouchFor requires each of some replicas to wait for the operator, and all of them to serve after one vouch each.
func (c *Rig) VouchFor(waiting ...*localcluster.Process) {
	c.T.Helper()
	for _, p := range waiting {
		require.Eventually(c.T, func() bool {
			status, _ := c.Client.Status(c.T.Context(), p.Addr)
			return strings.Contains(status.GetReason(), "quarry member vouch")
		}, Patience, 10*time.Millisecond, p.Name)
		_, err := c.Client.Vouch(c.T.Context(), p.Addr)
		require.NoError(c.T, err)
	}
	c.AwaitServing(waiting...)
}

// AwaitLoneVoter waits until a cluster's only voter serves. It takes the upgrade's step for one that v0.7.0 or earlier left.
func (c *Rig) AwaitLoneVoter(p *localcluster.Process) {
	c.T.Helper()
	direct := c.NewClient(p.Addr)
	defer direct.Close()
	require.Eventually(c.T, func() bool {
		status, _ := direct.Status(c.T.Context(), p.Addr)
		if strings.Contains(status.GetReason(), "last wrote under v0.7.0") {
			_, _ = direct.Vouch(c.T.Context(), p.Addr) // It may only have been slow to read its log.
		}
		return status.GetServing()
	}, Patience, 10*time.Millisecond)
}
