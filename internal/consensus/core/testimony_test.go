package core

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Between replica 2's last answer and the witness's fence, a later incarnation of it may run, and its seal go stale.
func TestAFenceKeepsWhatWasHeardDuringTheAttempt(t *testing.T) {
	seal := &Seal{Term: 5}
	for name, answer := range map[string]RecoveryResponse{
		"fenced": {Incarnation: 10, Fenced: true, Fence: 5},
		"sealed": {Incarnation: 10, Seal: seal},
	} {
		for _, laterRan := range []bool{false, true} {
			s := &sealer{raft: &raftNode{}, heard: &Testimony{Seen: map[uint64]Sighting{}, Exact: true}}
			s.raft.state.Term = 8
			if laterRan {
				s.observeRequest(2, RecoveryRequest{Incarnation: 11, Term: 7})
			}
			answers, sealed := map[uint64]RecoveryResponse{2: answer}, map[uint64]RecoveryResponse{}
			if answer.Seal != nil {
				sealed = answers
			}
			s.observeFence(nil, nil) // It may leave Raft, and be fenced anew.
			s.observeFence(answers, sealed)
			s.observeRequest(2, RecoveryRequest{Incarnation: 12, Unfenced: []uint64{10}})
			require.Equal(t, !laterRan, s.testimony.vouchesFor(2, RecoveryResponse{Incarnation: 12, Seal: seal}), name)
			require.False(t, s.testimony.vouchesFor(2, RecoveryResponse{Incarnation: 12, Seal: &Seal{Term: 4}}), name)
		}
	}
}

// Replica 1's last incarnation was never fenced, and is forgotten. It may have answered the last round of
// replica 5, which replica 2 has yet to be asked.
func TestAProvedWitnessInheritsWhatIsUnderWay(t *testing.T) {
	blank := func() *Testimony { return &Testimony{Floor: 5, Seen: map[uint64]Sighting{}, Exact: true} }
	for name, c := range map[string]struct {
		second  *Testimony
		vouches bool
	}{
		"nothing was asked":          {blank(), true},
		"only the first round":       {blank().with(5, RecoveryRequest{Incarnation: 11}), true},
		"the round before the last":  {blank().with(5, RecoveryRequest{Incarnation: 11, Term: 5}), false},
		"an earlier release answers": {&Testimony{Floor: 5}, false},
	} {
		s := &sealer{raft: &raftNode{id: 1}, members: &members{newest: voters(5)}, testimony: blank(), heard: &Testimony{Seen: map[uint64]Sighting{}, Exact: true}}
		s.raft.state.Term = 8
		own := RecoveryResponse{Seal: &Seal{Term: 7}, Testimony: s.testimony}
		answers := map[uint64]RecoveryResponse{1: own, 2: {Fenced: true, Testimony: c.second}, 3: {Fenced: true, Testimony: blank()}}
		s.observeFence(answers, map[uint64]RecoveryResponse{1: own})
		require.Equal(t, c.vouches, s.testimony.vouchesFor(5, RecoveryResponse{Incarnation: 12, Seal: &Seal{Term: 5}}), name)
	}
}

func TestAnEarlierReleasesTestimonyForgetsNobody(t *testing.T) {
	testimony := &Testimony{Seen: map[uint64]Sighting{2: {Incarnation: 10, Term: 8, Earlier: 5}}}
	testimony = testimony.with(2, RecoveryRequest{Incarnation: 12, Unfenced: []uint64{10}})
	require.False(t, testimony.vouchesFor(2, RecoveryResponse{Incarnation: 12, Seal: &Seal{Term: 5}}))
}
