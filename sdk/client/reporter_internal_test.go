package client

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// A server stops reading at a report that is past the connection's credit, and so would not read the ping behind it.
func TestAReporterSendsNothingBehindASplitThatUsesUpItsCredit(t *testing.T) {
	for keyBytes, sent := range map[int]int{100: 2, 4000: 1} {
		r := settledClient(t, 1).NewReporter(ReporterConfig{})
		key := func(i int) []byte { return fmt.Appendf(nil, "%0*d", keyBytes, i) }
		pieces := make([]region.Report, 1000)
		for i := range pieces {
			pieces[i].Counter = 1
			pieces[i].Region = region.Region{
				ID: uint64(i + 1), Range: region.Range{Start: key(i), End: key(i + 1)}, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1},
			}
		}
		require.NoError(t, r.Announce(pieces, 0))
		require.NoError(t, r.Announce(pieces, 0))
		r.mu.Lock()
		open := len(r.frames)
		r.mu.Unlock()
		require.Equal(t, sent, open)
	}
}
