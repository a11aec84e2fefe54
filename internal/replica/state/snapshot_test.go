package state

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/surveys"
)

// allocatedBy counts the whole process's, so its caller must not be a parallel test.
func allocatedBy(work func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func (l *log) orderLongSplits(count int) {
	l.ordersFor(1)
	for i := range count {
		r := report(uint64(i+1), fmt.Sprintf("%04d", i), fmt.Sprintf("%04d", i+1))
		l.announce(r)
		var keys [][]byte
		for n := range byte(4) {
			keys = append(keys, append(bytes.Clone(r.Range.Start), bytes.Repeat([]byte{n}, 16_000)...))
		}
		l.orderSteps(r, stepOf(split, 0, keys...))
	}
}

func TestLargeTablesAreNotCopiedForASnapshot(t *testing.T) {
	const tableBytes = 256 * 64_000
	for name, fill := range map[string]func(*log){
		"orders": func(l *log) { l.orderLongSplits(256) },
		"a plan": func(l *log) {
			require.NoError(l, l.command(BeginSurvey, nil).Err)
			for i := range 256 {
				piece := surveys.AppendPage(surveys.NewPiece(l.Survey().GetSurvey(), 1, i), 1, make([]byte, 64_000))
				require.NoError(l, l.command(AddPlanPiece, piece).Err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog(t)
			fill(l)
			require.Less(t, allocatedBy(func() {
				s := l.Snapshot()
				defer s.Close()
				written, err := s.WriteTo(io.Discard)
				require.NoError(t, err)
				require.Greater(t, written, int64(tableBytes))
			}), tableBytes/4)

			saved, loaded := l.snapshot(), newLog(t)
			require.Less(t, allocatedBy(func() {
				require.NoError(t, loaded.Restore(l.position, bufio.NewReader(bytes.NewReader(saved))))
			}), tableBytes*11/4, "the snapshot's bytes and the table")
			require.True(t, bytes.Equal(saved, loaded.snapshot()))
		})
	}
}

func TestListingOrdersCopiesNoKeys(t *testing.T) {
	l := newLog(t)
	l.orderLongSplits(64)
	require.Less(t, allocatedBy(func() {
		page, _ := l.Orders(0, math.MaxInt)
		require.Len(t, page, 64)
		require.Len(t, page[63].GetSteps()[0].GetKeys(), 4)
		require.NotEmpty(t, page[63].GetDetail())
	}), 16*64_000)
	require.Empty(t, l.orders.Pending()[63].GetDetail())
}

func TestTellingAStoreOfAnOrderCopiesNoKeys(t *testing.T) {
	l := newLog(t)
	l.orderLongSplits(1)
	before := l.orders.Pending()[0]
	require.Len(t, l.ordersFor(1), 1)
	after := l.orders.Pending()[0]
	require.True(t, after.GetDelivered() && !before.GetDelivered(), "a snapshot may still have the first")
	require.Same(t, before.GetSteps()[0], after.GetSteps()[0])
}

func TestASnapshotThatLacksASectionIsRefused(t *testing.T) {
	for version := Version6; version <= Newest; version++ {
		l := newLogAt(t, version)
		for left := range l.savedSections() {
			var saved bytes.Buffer
			s := l.Snapshot()
			all := slices.Concat(s.first, s.last)
			number := all[left].number
			s.first, s.last = all[:left], all[left+1:]
			_, err := s.WriteTo(&saved)
			s.Close()
			require.NoError(t, err)
			m := New(slog.New(slog.DiscardHandler))
			require.ErrorContains(t, m.Restore(l.position, bufio.NewReader(&saved)), fmt.Sprintf("it lacks section %d,", number))
			m.Map.Close()
		}
	}
}

func TestASnapshotWhoseMapIsCutShortReplacesNothing(t *testing.T) {
	ahead, behind := newLog(t), newLog(t)
	ahead.orderLongSplits(2)
	saved, before := ahead.snapshot(), behind.snapshot()
	require.ErrorIs(t, behind.Restore(ahead.position, bufio.NewReader(bytes.NewReader(saved[:len(saved)-1]))), io.ErrUnexpectedEOF)
	require.True(t, bytes.Equal(before, behind.snapshot()))
	huge := wire.AppendUints([]byte{byte(Newest)}, math.MaxUint64)
	require.ErrorContains(t, behind.Restore(ahead.position, bufio.NewReader(bytes.NewReader(huge))), "its tables claim")
}
