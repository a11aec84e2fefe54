package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// arrives hands the only replica a report as it is, Seen included.
func (s *store) arrives(r region.Report) region.Verdict {
	var encoder wire.ReportEncoder
	encoder.Add(&r, false)
	body, err := framed.Dial(s.Context(), framed.Target{Address: s.cluster.Endpoints[0]}, framed.Options{}).Call(wire.OpReport, encoder.Buf)
	require.NoError(s, err)
	_, unsaved, err := wire.DecodeVerdicts(body, 1)
	require.NoError(s, err)
	return append(unsaved, wire.Exception{Verdict: region.Saved})[0].Verdict
}

// resetUnseen leaves the store's client without the position of the reset.
func (s *store) resetUnseen(r region.Range) {
	_, _, err := s.cluster.Client().ResetRange(s.Context(), r)
	require.NoError(s, err)
}

// returnsUnseen puts a region back as its owner does after a reset, and leaves the store's client without that position too.
func (s *store) returnsUnseen(r region.Report) {
	var verdict region.Verdict
	for range 2 {
		size, err := s.cluster.Client().Size(s.Context(), region.Range{})
		require.NoError(s, err)
		r.Seen = size.Position
		verdict = s.arrives(r)
	}
	require.Equal(s, region.Saved, verdict)
}

func TestALateShortHeartbeatStaysOutAfterAReset(t *testing.T) {
	s := newStore(t, 1)
	owner, wrong := piece(1, "a", "b", 1, 5), piece(1, "a", "b", 1, 666)
	wrong.Counter = 1_000_000
	wrong.Seen, wrong.Short = s.announce(wrong)[0].Position, true
	s.resetUnseen(owner.Range)
	for owner.Counter = 1; owner.Counter <= 4; owner.Counter++ {
		require.NoError(t, s.heartbeat(owner).Err)
		wrong.Unmeasured = owner.Counter%2 == 0
		require.Equal(t, region.SendInFull, s.arrives(wrong))
	}
}

func TestAResetHoldsUpNoReportOfOtherKeys(t *testing.T) {
	s := newStore(t, 1)
	s.resetUnseen(region.Range{})
	left, right := piece(1, "a", "m", 1, 5), piece(2, "m", "z", 1, 5)
	left.Seen = s.announce(left, right)[0].Position
	s.resetUnseen(right.Range)
	left.Epoch.Version++
	require.Equal(t, region.Saved, s.arrives(left))
	left.Counter, left.Short = 1, true
	require.Equal(t, region.Saved, s.arrives(left))
}

func TestAResetLeavesARegionsReportsInOrder(t *testing.T) {
	s := newStore(t, 1)
	r := piece(1, "a", "b", 1, 5)
	s.resetUnseen(region.Range{})
	s.save(r)
	for _, reset := range []region.Range{keys("x", "y"), r.Range} {
		s.resetUnseen(reset)
		// With the region back in the map, a short report of it needs nothing else.
		s.returnsUnseen(r)
		r.Bytes++
		require.NoError(t, s.reporter.Announce([]region.Report{r}, 0))
		r.Bytes++
		require.NoError(t, s.heartbeat(r).Err)
		require.NoError(t, (<-s.answers).Err)
		span, err := s.Locate(t.Context(), []byte("a"))
		require.NoError(t, err)
		require.Equal(t, r.Bytes, span.Bytes)
	}
	for range 5 {
		s.resetUnseen(keys("x", "y"))
		r.Bytes, r.Counter = r.Bytes+1, r.Counter+2
		require.NoError(t, s.reporter.Heartbeat(&r, 0))
		next := r
		next.Counter, next.Bytes, next.Unmeasured = r.Counter+1, 0, true
		require.NoError(t, s.heartbeat(next).Err)
		require.NoError(t, (<-s.answers).Err)
		span, err := s.Locate(t.Context(), []byte("a"))
		require.NoError(t, err)
		require.Equal(t, r.Bytes, span.Bytes)
	}
}

// A repeated split is asked for again whole if one piece's keys were reset, while a heartbeat of the other piece would be saved.
func TestAResetOfOnePieceLeavesTheOthersReportsInOrder(t *testing.T) {
	s := newStore(t, 1)
	left, right := piece(1, "a", "b", 2, 5), piece(2, "b", "c", 2, 5)
	s.save(left, right)
	for range 20 {
		s.resetUnseen(right.Range)
		left.Bytes++
		require.NoError(t, s.reporter.Announce([]region.Report{left, right}, 0))
		left.Bytes++
		require.NoError(t, s.reporter.Heartbeat(&left, 0))
		// Otherwise it would wait for others to join it, and the split would be answered first.
		s.reporter.Flush()
		for range 3 {
			require.NoError(t, (<-s.answers).Err)
		}
		span, err := s.Locate(t.Context(), []byte("a"))
		require.NoError(t, err)
		require.Equal(t, left.Bytes, span.Bytes)
	}
}
