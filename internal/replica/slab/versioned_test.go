package slab

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// wide spans several cache lines, so a copy of it that races with a change is often torn.
type wide [24]uint64

type moment struct {
	Frozen[wide]
	// want is what every word of each item then was.
	want [5]uint64
}

func (m *moment) isExact() bool {
	var item wide
	for number := range m.Len() {
		m.Get(number, &item)
		for _, word := range &item {
			if word != m.want[number] {
				return false
			}
		}
	}
	return true
}

// churn rewrites a few items or passes their numbers on, and freezes the table.
func (m *moment) churn(table *Versioned[wide], rng *rand.Rand) {
	for range rng.IntN(8) {
		number, value := 1+rng.Uint32N(table.Len()-1), rng.Uint64()
		if value%3 == 0 {
			table.Release(number)
			number, _ = table.Alloc()
		}
		item := table.Edit(number)
		for i := range item {
			item[i] = value
		}
		m.want[number] = value
	}
	m.Frozen = table.Freeze()
}

func TestNoReadIsTornOrLateWhileItemsChange(t *testing.T) {
	readWhileItemsChange(t, func() {}, 1, 3, 500)
}

// On a busy machine, threads may never run side by side. Here a reader that yields is sure to be overtaken.
func TestNoReadIsTornOrLateWhenAllTakeTurns(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	readWhileItemsChange(t, runtime.Gosched, 1, 3)
}

// readWhileItemsChange has a reader for each number of times to read one state.
func readWhileItemsChange(t *testing.T, endTurn func(), readings ...int) {
	table, rng := NewVersioned[wide](newPool(t)), rand.New(rand.NewPCG(1, 1))
	table.Grow(5)
	var epochs Epochs[moment]
	now := moment{Frozen: table.Freeze()}
	epochs.Publish(&now)
	var reads, wrong atomic.Int64
	var stop atomic.Bool
	var readers sync.WaitGroup
	for _, repeats := range readings {
		readers.Go(func() {
			for ; !stop.Load(); reads.Add(1) {
				epoch := epochs.Pin()
				for range repeats {
					if !epoch.State.isExact() {
						wrong.Add(1)
					}
				}
				epoch.Unpin()
				endTurn()
			}
		})
	}
	for round := 0; round < 20_000 || reads.Load() < 1000; round++ {
		now.churn(&table, rng)
		epochs.Publish(&now)
		oldest, _ := epochs.Oldest()
		table.Reclaim(&oldest.Frozen)
		endTurn()
	}
	stop.Store(true)
	readers.Wait()
	require.Zero(t, wrong.Load())
	oldest, latest := epochs.Oldest()
	require.True(t, latest)
	require.Zero(t, table.Reclaim(&oldest.Frozen))
}

func TestEachChangedItemComesOnceAsItWas(t *testing.T) {
	table, rng := NewVersioned[wide](newPool(t)), rand.New(rand.NewPCG(1, 2))
	table.Grow(5)
	now := moment{Frozen: table.Freeze()}
	for range 2000 {
		before, seen := now, map[uint32]bool{}
		for range rng.IntN(4) {
			now.churn(&table, rng)
		}
		for number, was := range before.Changed(&now.Frozen) {
			require.False(t, seen[number])
			require.Equal(t, before.want[number], was[0])
			seen[number] = true
		}
		for number, value := range now.want {
			require.Equal(t, value != before.want[number], seen[uint32(number)])
		}
		table.Reclaim(&now.Frozen)
	}
}

func TestTheOldestStateIsThatOfTheFirstPinStillHeld(t *testing.T) {
	var epochs Epochs[int]
	var pins []*Epoch[int]
	for state := range 6 {
		if epochs.Publish(&state); state%2 == 0 {
			pins = append(pins, epochs.Pin())
		}
	}
	for i, pin := range pins {
		oldest, latest := epochs.Oldest()
		require.Equal(t, []any{2 * i, 2 * i, false}, []any{pin.State, *oldest, latest})
		pin.Unpin()
		epochs.Publish(new(9))
	}
}
