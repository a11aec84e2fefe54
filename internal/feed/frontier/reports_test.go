package frontier

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func claimedStretches(f *Frontier) (n int) {
	for z, keys := range f.zonesIn(region.Range{}) {
		for _, claims := range z.claims.Pieces(keys) {
			if claims != nil {
				n++
			}
		}
	}
	return n
}

func TestTheReportsOfAStoreThatIsNeverReachedDoNotPileUp(t *testing.T) {
	const limit, keyBytes = 1 << 20, 1000
	split := func(regions int) *Frontier {
		f := New(Output{})
		f.Limit(limit)
		f.Start(region.Range{}, 1)
		for i := range regions {
			f.Reported(region.Region{Range: region.Range{Start: fmt.Appendf(nil, "%05d%*s", i, keyBytes, "")}, Leader: 1})
		}
		return f
	}
	merged := split(100)
	require.Equal(t, 100, claimedStretches(merged))
	merged.Reported(region.Region{Leader: 1})
	require.Equal(t, 1, claimedStretches(merged))

	full := split(5000)
	require.Less(t, claimedStretches(full), limit/keyBytes)
	full.Stop(region.Range{})
	require.Zero(t, claimedStretches(full))
}
