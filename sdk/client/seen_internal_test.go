package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/topology"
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

func TestAFirstReportGivesAPositionToAnyLeaderThatReadsOne(t *testing.T) {
	for newest, seen := range map[uint32]uint64{wire.SeenVersion - 1: 0, wire.SeenVersion: 1} {
		c := settledClient(t, 1)
		c.pool.step(func(now time.Time) {
			status := &quarryv1.StatusResponse{ClusterId: 1, Id: 1, Leader: 1, Serving: true, NewestVersion: newest}
			c.pool.state.Answered(topology.Ask{Way: topology.Way{Address: c.pool.config.Endpoints[0]}, Watch: true}, status, nil, now)
		})
		r := c.NewReporter(ReporterConfig{})
		require.NoError(t, r.Announce([]region.Report{wholeMap(1)}, 0))
		r.lane.mu.Lock()
		body := r.lane.sent[0].body
		r.lane.mu.Unlock()
		var batch wire.ReportBatch
		require.NoError(t, batch.Decode(body))
		require.Equal(t, seen, batch.Reports[0].Seen)
	}
}
