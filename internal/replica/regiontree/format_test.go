package regiontree

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

// formatOne is a snapshot as the first format wrote it.
const formatOne = "0100e8070001040101040000010011000161060202010704f4030000020102030500016d00010500017a0100"

func restore(position uint64, source Source) (*Tree, error) {
	r, err := NewRestorer(position, source)
	if err != nil {
		return nil, err
	}
	return restoreWith(r)
}

func restoreWith(r *Restorer) (_ *Tree, err error) {
	for batch, more := new(SpanBatch), true; more && err == nil; {
		more, err = r.Read(batch)
		for _, step := range r.Steps() {
			if err == nil {
				err = step(batch)
			}
		}
	}
	return r.Finish(err)
}

func TestNumbersAreCodedAsTheLibraryDoes(t *testing.T) {
	var numbers []uint64
	var want []byte
	for shift := range 64 {
		for _, n := range [...]uint64{1 << shift, 1<<shift - 1, 0xd3a5_96c7_e1b2_f48d >> shift} {
			numbers, want = append(numbers, n), binary.AppendUvarint(want, n)
			one := binary.AppendUvarint(make([]byte, 0, 16), n)
			cut := fields{data: one[:len(one)-1]}
			cut.numbers(make([]uint64, 1))
			require.True(t, cut.broken)
			var p scrap
			require.Equal(t, one, p[:p.putAny(0, n)])
		}
	}
	require.Equal(t, want, appendNumbers(nil, numbers...))
	f, got := fields{data: slices.Clip(want)}, make([]uint64, len(numbers))
	f.numbers(got)
	require.Equal(t, numbers, got)
	require.False(t, f.broken)
}

func TestFirstFormatIsStillRead(t *testing.T) {
	s := newLegacyScene(t)
	s.send(at(1, "a-z", 1))
	s.send(at(2, "a-m", 2, led(3, 7), sized(4, 500)))
	encoded, err := hex.DecodeString(formatOne)
	require.NoError(t, err)
	source := bytes.NewReader(append(encoded, "rest"...))
	restored, err := restore(2, source)
	require.NoError(t, err)
	defer restored.Free()
	require.Equal(t, finish(s.tree.NewSnapshotter()), finish(restored.NewSnapshotter()))
	require.Equal(t, len("rest"), source.Len())

	for length := range encoded {
		_, err := restore(2, bytes.NewReader(encoded[:length]))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
	encoded[0] = byte(NewestRules + 1)
	_, err = restore(2, bytes.NewReader(encoded))
	require.ErrorContains(t, err, fmt.Sprint("it has format ", NewestRules+1))
}

func play(t *Tree, message regionmodel.Message) {
	t.Begin(t.Position()+1, int64(t.Position()+1)*1000)
	defer t.End()
	if verdicts := make([]region.Verdict, len(message.Reports)); message.Pieces {
		t.Pieces(message.Reports, make([]uint32, len(message.Reports)), verdicts)
	} else {
		t.Heartbeats(message.Reports, verdicts)
	}
}

// A twin that stops at the moment of each snapshotter says what the snapshot must hold.
func TestCaptureIsOfItsFirstMomentWhateverFollows(t *testing.T) {
	for seed := range uint64(3) {
		world, tree, twin := regionmodel.NewWorld(seed+1, 2500).WithRoles(seed), New(), New()
		defer tree.Free()
		defer twin.Free()
		var owed []regionmodel.Message
		advance := func(messages int) {
			for range messages {
				owed = append(owed, world.Next())
				play(tree, owed[len(owed)-1])
			}
		}
		advance(4000)
		for cycle := range 8 {
			for _, message := range owed {
				play(twin, message)
			}
			owed = nil
			snapshotter, abandon := tree.NewSnapshotter(), cycle%3 == 2
			var encoded []byte
			for steps, more := 0, true; more && (!abandon || steps < 6); steps++ {
				advance(30)
				catchUp(snapshotter)
				advance(30)
				encoded, more = snapshotter.Step(encoded)
			}
			snapshotter.Detach()
			snapshotter.Free()
			if want := finish(twin.NewSnapshotter()); !abandon {
				require.True(t, bytes.Equal(want, encoded), "seed %d, cycle %d", seed, cycle)
			}
		}
		require.Greater(t, tree.Total().Regions, uint64(2*stepSpans), "the snapshotters took too few steps")
	}
}

// The old span and its successor start at the same key, and one of the steps ends between the two.
func TestCaptureWritesAReplacedSpanOnce(t *testing.T) {
	grid := regionmodel.Grid{Regions: 3 * stepSpans}
	for at := stepSpans - 4; at < stepSpans+4; at++ {
		tree := gridTree(grid)
		want, snapshotter := finish(tree.NewSnapshotter()), tree.NewSnapshotter()
		left, right, merged := grid.Report(at-1), grid.Report(at), grid.Report(at-1)
		merged.Range.End = right.Range.End
		merged.Epoch.Version += 10
		left.Epoch.Version += 20
		right.Epoch.Version += 20
		play(tree, regionmodel.Message{Reports: []region.Report{merged, left, right}})
		catchUp(snapshotter)
		require.True(t, bytes.Equal(want, finish(snapshotter)), "region %d", at)
		tree.Free()
	}
}

func TestSnapshotWithARepeatedSpanIsRead(t *testing.T) {
	const span = "11000161060202010704f403000002010203"
	encoded, err := hex.DecodeString(strings.Replace(formatOne, span, span+"100100"+span[len("11000161"):], 1))
	require.NoError(t, err)
	require.Greater(t, 2*len(encoded), len(formatOne))
	tree, err := restore(2, bytes.NewReader(encoded))
	require.NoError(t, err)
	defer tree.Free()
	require.Equal(t, formatOne, hex.EncodeToString(finish(tree.NewSnapshotter())))
}

func TestStalledCaptureKeepsEachSpanOnce(t *testing.T) {
	grid, tree := regionmodel.Grid{Regions: 20_000}, New()
	defer tree.Free()
	reports := make([]region.Report, grid.Regions)
	for i := range reports {
		reports[i] = grid.Report(i)
	}
	play(tree, regionmodel.Message{Reports: reports})
	want, snapshotter, held := finish(tree.NewSnapshotter()), tree.NewSnapshotter(), 0
	for counter := range uint64(4) {
		for i := range reports {
			reports[i] = grid.Heartbeat(i, counter+2)
		}
		play(tree, regionmodel.Message{Reports: reports})
		if catchUp(snapshotter); counter == 0 {
			held = snapshotter.pool.Bytes()
		}
	}
	require.Equal(t, held, snapshotter.pool.Bytes())
	require.True(t, bytes.Equal(want, finish(snapshotter)))
}

// Whatever Restore accepts must be a map that works.
func FuzzRestore(f *testing.F) {
	for seed := range uint64(3) {
		world, tree := regionmodel.NewWorld(seed, 6), New()
		tree.rules, tree.limits = Rules(seed+1), harsh
		for range 40 {
			play(tree, world.Next())
		}
		f.Add(finish(tree.NewSnapshotter()))
		tree.Free()
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		tree, err := restore(1, bytes.NewReader(encoded))
		if err != nil {
			return
		}
		defer tree.Free()
		world := regionmodel.NewWorld(1, 6).WithRoles(1)
		for range 10 {
			play(tree, world.Next())
		}
		var end []byte
		var spans uint64
		view := View{state: new(tree.Freeze())}
		view.Scan(region.Range{}, &region.Span{}, func(span *region.Span) bool {
			require.NoError(t, span.Range.Validate())
			require.True(t, bytes.Equal(end, span.Range.Start))
			end, spans = bytes.Clone(span.Range.End), spans+1
			return true
		})
		require.Empty(t, end)
		require.Equal(t, tree.Total().Regions+tree.Total().Gaps, spans)
		require.NoError(t, check(t, tree, func() {}))
		encoded = finish(tree.NewSnapshotter())
		again, err := restore(1, bytes.NewReader(encoded))
		require.NoError(t, err)
		defer again.Free()
		require.Equal(t, encoded, finish(again.NewSnapshotter()))
	})
}

func TestARegionIsWrittenAlikeOnEitherPath(t *testing.T) {
	tree := New()
	defer tree.Free()
	for field := range 10 {
		for shift := range 62 {
			for _, n := range [...]uint64{1 << shift, 1<<(shift+1) - 1} {
				numbers := []uint64{1, 2, 3, 4, 5, 6, 7, 1 << 20, 1<<20 + 1, 1<<20 + 2}
				numbers[field] = n + (1<<20)*bit(field > 6)*3
				r := record{version: numbers[0], id: numbers[1], confVer: numbers[2], term: numbers[3], counter: numbers[4], load: load{numbers[5], numbers[6]}, heard: heardAt(40, true)}
				tree.seat(&r, numbers[7:], numbers[8], nil)
				c := Snapshotter{state: tree.Freeze(), tombstones: tombstones{began: 50}}
				require.Equal(t, appendNumbers(nil, slices.Concat([]uint64{1 + 2*3}, numbers[:7], []uint64{19, 1}, numbers[7:])...), c.appendState(nil, &r))
			}
		}
	}
}
