package core

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"quarry.example/quarry/server/internal/consensus/wal"
)

// Memory holds a few bytes that outlast the process. They end with the machine's boot, and are no part of any copy of its disks.
type Memory interface {
	// Take returns what the last process left for a member, if anything, and keeps other processes away from it.
	Take(cluster, id uint64) ([]byte, error)
	// Write replaces that. It does not block. If it fails or is cut short, Take gives the earlier bytes or none.
	Write(data []byte) error
}

// Memo is a replica's claim that its disk is the one on which a process with a current disk ended, earlier in this boot.
// That shows nothing if the replica has run elsewhere since, so the others must support it: see remembered.
// journal/consensus/memos.md has the argument.
type Memo struct {
	// Line names the incarnations that have passed it on, by the first of them.
	Line uint64
	// Term was held by a majority while that line served, so a later line's fencing term is higher.
	Term uint64
	// Version is the membership's, at that time.
	Version uint64
}

// memoRecord is what the Memory holds, after the end of the log.
type memoRecord struct {
	Memo
	// Fence is a term that the folder has saved.
	Fence uint64
	// Opening is that of the last process, which may have ended before it could record where it had moved the log's end.
	Opening uint64
	// Lines bounds the fences of each line of the other replicas. It is nil until this line is fenced.
	Lines *Testimony
}

// memoKeeper keeps the Memory up with the log, for as long as the disk is known to be current.
// Each write of the log is recorded there before anything that rests on it is sent.
type memoKeeper struct {
	memory   Memory // nil if there is none
	logger   *slog.Logger
	identity *identityStore
	raft     *raftNode
	members  *members
	guard    *voteGuard
	election *election

	// record has no Term while there is no memo to pass on.
	record memoRecord
	end    wal.Mark
	// encoded is end and record, as they are written.
	encoded []byte
	// last is what this process found, and lastEnd the end of the log that it gave.
	last    memoRecord
	lastEnd wal.Mark
}

const markBytes = 24

func putMark(b []byte, m wal.Mark) {
	binary.LittleEndian.PutUint64(b, m.Salt)
	binary.LittleEndian.PutUint64(b[8:], uint64(m.End))
	binary.LittleEndian.PutUint64(b[16:], m.Sequence)
}

func parseMark(b []byte) wal.Mark {
	return wal.Mark{Salt: binary.LittleEndian.Uint64(b), End: int64(binary.LittleEndian.Uint64(b[8:])), Sequence: binary.LittleEndian.Uint64(b[16:])}
}

// load takes up the memo, if the log ends where that left it, and otherwise erases it. The log is about to be opened with a salt.
func (k *memoKeeper) load(found wal.Mark, salt uint64) error {
	if k.memory == nil {
		return nil
	}
	data, err := k.memory.Take(k.identity.Cluster, k.identity.ID)
	if err != nil {
		k.logger.Warn("this replica keeps no memo, so after a crash beside a dead voter it will wait for you to vouch for its disk", "error", err)
		k.memory = nil
		return nil
	}
	if len(data) > markBytes && json.Unmarshal(data[markBytes:], &k.last) == nil {
		k.lastEnd = parseMark(data)
		// The log may be one write ahead, but not by the work of a process that kept no memo.
		if !found.Before(k.lastEnd) && (found.Opening() == k.lastEnd.Opening() || found.Opening() == k.last.Opening) {
			k.record = k.last
		}
	}
	k.record.Opening, k.end = salt, found
	return k.save()
}

// start follows the opening of the log, which ended at found, and all other checks of the folder.
func (k *memoKeeper) start(found wal.Mark) error {
	behind := k.raft.state.Term < k.last.Fence || found.Opening() == k.lastEnd.Opening() && found.Before(k.lastEnd)
	if id := k.identity.identity; behind && id.whole() {
		k.logger.Warn("the data folder is older than this replica's last run, so it counts as damaged until it has caught up", "found_by", "its memo")
		id.Damaged = true
		if err := k.identity.save(id); err != nil {
			return err
		}
	}
	if !k.identity.whole() {
		k.record.Term, k.record.Lines = 0, nil
	}
	k.end = k.raft.log.wal.Mark()
	return k.save()
}

// claim returns the memo, if there is one.
func (k *memoKeeper) claim() *Memo {
	if k.record.Term == 0 {
		return nil
	}
	return new(k.record.Memo)
}

// kept reports whether the next process can find a memo.
func (k *memoKeeper) kept() bool { return k.memory != nil && k.record.Term != 0 }

// observeSync follows each write of the log.
func (k *memoKeeper) observeSync() error {
	if k.memory == nil {
		return nil
	}
	k.end = k.raft.log.wal.Mark()
	if !k.kept() {
		return nil
	}
	return k.write()
}

// observeRequest comes before the answer to a recovering replica.
func (k *memoKeeper) observeRequest(from uint64, request RecoveryRequest) error {
	if !request.Fencing || k.record.Lines == nil {
		return nil
	}
	k.record.Lines = k.record.Lines.with(from, RecoveryRequest{Incarnation: request.Line, Term: request.Term, Fencing: true})
	maps.DeleteFunc(k.record.Lines.Seen, func(id uint64, _ Sighting) bool { return k.members.newest.Removed(id) })
	return k.save()
}

// observeFence follows this incarnation's first complete attempt. Without a memo that was supported there,
// it may have forgotten other lines, but all of those were fenced in terms that it has reached again.
func (k *memoKeeper) observeFence(supported bool) error {
	if supported {
		return nil
	}
	k.record.Term, k.record.Lines = 0, &Testimony{Floor: k.raft.state.Term, Seen: map[uint64]Sighting{}}
	return k.save()
}

// advance follows the end of recovery, and after that each election and change of members.
func (k *memoKeeper) advance() error {
	now := Memo{Line: k.record.Line, Term: max(k.guard.fencingTerm, k.election.lastLeaderTerm), Version: k.members.newest.Version}
	if !k.guard.recovered || now == k.record.Memo && k.record.Fence == k.guard.fencingTerm {
		return nil
	}
	k.record.Memo, k.record.Fence = now, k.guard.fencingTerm
	return k.save()
}

// save writes a record that has changed.
func (k *memoKeeper) save() error {
	if k.memory == nil {
		return nil
	}
	if k.encoded = nil; k.kept() {
		record, err := json.Marshal(k.record)
		if err != nil {
			return err
		}
		k.encoded = append(make([]byte, markBytes), record...)
	}
	return k.write()
}

func (k *memoKeeper) write() error {
	if k.encoded != nil {
		putMark(k.encoded, k.end)
	}
	if err := k.memory.Write(k.encoded); err != nil {
		return fmt.Errorf("write the memo: %w", err)
	}
	return nil
}

// remembered reports whether a replica's memo counts in this round. It takes supporters, which have seen no later line of
// that replica fenced. Such a line asked a majority of the other voters, or the witnesses of the seal that it took along.
func (a *recoveryAttempt) remembered(id uint64, committed Membership) bool {
	memo := a.answers[id].Memo
	if memo == nil || !committed.hadVotersAt(memo.Version) {
		return false
	}
	supports := func(other uint64) bool {
		return other == id || a.answers[other].Lines.sawNoneBut(id, memo.Line, memo.Term)
	}
	return !slices.ContainsFunc(a.answers[id].Unspent, func(witness uint64) bool { return !supports(witness) }) &&
		!slices.ContainsFunc(a.memberships(committed), func(m Membership) bool { return !m.hasMajority(supports) })
}
