package legacy

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

func TestDisplacedRegionsWithLongKeysAreJoinedAtTheSamePointAfterARestart(t *testing.T) {
	start := func() *Table {
		old := New(rules.Version5, nil, nil, nil, nil)
		old.LoadRecord(&quarryv1.Store{Id: 2})
		return old
	}
	old := start()
	// Each has a quarter of the limit in its two keys.
	key := func(i int) []byte { return fmt.Appendf(nil, "%0*d", maxDisplacedBytes/8, i) }
	for i, want := range []int{1, 2, 3, 4, 1, 2, 3, 4, 1} {
		d := &old.stores.byID[2].displaced
		d.add(&region.Region{Range: region.Range{Start: key(i), End: key(i + 1)}}, 0)
		require.Len(t, d.regions, want)
		if i%3 == 0 {
			saved := wire.Decode(old.saveDisplaced())
			old = start()
			old.loadDisplaced(&saved)
		}
	}
}
