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

func TestInvalidReportsInAnOutageCostNoValidSize(t *testing.T) {
	// After the valid size, x is a report with another range, and u an unmeasured one.
	for _, kinds := range []string{"mxu", "mxxxxxxxxx"} {
		t.Run(kinds, func(t *testing.T) {
			s := newStore(t, 1)
			s.save(piece(1, "", "", 1, 0))
			s.cluster.Stop(0)
			for i, kind := range kinds {
				report := piece(1, "", "", 1, 0)
				report.Counter, report.Bytes, report.Unmeasured = uint64(i+1), 30, kind == 'u'
				if kind == 'x' {
					report.Range.End, report.Bytes = []byte("b"), 99
				}
				require.NoError(t, s.reporter.Announce([]region.Report{report}, uint64(i)))
			}
			s.cluster.Restart(0)
			for range kinds {
				answer := <-s.answers
				require.Equal(t, kinds[answer.Tag] != 'x', answer.Verdict == region.Saved, "report %d is %v", answer.Tag, answer.Verdict)
			}
			span, err := s.Locate(t.Context(), nil)
			require.NoError(t, err)
			require.EqualValues(t, 30, span.Bytes)
		})
	}
}
