package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// sized is report number counter of the map's one region. A size of 0 stands for none.
func sized(version, counter, bytes uint64) region.Report {
	r := piece(1, "", "", version, bytes)
	r.Counter, r.Unmeasured = counter, bytes == 0
	return r
}

func (s *store) verdicts(count int) []region.Verdict {
	verdicts := make([]region.Verdict, count)
	for range count {
		a := <-s.answers
		verdicts[a.Tag] = a.Verdict
	}
	return verdicts
}

func (s *store) requireSize(bytes uint64) {
	span, err := s.RegionByID(s.Context(), 1)
	require.NoError(s, err)
	require.Equal(s, bytes, span.Bytes)
}

func TestARetryKeepsTheLastGoodSize(t *testing.T) {
	stranger, outsider, reshaped := sized(2, 3, 99), sized(2, 3, 99), sized(2, 3, 99)
	stranger.Peers, stranger.Epoch.ConfVer = []uint64{1, 77}, 1
	outsider.Leader, outsider.Peers = 3, []uint64{3}
	reshaped.Range.Start = []byte("a")
	for name, later := range map[string][]region.Report{
		"unmeasured":            {sized(2, 3, 0), sized(2, 4, 0), sized(2, 5, 0)},
		"unmeasured, new epoch": {sized(3, 3, 0), sized(3, 4, 0)},
		"unknown peer":          {stranger},
		"wrong leader":          {outsider},
		"wrong range":           {reshaped},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStore(t, 1)
			s.save(sized(2, 0, 10))
			s.cluster.Stop(0)
			reports := append([]region.Report{sized(2, 1, 20), sized(2, 2, 30)}, later...)
			for i, r := range reports {
				require.NoError(t, s.reporter.Announce([]region.Report{r}, uint64(i)))
			}
			s.cluster.Restart(0)
			require.Equal(t, region.Saved, s.verdicts(len(reports))[1])
			s.requireSize(30)
		})
	}
}

func TestASizeIsNotOvertakenWhileItsReportIsSentInFull(t *testing.T) {
	s := newStore(t, 1)
	for version := uint64(1); version <= 20; version++ {
		require.NoError(t, s.reporter.Heartbeat(new(sized(version, 1, version)), 0))
		if version%2 == 0 {
			s.reporter.Flush()
		}
		require.NoError(t, s.reporter.Announce([]region.Report{sized(version, 2, 0)}, 1))
		require.Equal(t, []region.Verdict{region.Saved, region.Saved}, s.verdicts(2))
		s.requireSize(version)
	}
}

func TestAReporterThatCouldNeverSendSaysWhy(t *testing.T) {
	s := newStore(t, 1)
	for cause, config := range map[string]client.ReporterConfig{
		"MaxDelay is negative": {MaxDelay: -1}, "MaxPending is -1": {MaxPending: -1}, "MaxPending is 2": {MaxPending: 2},
	} {
		err := s.NewReporter(config).Announce(tiles(3), 0)
		require.ErrorIs(t, err, client.ErrInvalid)
		require.ErrorContains(t, err, cause)
	}
}
