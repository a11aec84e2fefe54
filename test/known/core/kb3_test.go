//go:build known

package cases

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state"
)

// Heartbeats wait for the whole of an entry, and 8,000 new regions take it 2 ms.
func TestKB3_NoEntryOfALongSplitWritesOver8000Regions(t *testing.T) { saveManyPieces(t, true) }

// The same regions, each reported by itself.
func TestKB3_Control(t *testing.T) { saveManyPieces(t, false) }

// newMachine has one store. apply runs a command as an entry, once the index has caught up.
func newMachine(t *testing.T) (m *state.Machine, apply func(state.Kind, []byte)) {
	m = state.New(slog.New(slog.DiscardHandler))
	t.Cleanup(m.Map.Close)
	apply = func(kind state.Kind, payload []byte) {
		for m.Map.Step() {
		}
		entry := state.AppendCommand(nil, kind, payload)
		state.Stamp(entry, state.Newest, 1)
		results, err := m.Apply(m.Map.Position()+1, entry, true)
		require.NoError(t, err)
		require.NoError(t, results[0].Err)
	}
	store, err := proto.Marshal(&quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 1, Address: "s:1"}})
	require.NoError(t, err)
	apply(state.RegisterStore, store)
	return m, apply
}

func saveManyPieces(t *testing.T, oneSplit bool) {
	m, apply := newMachine(t)
	pieces := make([]region.Report, region.MaxPieces)
	for i := range pieces {
		pieces[i] = report(uint64(i+1), "", 1)
		pieces[i].Range = region.Range{Start: fmt.Appendf(nil, "%06d", i), End: fmt.Appendf(nil, "%06d", i+1)}
	}
	first := 0
	for part := range slices.Chunk(pieces, 700) {
		var e wire.ReportEncoder
		for i := range part {
			e.Add(&part[i], false)
		}
		if oneSplit {
			apply(state.SplitPart, state.AppendSplitPart(nil, 1, len(pieces), first, e.Buf))
		} else {
			apply(state.Reports, e.Buf)
		}
		require.LessOrEqual(t, m.Map.Stats().IndexBacklog, 8000, "regions that one entry wrote")
		first += len(part)
	}
	require.EqualValues(t, len(pieces), m.Map.Stats().Regions)
}
