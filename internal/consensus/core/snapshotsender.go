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
	// term is the last in which the library asked for it.
	term uint64
}

// send lets one that is on its way go on. Every start of any replica ends the term, so a long one might never arrive within one.
func (s *snapshotSender) send(m *pb.Message) {
	if i := s.indexOf(m.GetTo()); i >= 0 {
		s.inFlight[i].term = m.GetTerm()
		return
	}
	s.logger.Info("sending a snapshot", "to", m.GetTo(), "index", s.snapshots.current.Index)
	s.inFlight = append(s.inFlight, snapshotSend{m, s.host.SendSnapshot(m, s.snapshots.pinCurrent()), m.GetTerm()})
}

func (s *snapshotSender) indexOf(recipient uint64) int {
	return slices.IndexFunc(s.inFlight, func(send snapshotSend) bool { return send.m.GetTo() == recipient })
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
	i := s.indexOf(m.GetTo())
	send := s.inFlight[i]
	send.cancel()
	s.inFlight = slices.Delete(s.inFlight, i, i+1)
	status := raft.SnapshotFinish
	if result != nil {
		s.logger.Warn("a snapshot was not delivered", "to", m.GetTo(), "error", result)
		status = raft.SnapshotFailure
	}
	if send.term == s.raft.state.Term {
		s.raft.raw.ReportSnapshot(m.GetTo(), status)
	}
}
