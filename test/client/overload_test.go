package client_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// Many stores send several times the leader's queue at once, as after a long outage.
func TestFloodOfReportsDrainsUnderOneLeader(t *testing.T) {
	const stores, regionsEach = 100, 200
	s := newStoreAlone(t, 3)
	leader := s.cluster.Endpoints[s.cluster.Leader()]
	longKey := func(i int) []byte { return fmt.Appendf(bytes.Repeat([]byte("p"), 2000), "%06d", i) }
	saved := make(chan region.Verdict, stores*regionsEach)
	reporters := make([]*client.Reporter, stores)
	for i := range reporters {
		reporters[i] = s.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) {
			for _, a := range answers {
				saved <- a.Verdict
			}
		}})
	}
	for i := range stores * regionsEach {
		report := piece(uint64(i+1), "", "", 1, 1)
		report.Range = region.Range{Start: longKey(i), End: longKey(i + 1)}
		require.NoError(t, reporters[i%stores].Heartbeat(&report, 0))
	}
	for range stores * regionsEach {
		require.Equal(t, region.Saved, <-saved)
	}
	size, err := s.Size(t.Context(), region.Range{})
	require.NoError(t, err)
	require.EqualValues(t, stores*regionsEach, size.Regions)
	status, err := s.Status(t.Context(), leader)
	require.NoError(t, err)
	t.Logf("%d refusals", status.GetOverloadRefusals())
	require.Equal(t, status.GetId(), status.GetLeader())
}

func TestAFullReporterRefusesAndLosesNothing(t *testing.T) {
	s := newStore(t, 1)
	s.cluster.Stop(0)
	verdicts := make(chan region.Verdict, 3)
	reporter := s.NewReporter(client.ReporterConfig{MaxPending: 3, OnAnswers: func(answers []client.Answer) {
		for _, a := range answers {
			verdicts <- a.Verdict
		}
	}})
	pieces := tiles(4)
	for i := range 3 {
		require.NoError(t, reporter.Heartbeat(&pieces[i], 0))
	}
	require.ErrorIs(t, reporter.Heartbeat(&pieces[3], 0), client.ErrOverloaded)
	s.cluster.Restart(0)
	for range 3 {
		require.Equal(t, region.Saved, <-verdicts)
	}
}
