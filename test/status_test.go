package test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim/keeper"
)

// peerLink is the direction in which one member sends to another.
type peerLink struct{ from, to uint64 }

// startCuttableCluster returns three replicas, led by the first, and a switch for their links.
func startCuttableCluster(t *testing.T) (c *cluster, setCut func(cut bool, links ...peerLink)) {
	proxies := map[peerLink]*keeper.Proxy{}
	c = startCluster(t, localcluster.Config{PeerVia: func(from, to uint64, address string) (string, error) {
		proxy, err := keeper.NewProxy(t.Context(), address)
		if err != nil {
			return "", err
		}
		proxies[peerLink{from, to}] = proxy
		return proxy.Address(), nil
	}})
	c.quarry("member", "transfer", "1")
	return c, func(cut bool, links ...peerLink) {
		for _, l := range links {
			proxies[l].SetCut(cut)
		}
	}
}

func scrape(t *testing.T, p *localcluster.Process) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+p.HTTPAddr+"/metrics", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func awaitHealthCheck(t *testing.T, p *localcluster.Process, want healthpb.HealthCheckResponse_ServingStatus) {
	conn, err := dial.GRPC(p.Addr, nil, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	require.Eventually(t, func() bool {
		response, _ := healthpb.NewHealthClient(conn).Check(t.Context(), &healthpb.HealthCheckRequest{})
		return response.GetStatus() == want
	}, patience, 20*time.Millisecond)
}

// promptStatus requires a replica's status within the second that "quarry status" waits. That is counted in steps which
// each include a round trip to the replica, so that a stall of either process uses up only one.
func (c *cluster) promptStatus(p *localcluster.Process) (status *quarryv1.StatusResponse) {
	patient, answered := c.newClient(p.Addr), make(chan error, 1)
	go func() {
		var err error
		status, err = patient.Status(c.t.Context(), p.Addr)
		answered <- err
	}()
	const steps = 40
	for step := 0; step < steps && len(answered) == 0; step++ {
		pause := time.After(time.Second / steps)
		get(c.t, nil, "http://"+p.HTTPAddr+"/no-such-page")
		<-pause
	}
	require.NotEmpty(c.t, answered, "%s has not answered", p.Name)
	require.NoError(c.t, <-answered)
	return status
}

func TestAReplicaThatIsCutOffSaysSoAtOnce(t *testing.T) {
	for name, fault := range map[string]struct {
		victim int
		cut    []peerLink
	}{
		"a follower":                 {3, []peerLink{{3, 1}, {3, 2}, {1, 3}, {2, 3}}},
		"a follower that only hears": {3, []peerLink{{3, 1}, {3, 2}}},
		"a follower that only sends": {3, []peerLink{{1, 3}, {2, 3}}},
		"the leader":                 {1, []peerLink{{1, 2}, {1, 3}, {2, 1}, {3, 1}}},
		"a leader that only sends":   {1, []peerLink{{2, 1}, {3, 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			c, setCut := startCuttableCluster(t)
			victim := c.Replicas[fault.victim-1]
			setCut(true, fault.cut...)
			first := c.promptStatus(victim)
			require.False(t, first.GetServing())
			require.NotEqual(t, first.GetId(), first.GetLeader())

			// These two give up on a replica by their own clocks, which a stall can use up. No answer may be wrong.
			var metrics, table string
			for giveUp := time.Now().Add(patience); time.Now().Before(giveUp); {
				var code int
				metrics = scrape(t, victim)
				code, table, _ = run(t, c.aimed("status", "--wait=100ms")...)
				require.NotContains(t, metrics, "\nquarry_serving 1\n")
				require.NotZero(t, code)
				if strings.Contains(metrics, "\nquarry_serving ") && !strings.Contains(table, victim.Addr+" is unreachable") {
					break
				}
				require.False(t, c.promptStatus(victim).GetServing())
			}
			require.Contains(t, metrics, "\nquarry_serving 0\n")
			require.Contains(t, metrics, "\nquarry_leader 0\n")
			require.Regexp(t, fmt.Sprintf(`(?m)^%d +\S+ +cut off`, fault.victim), table)
			awaitHealthCheck(t, victim, healthpb.HealthCheckResponse_NOT_SERVING)

			setCut(false, fault.cut...)
			c.quarry("status", "--wait", patience.String())
			awaitHealthCheck(t, victim, healthpb.HealthCheckResponse_SERVING)
		})
	}
}

// Both followers serve, but stopping the leader would leave no majority.
func TestACutBetweenFollowersStopsARollingRestart(t *testing.T) {
	c, setCut := startCuttableCluster(t)
	setCut(true, peerLink{2, 3})
	require.Eventually(t, func() bool {
		return strings.Contains(scrape(t, c.Replicas[1]), "\nquarry_unreachable_voters 1\n")
	}, patience, 50*time.Millisecond)
	code, table, _ := run(t, c.aimed("status", "--wait=100ms")...)
	require.NotZero(t, code)
	require.Contains(t, table, "cannot reach replica 3")
	setCut(false, peerLink{2, 3})
	c.quarry("status", "--wait", patience.String())
}

func TestARemovalJustAfterADeathKeepsTheMajority(t *testing.T) {
	c, _ := startCuttableCluster(t)
	c.Replicas[2].Kill()
	fails(t, "too few voters", c.aimed("member", "remove", "2")...)
	fails(t, "not answering", c.aimed("member", "transfer", "3")...)
	c.quarry("member", "remove", "3")
	require.Len(t, c.memberAddresses(), 2)
}

func TestStatusShowsAFrozenFeedServer(t *testing.T) {
	c := startCluster(t, localcluster.Config{Replicas: 1})
	feed, err := c.StartFeed()
	require.NoError(t, err)
	c.repeatUntil("status", func(table string) bool {
		return strings.Contains(table, feed.Addr) && !strings.Contains(table, "unreachable")
	})
	fails(t, "no replica answers", "status", "--endpoints", feed.Addr)
	feed.Pause()
	defer feed.Resume()
	c.awaitStatus(feed.Addr + " +unreachable")
}

func TestSlipsInMembershipCommandsAreRefused(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	spare := c.startSpare()
	_, sparePort, _ := strings.Cut(spare.Addr, ":")
	for address, cause := range map[string]string{
		"127.0.0.1":            "not HOST:PORT",
		"http://" + spare.Addr: "not HOST:PORT",
		"127.0.0.1:0":          "from 1 to 65535",
		"127.0.0.1:74000":      "from 1 to 65535",
		":" + sparePort:        "an address to listen on",
		"0.0.0.0:" + sparePort: "an address to listen on",
	} {
		fails(t, cause, "init", address)
		fails(t, cause, c.aimed("member", "add", address)...)
		fails(t, cause, c.aimed("member", "replace", "3", address)...)
	}
	fails(t, "no member 0", c.aimed("member", "transfer", "0")...)
	// If the command finds no leader, the next one refuses in its own words.
	c.refuses("no member 9|replica 9 is not a voting member", "member", "transfer", "9")
	fails(t, "already the voting replica", c.aimed("member", "add", "--learner", c.Replicas[1].Addr)...)

	c.quarry("member", "add", "--learner", spare.Addr)
	c.quarry("member", "add", spare.Addr)
	c.awaitStatus(`(?m)^4 +\S+ +follower`)
}
