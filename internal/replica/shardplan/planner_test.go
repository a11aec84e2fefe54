package shardplan_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/shard"
	"quarry.example/quarry/server/internal/replica/shardplan"
)

// cluster plays feed servers that report once a second on the writes that draw gives.
type cluster struct {
	*testing.T
	planner   shardplan.Planner
	directory *quarryv1.ListFeedServersResponse
	rate      float64
	draw      func() uint64
	regions   []region.Part
	progress  *quarryv1.CaptureProgress
	// shares is each holder's part of the last second's writes.
	shares []float64
}

func newCluster(t *testing.T, servers int, draw func() uint64) *cluster {
	c := &cluster{T: t, directory: &quarryv1.ListFeedServersResponse{Shards: new(quarryv1.FeedShards)}, rate: 1e6, draw: draw}
	for i := range servers {
		c.directory.Servers = append(c.directory.Servers, &quarryv1.FeedServer{Address: fmt.Sprint(i), Leased: true, CaughtUp: true})
	}
	return c
}

func (c *cluster) plan() []*quarryv1.FeedShard { return c.planner.Plan(c.directory, nil).GetShards() }

// run returns how often the shards changed.
func (c *cluster) run(seconds int) (changes int) {
	for range seconds {
		keys := make([][]byte, 4096)
		for i := range keys {
			keys[i] = binary.BigEndian.AppendUint64(nil, c.draw())
		}
		slices.SortFunc(keys, bytes.Compare)
		c.shares = nil
		for _, held := range c.directory.GetShards().GetShards() {
			own := slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool { return !wire.RangeFromProto(held.GetRange()).Contains(key) })
			c.shares = append(c.shares, float64(len(own))/float64(len(keys)))
			load := &quarryv1.KeyLoad{Total: c.rate * c.shares[len(c.shares)-1]}
			for i := range min(len(own), shard.MaxQuantiles) {
				load.Quantiles = append(load.Quantiles, own[i*len(own)/min(len(own), shard.MaxQuantiles)])
			}
			report, err := shardplan.ReadReport(&quarryv1.RenewFeedLeaseRequest{Generation: c.directory.GetShards().GetGeneration(), Writes: load, Progress: c.progress})
			require.NoError(c, err)
			c.planner.Note(held.GetServer(), report)
		}
		if plan := c.planner.Plan(c.directory, c.regions); plan != nil {
			plan.Generation++
			c.directory.Shards = plan
			changes++
		}
	}
	return changes
}

func TestShardsFollowLoadAndThenStay(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for name, draw := range map[string]func() uint64{
		"even":       rng.Uint64,
		"one prefix": func() uint64 { return 7<<56 | rng.Uint64N(1<<20) },
		"skewed":     func() uint64 { return uint64(math.Pow(rng.Float64(), 8) * (1 << 62)) },
	} {
		for _, servers := range []int{2, 3, 8} {
			t.Run(fmt.Sprint(name, servers), func(t *testing.T) {
				c := newCluster(t, servers, draw)
				require.LessOrEqual(t, c.run(15), 4)
				require.Len(t, c.shares, servers)
				require.Less(t, slices.Max(c.shares), 1.25/float64(servers))
				require.LessOrEqual(t, c.run(100), 1)
			})
		}
	}
}

func TestAMildImbalanceIsMendedInStepsAndOnlyOnceHoldersHaveCaughtUp(t *testing.T) {
	rng := rand.New(rand.NewPCG(9, 10))
	c := newCluster(t, 4, rng.Uint64)
	c.run(20)
	c.draw = func() uint64 { return rng.Uint64() >> []int{0, 0, 0, 2}[rng.IntN(4)] }
	c.directory.Servers[1].CaughtUp = false
	require.Zero(t, c.run(10))
	c.directory.Servers[1].CaughtUp = true
	require.GreaterOrEqual(t, c.run(20), 2)
	require.Less(t, slices.Max(c.shares), 0.31)
}

func TestShardsFollowRegionsThatTheMapHasYetToBeToldOf(t *testing.T) {
	t.Parallel()
	const regions, reported = 20_000_000, 5_000_000
	key := func(i uint64) []byte { return binary.BigEndian.AppendUint64([]byte("table/"), i) }
	var parts []region.Part
	for i := range uint64(64) {
		parts = append(parts, region.Part{Range: region.Range{Start: key(i * reported / 64)}, Regions: reported / 64})
	}
	c, largest := newCluster(t, 8, nil), 0
	for range 20 {
		largest = 0
		for _, held := range c.directory.GetShards().GetShards() {
			before := func(border []byte) int {
				return sort.Search(regions, func(i int) bool { return bytes.Compare(key(uint64(i)), border) >= 0 })
			}
			first, end := before(held.GetRange().GetStart()), regions
			if border := held.GetRange().GetEnd(); len(border) > 0 {
				end = before(border)
			}
			load := &quarryv1.KeyLoad{Total: float64(end - first)}
			for i := range shard.MaxQuantiles {
				load.Quantiles = append(load.Quantiles, key(uint64(first+i*(end-first)/shard.MaxQuantiles)))
			}
			report, err := shardplan.ReadReport(&quarryv1.RenewFeedLeaseRequest{Generation: c.directory.GetShards().GetGeneration(), Stretches: load})
			require.NoError(t, err)
			c.planner.Note(held.GetServer(), report)
			largest = max(largest, end-first)
		}
		if plan := c.planner.Plan(c.directory, parts); plan != nil {
			plan.Generation++
			c.directory.Shards = plan
		}
	}
	require.InEpsilon(t, regions/8, largest, 0.25)
}

func TestAHotKeyLeavesNoServerIdle(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	c := newCluster(t, 5, func() uint64 { return []uint64{1 << 63, rng.Uint64()}[rng.IntN(2)] })
	c.run(20)
	require.Len(t, c.shares, 5)
	require.Less(t, slices.Max(c.shares), 0.62)
	require.Zero(t, c.run(100))
}

func TestInsertsInKeyOrderMoveNothing(t *testing.T) {
	var next uint64
	c := newCluster(t, 4, func() uint64 { next++; return next })
	c.run(10)
	require.Zero(t, c.run(100))
}

func TestLightLoadMovesNothing(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 6))
	c := newCluster(t, 4, rng.Uint64)
	c.rate = 150
	c.run(10)
	c.draw = func() uint64 { return rng.Uint64() >> 8 }
	require.Zero(t, c.run(20))
	c.rate = 4000
	require.NotZero(t, c.run(5))
}

func TestManyRegionsMoveOnlyForManyWrites(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 6))
	c := newCluster(t, 8, func() uint64 { return rng.Uint64() >> 2 })
	for i := range uint64(64) {
		c.regions = append(c.regions, region.Part{Range: region.Range{Start: binary.BigEndian.AppendUint64(nil, i<<58)}, Regions: 2_000_000 / 64})
	}
	c.rate = 5000
	require.Equal(t, 1, c.run(20))
	c.rate = 1e6
	c.run(20)
	require.Less(t, slices.Max(c.shares), 0.2)
}

func TestShardsCutFromPartOfAMapAreCutAgainBeforeTheirHoldersCatchUp(t *testing.T) {
	c := newCluster(t, 8, rand.New(rand.NewPCG(5, 6)).Uint64)
	c.rate, c.directory.Servers[7].CaughtUp = 0, false
	for i := range uint64(64) {
		c.regions = append(c.regions, region.Part{Range: region.Range{Start: binary.BigEndian.AppendUint64(nil, i<<58)}, Regions: 2_000_000 / 64})
		if i%16 == 15 {
			c.run(1)
		}
	}
	c.run(5)
	require.Less(t, slices.Max(c.shares), 0.15)
	require.Zero(t, c.run(20))
}

func TestALapsedShardIsHandedOverAtOnce(t *testing.T) {
	c := newCluster(t, 4, rand.New(rand.NewPCG(7, 8)).Uint64)
	c.run(10)
	c.directory.Servers[2].Leased = false
	require.Equal(t, 1, c.run(1))
	c.run(1)
	require.Len(t, c.shares, 3)
	require.Less(t, slices.Max(c.shares), 0.4)
	c.directory.Servers[2].Leased = true
	require.Equal(t, 1, c.run(5))
	require.Len(t, c.shares, 4)
}

func TestAServerThatRestartsMovesNoBoundary(t *testing.T) {
	for away := range 4 {
		c := newCluster(t, 4, rand.New(rand.NewPCG(7, 8)).Uint64)
		c.rate = 200_000
		c.run(10)
		before := c.directory.GetShards().GetShards()
		c.directory.Servers[away].Leased = false
		require.Equal(t, 1, c.run(60))
		require.Len(t, c.shares, 3)
		c.directory.Servers[away].Leased = true
		require.Equal(t, 1, c.run(5))
		require.Equal(t, fmt.Sprint(before), fmt.Sprint(c.directory.GetShards().GetShards()))

		c.directory.Servers[away].Leased = false
		c.run(140)
		require.Less(t, slices.Max(c.shares), 0.4, "one that stays away is not waited for")
	}
}

func TestTheMapPlacesShardsBeforeAnyWrite(t *testing.T) {
	c := newCluster(t, 2, nil)
	parts := []region.Part{{Regions: 5}, {Range: region.Range{Start: []byte("m")}, Regions: 5}}
	plan := c.planner.Plan(c.directory, parts)
	require.Len(t, plan.GetShards(), 2)
	require.Equal(t, 1, bytes.Compare(plan.GetShards()[1].GetRange().GetStart(), nil))
	require.True(t, wire.RangeFromProto(plan.GetShards()[1].GetRange()).Contains([]byte("m")))
	require.Len(t, newCluster(t, 100, nil).plan(), shard.MaxShards, "with no map either")
}

func TestImpossibleLoadsAreRefused(t *testing.T) {
	for _, load := range []*quarryv1.KeyLoad{{Total: -1}, {Total: math.NaN()}, {Total: math.Inf(1)}, {Quantiles: make([][]byte, shard.MaxQuantiles+1)}} {
		_, err := shardplan.ReadReport(&quarryv1.RenewFeedLeaseRequest{Subscriptions: load})
		require.Error(t, err)
	}
}

// Each relay here sees the same writes, of which three quarters are to the first shard.
func TestRelaysReportsAreAddedUpOnlyOnceAllAreOfThatKind(t *testing.T) {
	c := newCluster(t, 2, rand.New(rand.NewPCG(1, 2)).Uint64)
	c.run(10)
	load := &quarryv1.KeyLoad{Total: 4e5, Quantiles: [][]byte{{10}, {20}, {30}, {200}}}
	moves := func(relayed ...bool) (moved bool) {
		for range 10 {
			for i, held := range c.directory.GetShards().GetShards() {
				report, err := shardplan.ReadReport(&quarryv1.RenewFeedLeaseRequest{Generation: c.directory.GetShards().GetGeneration(), Writes: load, WritesRelayed: relayed[i]})
				require.NoError(t, err)
				c.planner.Note(held.GetServer(), report)
			}
			moved = moved || c.plan() != nil
		}
		return moved
	}
	require.False(t, moves(true, false))
	require.True(t, moves(true, true))
	require.InDelta(t, 6e5, c.planner.Written(c.directory.GetShards().GetShards()[0].GetServer()), 1)
}

func TestNewcomersWaitWhileALargeMapIsAttached(t *testing.T) {
	c := newCluster(t, 7, rand.New(rand.NewPCG(1, 2)).Uint64)
	all := c.directory.GetServers()
	c.rate, c.directory.Regions, c.directory.Servers, all[0].CaughtUp = 0, 20_000_000, all[:1], false
	require.Equal(t, 1, c.run(5))
	c.directory.Servers = all[:4]
	require.Equal(t, 1, c.run(5), "these at least halve the work")
	c.directory.Servers = all
	require.Zero(t, c.run(20))
	all[0].CaughtUp = true
	require.Equal(t, 1, c.run(5))
	require.Len(t, c.shares, len(all))
}

func TestNoShardsThatFitAreCutWhileTheMapIsLoaded(t *testing.T) {
	c := newCluster(t, 8, rand.New(rand.NewPCG(5, 6)).Uint64)
	c.rate = 0
	c.run(1)
	for i := range uint64(40) {
		c.regions = append(c.regions, region.Part{Range: region.Range{Start: binary.BigEndian.AppendUint64(nil, i<<40)}, Regions: 60_000})
		c.directory.Regions += 60_000
		require.Zero(t, c.run(1))
	}
	require.Equal(t, 1, c.run(20))
}

func TestASurgeMovesNoShardWhileItsBacklogLasts(t *testing.T) {
	rng := rand.New(rand.NewPCG(11, 12))
	hot := func() uint64 { return rng.Uint64() >> 8 }
	c := newCluster(t, 4, rng.Uint64)
	c.run(30)
	c.draw, c.rate = hot, 5*c.rate
	require.Zero(t, c.run(5))
	c.progress = &quarryv1.CaptureProgress{Lagging: []*quarryv1.LaggingRange{{}}}
	require.Zero(t, c.run(15))
	require.NotZero(t, c.run(15), "a shard that stays hot is relieved")
}
