package server

import (
	"fmt"
	"hash/maphash"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/region"
)

func TestManyImportsOfABurstAppendItOnce(t *testing.T) {
	t.Parallel()
	const imports, burst = 50, 8000
	var changes []byte
	for i := range burst {
		changes = feedwire.AppendChange(changes, &region.Change{Key: fmt.Appendf(nil, "key%04d", i), Timestamp: region.Timestamp(1 + i/100)})
	}
	f, taken := &repeatFilter{seed: maphash.MakeSeed()}, 0
	pass := func(gate region.Timestamp) { f.pass(changes, gate, func(run []byte) { taken += len(run) }) }
	for range imports {
		pass(1)
	}
	// A set that overflows by chance, as one does in about a hundred runs, adds 6%.
	require.Less(t, taken, len(changes)*3/2)

	taken = 0
	pass(0)
	require.Equal(t, len(changes), taken, "some readers do not see what is behind a gate")
}
