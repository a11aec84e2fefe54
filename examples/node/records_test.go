package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

func regionOf(id uint64, start, end string) region.Region {
	return region.Region{ID: id, Range: region.Range{Start: []byte(start), End: []byte(end)}, Term: 3}
}

// reopener returns a function that closes the engine that it last returned, and opens its folder again.
func reopener(t *testing.T) func() *node {
	dir, n := t.TempDir(), new(node)
	t.Cleanup(func() { require.NoError(t, n.engine.close()) })
	return func() *node {
		if n.engine != nil {
			require.NoError(t, n.engine.close())
		}
		var err error
		n.engine, err = openEngine(dir)
		require.NoError(t, err)
		return n
	}
}

func TestAFolderWithRecordsByIDOpens(t *testing.T) {
	open := reopener(t)
	led, leaving := regionOf(1, "a", "m"), regionOf(2, "m", "z")
	require.NoError(t, open().engine.write(func(b *batch) {
		b.put(numberKey('r', 1), record{Region: led, Since: 7})
		b.put(numberKey('r', 2), record{Region: leaving, Leaving: true})
		b.put(numberKey('h', 1, 3), true)
	}))
	n := open()
	require.Equal(t, []region.Region{leaving}, n.engine.regions(true))
	require.NoError(t, n.Forget(leaving))

	n = open()
	require.Empty(t, n.engine.regions(true))
	require.Equal(t, []region.Region{led}, n.engine.regions(false))
	require.ErrorIs(t, n.engine.expiry(led.Range, 6), storefeed.ErrExpired)
	taken, err := n.Taken(led)
	require.NoError(t, err)
	require.True(t, taken)
}

func TestARegionCanArriveUnderTheIDOfOneThatIsLeaving(t *testing.T) {
	open := reopener(t)
	n, leaving, arriving := open(), regionOf(1, "a", "m"), regionOf(1, "m", "z")
	require.NoError(t, n.engine.replace(nil, []record{{Region: leaving, Leaving: true}}, func(*batch) {}))
	require.NoError(t, n.save(&parcel{Record: record{Region: arriving}}))
	require.NoError(t, n.Forget(leaving))
	require.Equal(t, []region.Region{arriving}, open().engine.regions(false))
}

func TestLostHistoryStaysWithItsKeys(t *testing.T) {
	open := reopener(t)
	n, whole, lost := open(), regionOf(1, "a", "m"), regionOf(2, "m", "p")
	require.NoError(t, n.engine.replace(nil, []record{{Region: whole}, {Region: lost, Since: 9}, {Region: regionOf(3, "p", "z")}}, func(*batch) {}))
	merged := regionOf(1, "a", "z")
	require.NoError(t, n.engine.SaveRegions(n.engine.regions(false), []region.Region{merged}))

	taker := reopener(t)()
	require.NoError(t, taker.save(&parcel{Record: open().engine.recordOf(merged)}))
	require.NoError(t, taker.engine.SaveRegions([]region.Region{merged}, []region.Region{regionOf(4, "a", "n"), regionOf(1, "n", "z")}))
	history := func(keys region.Range, after region.Timestamp) error {
		return taker.engine.History(keys, after, 20, nil)
	}
	require.NoError(t, history(whole.Range, 0))
	require.NoError(t, history(merged.Range, 9))
	require.Equal(t, storefeed.ExpiredError{Keys: lost.Range}, history(merged.Range, 8))
}
