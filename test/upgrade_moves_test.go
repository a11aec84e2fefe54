//go:build upgrade

package test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

func TestUpgradeMovesRegionsBetweenOldAndNewStores(t *testing.T) {
	t.Parallel()
	dir := lastRelease.checkOut(t)
	for _, example := range []string{"node", "raftstore"} {
		t.Run(example, func(t *testing.T) {
			old, current := buildIn(t, dir, "./examples/"+example), buildExample(t, example)
			o := startOwners(t, old, 0)
			o.binary = current
			o.startNode(4)
			for _, to := range []uint64{4, 2} {
				o.put(fmt.Sprint("for ", to))
				// An election can end an order, so it is given again.
				o.await("the move", func() bool {
					r := o.regionOf("x")
					steps := client.MoveSteps(&r, []uint64{to}, to)
					if len(steps) > 0 {
						_, _ = o.client().AddOrder(t.Context(), client.Order{Region: r, Steps: steps})
					}
					return len(steps) == 0
				})
				o.requireValue("x", fmt.Sprint("for ", to))
			}
		})
	}
}

// The new node could not read the region, so the old one must not release it.
func TestUpgradeRefusesTheOfferOfANodeWithoutClaims(t *testing.T) {
	t.Parallel()
	old, current := buildIn(t, fifthRelease.checkOut(t), "./examples/node"), buildExample(t, "node")
	o := startOwners(t, old, 0)
	o.put("old")
	o.kill(2)
	o.binary = current
	o.startNode(2)
	r := o.regionOf("x")
	id, err := o.client().AddOrder(t.Context(), client.Order{Region: r, Steps: []client.Step{{Kind: client.AddPeer, Store: 2}}})
	require.NoError(t, err)
	order, err := o.client().AwaitOrder(t.Context(), id)
	require.NoError(t, err)
	require.Contains(t, order.Detail, http.StatusText(http.StatusMethodNotAllowed))
	o.requireValue("x", "old")
}
