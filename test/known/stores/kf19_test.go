//go:build known

package cases

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

func TestKF19_SometimesReportsSoonGoRoundGatewaysThatAreCutOff(t *testing.T) { cutGateways(t, true) }
func TestKF19_Control(t *testing.T)                                          { cutGateways(t, false) }

// cutGateways cuts eight gateways off one after another, and mends that. Later it cuts all at once. The leader stays within reach.
func cutGateways(t *testing.T, earlierCuts bool) {
	if earlierCuts {
		t.Parallel()
	}
	const gateways, stores = 8, 20
	c := newCluster(t, "", 0)
	for i := range gateways {
		_, err := c.local.Spawn(localcluster.Spec{Role: localcluster.RoleGateway, Args: func(p *localcluster.Process) []string {
			return []string{"gateway", "--listen", p.Addr, "--advertise", c.proxy(fmt.Sprint("gateway", i), p.Addr), "--endpoints", c.meta.Addr}
		}})
		require.NoError(t, err, "set-up")
	}
	c.must("all gateways to be listed", time.Minute, func() bool {
		status, _ := c.Status(c.ctx, c.meta.Addr)
		return len(status.GetGateways()) == gateways
	})
	var saved atomic.Uint64
	reporters := map[uint64]*client.Reporter{}
	for id := uint64(1); id <= stores; id++ {
		own, err := client.New(client.Config{Endpoints: c.local.Endpoints()})
		require.NoError(t, err, "set-up")
		defer own.Close()
		require.NoError(t, own.RegisterStore(c.ctx, client.Store{ID: id, Address: fmt.Sprint("127.209.0.1:", id)}), "set-up")
		reporters[id] = own.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) {
			for _, answer := range answers {
				if answer.Verdict == region.Saved {
					saved.Add(1)
				}
			}
		}})
		defer reporters[id].Close()
	}
	var counter uint64
	beat := func(limit time.Duration) bool {
		counter++
		for id, reporter := range reporters {
			require.NoError(t, reporter.Heartbeat(&region.Report{Counter: counter, Region: region.Region{
				ID: id, Range: region.Range{Start: []byte{byte(id)}, End: []byte{byte(id + 1)}}, Epoch: region.Epoch{Version: 1}, Leader: id, Term: 1, Peers: []uint64{id},
			}}, 0))
		}
		return within(limit, func() bool { return saved.Load() == counter*stores })
	}
	require.True(t, beat(time.Minute), "set-up")
	for i := 0; earlierCuts && i < gateways; i++ {
		c.cut(cut{to: fmt.Sprint("gateway", i), calls: true, answers: true})
		require.True(t, beat(time.Minute), "set-up")
	}
	c.cuts.Clear()
	for range 10 {
		time.Sleep(time.Second)
		require.True(t, beat(time.Minute), "set-up")
	}
	for i := range gateways {
		c.cut(cut{to: fmt.Sprint("gateway", i), calls: true, answers: true})
	}
	require.True(t, beat(5*time.Second), "heartbeats have not gone round the gateways in 5 s")
}
