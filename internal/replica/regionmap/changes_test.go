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

// The IDs of an eviction that is still being swept push earlier changes out of the log, a block at a time.
func TestAWatcherIsNotTakenPastChangesThatASweepPushedOut(t *testing.T) {
	reader := Reader{state: &state{position: 3}}
	log := &reader.state.changes
	log.add([]uint64{7})
	log.seal(2)
	log.open(2)
	for range 2 * maxChanges / blockChanges {
		log.add(make([]uint64, blockChanges))
		if ids, _, ok := reader.Changes(1, 10); ok {
			require.Equal(t, []uint64{7}, ids)
		}
	}
}
