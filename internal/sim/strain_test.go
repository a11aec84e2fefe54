package sim

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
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
