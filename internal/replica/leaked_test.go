package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/replica/replicatest"
	"quarry.example/quarry/server/internal/serving/budget"
)

// crowded returns a replica with little room for open calls, and a connection to it.
func crowded(t *testing.T) (*budget.Budget, quarryv1.MapServiceClient) {
	cluster := replicatest.Start(t, 1)
	reads := cluster.Servers[0].Budget()
	// Readers leave 8 MiB, and so do other stores.
	for i := range 2 * 376 / 4 {
		other, leave := reads.Join(t.Context())
		t.Cleanup(leave)
		if i%2 == 0 {
			budget.ClientOf(other).Writes()
		}
		budget.ClientOf(other).Grow(4<<20 - 24<<10)
	}
	require.Zero(t, reads.Stats().Evictions)
	return reads, defaultClient(t, cluster.Endpoints[0])
}

func TestAReportStreamIsChargedForAMessageThatItCouldLeaveUnfinished(t *testing.T) {
	reads, leaking := crowded(t)
	piece := &quarryv1.RegionReport{Seen: 1, Region: &quarryv1.Region{Id: 1, Range: &quarryv1.KeyRange{Start: make([]byte, 15<<10)}}}
	report := &quarryv1.Report{Pieces: []*quarryv1.RegionReport{piece}}
	for range 300 {
		// These fail once the connection is closed.
		if stream, err := leaking.Report(t.Context()); err == nil {
			_ = stream.Send(&quarryv1.ReportRequest{Reports: []*quarryv1.Report{report, report, report, report}})
		}
	}
	require.Eventually(t, func() bool { return reads.Stats().Evictions > 0 }, time.Minute, time.Millisecond)
}

func TestAStoresOpenCallsAreChargedToItsConnection(t *testing.T) {
	reads, leaking := crowded(t)
	for range 1000 {
		_, _ = leaking.Report(t.Context()) // It fails once the connection is closed.
	}
	require.Eventually(t, func() bool { return reads.Stats().Evictions > 0 }, time.Minute, time.Millisecond)
}
