package client

import (
	"time"

	"quarry.example/quarry/internal/topology"
	"quarry.example/quarry/internal/transport/guide"
	"quarry.example/quarry/internal/transport/security"
)

// Replicas returns the addresses of the cluster's members, as the client last heard them.
func (c *Client) Replicas() []string {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	return c.pool.state.Members()
}

// SuggestReplicas gives addresses to try to a client that has lost every replica of its cluster. Any other ignores them.
func (c *Client) SuggestReplicas(addresses []string) { c.pool.hint(addresses) }

func (p *pool) hint(addresses []string) {
	if len(addresses) > 0 {
		p.step(func(time.Time) { p.state.Hint(addresses) })
	}
}

func (p *pool) askGuide(g topology.Guide, cluster uint64) {
	role := security.Feed
	if g.IsGateway {
		role = security.Gateway
	}
	if addresses, err := guide.Ask(p.life, p.config.TLS, role, g.Address, guide.Replicas{ClusterID: cluster}); err == nil {
		p.hint(addresses)
	}
}
