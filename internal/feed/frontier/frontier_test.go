package frontier

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
)

// The frontier's answers are checked against a model in package storefeed, where real stores drive
// it. These tests are of its size and cost.

// cluster is a frontier with regions scattered over stores at random.
type cluster struct {
	*Frontier
	tb      testing.TB
	rng     *rand.Rand
	stores  []*Source
	leaders []uint16
	now     region.Timestamp
	event   storewire.Message
}

// boundary is 32 bytes long, of which the first 11 say little.
func (c *cluster) boundary(i int) []byte {
	if i == 0 || i == len(c.leaders) {
		return nil
	}
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 32), "tablespace/"...), uint32(i))[:32]
}

func (c *cluster) regions(from, to int) region.Range {
	return region.Range{Start: c.boundary(from), End: c.boundary(to)}
}

func (c *cluster) apply(s *Source, event storewire.Message) {
	c.event = event
	if err := c.Apply(s, &c.event); err != nil {
		c.tb.Fatal(err)
	}
}

func newCluster(tb testing.TB, stores, regions int) *cluster {
	c := &cluster{Frontier: New(1, func(*region.Change) {}), tb: tb, rng: rand.New(rand.NewPCG(1, 0)), now: 1}
	led := make([][]int, stores)
	for i := range regions {
		leader := c.rng.IntN(stores)
		c.leaders, led[leader] = append(c.leaders, uint16(leader)), append(led[leader], i)
	}
	for store := range stores {
		c.stores = append(c.stores, c.Connect(uint64(store+1), false, func() {}))
		for _, i := range led[store] {
			c.apply(c.stores[store], storewire.Message{Op: storewire.Attached, Keys: c.regions(i, i+1)})
		}
	}
	c.tick()
	for _, s := range c.stores {
		c.apply(s, storewire.Message{Op: storewire.Done})
	}
	return c
}

func (c *cluster) watchMany(count, widest int) {
	for range count {
		from := c.rng.IntN(len(c.leaders) - widest)
		c.Watch(c.regions(from, from+1+c.rng.IntN(widest)))
	}
}

// tick is a whole round: a different timestamp from every store, and then every watch's.
func (c *cluster) tick() {
	c.now += 1000
	for _, s := range c.stores {
		c.apply(s, storewire.Message{Op: storewire.Tick, Timestamp: c.now + region.Timestamp(c.rng.IntN(1000))})
	}
	c.Advance()
}

func (c *cluster) move(i, to int) {
	keys := c.regions(i, i+1)
	c.apply(c.stores[c.leaders[i]], storewire.Message{Op: storewire.Leave, Keys: keys})
	c.apply(c.stores[to], storewire.Message{Op: storewire.Offer, Keys: keys})
	c.stores[to].TakeRequests()
	c.apply(c.stores[to], storewire.Message{Op: storewire.Attached, Keys: keys})
	c.apply(c.stores[to], storewire.Message{Op: storewire.Done})
	c.leaders[i] = uint16(to)
}

// settle ticks until the sweep has been round.
func (c *cluster) settle() {
	for range len(c.leaders)/sweepPieces + 2 {
		c.tick()
	}
}

func TestTickAllocatesNothing(t *testing.T) {
	c := newCluster(t, 60, 20_000)
	c.watchMany(300, 200)
	c.settle()
	require.Zero(t, testing.AllocsPerRun(100, c.tick))
	require.GreaterOrEqual(t, c.Resolved(), c.now)
}

func TestNothingIsLeftOfOldBoundariesSourcesOrWatches(t *testing.T) {
	c := newCluster(t, 20, 5000)
	c.watchMany(100, 500)
	for i := range c.leaders {
		c.move(i, 0)
		if i%10 == 0 {
			c.tick()
		}
	}
	for len(c.watches) > 1 {
		c.Unwatch(c.watches[1])
	}
	c.settle()
	require.Equal(t, 1, c.pieces.Count(region.Range{}))
	require.Len(t, c.cuts, 1)
	require.Len(t, c.zones.free, len(c.zones.all)-1)
	require.Less(t, len(c.sources.all), 40)
}

func TestEachWatchIsTheMinimumOverItsOwnStores(t *testing.T) {
	c := newCluster(t, 200, 10_000)
	watched := map[*Watch][2]int{}
	for range 2000 {
		from := c.rng.IntN(len(c.leaders) - 300)
		to := from + 1 + c.rng.IntN(1+c.rng.IntN(300))
		watched[c.Watch(c.regions(from, to))] = [2]int{from, to}
		c.move(c.rng.IntN(len(c.leaders)), c.rng.IntN(len(c.stores)))
	}
	c.tick()
	for w, regions := range watched {
		want := never
		for _, leader := range c.leaders[regions[0]:regions[1]] {
			want = min(want, c.stores[leader].tick)
		}
		require.Equal(t, want, w.Resolved())
	}
}

// BenchmarkTick times a whole round of 600 stores whose regions are all quiet.
func BenchmarkTick(b *testing.B) {
	for _, regions := range []int{2_000_000, 20_000_000} {
		b.Run(fmt.Sprint("regions=", regions), func(b *testing.B) {
			c := newCluster(b, 600, regions)
			for _, watches := range []int{0, 3000} {
				b.Run(fmt.Sprint("watches=", watches), func(b *testing.B) {
					c.watchMany(watches, 20_000)
					c.tick()
					b.ReportAllocs()
					for b.Loop() {
						c.tick()
					}
				})
			}
		})
	}
}

func BenchmarkEvents(b *testing.B) {
	c := newCluster(b, 600, 2_000_000)
	c.watchMany(3000, 20_000)
	b.Run("commit", func(b *testing.B) {
		for b.Loop() {
			i := c.rng.IntN(len(c.leaders))
			c.apply(c.stores[c.leaders[i]], storewire.Message{Op: storewire.Commit, Change: region.Change{Key: c.boundary(i), Timestamp: never}})
		}
	})
	b.Run("watch", func(b *testing.B) {
		for b.Loop() {
			c.watchMany(1, 20_000)
			c.Unwatch(c.watches[len(c.watches)-1])
		}
	})
	b.Run("20 moves and a tick", func(b *testing.B) {
		for b.Loop() {
			for range 20 {
				c.move(c.rng.IntN(len(c.leaders)), c.rng.IntN(len(c.stores)))
			}
			c.tick()
		}
	})
}

// BenchmarkWalk is what a tick would cost without zones: a visit to each piece of each watch.
func BenchmarkWalk(b *testing.B) {
	c := newCluster(b, 600, 2_000_000)
	c.watchMany(3000, 20_000)
	c.tick()
	for name, watches := range map[string][]*Watch{"watches=0": c.watches[:1], "watches=3000": c.watches} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for _, w := range watches {
					keys, lowest := region.Range{Start: w.from.key}, never
					if w.to != nil {
						keys.End = w.to.key
					}
					for _, p := range c.pieces.Pieces(keys) {
						lowest = min(lowest, c.sources.at(p.source).tick)
					}
					require.Equal(b, c.lowestBetween(w.from.index, c.endOf(w)), lowest)
				}
			}
		})
	}
}
