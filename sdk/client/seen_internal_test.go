package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

func wholeMap(counter uint64) region.Report {
	return region.Report{Counter: counter, Region: region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}}}
}

func TestAReportWithNoCounterWaitsForTheAnswerToItsRegionsLast(t *testing.T) {
	for _, test := range []struct {
		counter, heard uint64
		open           int
	}{{0, 9, 1}, {0, 0, 1}, {1, 9, 2}, {1, 0, 2}} {
		c := settledClient(t, 1)
		r := c.NewReporter(ReporterConfig{})
		require.NoError(t, r.Announce([]region.Report{wholeMap(0)}, 0))
		c.writes.see(test.heard)
		// This is Heartbeat without its timer, which could be the one to send.
		beat := queued{Report: wholeMap(test.counter)}
		beat.Short = true
		r.mu.Lock()
		r.backlog.add(&beat)
		r.mu.Unlock()
		r.Flush()
		r.mu.Lock()
		open := len(r.frames)
		r.mu.Unlock()
		require.Equal(t, test.open, open, "%+v", test)
	}
}

func TestAFirstReportGivesAPosition(t *testing.T) {
	r := settledClient(t, 1).NewReporter(ReporterConfig{})
	require.NoError(t, r.Announce([]region.Report{wholeMap(1)}, 0))
	r.lane.mu.Lock()
	body := r.lane.sent[0].body
	r.lane.mu.Unlock()
	var batch wire.ReportBatch
	require.NoError(t, batch.Decode(body))
	require.EqualValues(t, 1, batch.Reports[0].Seen)
}
