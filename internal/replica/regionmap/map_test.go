package regionmap

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

func loaded(t *testing.T, regions int) (*replica, regionmodel.Grid) {
	r, grid := newReplica(t), regionmodel.Grid{Regions: regions}
	r.load(grid, shuffled(regions))
	return r, grid
}

// Fifty clients ask for sizes back to back, while others scan and take snapshots.
func TestEveryAnswerIsExactForItsPositionUnderLoad(t *testing.T) {
	const entries = 1500
	world, model, r := regionmodel.NewWorld(2, 100).WithRoles(2), regionmodel.New(), newReplica(t)
	keys := region.Range{Start: []byte("pppb"), End: []byte("pppy")}
	messages, want := []regionmodel.Message{}, []region.Size{model.Size(keys)}
	for range entries {
		messages = append(messages, world.Next())
		model.Apply(messages[len(messages)-1], r.now)
		want = append(want, model.Size(keys))
	}
	r.publish()
	r.run()
	var clients sync.WaitGroup
	for range 50 {
		clients.Go(func() {
			for position := uint64(0); position < entries; {
				size, err := r.Size(t.Context(), position+1, keys)
				fresh := size.Position > position
				position, size.Position = size.Position, 0
				if err != nil || !fresh || size != want[position] {
					t.Errorf("at position %d got %+v, %v; want %+v", position, size, err, want[position])
					return
				}
				r.spans(keys)
			}
		})
	}
	for chunk := range slices.Chunk(messages, 100) {
		want, snapshot := r.encode(), r.Snapshot()
		var got bytes.Buffer
		written := make(chan error)
		go func() {
			_, err := snapshot.WriteTo(&got)
			written <- err
		}()
		for _, message := range chunk {
			r.deliver(message)
		}
		require.NoError(t, <-written)
		snapshot.Close()
		require.Equal(t, want, got.Bytes())
	}
	clients.Wait()
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// If the lock were held while writing, this test would never end.
func TestEntriesAreAppliedWhileASnapshotsWriterBlocks(t *testing.T) {
	r, grid := loaded(t, 10_000)
	want, snapshot := r.encode(), r.Snapshot()
	defer snapshot.Close()
	var got bytes.Buffer
	_, err := snapshot.WriteTo(writerFunc(func(p []byte) (int, error) {
		require.Equal(t, []region.Verdict{region.Saved}, r.report(grid.Heartbeat(grid.Regions-1, r.position)))
		return got.Write(p)
	}))
	require.NoError(t, err)
	require.True(t, bytes.Equal(want, got.Bytes()))
}

func TestSnapshotEndsWithItsWriterItsMapOrItsClose(t *testing.T) {
	r, _ := loaded(t, 10_000)
	full := errors.New("the disk is full")
	snapshot := r.Snapshot()
	_, err := snapshot.WriteTo(writerFunc(func([]byte) (int, error) { return 0, full }))
	require.ErrorIs(t, err, full)
	snapshot.Close()
	_, err = snapshot.WriteTo(io.Discard)
	require.ErrorIs(t, err, errSnapshotAbandoned)

	snapshot = r.Snapshot()
	defer snapshot.Close()
	_, err = snapshot.WriteTo(writerFunc(func(p []byte) (int, error) {
		r.restore(newReplica(t))
		return len(p), nil
	}))
	require.ErrorIs(t, err, errSnapshotAbandoned)
}

// A report that has not been validated stands in for damage.
func TestDamagedMapGivesNoWholeSnapshot(t *testing.T) {
	r, grid := loaded(t, 10_000)
	bad := grid.Report(grid.Regions - 1)
	bad.Epoch.ConfVer, bad.Peers = 2, []uint64{bad.Leader, bad.Leader}
	require.Equal(t, []region.Verdict{region.Saved}, r.report(bad))
	snapshot := r.Snapshot()
	defer snapshot.Close()
	var written bytes.Buffer
	_, err := snapshot.WriteTo(&written)
	require.ErrorContains(t, err, "the region map is damaged in memory: span 9999: region 10000 has store")
	require.ErrorIs(t, newReplica(t).Restore(1, bufio.NewReader(&written), func() {}), io.ErrUnexpectedEOF)
}

func TestDamageInAnyPartFailsASnapshotBeforeItsEnd(t *testing.T) {
	const regions = 40_000
	for damaged := 0; damaged < regions; damaged += regions / 7 {
		r, grid := loaded(t, regions)
		bad := grid.Report(damaged)
		bad.Epoch.ConfVer, bad.Peers = 2, []uint64{bad.Leader, bad.Leader}
		require.Equal(t, []region.Verdict{region.Saved}, r.report(bad))
		snapshot := r.Snapshot()
		var written bytes.Buffer
		_, err := snapshot.WriteTo(&written)
		snapshot.Close()
		require.ErrorContains(t, err, fmt.Sprintf("damaged in memory: span %d:", damaged))
		require.Error(t, newReplica(t).Restore(1, bufio.NewReader(&written), func() {}))
	}
}

func TestRestoreReplacesEverything(t *testing.T) {
	r, _ := loaded(t, 3000)
	other, _ := loaded(t, 10)
	r.publish()
	before, damaged := r.spans(everything), other.encode()[:100]
	require.ErrorIs(t, r.Restore(1, bufio.NewReader(bytes.NewReader(damaged)), func() {}), io.ErrUnexpectedEOF)
	require.Equal(t, before, r.spans(everything))
	require.EqualValues(t, 3000, r.size(everything).Regions)

	changed := r.Changed()
	r.restore(other)
	require.True(t, closed(changed))
	_, err := r.Size(t.Context(), 0, everything)
	require.ErrorIs(t, err, ErrNotReady)
	require.Equal(t, other.spans(everything), r.spans(everything))
	require.Equal(t, other.size(everything), r.size(everything))
	r.Read(func(reader *Reader) {
		_, _, ok := reader.Changes(other.position-1, 10)
		require.False(t, ok)
	})
}

func TestWatcherIsToldWhenItHasFallenTooFarBehind(t *testing.T) {
	r, grid := loaded(t, 1000)
	start, changed := r.position, r.Changed()
	r.report(grid.Heartbeat(0, 2))
	require.False(t, closed(changed), "a size is no part of a route")
	reports := make([]region.Report, grid.Regions)
	for term := range uint64(maxChanges/1000 + 1) {
		for i := range reports {
			reports[i] = grid.Heartbeat(i, 1)
			reports[i].Term = term + 2
		}
		r.report(reports...)
	}
	r.Read(func(reader *Reader) {
		_, _, ok := reader.Changes(start+1, 10)
		require.False(t, ok, "part of the next position is lost")
		ids, upTo, ok := reader.Changes(start+2, 10)
		require.True(t, ok)
		require.Equal(t, start+3, upTo)
		require.Len(t, ids, grid.Regions)
	})
}

func TestHotPathsDoNotAllocate(t *testing.T) {
	r, grid := loaded(t, 3000)
	r.publish()
	keys := region.Range{Start: grid.Key(100), End: grid.Key(200)}
	reports, verdicts := make([]region.Report, 1), make([]region.Verdict, 1)
	var span region.Span
	require.Zero(t, testing.AllocsPerRun(100, func() {
		r.position++
		reports[0] = grid.Heartbeat(7, r.position)
		r.Apply(r.position, r.now, func(w *Writer) { w.tree.Heartbeats(reports, verdicts) })
		_, _ = r.Size(t.Context(), 0, keys)
	}))
	queries := []region.Query{{Key: keys.Start}, {By: region.BeforeKey, Key: keys.Start}}
	r.Read(func(reader *Reader) {
		require.Zero(t, testing.AllocsPerRun(100, func() {
			reader.Lookup(queries, func(*region.Span) {})
			reader.ByID(9, &span)
			reader.Scan(keys, func(*region.Span) bool { return true })
		}))
	})
}

func TestAnOpenSnapshotKeepsItsMemoryHoweverLongItTakes(t *testing.T) {
	r, _ := loaded(t, 1000)
	snapshot := r.Snapshot()
	defer snapshot.Close()
	_, err := snapshot.WriteTo(io.Discard)
	require.NoError(t, err)
	for range 3 {
		r.freeSnapshotMemory()
	}
	left := r.tree.TakeSnapshotMemory()
	defer left.Free()
	require.NotZero(t, left.Bytes())
}
