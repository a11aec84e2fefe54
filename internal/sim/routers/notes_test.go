package routers

import (
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
	"quarry.example/quarry/server/internal/sim/workload"
)

func TestNotesThatPileUpAreNotCopied(t *testing.T) {
	const stretches = 2000
	r := &router{group: &Group{Config: Config{Clock: measure.NewClock()}}, entry: &entry{Load: &workload.Load{}}}
	stretch, sums := make([]truth.Sighting, scanStretch), &tally{Findings: &Findings{}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for i := range stretches {
		r.note(call{}, nil, func(_ *call, n *notes) { n.sightings = append(n.sightings, stretch...) })
		if i%500 == 0 {
			r.collect(sums)
			r.check(sums, 0)
		}
	}
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(4*stretches*scanStretch*unsafe.Sizeof(stretch[0])))
}
