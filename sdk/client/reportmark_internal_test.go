package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheMarkPassesNoPositionFromWhichAReportIsUnanswered(t *testing.T) {
	c, mark := settledClient(t, 1), new(reportMark)
	c.writes.see(10)
	require.Zero(t, mark.advance(c), "it cannot know")
	c.NewReporter(ReporterConfig{})
	r := c.NewReporter(ReporterConfig{})
	require.EqualValues(t, 10, mark.advance(c))
	// The second waits for the first, in the backlog.
	for range 2 {
		require.NoError(t, r.Announce(split(0, 8), 0))
	}
	for position := uint64(11); position < 13; position++ {
		c.writes.see(position)
		require.EqualValues(t, 10, mark.advance(c))
		r.mu.Lock()
		r.removeFrame(r.frames[0])
		r.mu.Unlock()
		require.NoError(t, r.Announce(split(0, 8), 0))
	}
	require.EqualValues(t, 11, mark.advance(c), "later reports do not hold it back")
	r.Close()
	require.EqualValues(t, 12, mark.advance(c))
}

func TestAClientsStoresShareTheirVisitsToItsReporters(t *testing.T) {
	const rounds = 3
	c, marks := settledClient(t, 1), make([]reportMark, 50)
	for range marks {
		c.NewReporter(ReporterConfig{})
	}
	for position := uint64(10); position < 10+rounds; position++ {
		c.writes.see(position)
		for i := range marks {
			require.Equal(t, position, marks[i].advance(c))
		}
	}
	require.EqualValues(t, rounds, c.reporterPasses.begun)
}
