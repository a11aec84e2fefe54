package core

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// snapshotSender follows the snapshots that a leader is sending, one for each follower at most.
type snapshotSender struct {
	host      Host
	logger    *slog.Logger
	raft      *raftNode
	snapshots *snapshots

	inFlight []snapshotSend
}

type snapshotSend struct {
	m      *pb.Message
	cancel func()
}

func (s *snapshotSender) send(m *pb.Message) {
	s.end(func(other snapshotSend) bool { return other.m.GetTo() == m.GetTo() })
	s.logger.Info("sending a snapshot", "to", m.GetTo(), "index", s.snapshots.current.Index)
	s.inFlight = append(s.inFlight, snapshotSend{m, s.host.SendSnapshot(m, s.snapshots.pinCurrent())})
}

// end cancels and forgets the send that matches, and reports whether there was one.
func (s *snapshotSender) end(matches func(snapshotSend) bool) (found bool) {
	i := slices.IndexFunc(s.inFlight, matches)
	if i >= 0 {
		s.inFlight[i].cancel()
		s.inFlight = slices.Delete(s.inFlight, i, i+1)
	}
	return i >= 0
}

// cancelObsolete stops those whose following entries have been compacted, since their
// recipients would need another snapshot straight away.
func (s *snapshotSender) cancelObsolete() {
	for _, send := range s.inFlight {
		if _, err := s.raft.log.Term(send.m.GetSnapshot().GetMetadata().GetIndex()); err != nil {
			send.cancel()
		}
	}
}

func (s *snapshotSender) finished(m *pb.Message, file string, result error) {
	s.snapshots.unpin(file, result)
	found := s.end(func(send snapshotSend) bool { return send.m == m })
	if !found {
		return // a later one took its place
	}
	status := raft.SnapshotFinish
	if result != nil {
		s.logger.Warn("a snapshot was not delivered", "to", m.GetTo(), "error", result)
		status = raft.SnapshotFailure
	}
	if m.GetTerm() == s.raft.state.Term {
		s.raft.raw.ReportSnapshot(m.GetTo(), status)
	}
}
