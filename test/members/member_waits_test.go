package members

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/ops/probe"
	"quarry.example/quarry/server/test/harness"
)

func startElsewhere(c *harness.Rig, old *localcluster.Process) *localcluster.Process {
	moved, err := c.Spawn(localcluster.Spec{Role: localcluster.RoleMeta, Args: func(p *localcluster.Process) []string {
		return []string{"meta", "--data", old.DataDir, "--listen", p.Addr}
	}})
	require.NoError(c.T, err)
	return moved
}

func TestASurveyFindsAMovedMemberBehindItsOldAddress(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{})
	c.Replicas[1].Stop()
	address := startElsewhere(c, c.Replicas[1]).Addr
	require.Eventually(t, func() bool {
		member, _ := probe.Take(t.Context(), c.Client, append(c.Endpoints(), address)).Member(2)
		return member.FoundAt == address
	}, harness.Patience, 20*time.Millisecond)
}

func TestTwoReplicasCanMoveAtOnce(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{})
	for _, p := range c.Replicas {
		p.Kill()
	}
	all := []*localcluster.Process{c.Replicas[0], startElsewhere(c, c.Replicas[1]), startElsewhere(c, c.Replicas[2])}
	restart := func(p *localcluster.Process, toThird string) {
		p.Kill()
		p.AddEnv("QUARRY_PEER_VIA=2=" + all[1].Addr + toThird)
		require.NoError(t, p.Start())
	}
	var endpoints []string
	for _, p := range all {
		restart(p, ",3="+all[2].Addr)
		endpoints = append(endpoints, p.Addr)
	}
	harness.Succeeds(t, "status", "--wait", harness.Patience.String(), "--endpoints="+strings.Join(endpoints, ","))
	// The second now lacks a way to the third, and so cannot serve until both moves are on record.
	restart(all[1], "")
	for i, address := range endpoints[1:] {
		require.Eventually(t, func() bool {
			code, _, _ := harness.Run(t, "member", "move", fmt.Sprint(i+2), address, "--timeout=3s", "--endpoints="+strings.Join(endpoints, ","))
			return code == 0
		}, harness.Patience, 20*time.Millisecond)
	}
	c.WaitHealthy()
}

func TestAReplacementWaitsForALeaderUntilItsTimeout(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{Replicas: 2})
	c.Replicas[1].Kill()
	_, err := c.WaitUntil(func(replicas probe.Replicas) bool { _, led := replicas.Leader(); return !led })
	require.NoError(t, err)
	began := time.Now()
	harness.Fails(t, "no replica leads", c.Aimed("member", "replace", "2", "127.0.0.1:1", "--timeout=3s")...)
	require.GreaterOrEqual(t, time.Since(began), 3*time.Second)
}

func TestASurveyTakesNoMemberForTheOneWhoseAddressItHas(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{})
	second, third := c.Replicas[1], c.Replicas[2]
	second.Stop()
	third.Stop()
	require.NoError(t, second.Wipe())
	require.NoError(t, os.CopyFS(second.DataDir, os.DirFS(third.DataDir)))
	require.NoError(t, second.Start())
	require.Eventually(t, func() bool {
		replicas := probe.Take(t.Context(), c.Client, c.Endpoints())
		absent, _ := replicas.Member(2)
		moved, _ := replicas.Member(3)
		return absent.Status == nil && moved.FoundAt == second.Addr
	}, harness.Patience, 20*time.Millisecond)
}
