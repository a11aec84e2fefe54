package capture

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/previous"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// askAbout returns the question about the changes that are picked, and its answers.
func (c *testCluster) askAbout(pick func(region.Change) bool) (q previous.Question, want []string) {
	for i, change := range c.history {
		before := region.Change{Deleted: true}
		if i > 0 && bytes.Equal(c.history[i-1].Key, change.Key) {
			before = c.history[i-1]
		}
		if before.Key, before.Timestamp = change.Key, change.Timestamp; pick(change) {
			q, want = feedwire.AppendChange(q, &region.Change{Key: change.Key, Timestamp: change.Timestamp, Deleted: true}), append(want, told(&before))
		}
	}
	return q, want
}

func told(c *region.Change) string {
	return fmt.Sprintf("%s %d %t %d %.8s", c.Key, c.Timestamp, c.Deleted, len(c.Value), c.Value)
}

func TestPreviousValuesOfAnyChangesWhileRegionsMove(t *testing.T) {
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			rng, regions := rand.New(rand.NewPCG(seed, 80)), []int{3, 40, 2500}[seed%3]
			c := newCluster(t, 1+int(seed/3)*4, regions, true)
			for i := range 3000 {
				value := fmt.Append(nil, i)
				switch kind := rng.IntN(400); {
				case kind == 0:
					value = append(value, make([]byte, 3<<20)...)
				case kind < 20:
					value = append(value, make([]byte, 50<<10)...)
				case kind < 80:
					value = nil
				case kind < 100:
					value = []byte{}
				}
				c.open(rng.IntN(1+rng.IntN(regions)), value)()
			}
			q, want := c.askAbout(func(region.Change) bool { return rng.IntN(3) > 0 })
			// No store has ticked yet, and one key has a write that stays open for a while.
			commit := c.open(0, nil)
			time.AfterFunc(50*time.Millisecond, func() { c.tick() })
			time.AfterFunc(5*time.Second, func() { commit() })
			var got []string
			require.NoError(t, newTestReader(t, c).Previous(t.Context(), q, false, func(answer *region.Change) error {
				if got = append(got, told(answer)); len(got)%100 == 0 {
					c.move(1 + rng.IntN(regions-1))
				}
				return nil
			}))
			require.Equal(t, want, got, "seed %d", seed)
		})
	}
}

type countedScans struct {
	Routes
	scans atomic.Int64
}

func (r *countedScans) Scan(ctx context.Context, store uint64, request []byte, receive storewire.Receive) ([]byte, error) {
	r.scans.Add(1)
	return r.Routes.Scan(ctx, store, request, receive)
}

func TestPreviousValuesAreReadManyAtOnceAndHoldNoMemoryWhileAStoreIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1000, true)
		for i := range 3000 {
			c.put(i%1000, fmt.Sprint(i))
		}
		c.tick()
		q, want := c.askAbout(func(change region.Change) bool { return change.Timestamp > 1500 })
		routes := &countedScans{Routes: newTestRoutes(t, c)}
		var got []region.Change
		require.NoError(t, NewReader(c, routes, ownersIn(c)).Previous(t.Context(), q, false, collect(&got)))
		require.Len(t, got, len(want))
		require.EqualValues(t, 4, routes.scans.Load())

		c.dead = uint64(c.leaders[0]) + 1
		ctx, cancel := context.WithCancel(t.Context())
		r := newTestReader(t, c)
		time.AfterFunc(time.Minute, func() {
			defer cancel()
			if left := r.memory.spareLeft(); left < spareBytes-aheadBytes/16 {
				t.Errorf("it holds %d bytes", spareBytes-left)
			}
		})
		require.ErrorIs(t, r.Previous(ctx, q, false, collect(&got)), context.Canceled)
	})
}

func TestALongQuestionTakesOneRoundUnlessOthersNeedTheMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stores, regions = 8, 1000
		c := newCluster(t, stores, regions, true)
		for i := range 2 * roundChanges {
			c.put(i%regions, "")
		}
		c.tick()
		q, want := c.askAbout(func(region.Change) bool { return true })
		scansBeside := func(others int64) int64 {
			routes := &countedScans{Routes: newTestRoutes(t, c)}
			r := NewReader(c, routes, ownersIn(c))
			r.questions.Add(others)
			var got []region.Change
			require.NoError(t, r.Previous(t.Context(), q, false, collect(&got)))
			require.Len(t, got, len(want))
			return routes.scans.Load()
		}
		require.EqualValues(t, 2*stores, scansBeside(0))
		require.EqualValues(t, 4*stores, scansBeside(longestRound))
	})
}

func TestAQuestionMayLeaveOutJustTheKeysOfADeadStoreAndThoseWithAnOpenWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const regions = 1000
		c := newCluster(t, 3, regions, true)
		c.dead = uint64(c.leaders[0]) + 1
		open := slices.IndexFunc(c.leaders, func(store uint16) bool { return store != c.leaders[0] })
		c.open(open, nil)
		for i := range 3 * regions {
			c.put(i%regions, fmt.Sprint(i))
		}
		c.tick()
		q, _ := c.askAbout(func(region.Change) bool { return true })
		_, want := c.askAbout(func(change region.Change) bool {
			i := sort.Search(regions, func(i int) bool { return bytes.Compare(keyOf(i), change.Key) > 0 }) - 1
			return c.leaders[i] != c.leaders[0] && i != open
		})
		var got []string
		began := time.Now()
		require.NoError(t, newTestReader(t, c).Previous(t.Context(), q, true, func(answer *region.Change) error {
			got = append(got, told(answer))
			return nil
		}))
		require.Equal(t, want, got)
		require.Less(t, time.Since(began), 10*time.Second, "the dead store is waited for once")
	})
}

func TestAChangeIsNotLeftOutForATickThatIsAboutToCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, true)
		c.put(0, "first")
		c.put(0, "second")
		newest := c.history[len(c.history)-1].Timestamp
		q, _ := c.askAbout(func(change region.Change) bool { return change.Timestamp == newest })
		time.AfterFunc(roundPatience/2, func() { c.tick() })
		var got []region.Change
		require.NoError(t, newTestReader(t, c).Previous(t.Context(), q, true, collect(&got)))
		require.Len(t, got, 1)
	})
}
