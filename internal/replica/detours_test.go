package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADetourEndsOnceItIsTheAddressOnRecord(t *testing.T) {
	d := detours{via: map[uint64]string{3: "b:1"}}
	// A start replays every address that the member has had.
	for _, replayed := range []string{"b:1", "a:1"} {
		require.Equal(t, "b:1", d.address(3, replayed, false))
	}
	require.Equal(t, "b:1", d.address(3, "a:1", true))
	require.Equal(t, "b:1", d.address(3, "b:1", true))
	require.Equal(t, "c:1", d.address(3, "c:1", true))
	require.Equal(t, "a:2", d.address(2, "a:2", true))
}
