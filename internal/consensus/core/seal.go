package core

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/wal"
)

const sealFile = "seal"

// Seal is a replica's claim that it stopped cleanly, and that this is the disk it left. A copy of
// the disk claims the same, so witnesses must say that no later incarnation has been fenced: see
// provedSeals. journal/consensus/clean-restarts.md has the proof.
type Seal struct {
	// Term was held by a majority, so a later incarnation's fencing term is higher.
	Term uint64
	// Witnesses and the replica itself are a bare majority of the voters in that Version of the membership.
	Witnesses []uint64
	Version   uint64
	// Unanimous says that the witnesses are both others of three voters. A copy of the seal then needs both, so a memo or
	// the operator's word may go on with either.
	Unanimous bool `json:",omitempty"`
	// Unfenced are incarnations that asked for terms on this seal, and stopped cleanly before they were fenced.
	Unfenced []uint64 `json:",omitempty"`
}

// sealRecord is what sealFile holds.
type sealRecord struct {
	Seal
	// Log is where the log ended. Every start moves that, so a seal serves for one start.
	Log        wal.Mark
	Membership Membership
	Testimony  *Testimony
}

// sealer keeps this replica's seal, and what it can say of the others'.
type sealer struct {
	host     Host
	folder   disk.Folder
	logger   *slog.Logger
	identity *identityStore
	raft     *raftNode
	members  *members
	guard    *voteGuard
	election *election
	rollCall *rollCall
	memo     *memoKeeper

	// seal is the one that this incarnation started with, until it is fenced.
	seal *Seal
	// left is the seal in the folder, even if a crash has followed it, until a fence spends it. It has no Term if it is unreadable.
	left *Seal
	// testimony is nil while the replica has no seal and is not fenced.
	testimony *Testimony
	// heard is what this incarnation alone has seen.
	heard *Testimony
}

// load takes up the seal of a log that ended at mark, if it has one.
func (s *sealer) load(mark wal.Mark) error {
	var record sealRecord
	switch _, err := blockfile.Check(s.folder, sealFile, &record); {
	case errors.Is(err, fs.ErrNotExist):
	case errors.Is(err, disk.ErrDamaged), errors.Is(err, disk.ErrNewerFormat):
		s.left = &Seal{}
	case err != nil:
		return err
	case record.Log.Is(mark) && s.identity.whole():
		s.seal, s.left, s.testimony = &record.Seal, &record.Seal, record.Testimony
		s.members.learn(record.Membership)
	default:
		s.left = &record.Seal
	}
	return nil
}

// unspent returns the witnesses that could approve a copy of this folder as it was at its last clean stop.
func (s *sealer) unspent() []uint64 {
	switch {
	case s.left == nil, s.left.Unanimous:
		return nil
	case s.left.Term == 0:
		return s.rollCall.others()
	}
	return slices.Clone(s.left.Witnesses)
}

// observeRequest follows each request of a recovering replica, this one's included.
func (s *sealer) observeRequest(from uint64, request RecoveryRequest) {
	s.testimony, s.heard = s.testimony.with(from, request), s.heard.with(from, request)
}

// observeFence follows this incarnation's first complete attempt, in which the sealed were proved current.
// Its disk may have lost what it had seen, even if it is one of them, but all of that was in terms that it has
// reached again. Nor can it have lost anything of an incarnation later than one that has just answered.
func (s *sealer) observeFence(answers, sealed map[uint64]RecoveryResponse) {
	term := s.raft.state.Term
	testimony := &Testimony{Floor: term, Seen: map[uint64]Sighting{}, Exact: true}
	for id, seen := range s.heard.Seen {
		testimony.Seen[id] = seen.and(Sighting{Earlier: term})
	}
	if _, proved := sealed[s.raft.id]; proved {
		s.inherit(testimony, answers)
	}
	for id, answer := range answers {
		heard, earlier := s.heard, answer.Fence
		if _, proved := sealed[id]; proved {
			// It may yet be fenced on answers that this replica has forgotten.
			heard = heard.with(id, RecoveryRequest{Incarnation: answer.Incarnation, Term: term, Fencing: true, Unfenced: answer.Seal.Unfenced})
			earlier = answer.Seal.Term
		}
		if earlier != 0 {
			testimony.Seen[id] = heard.of(id).and(Sighting{Earlier: earlier})
		}
	}
	if s.left != nil {
		s.host.Run(FileQueue, func() error { return removeAll(s.folder, []string{sealFile}) }, nil)
	}
	s.seal, s.left, s.testimony = nil, nil, testimony
}

// inherit keeps what a proved seal says of the other voters. That can lack only what an incarnation saw which was
// never fenced. Where such a witness counts only as one of a majority, enough of the others saw it too.
func (s *sealer) inherit(into *Testimony, answers map[uint64]RecoveryResponse) {
	m := s.members.newest
	voters := m.voters(everyone)
	if len(voters) < 5 || len(voters)%2 == 0 || !s.testimony.Exact {
		return
	}
	for _, id := range voters {
		sources := m.voters(func(other uint64) bool {
			told := answers[other].Testimony
			return other != id && other != s.raft.id && told != nil && told.Exact
		})
		if !meetEveryMajority(m, sources, answers) {
			continue
		}
		seen := s.testimony.of(id)
		for _, source := range sources {
			seen = seen.and(answers[source].Testimony.of(id))
		}
		into.Seen[id] = seen
	}
}

// unfenced returns the incarnations that have passed this one's seal on.
func (s *sealer) unfenced() []uint64 {
	if s.seal == nil {
		return nil
	}
	return s.seal.Unfenced
}

// save seals the folder, if this incarnation's disk is current or came with a seal that it passes on.
func (s *sealer) save() error {
	seal := s.seal
	if s.guard.current() && s.members.newest.votes(s.raft.id) {
		seal = &Seal{Term: max(s.guard.fencingTerm, s.election.lastLeaderTerm), Witnesses: s.rollCall.witnesses(), Version: s.members.newest.Version}
		if s.memo.kept() && s.rollCall.prefersNeither() {
			seal.Witnesses, seal.Unanimous = s.rollCall.others(), true
		}
	}
	if seal == nil {
		return nil
	}
	record := sealRecord{Seal: *seal, Log: s.raft.log.wal.Mark(), Membership: s.members.newest, Testimony: s.testimony}
	if s.seal != nil && s.heard.of(s.raft.id).Term > 0 {
		record.Unfenced = append(slices.Clip(seal.Unfenced), s.heard.of(s.raft.id).Incarnation)
	}
	s.logger.Info("sealing the data folder", "witnesses", seal.Witnesses)
	if _, err := blockfile.Save(s.folder, sealFile, disk.Unpaced, func(w io.Writer) error { return blockfile.Write(w, record, nil) }); err != nil {
		return fmt.Errorf("seal the data folder: %w", err)
	}
	return nil
}
