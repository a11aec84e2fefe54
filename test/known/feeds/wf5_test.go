//go:build known

package cases

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// An heir's region goes on once it is reported and its last store has released it, though that store's own keys are gaps in the map.
func TestWF5_GapsInTheMapHoldUpNoReportedRegion(t *testing.T) { besideGaps(t, 16000) }

// The keys are short, so all claims fit.
func TestWF5_Control(t *testing.T) { besideGaps(t, 1) }

func besideGaps(t *testing.T, keyBytes int) {
	const regions = 1000
	f, old, heir := start(t, 1)
	keys := func(i int) region.Range {
		pad := keyBytes * max(1-i, 0)
		return region.Range{Start: fmt.Appendf(nil, "%04d%*s", 2*i, pad, ""), End: fmt.Appendf(nil, "%04d%*s", 2*i+1, pad, "")}
	}
	for i := range regions {
		f.adopt(heir, storefeed.Handover{Range: keys(i)}, 2)
	}
	last := f.Watch(keys(regions - 2))
	f.hear(heir, old)
	for i := range regions {
		old.feed.Release(keys(i))
	}
	old.reading = func() { f.mapped = region.Span{} }
	heir.reading = func() { f.mapped.Region = region.Region{ID: 2, Leader: 2, Epoch: region.Epoch{Version: 1}, Term: 2} }
	f.hear(heir, old)
	f.Advance()
	require.Equal(t, f.now, last.Resolved())
}
