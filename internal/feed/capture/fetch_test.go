package capture

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// Regions move before their owners are looked up, between that and the scans, during those, and in the middle of a key.
func TestHistoryIsExactAndReadAboutOnceWhileRegionsMove(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			const regions, moves = 300, 40
			rng := rand.New(rand.NewPCG(seed, 0))
			c := newCluster(t, 2+rng.IntN(10), regions, true)
			for range 3 * regions {
				c.open(rng.IntN(regions), make([]byte, 1<<rng.IntN(15)))()
			}
			var mu sync.Mutex
			var yielded, moved int
			c.onYield = func(region.Change) {
				mu.Lock()
				defer mu.Unlock()
				if yielded++; rng.IntN(20) == 0 && moved < moves {
					c.move((yielded/3 + rng.IntN(30)) % regions)
					moved++
				}
			}
			var got []region.Change
			require.NoError(t, newTestReader(t, c).History(t.Context(), region.Range{}, 0, c.tick(), collect(&got)))
			require.Len(t, got, len(c.history), "seed %d", seed)
			for i := range got {
				require.Equal(t, c.history[i].Timestamp, got[i].Timestamp, "seed %d", seed)
			}
			mu.Lock()
			defer mu.Unlock()
			require.Less(t, yielded, 2*len(got), "seed %d", seed)
		})
	}
}

func TestKeysAreReadOnlyFromTheStoreThatCaptureFollows(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 2, true)
		c.leaders[0], c.leaders[1] = 0, 1
		c.start()
		// The first store's answer has one part for both regions.
		require.NoError(t, c.stores[0].Adopt(storefeed.Handover{Range: c.regions(1, 2)}))
		c.put(0, "value")
		c.put(1, "value")
		var followed atomic.Bool
		owners := func(keys region.Range, _ region.Timestamp, limit int) []region.Span {
			spans := ownersIn(c)(keys, 0, limit)
			if last := &spans[len(spans)-1]; last.Leader == 2 && !followed.Load() {
				last.Leader = 0
			}
			return spans
		}
		time.AfterFunc(time.Minute, func() { followed.Store(true) })
		var whenFollowed []bool
		require.NoError(t, NewReader(c, newTestRoutes(t, c), owners).History(t.Context(), region.Range{}, 0, c.tick(), func(*region.Change) error {
			whenFollowed = append(whenFollowed, followed.Load())
			return nil
		}))
		require.Equal(t, []bool{false, true}, whenFollowed)
	})
}

// distant counts the readings of the retention point. Each answer of a store waits for one.
type distant struct {
	*testCluster
	trips atomic.Int64
}

func (d *distant) WholeAfter(ctx context.Context) (region.Timestamp, bool, error) {
	d.trips.Add(1)
	time.Sleep(50 * time.Millisecond)
	return d.testCluster.WholeAfter(ctx)
}

func TestAStoreThatWasAwayAsAReadBeganCostsNoTripForEachRegion(t *testing.T) {
	t.Parallel()
	readWhileHalfAreAway(t, 2)
}

func TestStoresThatWereAwayAsAReadBeganCostNoTripEach(t *testing.T) {
	t.Parallel()
	readWhileHalfAreAway(t, 200)
}

func readWhileHalfAreAway(t *testing.T, stores int) {
	synctest.Test(t, func(t *testing.T) {
		const regions = 2000
		c := &distant{testCluster: newCluster(t, stores, regions, true)}
		for i := range regions {
			c.put(i, "value")
		}
		var back atomic.Bool
		owners := func(keys region.Range, _ region.Timestamp, limit int) []region.Span {
			spans := ownersIn(c)(keys, 0, limit)
			for i := range spans {
				if spans[i].Leader%2 == 0 && !back.Load() && bytes.Compare(spans[i].Range.Start, keyOf(fewRegions)) > 0 {
					spans[i].Leader = 0
				}
			}
			return spans
		}
		time.AfterFunc(time.Minute, func() { back.Store(true) })
		var got []region.Change
		now := c.tick()
		require.NoError(t, NewReader(c, newTestRoutes(t, c.testCluster), owners).History(t.Context(), region.Range{}, 0, now, collect(&got)))
		require.Equal(t, c.between(region.Range{}, 0, now), got)
		require.Less(t, c.trips.Load(), int64(30))
	})
}

// Each region that was read by itself would give others the time to move, and so on until the read had cost a trip for each store.
func TestRegionsThatMoveAfterTheirStoreHasAnsweredCostNoTrip(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const regions = 30_000
		c := &distant{testCluster: newCluster(t, 200, regions, true)}
		for i := 0; i < regions; i += 300 {
			c.put(i, "value")
		}
		var got []region.Change
		var trips int64
		now := c.tick()
		require.NoError(t, NewReader(c, newTestRoutes(t, c.testCluster), ownersIn(c)).History(t.Context(), region.Range{}, 0, now, func(change *region.Change) error {
			if got = append(got, cloned(change)); len(got) == 50 {
				time.Sleep(time.Second)
				trips = c.trips.Load()
				for i := regions / 2; i < regions; i += 25 {
					c.move(i)
				}
			}
			return nil
		}))
		require.Equal(t, c.between(region.Range{}, 0, now), got)
		require.Equal(t, trips, c.trips.Load())
	})
}
