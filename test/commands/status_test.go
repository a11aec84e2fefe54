package commands

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func awaitHealthCheck(t *testing.T, p *localcluster.Process, want healthpb.HealthCheckResponse_ServingStatus) {
	conn, err := dial.GRPC(p.Addr, nil, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	require.Eventually(t, func() bool {
		response, _ := healthpb.NewHealthClient(conn).Check(t.Context(), &healthpb.HealthCheckRequest{})
		return response.GetStatus() == want
	}, harness.Patience, 20*time.Millisecond)
}

// promptStatus requires a replica's status within the second that "quarry status" waits. That is counted in steps which
// each include a round trip to the replica, so that a stall of either process uses up only one.
func promptStatus(c *harness.Rig, p *localcluster.Process) (status *quarryv1.StatusResponse) {
	patient, answered := c.NewClient(p.Addr), make(chan error, 1)
	go func() {
		var err error
		status, err = patient.Status(c.T.Context(), p.Addr)
		answered <- err
	}()
	const steps = 40
	for step := 0; step < steps && len(answered) == 0; step++ {
		pause := time.After(time.Second / steps)
		harness.Get(c.T, nil, "http://"+p.HTTPAddr+"/no-such-page")
		<-pause
	}
	require.NotEmpty(c.T, answered, "%s has not answered", p.Name)
	require.NoError(c.T, <-answered)
	return status
}

func TestAReplicaThatIsCutOffSaysSoAtOnce(t *testing.T) {
	for name, fault := range map[string]struct {
		victim int
		cut    []harness.PeerLink
	}{
		"a follower":                 {3, []harness.PeerLink{{From: 3, To: 1}, {From: 3, To: 2}, {From: 1, To: 3}, {From: 2, To: 3}}},
		"a follower that only hears": {3, []harness.PeerLink{{From: 3, To: 1}, {From: 3, To: 2}}},
		"a follower that only sends": {3, []harness.PeerLink{{From: 1, To: 3}, {From: 2, To: 3}}},
		"the leader":                 {1, []harness.PeerLink{{From: 1, To: 2}, {From: 1, To: 3}, {From: 2, To: 1}, {From: 3, To: 1}}},
		"a leader that only sends":   {1, []harness.PeerLink{{From: 2, To: 1}, {From: 3, To: 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			c, setCut := harness.StartCuttableCluster(t)
			victim := c.Replicas[fault.victim-1]
			setCut(true, fault.cut...)
			first := promptStatus(c, victim)
			require.False(t, first.GetServing())
			require.NotEqual(t, first.GetId(), first.GetLeader())

			// These two give up on a replica by their own clocks, which a stall can use up. No answer may be wrong.
			var metrics, table string
			for giveUp := time.Now().Add(harness.Patience); time.Now().Before(giveUp); {
				var code int
				metrics = harness.Scrape(t, victim)
				code, table, _ = harness.Run(t, c.Aimed("status", "--wait=100ms")...)
				require.NotContains(t, metrics, "\nquarry_serving 1\n")
				require.NotZero(t, code)
				if strings.Contains(metrics, "\nquarry_serving ") && !strings.Contains(table, victim.Addr+" is unreachable") {
					break
				}
				require.False(t, promptStatus(c, victim).GetServing())
			}
			require.Contains(t, metrics, "\nquarry_serving 0\n")
			require.Contains(t, metrics, "\nquarry_leader 0\n")
			require.Regexp(t, fmt.Sprintf(`(?m)^%d +\S+ +cut off`, fault.victim), table)
			awaitHealthCheck(t, victim, healthpb.HealthCheckResponse_NOT_SERVING)

			setCut(false, fault.cut...)
			c.Quarry("status", "--wait", harness.Patience.String())
			awaitHealthCheck(t, victim, healthpb.HealthCheckResponse_SERVING)
		})
	}
}

// Both followers serve, but stopping the leader would leave no majority.
func TestACutBetweenFollowersStopsARollingRestart(t *testing.T) {
	c, setCut := harness.StartCuttableCluster(t)
	setCut(true, harness.PeerLink{From: 2, To: 3})
	require.Eventually(t, func() bool {
		return strings.Contains(harness.Scrape(t, c.Replicas[1]), "\nquarry_unreachable_voters 1\n")
	}, harness.Patience, 50*time.Millisecond)
	code, table, _ := harness.Run(t, c.Aimed("status", "--wait=100ms")...)
	require.NotZero(t, code)
	require.Contains(t, table, "cannot reach replica 3")
	setCut(false, harness.PeerLink{From: 2, To: 3})
	c.Quarry("status", "--wait", harness.Patience.String())
}

func TestARemovalJustAfterADeathKeepsTheMajority(t *testing.T) {
	c, _ := harness.StartCuttableCluster(t)
	c.Replicas[2].Kill()
	harness.Fails(t, "too few voters", c.Aimed("member", "remove", "2")...)
	harness.Fails(t, "not answering", c.Aimed("member", "transfer", "3")...)
	c.Quarry("member", "remove", "3")
	require.Len(t, c.MemberAddresses(), 2)
}

func TestStatusShowsAFrozenFeedServer(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	feed, err := c.StartFeed()
	require.NoError(t, err)
	c.RepeatUntil("status", func(table string) bool {
		return strings.Contains(table, feed.Addr) && !strings.Contains(table, "unreachable")
	})
	harness.Fails(t, "no replica answers", "status", "--endpoints", feed.Addr)
	feed.Pause()
	defer feed.Resume()
	c.AwaitStatus(feed.Addr + " +unreachable")
}

func TestSlipsInMembershipCommandsAreRefused(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{})
	spare := c.StartSpare()
	_, sparePort, _ := strings.Cut(spare.Addr, ":")
	for address, cause := range map[string]string{
		"127.0.0.1":            "not HOST:PORT",
		"http://" + spare.Addr: "not HOST:PORT",
		"127.0.0.1:0":          "from 1 to 65535",
		"127.0.0.1:74000":      "from 1 to 65535",
		":" + sparePort:        "an address to listen on",
		"0.0.0.0:" + sparePort: "an address to listen on",
	} {
		harness.Fails(t, cause, "init", address)
		harness.Fails(t, cause, c.Aimed("member", "add", address)...)
		harness.Fails(t, cause, c.Aimed("member", "replace", "3", address)...)
	}
	harness.Fails(t, "no member 0", c.Aimed("member", "transfer", "0")...)
	// If the command finds no leader, the next one refuses in its own words.
	c.Refuses("no member 9|replica 9 is not a voting member", "member", "transfer", "9")
	harness.Fails(t, "already the voting replica", c.Aimed("member", "add", "--learner", c.Replicas[1].Addr)...)

	c.Quarry("member", "add", "--learner", spare.Addr)
	c.Quarry("member", "add", spare.Addr)
	c.AwaitStatus(`(?m)^4 +\S+ +follower`)
}
