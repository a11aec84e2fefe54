//go:build upgrade

package upgrade

import (
	"fmt"
	"testing"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
)

func TestUpgradeMovesRegionsBetweenOldAndNewStores(t *testing.T) {
	t.Parallel()
	for _, example := range []string{"node", "raftstore"} {
		t.Run(example, func(t *testing.T) {
			old, current := lastRelease.program(t, "./examples/"+example), harness.BuildExample(t, example)
			o := harness.StartOwners(t, old, 0)
			o.Binary = current
			o.StartNode(4)
			for _, to := range []uint64{4, 2} {
				o.Put(fmt.Sprint("for ", to))
				// An election can end an order, so it is given again.
				o.Await("the move", func() bool {
					r := o.RegionOf("x")
					steps := client.MoveSteps(&r, []uint64{to}, to)
					if len(steps) > 0 {
						_, _ = o.Client().AddOrder(t.Context(), client.Order{Region: r, Steps: steps})
					}
					return len(steps) == 0
				})
				o.RequireValue("x", fmt.Sprint("for ", to))
			}
		})
	}
}
