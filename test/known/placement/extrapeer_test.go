//go:build known

package cases

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/planner"
)

// A cancelled move leaves the same map as a peer that is added by hand.

func TestKN7_APlannerKeepsAFourthPeerThatWasAddedByHand(t *testing.T) {
	require.False(t, dropsExtraPeer(t, 3, 0))
}
func TestKN7_Control(t *testing.T) { require.False(t, dropsExtraPeer(t, 3, 4)) }

func TestKC33_APlannerDropsTheThirdPeerThatAMoveLeftAmongPairs(t *testing.T) {
	require.True(t, dropsExtraPeer(t, 2, 0))
}
func TestKC33_Control(t *testing.T) { require.True(t, dropsExtraPeer(t, 2, 2)) }

// dropsExtraPeer makes a first plan for three regions with the usual number of peers, and one with another. rule is for that one, unless 0.
func dropsExtraPeer(t *testing.T, usual, rule int) bool {
	k, all := newCluster(t, 1), []uint64{1, 2, 3, 4}
	c := k.connect()
	for _, id := range all {
		require.NoError(t, c.RegisterStore(k.ctx, client.Store{ID: id, Address: fmt.Sprint(k.host, ":", id)}))
		go c.RunStore(k.ctx, client.StoreConfig{ID: id, Obey: func(context.Context, client.Order) error { return nil }})
	}
	k.awaitOrderTakers(c, len(all))
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func([]client.Answer) {}})
	defer reporter.Close()
	borders := []string{"", "b", "c", "d", ""}
	for i, peers := range []int{usual + 1, usual, usual, usual} {
		keys := region.Range{Start: []byte(borders[i]), End: []byte(borders[i+1])}
		r := region.Region{ID: uint64(i + 1), Range: keys, Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1, Peers: all[:peers], Bytes: 100 << 20}
		require.NoError(t, reporter.Heartbeat(&region.Report{Region: r}, 0))
	}
	k.awaitRegions(c, 4)
	if rule != 0 {
		require.NoError(t, c.SaveRule(k.ctx, placement.Rule{Name: "first", Range: region.Range{End: []byte("b")}, Peers: rule}))
	}
	plan, err := planner.Make(k.ctx, c, planner.Options{Tolerance: 0.05, LostAfter: time.Minute, MaxMoves: 100})
	require.NoError(t, err)
	move, _, _ := plan.Why(1)
	return move != nil && len(move.Peers) == usual
}
