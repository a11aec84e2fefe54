package sim

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/sim/report"
)

func TestAFollowersStallIsNotTheLeadersOnceItLeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, now := newStrains(), time.Now().Unix()
		log := &quarryv1.Stage{Name: "log", Seconds: []*quarryv1.StageSecond{{UnixSeconds: now - 5, SlowestMicros: 3_000_000}, {UnixSeconds: now, SlowestMicros: 2000}}}
		s.noteStatus(&quarryv1.StatusResponse{Id: 1, Leader: 2, Stages: []*quarryv1.Stage{log}})
		s.noteStatus(&quarryv1.StatusResponse{Id: 1, Leader: 1, Stages: []*quarryv1.Stage{log}})
		require.Empty(t, s.at(now-5).Stages)
		require.InDelta(t, 2, s.at(now).Stages["log"].SlowestMS, 0)
	})
}

func TestOnlyTheLoadsPiecesCountAndAFollowersLogIsApart(t *testing.T) {
	s := newStrains()
	look := func(id, quick, slow uint64, counts bool) {
		pieces := []*quarryv1.LatencyBucket{{UpperMicros: 1000, Count: quick}, {UpperMicros: 9000, Count: slow}, {UpperMicros: math.MaxInt64}}
		s.notePieces(&quarryv1.StatusResponse{Id: id, Leader: 1, Stages: []*quarryv1.Stage{{Name: "log", Pieces: pieces}}}, counts)
	}
	look(1, 0, 0, false)
	look(1, 0, 5000, false)
	look(1, 784, 5016, true)
	look(2, 0, 0, true)
	look(2, 3, 0, true)
	waits := report.WaitsOf(s.pieces)
	require.Len(t, waits, 2)
	require.EqualValues(t, 800, waits["log"].Count)
	require.InDelta(t, 0.6, waits["log"].P50MS, 0.1)
	require.InDelta(t, 5, waits["log"].P99MS, 0.1)
	require.EqualValues(t, 3, waits[report.FollowersLog].Count)
}
