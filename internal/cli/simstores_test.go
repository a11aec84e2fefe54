package cli

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/storehost"
	"quarry.example/quarry/server/internal/sim/workload"
	"quarry.example/quarry/server/internal/transport/port"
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

func TestRebalanceEvensOutAndDrains(t *testing.T) {
	c, quarry := unevenStores(t)
	reaches := func(good func(total region.StoreTotal, mean float64) bool) func() bool {
		return func() bool {
			size, sizeErr := c.Size(t.Context(), region.Range{})
			totals, _, err := c.StoreTotals(t.Context())
			for _, total := range totals {
				if !good(total, float64(size.Bytes)/6) {
					return false
				}
			}
			return err == nil && sizeErr == nil
		}
	}
	even := reaches(func(total region.StoreTotal, mean float64) bool {
		return float64(total.LeaderBytes) >= 0.95*mean && float64(total.LeaderBytes) <= 1.05*mean
	})

	code, stdout, stderr := quarry("rebalance")
	require.Zero(t, code, stderr)
	require.Contains(t, stdout, "Nothing has been moved")
	require.False(t, even())

	code, _, stderr = quarry("rebalance", "--apply", "--rate", "5000")
	require.Zero(t, code, stderr)
	require.Contains(t, stderr, "100%")
	require.Eventually(t, even, time.Minute, time.Millisecond)

	code, _, stderr = quarry("rebalance", "--drain", "2,3", "--apply", "--rate", "5000")
	require.Zero(t, code, stderr)
	require.Eventually(t, reaches(func(total region.StoreTotal, _ float64) bool {
		return (total.Store == 2 || total.Store == 3) == (total.LeaderRegions == 0)
	}), time.Minute, time.Millisecond)

	for cause, args := range map[string][]string{
		"store 7 is not registered": {"--drain", "7"},
		"no store is left":          {"--drain", "1,2,3,4,5,6"},
		"--rate must be above 0":    {"--rate", "0"},
	} {
		code, _, stderr = quarry(append([]string{"rebalance"}, args...)...)
		require.NotZero(t, code)
		require.Contains(t, stderr, cause)
	}
}
