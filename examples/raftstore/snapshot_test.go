package main

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestALogIsKeptForAFollowerThatIsCatchingUp(t *testing.T) {
	for name, giveUp := range map[string]func(*group, *link){
		"until its link ends":       func(_ *group, l *link) { l.hangUp() },
		"until the log is too long": func(g *group, _ *link) { g.logBytes = maxLogBytes },
		"and after its snapshot":    nil,
	} {
		t.Run(name, func(t *testing.T) {
			st := stateOf(7, "a", "b", 1, 1, 1)
			st.Conf.Learners = []uint64{2}
			g := idleStore(t, st).group(7)
			l, _ := liveLink(g.s, 2)
			write := func(entries int) {
				for range entries {
					require.NoError(t, g.raft.Propose(nil))
				}
				for g.raft.HasReady() {
					g.advance()
				}
			}
			require.NoError(t, g.raft.Campaign())
			write(0)
			sent := g.Applied.Index
			g.refills[2] = refill{sent, l.life}
			write(6 * keptEntries)
			if giveUp == nil {
				g.step(&envelope{Supports: true}, &pb.Message{Type: pb.MsgAppResp.Enum(), From: &l.store, Term: new(g.term), Index: &sent})
				write(keptEntries)
				giveUp = func(_ *group, l *link) { l.setUp(false) }
			}
			require.LessOrEqual(t, g.Cut.Index, sent)
			require.Equal(t, []uint64{2}, g.lagging())

			giveUp(g, l)
			write(1)
			require.Less(t, g.Last.Index-g.Cut.Index, uint64(keptEntries+cutEntries))
			require.Nil(t, g.s.get(logKey(7, g.Cut.Index)))
			require.NotNil(t, g.s.get(logKey(7, g.Cut.Index+1)))
		})
	}
}

func TestAStoreInASurveyTakesOnlyKeysThatItListed(t *testing.T) {
	s := idleStore(t, stateOf(7, "a", "d", 1, 1, 1, 2), stateOf(8, "d", "e", 1, 1, 1, 2))
	s.folder.Standing.Paused = true
	take := func(id uint64, from, to string) error {
		st := stateOf(id, from, to, 3, 1, 1, 2)
		st.Applied.Index = 9
		defer s.group(id).advance()
		return s.install(&snapshot{From: 2, Term: 1, State: st}, new(pebble.Batch))
	}
	require.ErrorContains(t, take(7, "a", "f"), "survey")
	require.ErrorContains(t, take(7, "a", ""), "survey")
	require.NoError(t, take(7, "a", "b"))
	require.NoError(t, take(9, "b", "c"))
	require.NoError(t, take(10, "c", "e"))
	require.ErrorContains(t, take(11, "e", "f"), "survey")
	require.EqualValues(t, 10, s.at([]byte("d")).ID)
}
