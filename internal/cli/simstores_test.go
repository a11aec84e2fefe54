package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
	"quarry.example/quarry/server/internal/serving/port"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/storehost"
	"quarry.example/quarry/server/internal/sim/workload"
)

// unevenStores starts six quiet stores on two hosts, and returns a way to run commands on them.
func unevenStores(t *testing.T) (c *client.Client, quarry func(args ...string) (code int, stdout, stderr string)) {
	w, err := workload.Parse([]byte(`{"cluster": {"stores": 6, "store_hosts": 2, "regions": 600, "store_skew": 1, "region_bytes": {"min": 10, "max": 90}}}`))
	require.NoError(t, err)
	cluster := replicatest.Start(t, 1)
	c = cluster.Client()
	var hosts []*storehost.Host
	for i := range w.Cluster.StoreHosts {
		listener, err := port.Listen("127.0.0.1:0", nil)
		require.NoError(t, err)
		h, err := storehost.Open(t.Context(), storehost.Config{
			Dir: t.TempDir(), Port: listener, Client: c, Workload: w, Keys: keyspace.New(w, 1), Index: i, Feeds: true,
			Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, h.Close()) })
		hosts = append(hosts, h)
	}
	for _, h := range hosts {
		require.NoError(t, h.ReportAll(t.Context()))
	}
	require.Eventually(t, func() bool {
		stores, err := c.Stores(t.Context())
		return err == nil && !slices.ContainsFunc(stores, func(s client.Store) bool { return !s.TakesOrders })
	}, time.Minute, 10*time.Millisecond)
	return c, func(args ...string) (int, string, string) {
		var stdout, stderr bytes.Buffer
		code := Run(t.Context(), append(args, "--endpoints", cluster.Endpoints[0]), &stdout, &stderr)
		return code, stdout.String(), stderr.String()
	}
}

func TestPutAndDeleteCommitInOrder(t *testing.T) {
	_, quarry := unevenStores(t)
	var last region.Timestamp
	for _, args := range [][]string{{"put", "k", "v"}, {"put", "", "0xFF00"}, {"delete", "k"}} {
		code, stdout, stderr := quarry(append(args, "--json")...)
		require.Zero(t, code, stderr)
		var result struct {
			Timestamp region.Timestamp `json:"timestamp,string"`
		}
		require.NoError(t, json.Unmarshal([]byte(stdout), &result))
		require.Greater(t, result.Timestamp, last)
		last = result.Timestamp
	}
	code, _, stderr := quarry("put", "k", strings.Repeat("v", 1<<20+1))
	require.Equal(t, exitFailure, code)
	require.Contains(t, stderr, "past the limit")
}

func TestPutRefusesARealStoreWithoutCallingIt(t *testing.T) {
	cluster := replicatest.Start(t, 1)
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	c := cluster.Client()
	require.NoError(t, c.RegisterStore(t.Context(), client.Store{ID: 1, Address: silent.Addr().String()}))
	reporter := c.NewReporter(client.ReporterConfig{})
	defer reporter.Close()
	whole := region.Region{ID: 1, Epoch: region.Epoch{Version: 1, ConfVer: 1}, Leader: 1, Peers: []uint64{1}}
	require.NoError(t, reporter.Announce([]region.Report{{Region: whole, Counter: 1}}, 0))
	for _, args := range [][]string{{"put", "k", "v"}, {"delete", "k"}} {
		var stdout, stderr bytes.Buffer
		require.Equal(t, exitFailure, Run(t.Context(), append(args, "--timeout=1m", "--endpoints", cluster.Endpoints[0]), &stdout, &stderr))
		require.Contains(t, stderr.String(), "store 1: ")
		require.Contains(t, stderr.String(), "it is not a simulated store")
	}
}

func TestRebalanceEvensOutAndDrains(t *testing.T) {
	c, quarry := unevenStores(t)
	succeeds := func(args ...string) string {
		code, stdout, stderr := quarry(args...)
		require.Zero(t, code, stderr)
		return stdout
	}
	all := func(good func(total region.StoreTotal, mean float64) bool) bool {
		size, sizeErr := c.Size(t.Context(), region.Range{})
		totals, _, err := c.StoreTotals(t.Context())
		require.NoError(t, errors.Join(sizeErr, err))
		return !slices.ContainsFunc(totals, func(total region.StoreTotal) bool { return !good(total, float64(size.Bytes)/6) })
	}
	even := func(total region.StoreTotal, mean float64) bool {
		return math.Abs(float64(total.LeaderBytes)/mean-1) <= 0.05 && math.Abs(float64(total.PeerBytes)/mean/3-1) <= 0.05
	}
	apply := []string{"rebalance", "--apply", "--rate", "5000", "--merge-below", "0"}

	require.Contains(t, succeeds("rebalance"), "Nothing has been moved")
	require.False(t, all(even))
	code, _, stderr := quarry(apply...)
	require.Zero(t, code, stderr)
	require.Contains(t, stderr, "100%")
	require.True(t, all(even))
	require.Contains(t, succeeds(apply...), "There is nothing to move")

	succeeds("store", "drain", "2")
	succeeds(append(apply, "--drain", "2,3")...)
	require.True(t, all(func(total region.StoreTotal, _ float64) bool {
		return (total.Store == 2 || total.Store == 3) == (total.PeerRegions == 0)
	}))
	succeeds("store", "remove", "2")
	succeeds("store", "label", "3", "zone=a", "rack=b,disk=c")
	require.Regexp(t, `(?s)\n1 .*\n3 .*disk=c .*rack=b .*zone=a`, succeeds("stores"))
	require.NotContains(t, succeeds("stores"), "\n2 ")
	succeeds("store", "drain", "3")
	succeeds("store", "drain", "4")

	for cause, line := range map[string]string{
		"store 7 is not registered": "rebalance --drain 7",
		"no store is left":          "rebalance --drain 1,3,4,5,6",
		"a drain is held up":        "rebalance --apply --drain 5",
		"--rate must be above 0":    "rebalance --rate 0",
		"is not a size":             "rebalance --split-above large",
		"it needs another store":    "store drain 5",
		"is not down, and holds":    "store remove 4",
		"has been removed":          "store drain 2",
		"is not NAME=VALUE":         "store label 1 zone",
	} {
		code, _, stderr = quarry(strings.Fields(line)...)
		require.NotZero(t, code)
		require.Contains(t, stderr, cause)
	}
}

func TestOrdersByHand(t *testing.T) {
	c, quarry := unevenStores(t)
	order := func(key string, verb string, args ...any) region.Span {
		span, err := c.Locate(t.Context(), []byte(key))
		require.NoError(t, err)
		code, stdout, stderr := quarry(strings.Fields(fmt.Sprintln(append([]any{"order", verb, span.ID, "--timeout=1m"}, args...)...))...)
		require.Zero(t, code, stderr)
		require.Contains(t, stdout, "is done")
		span, err = c.Locate(t.Context(), []byte(key))
		require.NoError(t, err)
		return span
	}
	outsider := func(r region.Span) uint64 {
		return slices.DeleteFunc([]uint64{1, 2, 3, 4, 5, 6}, func(id uint64) bool { return slices.Contains(r.Peers, id) })[0]
	}
	middle := order("key2", "split", "key3", "key2")
	require.Equal(t, region.Range{Start: []byte("key2"), End: []byte("key3")}, middle.Range)
	to := outsider(middle)
	moved := order("key2", "move", middle.Leader, to)
	require.Equal(t, to, moved.Leader)
	require.NotContains(t, moved.Peers, middle.Leader)
	require.Len(t, order("key2", "add-peer", outsider(moved)).Peers, 4)
	require.Equal(t, outsider(moved), order("key2", "transfer", outsider(moved)).Leader)
	require.Len(t, order("key2", "remove-peer", to).Peers, 3)
	right, err := c.Locate(t.Context(), []byte("key3"))
	require.NoError(t, err)
	require.Equal(t, right.Range.End, order("key2", "merge", right.ID).Range.End)

	_, stdout, _ := quarry("order", "list", "--ended")
	require.Equal(t, 6, strings.Count(stdout, "done"), stdout)
	_, stdout, _ = quarry("rebalance", "--why", fmt.Sprint(right.ID))
	require.Regexp(t, "stays: nothing is wrong|is in the plan", stdout)
	_, _, stderr := quarry("order", "cancel", "1")
	require.Contains(t, stderr, "no pending order 1")
}
