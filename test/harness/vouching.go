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
