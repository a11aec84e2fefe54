package sim_test

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/cli"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/replicatest"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/report"
)

func TestMain(m *testing.M) {
	if localcluster.IsChild() {
		os.Exit(cli.Main(os.Args[1:]))
	}
	os.Exit(m.Run())
}

// small is the start of a workload file with a little of every kind of load.
const small = `{
	"cluster": {"stores": 6, "store_hosts": 2, "feed_servers": 2, "regions": 600, "region_bytes": {"min": 0, "max": 1000000}},
	"keys": {"groups": 5, "suffix": "text"},
	"heartbeats": {"interval_s": 1, "tick_ms": 50, "changed_fraction": 0.5},
	"delivery": {"late_fraction": 0.1, "duplicate_fraction": 0.05, "late_ms": {"min": 1, "max": 1500}},
	"load": [
		{"kind": "split", "per_s": 20, "batch": {"min": 1, "max": 3}}, {"kind": "merge", "per_s": 30}, {"kind": "move", "per_s": 20},
		{"kind": "write", "per_s": 50, "hold_ms": 5}, {"kind": "lookup", "per_s": 200, "clients": 3, "batch": 5},
		{"kind": "size", "per_s": 50, "width": {"min": 1, "max": 600}}, {"kind": "scan", "per_s": 10}
	],
	"subscribers": [{"count": 3}, {"count": 3, "width": 100}],
`

// simRun runs the command, and returns its report and what it said.
func simRun(ctx context.Context, t *testing.T, workload string, flags ...string) (outcome report.Report, said string) {
	dir := t.TempDir()
	file, reportFile := filepath.Join(dir, "workload.json"), filepath.Join(dir, "report.json")
	require.NoError(t, os.WriteFile(file, []byte(workload), 0o600))
	var output bytes.Buffer
	writer := &lockedWriter{to: &output}
	code := cli.Run(ctx, append([]string{"sim", "run", file, "--report", reportFile, "--scratch", dir}, flags...), writer, writer)
	text, err := os.ReadFile(reportFile)
	require.NoError(t, err, &output)
	require.NoError(t, json.Unmarshal(text, &outcome))
	require.Equal(t, outcome.Passed, code == 0, &output)
	return outcome, output.String()
}

type lockedWriter struct {
	mu sync.Mutex
	to *bytes.Buffer
}

func (w *lockedWriter) Write(text []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.to.Write(text)
}

func requireHeld(t *testing.T, outcome report.Report, said string) {
	t.Helper()
	require.NotEmpty(t, outcome.Limits, said)
	for _, limit := range outcome.Limits {
		require.True(t, limit.Held, "%s:\n%s", limit.Name, said)
	}
}

// requireRight asks for right answers only. A busy test machine may well make the run void.
func requireRight(t *testing.T, outcome report.Report, said string) {
	t.Helper()
	requireHeld(t, outcome, said)
	for _, counter := range []measure.Counter{
		measure.CheckedReports, measure.CheckedLookups, measure.CheckedSizes, measure.CheckedChanges,
		measure.CheckedWatchedChanges, measure.CheckedReplacedRoutes,
	} {
		require.NotZero(t, outcome.Checked[counter], said)
	}
	require.Empty(t, outcome.LostHosts, said)
}

func TestEveryEventOnOneMachine(t *testing.T) {
	t.Parallel()
	stamped := strings.Replace(small, `{"kind": "scan", "per_s": 10}`, `{"kind": "scan", "per_s": 10}, {"kind": "timestamp", "per_s": 200, "clients": 3, "batch": {"min": 1, "max": 9}}`, 1)
	outcome, said := simRun(t.Context(), t, stamped+`"duration_s": 11, "events": [
		{"at_s": 0.5, "do": "resize", "span": [0, 0.5], "region_bytes": 0, "for_s": 2},
		{"at_s": 0.5, "do": "kill", "target": "subscribers", "fraction": 0.5, "for_s": 1},
		{"at_s": 1, "do": "isolate", "target": "leader", "for_s": 1},
		{"at_s": 1, "do": "kill", "target": "stores", "fraction": 0.3, "takeover_ms": 100, "for_s": 1},
		{"at_s": 3, "do": "quiesce", "for_s": 1},
		{"at_s": 5, "do": "wipe", "target": "follower", "for_s": 0.1},
		{"at_s": 5, "do": "kill", "target": "store_host", "for_s": 0.2},
		{"at_s": 6, "do": "kill", "target": "feed_server", "for_s": 0.2},
		{"at_s": 7, "do": "pause", "target": "store_host", "for_s": 0.5},
		{"at_s": 8, "do": "rollback", "target": "follower", "for_s": 0.1},
		{"at_s": 9, "do": "pause", "target": "subscribers", "cohort": 1},
		{"at_s": 10, "do": "kill", "target": "replicas"}
	]}`)
	requireRight(t, outcome, said)
	require.NotZero(t, outcome.Checked[measure.CheckedTimestamps], said)
	require.Len(t, outcome.Events, 12)
	require.NotZero(t, outcome.Elections)
}

// No machine refills a replica between these.
func TestDisksThatAreLostInTurnAreNeverLostTogether(t *testing.T) {
	t.Parallel()
	outcome, said := simRun(t.Context(), t, `{"duration_s": 2, "cluster": {"stores": 2, "regions": 100}, "heartbeats": {"interval_s": 1}, "events": [
		{"at_s": 1, "do": "wipe", "target": "follower", "for_s": 0.001}, {"at_s": 1.002, "do": "rollback", "target": "leader", "for_s": 0.001}]}`)
	requireHeld(t, outcome, said)
	require.Len(t, outcome.Events, 2)
}

func TestAStuckReaderOfThePastAndARestartAreTimed(t *testing.T) {
	t.Parallel()
	outcome, said := simRun(t.Context(), t, `{"duration_s": 6, "cluster": {"stores": 2, "regions": 50, "store_hosts": 1, "feed_servers": 1},
		"heartbeats": {"interval_s": 1, "order": "random"}, "load": [{"kind": "write", "per_s": 200, "to_s": 1}],
		"subscribers": [{"from_s": 3, "rewind_s": 3, "named": true, "read_per_s": 1}], "limits": {"replica_return_s": 100},
		"events": [{"at_s": 1, "do": "kill", "target": "replicas", "for_s": 0.1}]}`)
	requireHeld(t, outcome, said)
	require.Empty(t, outcome.LostHosts, said)
	require.NotZero(t, outcome.Checked[measure.CheckedReports], said)
	require.NotZero(t, outcome.Checked[measure.CheckedChanges], said)
	require.Positive(t, outcome.Events[0].ReplicaReturnS, said)
	require.Positive(t, outcome.Feed.Cohorts[0].ConvergeS, said)
}

// The load goes on for long after the event, and no quiesce can hide the pause.
func TestAnEventIsGivenThePauseThatItCauses(t *testing.T) {
	t.Parallel()
	outcome, said := simRun(t.Context(), t, small+`"duration_s": 8, "events": [{"at_s": 1, "do": "kill", "target": "replicas"}]}`)
	requireHeld(t, outcome, said)
	require.Greater(t, outcome.Events[0].AckPauseMS, 700.0, said)
}

func TestEveryKindOfSubscriberUnderEveryFeedEvent(t *testing.T) {
	t.Parallel()
	var cohorts []string
	for _, protocol := range []string{"framed", "grpc"} {
		for _, kind := range []string{
			`"per_connection": 3`, `"named": true`, `"contents": true, "from_s": 2`, `"from_s": 3, "rewind_s": 2, "to_s": 4, "per_connection": 2`,
			`"named": true, "contents": true, "from_s": 3, "rewind_s": 1, "read_per_s": 20`,
		} {
			cohorts = append(cohorts, `{"count": 3, "width": 300, "protocol": "`+protocol+`", `+kind+`}`)
		}
	}
	workload := strings.Replace(small, `"subscribers": [`, `"subscribers": [`+strings.Join(cohorts, ",")+`,`, 1)
	outcome, said := simRun(t.Context(), t, workload+`"duration_s": 7, "events": [
		{"at_s": 0.5, "do": "isolate", "target": "capturer", "fraction": 0.5, "for_s": 1},
		{"at_s": 1.5, "do": "slow", "target": "history", "bytes_per_s": 20000, "span": [0, 0.5], "for_s": 3},
		{"at_s": 2, "do": "pause", "target": "history", "fraction": 0.3, "for_s": 0.5},
		{"at_s": 3.5, "do": "kill", "target": "subscribers", "fraction": 0.7, "for_s": 0.3},
		{"at_s": 4.5, "do": "kill", "target": "capturer", "span": [0.5, 1], "for_s": 0.5},
		{"at_s": 5.5, "do": "kill", "target": "stores", "span": [0, 0.002], "for_s": 0.5},
		{"at_s": 6, "do": "pause", "target": "capturer"}
	]}`, "--secure")
	requireRight(t, outcome, said)
	require.NotZero(t, outcome.Checked[measure.CheckedContents], said)
	require.NotZero(t, outcome.Feed.HistoryMiB, said)
}

func TestPreviousValuesUnderSplitsMovesAndKills(t *testing.T) {
	t.Parallel()
	workload := strings.Replace(small, `"subscribers": [`, `"subscribers": [{"previous": true}, {"previous": true, "protocol": "grpc"},
		{"previous": true, "named": true, "contents": true, "from_s": 3, "rewind_s": 2},`, 1)
	workload = strings.Replace(workload, `"load": [`, `"load": [{"kind": "write", "per_s": 300, "pick": "zipf", "delete_fraction": 0.2},`, 1)
	outcome, said := simRun(t.Context(), t, workload+`"duration_s": 7, "events": [
		{"at_s": 1, "do": "kill", "target": "stores", "fraction": 0.3, "for_s": 1},
		{"at_s": 2.5, "do": "kill", "target": "feed_server", "for_s": 0.5},
		{"at_s": 4, "do": "kill", "target": "store_host", "for_s": 0.5},
		{"at_s": 5.5, "do": "kill", "target": "subscribers", "fraction": 1, "for_s": 0.3}
	]}`)
	requireRight(t, outcome, said)
	require.NotZero(t, outcome.Checked[measure.CheckedPrevious], said)
}

// Feed servers know of the retention point some 4 s late. It has long passed both late starts, but for the name's checkpoint.
func TestStoresReallyDiscardHistory(t *testing.T) {
	t.Parallel()
	outcome, said := simRun(t.Context(), t, `{"duration_s": 15, "cluster": {"replicas": 1, "stores": 2, "regions": 10, "retention_s": 1},
		"load": [{"kind": "write", "per_s": 100}],
		"subscribers": [{"from_s": 13, "rewind_s": 12, "may_expire": true}, {"from_s": 13, "rewind_s": 9, "named": true}, {}]}`)
	requireHeld(t, outcome, said)
	require.EqualValues(t, 1, outcome.Feed.Expired, said)
}

func TestWorkThatAHostWasTooSlowToBeginVoidsTheRun(t *testing.T) {
	t.Parallel()
	outcome, said := simRun(t.Context(), t, `{"duration_s": 0.5, "cluster": {"replicas": 1, "stores": 1, "regions": 100},
		"load": [{"kind": "write", "per_s": 1e6}]}`)
	require.Greater(t, outcome.Load[0].OfferedPerS, 7e5, said)
	require.Contains(t, said, "writes of load[0] were done")
}

func TestCrowdedWatchesAndRouteCachesEndWithThePresentMap(t *testing.T) {
	t.Parallel()
	outcome, said := simRun(t.Context(), t, `{"duration_s": 4, "cluster": {"replicas": 1, "stores": 6, "store_hosts": 2, "regions": 8000},
		"heartbeats": {"interval_s": 1, "tick_ms": 50}, "watches": {"count": 40, "route_caches": 4},
		"load": [{"kind": "split", "per_s": 20, "batch": 100}, {"kind": "merge", "per_s": 100}, {"kind": "move", "per_s": 300}]}`)
	requireHeld(t, outcome, said)
	require.NotZero(t, outcome.Checked[measure.CheckedReplacedRoutes], said)
}

func TestOverlappingEventsLeaveTheChecksPossible(t *testing.T) {
	t.Parallel()
	for name, events := range map[string]string{
		"a quiesce under a frozen host": `{"at_s": 1, "do": "pause", "target": "store_host", "for_s": 1.5}, {"at_s": 1.2, "do": "quiesce", "for_s": 0.1}`,
		"a restart that needs a replica that is gone for good": `{"at_s": 1, "do": "kill", "target": "follower"},
			{"at_s": 2, "do": "kill", "target": "leader", "for_s": 0.1}`,
		"such a restart as the load ends": `{"at_s": 1, "do": "kill", "target": "follower"},
			{"at_s": 2.9999, "do": "kill", "target": "leader", "for_s": 0.1}`,
		"a quiesce that ends during another's checks": `{"at_s": 1, "do": "quiesce", "for_s": 1}, {"at_s": 1.96, "do": "quiesce", "for_s": 0.5}`,
		"two events that stop every store": `{"at_s": 1, "do": "kill", "target": "stores", "fraction": 0.8, "takeover_ms": 2000},
			{"at_s": 1, "do": "kill", "target": "stores", "fraction": 0.8, "takeover_ms": 2000}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outcome, said := simRun(t.Context(), t, small+`"duration_s": 3, "limits": {"drain_s": 30}, "events": [`+events+`]}`)
			requireRight(t, outcome, said)
		})
	}
}

// freeAddress returns an address to listen at. A connection stays open on its port, which allows
// that, but keeps the system from giving the port to anyone else meanwhile.
func freeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { dialled.Close() })
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { accepted.Close() })
	return listener.Addr().String()
}

// startFleet starts a worker for each role, and returns the coordinator's address and ways to end them.
func startFleet(t *testing.T, roles ...string) (coordinator string, stops []context.CancelFunc) {
	coordinator = freeAddress(t)
	scratch := t.TempDir()
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	for _, role := range roles {
		ctx, stop := context.WithCancel(t.Context())
		args := []string{"sim", "worker", "--coordinator", coordinator, "--role", role, "--listen", freeAddress(t), "--scratch", scratch}
		workers.Go(func() { cli.Run(ctx, args, t.Output(), t.Output()) })
		stops = append(stops, stop)
	}
	return coordinator, stops
}

func TestAFleetRunsEventsOnItsOwnMachines(t *testing.T) {
	t.Parallel()
	coordinator, _ := startFleet(t, "meta", "meta", "meta", "feed", "feed", "store_host", "store_host", "load", "load", "load")
	outcome, said := simRun(t.Context(), t, small+`"duration_s": 4, "events": [
		{"at_s": 1, "do": "isolate", "target": "leader", "for_s": 1},
		{"at_s": 2, "do": "kill", "target": "store_host", "for_s": 0.1}
	]}`, "--fleet", coordinator, "--load-workers", "3")
	requireRight(t, outcome, said)
	require.Len(t, outcome.Processes, 11)
}

func TestAFleetRunsThroughGateways(t *testing.T) {
	t.Parallel()
	coordinator, _ := startFleet(t, "meta", "meta", "meta", "gateway", "gateway", "feed", "feed", "store_host", "store_host", "load")
	outcome, said := simRun(t.Context(), t, small+`"duration_s": 4, "events": [
		{"at_s": 1, "do": "isolate", "target": "leader", "for_s": 1},
		{"at_s": 2.5, "do": "kill", "target": "leader", "for_s": 0.1}
	]}`, "--fleet", coordinator, "--load-workers", "1", "--gateways", "2")
	requireRight(t, outcome, said)
	require.Len(t, outcome.Processes, 11)
}

func TestAMissingWorkerIsNamed(t *testing.T) {
	t.Parallel()
	coordinator, _ := startFleet(t, "load")
	outcome, said := simRun(t.Context(), t, `{"cluster": {"store_hosts": 2}}`, "--fleet", coordinator, "--fleet-wait", "1s")
	require.True(t, outcome.Void)
	require.Contains(t, said, "missing: 3 meta, 2 store_host")
}

func TestALostHostIsNamedAndVoidsTheRun(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 1)
	coordinator, stops := startFleet(t, "store_host", "store_host", "load")
	// The first split shows that the load has begun.
	go func() {
		_ = cluster.Client().WatchMap(t.Context(), client.MapWatch{}, func(update client.MapUpdate) error {
			for _, r := range update.Regions {
				if r.Epoch.Version > 1 {
					stops[0]()
				}
			}
			return nil
		})
	}()
	outcome, said := simRun(t.Context(), t, `{"duration_s": 3, "cluster": {"stores": 2, "regions": 100}, "heartbeats": {"interval_s": 1},
		"delivery": {"late_fraction": 0.5, "late_ms": 1000},
		"load": [{"kind": "split", "per_s": 20, "from_s": 0.5}, {"kind": "move", "per_s": 200}, {"kind": "lookup", "per_s": 1000}]}`,
		"--fleet", coordinator, "--endpoints", cluster.Endpoints[0])
	require.True(t, outcome.Void, said)
	for _, limit := range outcome.Limits {
		if limit.Name == string(measure.WrongAnswers) || limit.Name == string(measure.StaleEpochLookups) {
			require.Zero(t, limit.Measured, said)
			require.False(t, limit.Held, said)
		}
	}
	require.Len(t, outcome.LostHosts, 1, said)
	require.Contains(t, outcome.LostHosts[0], "store_host")
	require.NotZero(t, outcome.Heartbeat.AnsweredPerS, said)
}

func TestARunningClusterCanBeUsedAgainUnlessItHasRealStores(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 1)
	flags := []string{"--endpoints", strings.Join(cluster.Endpoints, ","), "--duration", "6"}
	for _, seed := range []string{"1", "2"} {
		outcome, said := simRun(t.Context(), t, small+`"name": "again"}`, append(flags, "--seed", seed)...)
		requireRight(t, outcome, said)
	}
	require.NoError(t, cluster.Client().RegisterStore(t.Context(), client.Store{ID: 99, Address: "127.0.0.1:1"}))
	_, said := simRun(t.Context(), t, `{}`, flags...)
	require.Contains(t, said, "store 99")
	_, said = simRun(t.Context(), t, `{"events": [{"do": "kill", "target": "leader"}]}`, flags...)
	require.Contains(t, said, "events[0]")
}

func TestTheChecksKnowOfAnOrderFromBeforeTheLoad(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 1)
	c := cluster.Client()
	var ordering sync.WaitGroup
	t.Cleanup(ordering.Wait)
	ordering.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			if span, _ := c.Locate(t.Context(), nil); len(span.Peers) > 0 {
				if _, err := c.AddOrder(t.Context(), client.Order{Region: span.Region, Steps: []client.Step{{Kind: client.Split}}}); err == nil {
					return
				}
			}
		}
	})
	outcome, said := simRun(t.Context(), t, `{"duration_s": 1, "cluster": {"stores": 3, "store_hosts": 1, "feed_servers": 2, "regions": 3},
		"load": [{"kind": "lookup", "per_s": 100}], "subscribers": [{"count": 1}]}`, "--endpoints", cluster.Endpoints[0])
	requireHeld(t, outcome, said)
}

func TestARunTakesNoClusterFromTheEnvironmentOrAConfigFile(t *testing.T) {
	cluster := replicatest.Start(t, 1)
	config := filepath.Join(t.TempDir(), "quarry.toml")
	require.NoError(t, os.WriteFile(config, []byte(`endpoints = ["`+cluster.Endpoints[0]+`"]`), 0o600))
	const tiny = `{"duration_s": 0.5, "cluster": {"replicas": 1, "stores": 1, "regions": 10}}`
	_, fromFile := simRun(t.Context(), t, tiny, "--config", config)
	t.Setenv("QUARRY_ENDPOINTS", cluster.Endpoints[0])
	_, fromEnvironment := simRun(t.Context(), t, tiny)
	stores, err := cluster.Client().Stores(t.Context())
	require.NoError(t, err)
	require.Empty(t, stores)
	require.Contains(t, fromFile, "Starting 1 replicas")
	require.Contains(t, fromEnvironment, "Starting 1 replicas")
}

func TestAReportReplacesNoOtherKindOfFile(t *testing.T) {
	t.Parallel()
	const workload = `{"duration_s": 0.1, "cluster": {"replicas": 1, "stores": 1, "regions": 10}}`
	file := filepath.Join(t.TempDir(), "workload.json")
	require.NoError(t, os.WriteFile(file, []byte(workload), 0o600))
	require.NotZero(t, cli.Run(t.Context(), []string{"sim", "run", file, "--report", file}, t.Output(), t.Output()))
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	require.JSONEq(t, workload, string(text))
}

func TestAMinorityAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	outcome, said := simRun(t.Context(), t, `{"duration_s": 4, "cluster": {"stores": 20, "regions": 200}, "heartbeats": {"interval_s": 1},
		"events": [{"at_s": 0.5, "do": "isolate", "target": "replicas", "for_s": 3}]}`)
	minority := slices.IndexFunc(outcome.Limits, func(l report.Limit) bool { return l.Name == string(measure.MinorityAcks) })
	require.GreaterOrEqual(t, minority, 0, said)
	require.True(t, outcome.Limits[minority].Held, said)
}
