package sim_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim/keeper"
	"quarry.example/quarry/server/internal/sim/report"
)

// A stalled machine only lengthens waits, so each fault is shown by a wait that it makes certain.
func TestASlowServerIsFelt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		event string
		wait  func(*report.Report) float64
		least float64
	}{
		"delay":     {`"delay", "delay_ms": 100`, func(r *report.Report) float64 { return r.Heartbeat.P50MS }, 200},
		"loss":      {`"lose", "loss_fraction": 1, "stall_ms": 100`, func(r *report.Report) float64 { return r.Heartbeat.P50MS }, 200},
		"disk":      {`"slow_disk", "delay_ms": 200`, func(r *report.Report) float64 { return r.Heartbeat.P50MS }, 200},
		"starving":  {`"starve", "stopped_fraction": 0.9`, func(r *report.Report) float64 { return r.Heartbeat.P99MS }, 80},
		"a cut in":  {`"cut", "direction": "in"`, func(r *report.Report) float64 { return r.AckPauseMS }, 4000},
		"a cut out": {`"cut", "direction": "out"`, func(r *report.Report) float64 { return r.AckPauseMS }, 4000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outcome, said := simRun(t.Context(), t, `{"duration_s": 8, "cluster": {"replicas": 1, "stores": 2, "store_hosts": 1, "regions": 100},
				"heartbeats": {"interval_s": 1}, "events": [{"target": "replicas", "do": `+test.event+`}]}`)
			requireHeld(t, outcome, said)
			require.GreaterOrEqual(t, test.wait(&outcome), test.least, said)
		})
	}
}

func TestTheFinalChecksWaitForADistantCluster(t *testing.T) {
	t.Parallel()
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Binary: os.Args[0], Dir: t.TempDir(), Replicas: 1, Unpinned: true, Prepare: func(p *localcluster.Process) error {
		k := new(keeper.Keeper)
		far := keeper.Way{Delay: 170 * time.Millisecond}
		return errors.Join(k.Prepare(t.Context(), p, keeper.Rig{Front: true}, ""), k.Ail(keeper.Ailments{In: far, Out: far}, nil))
	}})
	require.NoError(t, err)
	defer cluster.Close()
	outcome, said := simRun(t.Context(), t, `{"duration_s": 0.5, "cluster": {"stores": 1, "regions": 2}}`, "--endpoints", cluster.Endpoints()[0])
	requireHeld(t, outcome, said)
}

const everyAilment = `"duration_s": 5, "events": [
	{"at_s": 0.5, "do": "delay", "target": "leader", "delay_ms": 15, "for_s": 2},
	{"at_s": 0.5, "do": "slow_disk", "target": "follower", "delay_ms": 30},
	{"at_s": 0.5, "do": "delay", "target": "capturer", "delay_ms": 50, "for_s": 2},
	{"at_s": 0.5, "do": "slow_disk", "target": "feed_server", "delay_ms": 30},
	{"at_s": 1, "do": "lose", "target": "gateway", "loss_fraction": 0.05},
	{"at_s": 1, "do": "starve", "target": "replicas", "stopped_fraction": 0.3, "for_s": 2},
	{"at_s": 1.5, "do": "pause", "target": "follower", "for_s": 0.5},
	{"at_s": 2.5, "do": "kill", "target": "follower", "for_s": 0.2},
	{"at_s": 3, "do": "cut", "target": "gateway", "direction": "in", "for_s": 1},
	{"at_s": 3.5, "do": "cut", "target": "feed_server", "direction": "out"},
	{"at_s": 4, "do": "cut", "target": "leader", "direction": "out"}
]}`

func TestSlowServersGiveRightAnswers(t *testing.T) {
	t.Parallel()
	outcome, said := simRun(t.Context(), t, strings.Replace(small, `"stores": 6`, `"stores": 6, "gateways": 2`, 1)+everyAilment, "--secure")
	requireRight(t, outcome, said)
	require.Len(t, outcome.Events, 11)
}

func TestAFleetSlowsItsOwnServers(t *testing.T) {
	t.Parallel()
	coordinator, _ := startFleet(t, "meta", "meta", "meta", "gateway", "gateway", "feed", "feed", "store_host", "store_host", "load")
	outcome, said := simRun(t.Context(), t, strings.Replace(small, `"stores": 6`, `"stores": 6, "gateways": 2`, 1)+everyAilment,
		"--fleet", coordinator, "--load-workers", "1")
	requireRight(t, outcome, said)
	require.Len(t, outcome.Events, 11)
}

func TestAZoneIsLostAndComesBack(t *testing.T) {
	t.Parallel()
	outcome, said := simRun(t.Context(), t, small+`"duration_s": 4,
		"events": [{"at_s": 1, "do": "kill", "target": "zone", "takeover_ms": 200, "for_s": 2}]}`, "--gateways", "2")
	requireRight(t, outcome, said)
	var hit []string
	for _, event := range outcome.Events {
		hit = append(hit, strings.TrimRight(event.Hit, "-123"))
	}
	slices.Sort(hit)
	require.Equal(t, []string{"2 stores", "feed", "gateway", "meta"}, hit)
	require.NotZero(t, outcome.Elections)
}

func TestASurgeComesAndGoes(t *testing.T) {
	t.Parallel()
	outcome, said := simRun(t.Context(), t, `{"duration_s": 14, "cluster": {"replicas": 1, "stores": 2, "regions": 100},
		"heartbeats": {"interval_s": 1}, "events": [{"at_s": 0.5, "do": "surge", "factor": 50, "for_s": 7}]}`)
	requireHeld(t, outcome, said)
	require.Greater(t, outcome.Surge.OfferedPerS, 1000.0, said)
	require.Less(t, outcome.Series[13].Reports, uint64(1000), said)
}
