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

func TestAReportWithNoCounterSharesNoMessageWithItsSplit(t *testing.T) {
	left, right := wholeMap(0), wholeMap(0)
	left.Range.End, right.Range.Start, right.ID = []byte("m"), []byte("m"), 2
	counted, newer, other := right, right, right
	counted.Counter, newer.Epoch.Version, other.ID = 1, 2, 3
	split := func(pieces ...region.Report) (reports []queued) {
		for i := range pieces {
			reports = append(reports, queued{Report: pieces[i], piece: int32(i), inGroup: true})
		}
		return reports
	}
	otherLeft := left
	otherLeft.ID = 4
	for name, test := range map[string]struct {
		later []queued
		sent  int
	}{
		"a piece":                {[]queued{{Report: other}, {Report: right}}, 3},
		"a group with a piece":   {split(otherLeft, right), 2},
		"a piece with a counter": {[]queued{{Report: counted}}, 3},
		"a later epoch":          {[]queued{{Report: newer}}, 3},
		"another region twice":   {[]queued{{Report: other}, {Report: other}}, 4},
	} {
		r := settledClient(t, 1).NewReporter(ReporterConfig{})
		r.mu.Lock()
		for _, q := range append(split(left, right), test.later...) {
			r.backlog.add(&q)
		}
		r.mu.Unlock()
		r.Flush()
		r.mu.Lock()
		sent := r.sent
		r.mu.Unlock()
		require.Equal(t, test.sent, sent, name)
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
