package placement

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestAReaderFindsAHotKeyAndASlowStoreUnderEachLeader(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Unpinned: true})
	store, reader := c.Holder(security.Store), c.Holder(security.Reader)
	harness.Announce(t, store.Client, harness.RegionOf(1, "", "m", 1, 5), harness.RegionOf(2, "m", "", 1, 5))
	c.RunMetered(store.Client, client.StoreConfig{ID: 1}, func(m *client.Meter) {
		m.Saving()
		for i := range 8 {
			m.Read(1, []byte{'a' + byte(i)}, 0)
			m.Write(2, []byte("the star"), 4096)
		}
	})
	prints := func(want string, args ...string) {
		require.Eventually(t, func() bool {
			_, printed, _ := harness.Run(t, append(args, "--tls="+reader.Dir, "--endpoints="+c.Replicas[0].Addr)...)
			return strings.Contains(printed, want)
		}, harness.Patience, 100*time.Millisecond, want)
	}
	prints("100% is the key 'the star'", "hot", "--limit=1")
	follower := c.Replicas[slices.IndexFunc(c.Replicas, func(p *localcluster.Process) bool { return p != c.AwaitLeader() })]
	c.Quarry("member", "transfer", fmt.Sprint(c.WaitHealthy().IDAt(follower.Addr)))
	prints("split at ", "hot", "--store=1")
	prints(`"slow":true`, "hot", "--stores", "--json")
	prints("are slow: 1.", "status")
	loaded := regexp.MustCompile(`(?s)\nquarry_busiest_store_load [1-9].*\nquarry_mean_store_load [1-9]`)
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(c.Replicas, func(p *localcluster.Process) bool {
			_, metrics := harness.Get(t, reader.TLS, "https://"+p.HTTPAddr+"/metrics")
			return loaded.MatchString(metrics)
		})
	}, harness.Patience, 100*time.Millisecond)
	for _, p := range c.Replicas {
		require.Eventually(t, func() bool {
			_, load := harness.Get(t, reader.TLS, "https://"+p.HTTPAddr+"/v1/load?regions=1")
			_, heat := harness.Get(t, reader.TLS, "https://"+p.HTTPAddr+"/v1/heat?parts=2")
			return strings.Contains(load, "dGhlIHN0YXI=") && strings.Contains(heat, `"loads"`)
		}, harness.Patience, 100*time.Millisecond)
	}
	require.ErrorIs(t, harness.ErrorOf(reader.Heat(t.Context(), &quarryv1.GetHeatRequest{Parts: 129})), client.ErrInvalid)
	require.NoError(t, harness.ErrorOf(reader.Sizes(t.Context(), make([]region.Range, 1))))
}

func TestAHotRegionOfRealNodesIsSplitAndSharedOut(t *testing.T) {
	t.Parallel()
	c := &nodeCluster{binary: t.TempDir() + "/node"}
	harness.Output(t, exec.CommandContext(t.Context(), "go", "build", "-o", c.binary, "../../examples/node"))
	c.Rig = harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	c.addNode("-first")
	c.addNode()
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	for range 4 {
		writers.Go(func() {
			harness.Every(t.Context(), 20*time.Millisecond, func() { c.request(http.MethodPut, rand.IntN(nodeKeys)) })
		})
	}
	// Nothing but load can split or move the region.
	harness.StartProgram(t, append([]string{"quarry"}, c.Aimed("rebalance", "--apply", "--keep-running", "--peers=1", "--tolerance=100", "--hot-above=1")...)...)
	for _, kind := range []client.StepKind{client.Split, client.AddPeer} {
		require.Eventually(t, func() bool {
			ended, _ := c.Client.EndedOrders(t.Context(), 0)
			return slices.ContainsFunc(ended, func(o client.Order) bool {
				return o.Purpose == "cool" && o.Outcome == client.OrderDone && o.Steps[0].Kind == kind
			})
		}, harness.Patience, 100*time.Millisecond, kind)
	}
}

func TestDataAtRiskIsNotHealthy(t *testing.T) {
	t.Parallel()
	// The larger map is counted in the background, in several reads.
	for _, regions := range []int{10, 10_000} {
		c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
		pieces := c.AnnouncePieces(regions, 3, 1)
		var used [4]atomic.Uint64
		for id := uint64(1); id <= 3; id++ {
			capacity := func() (uint64, uint64, error) { return 100, 100 - used[id].Load(), nil }
			c.RunMetered(c.Client, client.StoreConfig{ID: id, Capacity: capacity}, func(*client.Meter) {})
		}
		c.AwaitVerdict("")

		last := pieces[regions-1].Region
		last.Peers, last.Epoch.ConfVer = []uint64{last.Leader}, 2
		require.NoError(t, harness.Holder{Client: c.Client}.Report(last))
		c.AwaitVerdict(fmt.Sprintf("one live copy, or none: 1, such as region %d.", last.ID))
		c.AwaitVerdict("no planner is running")
		last.Peers, last.Epoch.ConfVer = []uint64{1, 2, 3}, 3
		require.NoError(t, harness.Holder{Client: c.Client}.Report(last))
		c.AwaitVerdict("")

		require.NoError(t, c.Client.SaveUnmetRule(t.Context(), placement.Rule{Name: "fast", Require: placement.Selector{"disk": {"ssd"}}}))
		require.Eventually(t, func() bool {
			return strings.Contains(harness.Scrape(t, c.AwaitLeader()), fmt.Sprintf("quarry_regions_at_risk{risk=\"breaking_rules\"} %d\n", regions))
		}, harness.Patience, 100*time.Millisecond)
		used[2].Store(99)
		c.AwaitVerdict("of their disk free: 2.")
	}
}

func TestTheSizesOfManyRangesAreOfOnePosition(t *testing.T) {
	t.Parallel()
	const regions, versions = 10_000, 8
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	var ranges []region.Range
	for _, piece := range c.AnnouncePieces(regions, 3, 1) {
		ranges = append(ranges, piece.Range)
	}
	var resizing sync.WaitGroup
	defer resizing.Wait()
	resizing.Go(func() {
		for version := uint64(2); version <= versions; version++ {
			c.AnnouncePieces(regions, 3, version)
		}
	})
	patient := c.NewClient(c.Endpoints()...)
	for size := (region.Size{}); size.Bytes < versions; {
		sizes, err := patient.Sizes(t.Context(), ranges)
		require.NoError(t, err)
		require.Len(t, sizes, regions)
		require.Len(t, slices.Compact(sizes), 1)
		size = sizes[0]
		require.Equal(t, region.Size{Position: size.Position, Bytes: size.Bytes, InsideBytes: size.Bytes, Keys: 1, Regions: 1}, size)
	}
	require.ErrorContains(t, harness.ErrorOf(c.Client.Sizes(t.Context(), make([]region.Range, region.MaxBatch+1))), "limit of 16384 ranges")
	require.ErrorContains(t, harness.ErrorOf(c.Client.Sizes(t.Context(), []region.Range{{}, {Start: []byte("b"), End: []byte("a")}})), "range 1")

	file := t.TempDir() + "/prefixes"
	require.NoError(t, os.WriteFile(file, []byte("\uFEFFt/001\r\n\r\n0x742f\r\n"), 0o600))
	require.Regexp(t, `^{"bytes":808,.*"inside_bytes":792,.*"prefix":"t/001".*\n{"bytes":80000,.*"prefix":"t/".*\n$`, c.Quarry("size", "--json", "--prefixes", file))
	require.NoError(t, os.WriteFile(file, []byte("a\nb \n"), 0o600))
	harness.Fails(t, "line 2", c.Aimed("size", "--prefixes", file)...)

	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+c.AwaitLeader().HTTPAddr+"/v1/sizes", strings.NewReader(`{"ranges": [{}]}`))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(body), `"80000"`)
}
