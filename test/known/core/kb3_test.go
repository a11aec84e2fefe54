//go:build known

package cases

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Heartbeats can go between two entries of the log, but wait for the whole of one. So no entry should be long.
func TestKB3_HeartbeatsCanGoBetweenThePartsOfALongSplit(t *testing.T) { saveManyPieces(t, true) }

// The same message has each region by itself.
func TestKB3_Control(t *testing.T) { saveManyPieces(t, false) }

func saveManyPieces(t *testing.T, oneSplit bool) {
	const pieces, longestEntry = 16 << 10, 128 << 10
	k := newCluster(t, 1)
	conn := framed.Dial(t.Context(), framed.Target{Address: k.endpoints()[0]}, framed.Options{})
	save := func(first, count uint64) (position uint64, length int) {
		encoder := new(wire.ReportEncoder)
		for id := first; id < first+count; id++ {
			r := report(id, "", 1)
			r.Range = region.Range{Start: fmt.Appendf(nil, "%06d%250d", id, 0), End: fmt.Appendf(nil, "%06d%250d", id+1, 0)}
			r.Seen = 1
			encoder.Add(&r, oneSplit && id > first)
		}
		body, err := conn.CallWithin(t.Context(), wire.OpReport, encoder.Buf)
		require.NoError(t, err)
		position, unsaved, err := wire.DecodeVerdicts(body, int(count))
		if require.NoError(t, err); len(unsaved) > 0 {
			t.Fatal("a report was not saved: ", unsaved[0].Verdict)
		}
		return position, len(encoder.Buf)
	}
	before, _ := save(1, 1)
	after, length := save(2, pieces)
	t.Logf("%d bytes took %d entries", length, after-before)
	if length > int(after-before)*longestEntry {
		t.Fatalf("an entry was longer than %d bytes", longestEntry)
	}
}
