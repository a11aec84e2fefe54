//go:build known

package cases

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regiontree"
)

// The map's memory is filled with regions that have short keys, emptied, and filled to the same price with long keys.
func TestMA7_FreedMemoryServesLongKeys(t *testing.T) { fillTwice(t, region.MaxKeyBytes) }

func TestMA7_Control(t *testing.T) { fillTwice(t, 4) }

func fillTwice(t *testing.T, secondKeyBytes int) {
	const price = 32 << 20
	tree, id, first := regiontree.New(), uint64(0), 0
	defer tree.Free()
	tree.Upgrade(regiontree.NewestRules)
	save := func(start, end []byte, version uint64) {
		id++
		r := region.Region{ID: id, Range: region.Range{Start: start, End: end}, Epoch: region.Epoch{Version: version}, Leader: 1, Peers: []uint64{1}}
		verdicts := make([]region.Verdict, 1)
		tree.Begin(id, 1)
		tree.Heartbeats([]region.Report{{Region: r}}, verdicts)
		for tree.End(); tree.Sweeping(); {
			tree.Sweep()
		}
		tree.Reclaim(new(tree.Freeze()))
		require.Equal(t, region.Saved, verdicts[0])
	}
	for round, length := range []int{4, secondKeyBytes} {
		key := func(n int) []byte {
			return append(binary.BigEndian.AppendUint32(nil, uint32(n)), make([]byte, length-4)...)
		}
		for n := range price / (128 + length + max(length-64, 0)) {
			save(key(n), key(n+1), uint64(2*round+1))
		}
		if round == 0 {
			first = tree.Freeze().Bytes
		}
		require.Less(t, tree.Freeze().Bytes, first*5/4, "with keys of %d bytes", length)
		save(nil, nil, uint64(2*round+2))
	}
}
