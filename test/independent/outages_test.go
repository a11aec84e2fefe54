package independent

import (
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
)

// outage is a way for gateways to fail. It gets the members, the leader first.
type outage struct {
	name  string
	begin func(c *cluster, m []*replica, victims []*gateway) (mend func())
}

// Each outage but the last waits until the replicas that it affects have stopped listing its victims.
var outages = []outage{
	{"killed", func(c *cluster, m []*replica, victims []*gateway) func() {
		return c.endGateways(m, victims, (*localcluster.Process).Kill)
	}},
	{"stopped", func(c *cluster, m []*replica, victims []*gateway) func() {
		return c.endGateways(m, victims, (*localcluster.Process).Stop)
	}},
	{"frozen", func(c *cluster, m []*replica, victims []*gateway) func() {
		for _, g := range victims {
			g.Pause()
		}
		c.awaitListing(m, victims, false)
		return func() {
			for _, g := range victims {
				g.Resume()
			}
		}
	}},
	{"cut off from the leader", func(c *cluster, m []*replica, victims []*gateway) func() {
		return c.cutGateways(m[:1], victims, true)
	}},
	{"cut off from every replica", func(c *cluster, m []*replica, victims []*gateway) func() {
		return c.cutGateways(m, victims, true)
	}},
	{"deaf to every replica", func(c *cluster, m []*replica, victims []*gateway) func() {
		return c.cutGateways(m, victims, false)
	}},
	{"cut off from clients", func(c *cluster, _ []*replica, victims []*gateway) func() {
		for _, g := range victims {
			c.network.sever(route{anyClient, g.id})
		}
		return c.network.heal
	}},
}

func (c *cluster) endGateways(m []*replica, victims []*gateway, end func(*localcluster.Process)) (mend func()) {
	for _, g := range victims {
		g.earlier = g.forwarded()
	}
	for _, g := range victims {
		end(g.Process)
	}
	c.awaitListing(m, victims, false)
	return func() {
		for _, g := range victims {
			require.NoError(c.t, g.Start())
		}
	}
}

// cutGateways holds back the answers of replicas, and perhaps the requests too. Both arrive late when it is mended.
func (c *cluster) cutGateways(replicas []*replica, victims []*gateway, requestsToo bool) (mend func()) {
	for _, g := range victims {
		for _, r := range replicas {
			c.network.sever(route{r.id, g.id})
			if requestsToo {
				c.network.sever(route{g.id, r.id})
			}
		}
	}
	c.awaitListing(replicas, victims, false)
	return c.network.heal
}
