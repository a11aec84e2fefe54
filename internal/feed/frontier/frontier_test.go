package frontier

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// The frontier's answers are checked against a model in package feedsim, where real stores drive
// it. These tests are of its size and cost.

// cluster is a frontier with regions scattered over stores at random.
type cluster struct {
	*Frontier
	tb      testing.TB
	rng     *rand.Rand
	stores  []*Stream
	leaders []uint16
	// owns is each store's regions at the start.
	owns   [][]region.Range
	now    region.Timestamp
	events []byte
	// proof is that of the last move.
	proof storewire.Proof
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

func (c *cluster) apply(s *Stream, event storewire.Event) {
	at := s.Cursor().Position
	c.events = storewire.AppendEvent(c.events[:0], at, &event)
	if err := s.Apply(&storewire.Batch{Run: s.Cursor().Run, From: at, To: at + uint64(len(c.events)), Events: c.events}); err != nil {
		c.tb.Fatal(err)
	}
}

// answer has a store that owns some ranges, and has no history, answer a scan, unless that is nil.
// The map agrees with it. It reports whether there may be more.
func (c *cluster) answer(s *Stream, scan *Scan, owns []region.Range) bool {
	if scan == nil {
		return !s.settled()
	}
	answer := &storewire.Answer{Cursor: s.Cursor(), Covered: len(scan.Ranges)}
	for i, asked := range scan.Ranges {
		first := sort.Search(len(owns), func(i int) bool { return owns[i].EndsAfter(asked.Keys.Start) })
		for _, keys := range owns[first:] {
			if !keys.Overlaps(asked.Keys) || answer.Covered < len(scan.Ranges) {
				break
			}
			if keys = keymap.Clip(keys, asked.Keys); len(answer.Parts) == scan.MaxParts {
				answer.Covered, answer.Next = i, keys.Start
			} else {
				answer.Parts = append(answer.Parts, storewire.Part{Asked: i, Keys: keys, Proof: c.proof})
			}
		}
	}
	s.Answer(scan, answer)
	return s.ApplyAnswer(scan.lane)
}

// nextScan returns that of the most urgent lane that has one.
func nextScan(s *Stream) (scan *Scan) {
	for lane := Urgent; lane < Lanes && scan == nil; lane++ {
		scan = s.NextScan(lane)
	}
	return scan
}

// attach answers a store's scans until it has no more.
func (c *cluster) attach(s *Stream, owns []region.Range) {
	for wantsAny(s) {
		c.answer(s, nextScan(s), owns)
	}
}

func wantsAny(s *Stream) bool {
	return len(s.offers) > 0 || slices.ContainsFunc(s.lanes[:], func(l lane) bool { return l.ranges() > 0 })
}

func (c *cluster) pieces() (count int) {
	for z := range c.zonesIn(region.Range{}) {
		count += z.size
	}
	return count
}

func newCluster(tb testing.TB, stores, regions int) *cluster {
	c := &cluster{tb: tb, rng: rand.New(rand.NewPCG(1, 0)), leaders: make([]uint16, regions), owns: make([][]region.Range, stores)}
	for i := range regions {
		leader := c.rng.IntN(stores)
		c.leaders[i], c.owns[leader] = uint16(leader), append(c.owns[leader], c.regions(i, i+1))
	}
	c.attachAll()
	return c
}

// attachAll starts a new frontier, as after a failover.
func (c *cluster) attachAll() {
	c.Frontier, c.stores = New(Output{Changes: func([]byte) {}}), nil
	c.Start(region.Range{}, 1)
	for store := range c.owns {
		c.stores = append(c.stores, c.Follow(uint64(store+1), func(Lane) {}))
	}
	c.tick()
	for busy := true; busy; {
		busy = false
		for i, s := range c.stores {
			busy = c.answer(s, nextScan(s), c.owns[i]) || busy
			if i%8 == 0 {
				c.Advance()
			}
		}
	}
	c.tick()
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
		c.apply(s, storewire.Event{Kind: storewire.Tick, Change: region.Change{Timestamp: c.now + region.Timestamp(c.rng.IntN(1000))}})
	}
	c.Advance()
}

func (c *cluster) move(i, to int) {
	keys := c.regions(i, i+1)
	c.proof = storewire.Proof("").HandedOn(c.stores[c.leaders[i]].store, c.Newest())
	c.apply(c.stores[c.leaders[i]], storewire.Event{Kind: storewire.Leave, Keys: keys})
	c.apply(c.stores[to], storewire.Event{Kind: storewire.Offer, Keys: keys})
	c.attach(c.stores[to], []region.Range{keys})
	c.leaders[i] = uint16(to)
}

// settle ticks until the sweep has been round.
func (c *cluster) settle() {
	for range len(c.leaders)/tidyPieces + 2 {
		c.tick()
	}
}

func TestTickAllocatesNothing(t *testing.T) {
	c := newCluster(t, 60, 20_000)
	c.watchMany(300, 200)
	c.settle()
	require.Zero(t, testing.AllocsPerRun(100, c.tick))
	require.GreaterOrEqual(t, c.Advance(), c.now)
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
	for _, w := range c.watches {
		c.Unwatch(w)
	}
	c.settle()
	require.Equal(t, 1, c.pieces())
	require.Len(t, c.ordered, 1)
	require.Less(t, len(*c.sources.all.Load()), 40)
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
	// A round admits only so many watches. Each is exact from the round that admits it, and promises nothing before.
	requireExactAfterOneTick := func() {
		c.tick()
		for w, regions := range watched {
			want := never
			for _, leader := range c.leaders[regions[0]:regions[1]] {
				want = min(want, c.stores[leader].source.tick.get())
			}
			if slices.Contains(c.toggled, w) {
				want = 0
			}
			require.Equal(t, want, w.Resolved())
		}
	}
	for len(c.toggled) > 0 {
		requireExactAfterOneTick()
		require.True(t, len(c.toggled) == 0 || c.spent >= admitPieces, "a watch waits only if its round is spent")
	}
	for range 2000 {
		c.move(c.rng.IntN(len(c.leaders)), c.rng.IntN(len(c.stores)))
	}
	for from := 0; from < len(c.leaders); from += 500 {
		watched[c.Watch(c.regions(from, from+100))] = [2]int{from, from + 100}
	}
	requireExactAfterOneTick()
	require.Empty(t, c.toggled)
}

func TestDeposedStoresThatReturnDisturbNothing(t *testing.T) {
	t.Run("few regions each", func(t *testing.T) { testDeposedStoresReturn(t, 30*fewNamed/4, false) })
	t.Run("too many to name", func(t *testing.T) { testDeposedStoresReturn(t, 30_000, true) })
}

func testDeposedStoresReturn(t *testing.T, regions int, surveyed bool) {
	const deposed = 10
	c := newCluster(t, 30, regions)
	returning := c.stores[:deposed]
	c.stores = c.stores[deposed:]
	c.tick()
	for i, owns := range c.owns[:deposed] {
		for _, keys := range owns {
			c.apply(c.stores[i], storewire.Event{Kind: storewire.Offer, Keys: keys})
		}
		c.attach(c.stores[i], owns)
	}
	c.tick()
	sources, pieces := len(*c.sources.all.Load()), c.pieces()
	for i, s := range returning {
		// Half of them have lost their place in the stream, and say that they own what they had.
		if i%2 == 0 {
			require.NoError(t, s.Apply(&storewire.Batch{Run: 1}))
			c.attach(s, c.owns[i])
		}
		for _, keys := range c.owns[i] {
			c.apply(s, storewire.Event{Kind: storewire.Leave, Keys: keys})
		}
		require.GreaterOrEqual(t, c.Advance(), c.now)
	}
	for i, s := range returning {
		require.False(t, wantsAny(s), "nothing is asked of a store that has not ticked")
		c.apply(s, storewire.Event{Kind: storewire.Tick, Change: region.Change{Timestamp: c.now + 1000}})
		// What was not named could not be struck off as it left. One scan finds that the store owns nothing.
		scan := nextScan(s)
		require.Equal(t, surveyed && i%2 == 1, scan != nil)
		c.answer(s, scan, nil)
		require.Zero(t, s.source.zones.Load())
	}
	require.GreaterOrEqual(t, c.Advance(), c.now)
	require.LessOrEqual(t, len(*c.sources.all.Load()), sources+deposed/2)
	require.LessOrEqual(t, c.pieces(), pieces)
	for _, s := range slices.Concat(returning, c.stores) {
		require.True(t, s.settled())
		require.Empty(t, s.source.lost.named)
	}
}

func TestDeposedStoresLeaveNoListsForMovesToSearch(t *testing.T) {
	c := newCluster(t, 10, 10_000)
	deposed, heir := c.stores[0], c.stores[1]
	c.stores = c.stores[1:]
	c.tick()
	for _, keys := range c.owns[0] {
		c.apply(heir, storewire.Event{Kind: storewire.Offer, Keys: keys})
		c.attach(heir, c.owns[0])
		require.LessOrEqual(t, len(deposed.source.lost.named), fewNamed)
	}
	// The first few stay named until it ticks, but nothing looks at them.
	named := slices.Clone(deposed.source.lost.named)
	for _, keys := range c.owns[0] {
		c.apply(deposed, storewire.Event{Kind: storewire.Leave, Keys: keys})
	}
	require.Equal(t, named, deposed.source.lost.named, "the list was searched")
	require.False(t, wantsAny(deposed))
	c.apply(deposed, storewire.Event{Kind: storewire.Tick, Change: region.Change{Timestamp: c.now + 1000}})
	require.Empty(t, deposed.source.lost.named)
	scan := nextScan(deposed)
	require.NotNil(t, scan, "if it ticks again, it is asked what it owns")
	c.answer(deposed, scan, nil)
	require.True(t, deposed.settled())
}

func TestALiveChangeCostsNoLookupWhileItsStoreHasNothingToAttach(t *testing.T) {
	c := newCluster(t, 2, 100)
	s, delivered := c.stores[c.leaders[0]], 0
	c.out.Changes, c.directory = func([]byte) { delivered++ }, nil
	c.apply(s, storewire.Event{Kind: storewire.Commit, Change: region.Change{Key: c.boundary(0), Timestamp: never}})
	require.Equal(t, 1, delivered)
}

func TestAHealthyRangeThatIsWatchedGoesAheadOfATakeover(t *testing.T) {
	c := newCluster(t, 3, 30_000)
	heir, moved, stale := c.stores[1], c.owns[2][5000], c.owns[0][9000]
	healthy, behind := c.Watch(moved), c.Watch(stale)
	c.stores = c.stores[1:]
	for range healthyRounds + 1 {
		c.tick()
	}
	for _, keys := range c.owns[0] {
		c.apply(heir, storewire.Event{Kind: storewire.Offer, Keys: keys})
	}
	c.apply(c.stores[1], storewire.Event{Kind: storewire.Leave, Keys: moved})
	c.apply(heir, storewire.Event{Kind: storewire.Offer, Keys: moved})
	urgent := heir.NextScan(Urgent)
	for heir.NextScan(Backlog) != nil { // These are never answered.
		require.LessOrEqual(t, len(heir.scans), 1+laneScans)
	}
	c.answer(heir, urgent, []region.Range{moved})
	c.tick()
	require.GreaterOrEqual(t, healthy.Resolved(), c.now)
	require.Less(t, behind.Resolved(), c.now)
	c.answer(heir, heir.NextScan(Watched), c.owns[0])
	c.tick()
	require.GreaterOrEqual(t, behind.Resolved(), c.now)
}

func TestALongAttachAsksForEachRangeOnce(t *testing.T) {
	c := newCluster(t, 2, 10_000)
	c.Stop(c.regions(9000, 10_000))
	c.Start(c.regions(9000, 10_000), c.now)
	s := c.stores[0]
	for scan := nextScan(s); scan != nil; scan = nextScan(s) {
		require.Equal(t, storewire.Attach, scan.Ranges[0].Purpose)
		scan.MaxParts = 100
		c.answer(s, scan, c.owns[0])
		c.now = region.TimestampAt(c.now.Time().Add(freshStart))
		c.tick()
	}
}

func TestProgressGathersFewMarksWhenManyStoresLag(t *testing.T) {
	c := newCluster(t, 10, 100_000)
	c.stores = c.stores[2:]
	c.tick()
	c.tick()
	marks := c.Progress(region.Range{}, 0, c.now, 1<<20)
	require.Less(t, len(marks), 200)
	for _, mark := range marks {
		for z, keys := range c.zonesIn(mark.Keys) {
			for _, at := range z.standings(nil, keys, never, 1<<20) {
				require.LessOrEqual(t, mark.Resolved, at.stood)
			}
		}
		require.Greater(t, mark.Resolved, c.now-3000)
	}
}

func TestProgressDoesNotLookAtEachHoldOfALargeTransaction(t *testing.T) {
	const holds = 20_000
	c := newCluster(t, 1, 10)
	c.settle()
	hold := func(key []byte) region.Timestamp {
		c.apply(c.stores[0], storewire.Event{Kind: storewire.Hold, Txn: 1, Change: region.Change{Key: key}})
		return c.stores[0].source.tick.get()
	}
	var began region.Timestamp
	for i := range uint32(holds) {
		began = hold(binary.BigEndian.AppendUint32(c.boundary(2), i))
	}
	c.tick()
	later := hold(c.boundary(8))
	c.tick()
	c.tick()
	at := func(key []byte, givenUp region.Timestamp) region.Timestamp {
		marks := c.Progress(region.Range{}, givenUp, c.now-1000, 1<<20)
		return marks[slices.IndexFunc(marks, func(mark Mark) bool { return mark.Keys.Contains(key) })].Resolved
	}
	require.Less(t, testing.AllocsPerRun(1, func() { at(nil, 0) }), float64(holds/10))
	require.Equal(t, began, at(binary.BigEndian.AppendUint32(c.boundary(2), holds-1), 0))
	require.Equal(t, later, at(c.boundary(8), began+1), "a transaction that has been given up hides no other")
}

func TestStretchesAreCountedAndCutEvenly(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 50, 100_000)
	c.settle()
	total, starts := c.Stretches(c.regions(20_000, 100_000), 4)
	require.InEpsilon(t, 80_000, total, 0.1)
	require.Len(t, starts, 4)
	for i, start := range starts {
		require.True(t, c.regions(20_000*(i+1)-2*zonePieces, 20_000*(i+1)+zonePieces).Contains(start))
	}
}

func TestAHoldThatSaysNothingKeepsItsKeyAtTheLastTick(t *testing.T) {
	c := newCluster(t, 1, 10)
	c.settle()
	s, hold := c.stores[0], storewire.Event{Kind: storewire.Hold, Txn: 1, Change: region.Change{Key: c.boundary(5)}}
	promised := s.source.tick.get()
	for range 2 {
		c.apply(s, hold)
		c.tick()
		require.Equal(t, promised, c.Progress(keymap.Point(hold.Key), 1, c.now, 1)[0].Resolved)
	}
}

func TestARoundVisitsOnlyTheZonesThatChanged(t *testing.T) {
	c := newCluster(t, 60, 100_000)
	c.watchMany(20_000, 4)
	c.settle()
	c.move(500, int(c.leaders[500]+1)%60)
	require.LessOrEqual(t, len(c.touched), 2)
	for _, z := range c.ordered {
		require.LessOrEqual(t, z.size, zonePieces)
	}
}

func TestProgressKeepsTheRangesThatLagApart(t *testing.T) {
	c := newCluster(t, 50, 50_000)
	dead, last := c.stores[0], c.stores[0].source.tick.get()
	c.stores = c.stores[1:]
	c.tick()
	c.tick()
	dead.Disconnect()
	for limit, mostBehind := range map[int]int{1 << 20: len(c.owns[0]), 1000: 10_000, 1: len(c.leaders)} {
		marks, behind := c.Progress(region.Range{}, 0, c.now, limit), 0
		require.LessOrEqual(t, len(marks), limit)
		for i, leader := range c.leaders {
			if !marks[0].Keys.Contains(c.boundary(i)) {
				marks = marks[1:]
			}
			require.True(t, marks[0].Resolved == last || leader != 0 && marks[0].Resolved >= c.now)
			if marks[0].Resolved == last {
				behind++
			}
		}
		require.LessOrEqual(t, behind, mostBehind)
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
					c.settle()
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
	c.settle()
	b.Run("commit", func(b *testing.B) {
		for b.Loop() {
			i := c.rng.IntN(len(c.leaders))
			c.apply(c.stores[c.leaders[i]], storewire.Event{Kind: storewire.Commit, Change: region.Change{Key: c.boundary(i), Timestamp: never}})
		}
	})
	b.Run("watch", func(b *testing.B) {
		for b.Loop() {
			c.watchMany(1, 20_000)
			c.Unwatch(c.toggled[0])
			c.admitWatches()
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

// BenchmarkNarrowWatches times a round.
func BenchmarkNarrowWatches(b *testing.B) {
	c := newCluster(b, 600, 2_000_000)
	for _, watches := range []int{20_000, 60_000} {
		c.watchMany(watches-len(c.watches), 4)
		for len(c.toggled) > 0 {
			c.tick()
		}
		b.Run(fmt.Sprint("watches=", watches), func(b *testing.B) {
			for b.Loop() {
				c.Advance()
			}
		})
	}
}

// BenchmarkAttach times a new frontier taking up a million regions.
func BenchmarkAttach(b *testing.B) {
	c := newCluster(b, 600, 1_000_000)
	for b.Loop() {
		c.attachAll()
	}
}
