package storefeed

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/holdtree"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

func keysOf(start, end string) region.Range {
	return region.Range{Start: []byte(start), End: []byte(end)}
}

func TestBrokenObligationsAreRefused(t *testing.T) {
	store, key := New(1, nil), []byte("c")
	require.NoError(t, store.Adopt(Handover{Range: keysOf("b", "d"), Promised: 100}))

	require.ErrorIs(t, store.Adopt(Handover{Range: keysOf("a", "c")}), ErrOwned)
	require.ErrorContains(t, store.Adopt(Handover{Range: keysOf("z", "y")}), "reversed")
	require.ErrorContains(t, store.Adopt(Handover{Range: keysOf("x", "y"), Open: []OpenWrite{{Key: key}}}), "outside")
	require.ErrorIs(t, store.Begin(1, []byte("d")), ErrNotOwned)
	require.ErrorContains(t, store.Begin(1, make([]byte, region.MaxKeyBytes+1)), "limit")
	require.ErrorIs(t, store.Stamp(1, key, 101), ErrNotOpen)

	require.NoError(t, store.Begin(1, key))
	require.ErrorIs(t, store.Stamp(1, key, 100), ErrPromised)
	require.NoError(t, store.Stamp(1, key, 105))
	require.ErrorIs(t, store.Commit(1, region.Change{Key: key, Timestamp: 104}), ErrPromised)
	require.ErrorContains(t, store.Commit(1, region.Change{Key: key, Timestamp: 105, Value: make([]byte, region.MaxValueBytes+1)}), "limit")
	require.NoError(t, store.Commit(1, region.Change{Key: key, Timestamp: 105}))
	require.ErrorIs(t, store.Commit(1, region.Change{Key: key, Timestamp: 105}), ErrNotOpen)
}

func TestReleaseHandsOverOpenWritesAndPromises(t *testing.T) {
	store := New(1, nil)
	require.NoError(t, store.Adopt(Handover{}))
	store.Tick(50)
	for txn, key := range []string{"a", "m", "n"} {
		require.NoError(t, store.Begin(uint64(txn), []byte(key)))
	}
	require.NoError(t, store.Stamp(2, []byte("n"), 60))
	store.Tick(70)
	store.Tick(65)

	require.Empty(t, store.Release(keysOf("z", "a")).Open)
	want := Handover{Range: keysOf("m", "p"), Promised: 70, Proof: []byte{1, 70}, Open: []OpenWrite{{1, []byte("m"), 50, true}, {2, []byte("n"), 59, false}}}
	require.Equal(t, want, store.Release(keysOf("m", "p")))

	_, owned := store.Resolved(keysOf("a", "n"))
	require.False(t, owned)
	held, _ := store.Resolved(keysOf("a", "b"))
	quiet, _ := store.Resolved(keysOf("b", "m"))
	require.Equal(t, []region.Timestamp{50, 70}, []region.Timestamp{held, quiet})
}

func TestAWriteHoldsItsKeyNoFurtherBackThanTheLastStamp(t *testing.T) {
	store := New(1, nil)
	require.NoError(t, store.Adopt(Handover{}))
	store.Tick(50)
	require.NoError(t, store.Begin(1, []byte("a")))
	require.NoError(t, store.Begin(2, []byte("b")))
	require.NoError(t, store.Stamp(2, []byte("b"), 90))
	require.NoError(t, store.Begin(3, []byte("c")))
	store.Tick(100)

	earlier, _ := store.Resolved(keysOf("a", "b"))
	later, _ := store.Resolved(keysOf("c", "d"))
	require.Equal(t, []region.Timestamp{50, 89}, []region.Timestamp{earlier, later})
	require.NoError(t, store.Stamp(1, []byte("a"), 60))
	require.ErrorIs(t, store.Stamp(3, []byte("c"), 80), ErrPromised)
}

func TestABusyStoreAnnouncesOnlyTheWritesThatOutlastATick(t *testing.T) {
	store := New(1, nil)
	resolvedAfter := func(now region.Timestamp) region.Timestamp {
		store.Tick(now)
		quiet, _ := store.Resolved(keysOf("a", "b"))
		return quiet
	}
	require.NoError(t, store.Adopt(Handover{}))
	store.Tick(100)
	for txn := range uint64(busyYoung) {
		require.NoError(t, store.Begin(txn, nil))
		require.NoError(t, store.Commit(txn, region.Change{Timestamp: region.Timestamp(101 + txn)}))
	}
	openMany(t, store, busyYoung+1)
	require.EqualValues(t, 100, resolvedAfter(200))
	require.Len(t, store.young.writes, busyYoung+1)
	require.EqualValues(t, 300, resolvedAfter(300))
	require.EqualValues(t, 100, store.held.Lowest(region.Range{}))
}

func TestABusyStorePromisesTheRestOfATickOnceItsWritesAreFinished(t *testing.T) {
	last := []byte("last")
	for name, finish := range map[string]func(*Store) error{
		"committed":     func(s *Store) error { return s.Commit(1, region.Change{Key: last, Timestamp: 200}) },
		"aborted":       func(s *Store) error { s.Abort(1, last); return nil },
		"stamped later": func(s *Store) error { return s.Stamp(1, last, 201) },
	} {
		t.Run(name, func(t *testing.T) {
			store := New(1, nil)
			require.NoError(t, store.Adopt(Handover{}))
			store.Tick(100)
			for txn := range uint64(2 * busyYoung) {
				require.NoError(t, store.Begin(txn, nil))
			}
			require.NoError(t, store.Begin(1, last))
			commit := func(txn uint64) {
				require.NoError(t, store.Commit(txn, region.Change{Timestamp: region.Timestamp(101 + txn)}))
			}
			for txn := range uint64(busyYoung) {
				commit(txn)
			}
			store.Tick(200)
			follower := store.follow(storewire.Cursor{})
			ticks := func() (all []region.Timestamp) {
				batch, err := follower.next()
				require.NoError(t, err)
				var event storewire.Event
				for rest := batch.Events; len(rest) > 0; {
					if rest = rest[event.Read(rest):]; event.Kind == storewire.Tick {
						all = append(all, event.Timestamp)
					}
				}
				return all
			}
			require.NoError(t, store.Begin(2, []byte("begun since")))
			for txn := range uint64(busyYoung) {
				commit(busyYoung + txn)
			}
			require.Empty(t, ticks())
			require.NoError(t, finish(store))
			require.Equal(t, []region.Timestamp{200}, ticks())
			require.Zero(t, store.held.Bytes(), "no write was announced")
		})
	}
}

func TestOpenWritesAreToldApartByTheirWholeKeys(t *testing.T) {
	store := New(1, nil)
	require.NoError(t, store.Adopt(Handover{}))
	for length := range 600 {
		require.NoError(t, store.Begin(1, make([]byte, length)))
	}
	for length := range 600 {
		change := region.Change{Key: make([]byte, length), Timestamp: 1}
		require.NoError(t, store.Commit(1, change))
		require.ErrorIs(t, store.Commit(1, change), ErrNotOpen)
	}
}

// writeLog is when a follower has written.
type writeLog chan time.Time

func (w writeLog) Write(frames []byte) (int, error) {
	w <- time.Now()
	return len(frames), nil
}

func TestABusyStoresCommitsShareAWriteButTicksAndOffersDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, writes := New(1, nil), make(writeLog, 10)
		ctx, stop := context.WithCancel(t.Context())
		require.NoError(t, store.Adopt(Handover{Range: keysOf("a", "b")}))
		ended := make(chan error)
		go func() { ended <- store.follow(storewire.Cursor{}).run(ctx, writes) }()
		last := <-writes
		waited := func() time.Duration {
			before := last
			last = <-writes
			return last.Sub(before)
		}
		var txn uint64
		commit := func() {
			txn++
			require.NoError(t, store.Begin(txn, []byte("a")))
			require.NoError(t, store.Commit(txn, region.Change{Key: []byte("a"), Timestamp: region.Timestamp(txn)}))
		}
		for range quietBurst {
			commit()
			require.Zero(t, waited())
		}
		for range 3 {
			commit()
			time.Sleep(time.Millisecond)
		}
		require.Equal(t, 20*time.Millisecond, waited())
		store.Tick(100)
		require.Zero(t, waited())
		require.NoError(t, store.Adopt(Handover{Range: keysOf("b", "c")}))
		require.Zero(t, waited())
		require.Equal(t, storewire.KeepAlive, waited())
		stop()
		require.NoError(t, <-ended)
	})
}

func openMany(tb testing.TB, store *Store, keys int) {
	for i := range keys {
		require.NoError(tb, store.Begin(1, fmt.Appendf(nil, "key%06d", i)))
	}
}

func TestALargeTransactionCostsATickOrAMoveLittle(t *testing.T) {
	store := New(1, nil)
	require.NoError(t, store.Adopt(Handover{}))
	openMany(t, store, 50_000)
	before := store.stream.head.Position
	store.Tick(10)
	handover := store.Release(region.Range{})
	require.Len(t, handover.Open, 50_000)
	require.NoError(t, store.Adopt(handover))
	require.Less(t, store.stream.head.Position-before, uint64(maxYoung*32))
	resolved, _ := store.Resolved(region.Range{})
	require.Zero(t, resolved)
}

func TestOldEventsAreDroppedUnlessAFollowerNeedsThem(t *testing.T) {
	store := New(1, nil)
	start := store.stream.head
	f := store.follow(start)
	for now := range region.Timestamp(10 * ringTicks) {
		store.Tick(now + 1)
	}
	batch, err := f.next()
	require.NoError(t, err)
	require.Equal(t, start.Position, batch.From)
	f.close()
	for now := range region.Timestamp(ringTicks) {
		store.Tick(now + 1000)
	}
	batch, err = store.follow(start).next()
	require.NoError(t, err)
	require.Equal(t, store.stream.head.Position, batch.From)
}

// BenchmarkLargeTransaction times what holds the store's lock while 100,000 keys are open.
func BenchmarkLargeTransaction(b *testing.B) {
	store, now := New(1, nil), region.Timestamp(0)
	require.NoError(b, store.Adopt(Handover{}))
	openMany(b, store, 100_000)
	b.Run("tick", func(b *testing.B) {
		for b.Loop() {
			now++
			store.Tick(now)
		}
	})
	b.Run("move", func(b *testing.B) {
		for keys := keysOf("key01", "key09"); b.Loop(); {
			_, open, _ := store.release(keys)
			require.NoError(b, store.adopt(keys, tenure{owned: true}, 0, open, holdtree.Tree{}))
		}
	})
}
