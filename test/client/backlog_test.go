package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

func TestAReporterHoldsLittleThroughAnOutageOfAnyLength(t *testing.T) {
	const reports, maxPending = 20_000, 100
	s := newStore(t, 1)
	s.cluster.Stop(0)
	answers := make(chan client.Answer, reports)
	reporter := s.NewReporter(client.ReporterConfig{MaxPending: maxPending, OnAnswers: func(batch []client.Answer) {
		for _, a := range batch {
			answers <- a
		}
	}})
	report := piece(1, "", "", 1, 0)
	for report.Counter = 1; report.Counter <= reports; report.Counter++ {
		for errors.Is(reporter.Heartbeat(&report, report.Counter), client.ErrOverloaded) {
			time.Sleep(time.Millisecond)
		}
		require.Less(t, int(report.Counter)-len(answers), 5*maxPending, "so many are held")
	}

	s.cluster.Restart(0)
	verdicts := map[uint64]region.Verdict{}
	for range reports {
		answer := <-answers
		verdicts[answer.Tag] = answer.Verdict
	}
	require.Len(t, verdicts, reports)
	require.Equal(t, region.Superseded, verdicts[reports/2])
	require.Equal(t, region.Saved, verdicts[reports])
}
