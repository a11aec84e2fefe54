package core

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"slices"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/wal"
)

const sealFile = "seal"

// Seal is a replica's claim that it stopped cleanly, and that this is the disk it left. A copy of
// the disk claims the same, so witnesses must say that no later incarnation has been fenced: see
// provedSeals. journal/clean-restarts.md has the proof.
type Seal struct {
	// Term was held by a majority, so a later incarnation's fencing term is higher.
	Term uint64
	// Witnesses and the replica itself are a bare majority of the voters in that Version of the membership.
	Witnesses []uint64
	Version   uint64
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
	folder   disk.Folder
	logger   *slog.Logger
	clock    *clock
	identity *identityStore
	raft     *raftNode
	members  *members
	guard    *voteGuard
	election *election
	send     func(Message)

	// seal is the one that this incarnation started with, until it is fenced.
	seal *Seal
	// testimony is nil while the replica has no seal and is not fenced.
	testimony *Testimony

	lastHeard map[uint64]int
	// rollCall is the nonce of the request that asks who could be a witness, and present have answered it.
	rollCall uint64
	present  map[uint64]bool
}

// load takes up the seal of a log that ended at mark, if it has one.
func (s *sealer) load(mark wal.Mark) error {
	var record sealRecord
	switch _, err := blockfile.Check(s.folder, sealFile, &record); {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, disk.ErrDamaged), errors.Is(err, disk.ErrNewerFormat):
	case err != nil:
		return err
	case record.Log == mark && !s.identity.Damaged:
		s.seal, s.testimony = &record.Seal, record.Testimony
		s.members.learn(record.Membership)
	}
	return nil
}

// observeFence follows this incarnation's first complete attempt, in which the sealed were proved current.
// Its disk may have lost what it had seen, but all of that was in terms that it has reached again.
func (s *sealer) observeFence(sealed map[uint64]RecoveryResponse) {
	term := s.raft.state.Term
	s.seal, s.testimony = nil, &Testimony{Floor: term, Seen: map[uint64]Sighting{}}
	for id, answer := range sealed {
		s.testimony.Seen[id] = Sighting{Incarnation: answer.Incarnation, Term: term, Earlier: answer.Seal.Term}
	}
}

func (s *sealer) beginRollCall(nonce uint64) {
	s.rollCall, s.present = nonce, map[uint64]bool{}
	for _, id := range s.members.newest.voters(everyone) {
		s.send(Message{To: id, RecoveryRequest: &RecoveryRequest{Nonce: nonce}})
	}
}

func (s *sealer) observe(m Message) {
	s.lastHeard[m.From] = s.clock.now
	if answer := m.RecoveryResponse; answer != nil && answer.Fenced && s.present != nil && answer.Nonce == s.rollCall {
		s.present[m.From] = true
	}
}

// witnesses are the voters most likely to be there at the next start.
func (s *sealer) witnesses() []uint64 {
	others := s.members.newest.voters(func(id uint64) bool { return id != s.raft.id })
	rank := func(id uint64) int {
		if s.present[id] {
			return s.clock.now + 1
		}
		return s.lastHeard[id]
	}
	slices.SortStableFunc(others, func(a, b uint64) int { return cmp.Compare(rank(b), rank(a)) })
	return others[:(len(others)+1)/2]
}

// save seals the folder, if this incarnation's disk is current or came with a seal that it passes on.
func (s *sealer) save() error {
	seal := s.seal
	if s.guard.current() && s.members.newest.votes(s.raft.id) {
		seal = &Seal{Term: max(s.guard.fencingTerm, s.election.lastLeaderTerm), Witnesses: s.witnesses(), Version: s.members.newest.Version}
	}
	if seal == nil {
		return nil
	}
	record := sealRecord{Seal: *seal, Log: s.raft.log.wal.Mark(), Membership: s.members.newest, Testimony: s.testimony}
	s.logger.Info("sealing the data folder", "witnesses", seal.Witnesses)
	if _, err := blockfile.Save(s.folder, sealFile, disk.Unpaced, func(w io.Writer) error { return blockfile.Write(w, record, nil) }); err != nil {
		return fmt.Errorf("seal the data folder: %w", err)
	}
	return nil
}

// Testimony bounds the terms that the other replicas have asked this one to save while they
// recovered. Values are never changed in place.
type Testimony struct {
	// Floor is the bound for a replica that is not in Seen.
	Floor uint64
	Seen  map[uint64]Sighting
}

// Sighting is the bound for one Incarnation of a replica, and for all the Earlier ones.
type Sighting struct{ Incarnation, Term, Earlier uint64 }

func (t *Testimony) of(id uint64) Sighting {
	if seen, ok := t.Seen[id]; ok {
		return seen
	}
	return Sighting{Earlier: t.Floor}
}

// with returns the testimony after a request.
func (t *Testimony) with(id uint64, request RecoveryRequest) *Testimony {
	if t == nil {
		return nil
	}
	seen := t.of(id)
	switch {
	case request.Incarnation != 0 && request.Incarnation == seen.Incarnation:
		seen.Term = max(seen.Term, request.Term)
	case request.Term <= seen.Term: // It may be late, so it displaces nobody.
		seen.Earlier = max(seen.Earlier, request.Term)
	default:
		seen = Sighting{Incarnation: request.Incarnation, Term: request.Term, Earlier: max(seen.Earlier, seen.Term)}
	}
	next := &Testimony{Floor: t.Floor, Seen: maps.Clone(t.Seen)}
	next.Seen[id] = seen
	return next
}

// vouchesFor reports whether no incarnation of a replica was seen between its seal and its answer.
func (t *Testimony) vouchesFor(id uint64, answer RecoveryResponse) bool {
	if t == nil {
		return false
	}
	seen := t.of(id)
	return seen.Earlier <= answer.Seal.Term && (seen.Incarnation == answer.Incarnation || seen.Term <= answer.Seal.Term)
}
