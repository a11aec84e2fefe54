package storekit

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// emptyStore has no records and no history.
type emptyStore struct{ Store }

func (emptyStore) Record(string) ([]byte, error) { return nil, nil }

func (emptyStore) History(region.Range, region.Timestamp, region.Timestamp, func(region.Change) error) error {
	return nil
}

// idleKit is that of store 1, and has not been started.
func idleKit(t *testing.T) *Kit {
	k, err := New(t.Context(), Config{ID: 1}, emptyStore{})
	require.NoError(t, err)
	return k
}

func between(from, to string) region.Range { return region.Range{Start: []byte(from), End: []byte(to)} }

func TestLostHistoryExpiresOnlyItsOwnKeys(t *testing.T) {
	k := idleKit(t)
	k.folder.raise(Horizon{between("c", "e"), 20})
	k.folder.raise(Horizon{Before: 10})
	k.folder.raise(Horizon{Before: 5})
	checkHorizons := func(keys region.Range, since region.Timestamp) error {
		return k.expiring().History(keys, since, 99, nil)
	}
	require.Equal(t, storefeed.ExpiredError{Keys: between("a", "z")}, checkHorizons(between("a", "z"), 9))
	require.Equal(t, storefeed.ExpiredError{Keys: between("c", "e")}, checkHorizons(between("a", ""), 10))
	require.Equal(t, storefeed.ExpiredError{Keys: between("d", "e")}, checkHorizons(between("d", "z"), 19))
	require.NoError(t, checkHorizons(between("e", "z"), 10))
	require.NoError(t, checkHorizons(between("a", "z"), 20))
}

func TestHorizonsThatOthersOutdoAreNotKept(t *testing.T) {
	var f Folder
	f.raise(Horizon{between("a", "b"), 0})
	f.raise(Horizon{between("b", "c"), 10})
	f.raise(Horizon{between("c", "d"), 30})
	f.raise(Horizon{Before: 20})
	f.raise(Horizon{between("d", "e"), 20})
	require.Equal(t, []Horizon{{Before: 20}, {between("c", "d"), 30}}, f.Horizons)
}

func TestAStoreIsStalledWhileASaveHangsOrItGetsNoTimestamps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := idleKit(t)
		after := func(wait time.Duration, ticks bool) bool {
			if time.Sleep(wait); ticks {
				k.pulse.tick()
			}
			synctest.Wait()
			return k.Stalled()
		}
		done := k.Saving()
		require.False(t, after(stalledAfter-time.Millisecond, true))
		k.Saving()()
		require.True(t, after(time.Millisecond, true), "another save that ends does not make up for it")
		done()
		require.False(t, after(stalledAfter, false))
		require.True(t, after(time.Millisecond, false))
		require.False(t, after(0, true))
	})
}

func TestMeasuringALargeRegionKeepsToATenthOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, l := idleKit(t), &led{Region: region.Region{ID: 1}}
		k.led[l.ID] = l
		restAfter := func(read time.Duration) time.Duration {
			k.config.Measure = func(region.Range) (_, _ uint64, _ []byte, _ error) { time.Sleep(read); return }
			l.size.fresh = false
			began := time.Now()
			k.measure()
			return time.Since(began) - read
		}
		require.Equal(t, time.Second, restAfter(time.Second))
		require.Equal(t, 9*time.Second, restAfter(time.Second))
		require.Equal(t, 9*time.Second, restAfter(time.Hour), "that read was only held up")
	})
}

func TestNoCopyIsAdmittedBeforeTheStoreIsOpen(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	k, err := New(ctx, Config{ID: 1, Endpoints: []string{"127.0.0.1:1"}}, emptyStore{})
	require.NoError(t, err)
	stop()
	require.Error(t, k.Start())
	require.ErrorContains(t, k.Admit(Manifest{}, region.Region{ID: 1}, nil), "yet to open")
	require.Error(t, k.Wait())
}
