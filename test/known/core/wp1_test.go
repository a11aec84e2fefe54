//go:build known

package cases

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state"
)

// Replacing 1,000 regions takes an entry about 1.5 ms.
func TestWP1_NoEntryReplacesOver1000Regions(t *testing.T) { replaceManyRegions(t, true) }

// The same regions, each reported by itself. The entry asks for most of them again.
func TestWP1_Control(t *testing.T) { replaceManyRegions(t, false) }

func replaceManyRegions(t *testing.T, oneChange bool) {
	const pieces, width = 512, 16
	m, apply := newMachine(t)
	send := func(reports []region.Report, joined bool) {
		var e wire.ReportEncoder
		for i := range reports {
			e.Add(&reports[i], joined && i > 0)
		}
		apply(state.Reports, e.Buf)
	}
	tile := func(count, width int, version uint64) []region.Report {
		reports := make([]region.Report, count)
		for i := range reports {
			reports[i] = report(version<<20+uint64(i), "", version)
			reports[i].Range = region.Range{Start: fmt.Appendf(nil, "%06d", i*width), End: fmt.Appendf(nil, "%06d", (i+1)*width)}
		}
		return reports
	}
	for some := range slices.Chunk(tile(pieces*width, 1, 1), pieces) {
		send(some, false)
	}
	send(tile(pieces, width, 2), oneChange)
	require.Less(t, pieces*width-int(m.Map.Stats().Regions), 1000, "regions that one entry replaced")
}
