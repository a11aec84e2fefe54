package frontier

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/holdtree"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

func TestAFullStoreGetsBackTheRoomOfHoldsThatLeftWithARegion(t *testing.T) {
	c := newCluster(t, 2, 100)
	s := c.stores[0]
	var own []int
	for i, leader := range c.leaders {
		if leader == 0 && i > 0 {
			own = append(own, i)
		}
	}
	hold := func(i, bytes int) {
		for txn := uint64(1); bytes > 0; txn++ {
			key := binary.BigEndian.AppendUint64(c.boundary(i), txn)
			c.apply(s, storewire.Event{Kind: storewire.Hold, Txn: txn, Change: region.Change{Key: key, Timestamp: c.now}})
			bytes -= holdtree.BytesOf(len(key))
		}
		c.Advance()
	}
	hasShed := func() bool {
		return slices.ContainsFunc(s.stills, func(still *source) bool { return still.cause() == TooManyWrites })
	}
	// This stands for other stores' holds, which leave no room.
	c.holdBytes.Add(holdRoom)
	hold(own[0], 1)
	for _, i := range own[1:5] {
		hold(i, spareHoldBytes/2)
		require.False(t, hasShed())
		c.move(i, 1)
		c.Advance()
	}
	hold(own[5], 2*spareHoldBytes)
	require.True(t, hasShed())
}
