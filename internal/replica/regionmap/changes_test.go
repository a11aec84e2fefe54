package regionmap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChangedIDsAreTheCallersToKeep(t *testing.T) {
	r, grid := loaded(t, 10)
	start := r.position
	var moved []uint64
	for i := range 2 {
		report := grid.Heartbeat(i, 1)
		report.Term = 2
		r.report(report)
		moved = append(moved, report.ID)
	}
	// One Reader serves many watches in turn.
	r.Read(func(reader *Reader) {
		both, _, _ := reader.Changes(start, 10)
		last, _, _ := reader.Changes(start+1, 10)
		require.Equal(t, moved, both)
		require.Equal(t, moved[1:], last)
	})
}
