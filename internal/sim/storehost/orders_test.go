package storehost

import (
	"slices"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

// moveLeader has a store lead the region that holds a key, as soon as the stores take orders.
func (c *cluster) moveLeader(key []byte, to uint64) {
	var id uint64
	c.until("the order is accepted", func() bool {
		span, err := c.client.Locate(c.ctx, key)
		require.NoError(c.t, err)
		peers := span.Peers
		if !slices.Contains(peers, to) {
			peers = append(slices.Clone(peers[1:]), to)
		}
		id, err = c.client.AddOrder(c.ctx, client.Order{Region: span.Region, Steps: client.MoveSteps(&span.Region, peers, to)})
		return err == nil
	})
	ended, err := c.client.AwaitOrder(c.ctx, id)
	require.NoError(c.t, err)
	require.Equal(c.t, client.OrderDone, ended.Outcome, ended.Detail)
}
