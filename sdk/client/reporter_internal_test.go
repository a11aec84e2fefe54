package client

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// split returns 1,000 pieces, from the first'th key on.
func split(first, keyBytes int) []region.Report {
	key := func(i int) []byte { return fmt.Appendf(nil, "%0*d", keyBytes, first+i) }
	pieces := make([]region.Report, 1000)
	for i := range pieces {
		pieces[i].Counter = 1
		pieces[i].Region = region.Region{
			ID: uint64(first + i + 1), Range: region.Range{Start: key(i), End: key(i + 1)}, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1},
		}
	}
	return pieces
}

// sentAtOnce returns how many of the splits leave before any is answered.
func sentAtOnce(t *testing.T, splits ...[]region.Report) int {
	r := settledClient(t, 1).NewReporter(ReporterConfig{})
	for _, pieces := range splits {
		require.NoError(t, r.Announce(pieces, 0))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.frames)
}

// A server stops reading at a report that is past the connection's credit, and so would not read the ping behind it.
func TestAReporterSendsNothingBehindASplitThatUsesUpItsCredit(t *testing.T) {
	for keyBytes, sent := range map[int]int{100: 2, 4000: 1} {
		require.Equal(t, sent, sentAtOnce(t, split(0, keyBytes), split(1000, keyBytes)))
	}
}

// The earlier message may be asked for again, and the later would then be saved first.
func TestAnAnnouncementWaitsForAnUnansweredOneOfItsKeys(t *testing.T) {
	for first, sent := range map[int]int{1000: 2, 1001: 1, 2000: 1, 2999: 1, 3000: 2} {
		require.Equal(t, sent, sentAtOnce(t, split(2000, 8), split(first, 8)), first)
	}
}
