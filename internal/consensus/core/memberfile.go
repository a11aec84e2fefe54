package core

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"quarry.example/quarry/server/internal/consensus/blockfile"
)

// MemberFile is one small file that is kept apart from the data folder, and so outlasts its being emptied or put back to a copy.
type MemberFile interface {
	// Read returns fs.ErrNotExist if there is none.
	Read() ([]byte, error)
	// Write is durable, and whole or not at all.
	Write(data []byte) error
	// String names the file for an operator.
	String() string
}

// memberFileTicks is the pause before a write that records new commits or repeats a failed one, and how long a write may take before it is reported.
const memberFileTicks = 100

// memberFile remembers what a folder cannot know of itself: that the members have changed since it was
// copied, or whose it was before it was emptied. journal/consensus/member-file.md says why, and where that ends.
type memberFile struct {
	file     MemberFile
	host     Host
	logger   *slog.Logger
	clock    *clock
	identity *identityStore
	raft     *raftNode
	members  *members
	guard    *voteGuard

	// record is the latest, which may be yet to be written.
	record  atomic.Pointer[memberRecord]
	writing sync.Mutex
	// missing says that the folder was last used with a file that is not here.
	missing bool
	// knewFolder says that the file was this member's at the start, from a time when it took part.
	knewFolder bool
	// written is the record of the last write, and failure its result.
	written *memberRecord
	failure error
	// queued says that a write is under way in the background. The last began, or if it is over ended, at triedAt.
	queued  bool
	triedAt int
}

// load follows the identity's. It refuses a folder that has been put back after its machine went on to another cluster.
func (f *memberFile) load() error {
	r, err := readMemberRecord(f.file)
	if err != nil {
		return fmt.Errorf("%w; mend that, delete it or name another with --member-file", err)
	}
	f.record.Store(&r)
	f.written = &r
	if id := f.identity.identity; r.judge(id, 0, 0) == foreign {
		return fmt.Errorf("it is of cluster %d, but its member file %s suggests that a replica has since served cluster %d here. "+
			"If the folder is an old copy, empty it. If it was moved here, bring its own member file. "+
			"If an earlier release made it after that cluster's time, delete the member file", id.Cluster, f.file, r.Cluster)
	}
	return nil
}

// membersOf returns what the file knows of a cluster's members, if anything.
func (f *memberFile) membersOf(cluster uint64, side forks) Membership {
	if r := f.record.Load(); r.Cluster == cluster && slices.Equal(r.Forks, side) {
		return r.Membership
	}
	return Membership{}
}

func (f *memberFile) isOwn() bool { return f.record.Load().isOf(f.identity.identity) }

// unsure reports whether the cluster may have grown without the folder's or the file's knowing.
func (f *memberFile) unsure() bool { return f.missing && !f.guard.fenced }

// start holds the folder, which has just been read, against the file.
func (f *memberFile) start() error {
	f.members.learn(f.membersOf(f.identity.Cluster, f.identity.Forks))
	r, id, last := f.record.Load(), f.identity.identity, f.raft.log.last.Index
	if id.whole() && r.judge(id, f.raft.state.Term, last) == behind {
		f.logger.Warn("the data folder is older than this replica's last run, so it counts as damaged until it has caught up", "member_file", f.file.String())
		id.Damaged = true
		if err := f.identity.save(id); err != nil {
			return err
		}
	}
	f.missing, f.knewFolder = id.HasMemberFile && !f.isOwn(), f.isOwn() && r.Term != 0
	if f.mayUpdate() {
		if err := f.save(); err != nil {
			return err
		}
	}
	f.markFolder()
	return nil
}

// mayUpdate is false for an empty replica, which may yet turn out to be another.
func (f *memberFile) mayUpdate() bool { return !f.unsure() && f.raft.log.last.Index != 0 }

// markFolder has a whole folder record that it has a file, once it has.
func (f *memberFile) markFolder() {
	if f.identity.MemberFile == f.file.String() || f.failure != nil || !f.written.isOf(f.identity.identity) || !f.identity.whole() {
		return
	}
	id := f.identity.identity
	id.HasMemberFile, id.MemberFile = true, f.file.String()
	f.identity.saveBehind(id)
}

// advance follows each change of members, and each fence. From that on the replica acknowledges entries, long before it may serve.
func (f *memberFile) advance() error {
	before := f.record.Load()
	due := before.Membership.Version != f.members.newest.Version || f.guard.fenced && before.Term != f.guard.fencingTerm || !f.isOwn()
	if !due || !f.mayUpdate() {
		return nil
	}
	return f.save()
}

// save updates the record, and waits for the file's disk only if the only voter has been joined by another,
// which an earlier release may have left in the log.
func (f *memberFile) save() error {
	wasAlone := f.isOwn() && f.record.Load().alone()
	if after := f.update(); wasAlone && !after.alone() {
		// Nothing commits without this replica yet, and nothing may until the file says that it is not alone.
		return f.writeNow()
	}
	f.writeLater()
	return nil
}

// tick keeps the record up with the log, and writes until the file has the latest.
func (f *memberFile) tick() {
	rested := !f.queued && f.clock.since(f.triedAt) >= memberFileTicks
	if rested && f.guard.fenced && f.savedCommit() > f.record.Load().Commit {
		f.update()
	}
	if f.written != f.record.Load() || f.failure != nil && rested {
		f.writeLater()
	}
	f.markFolder()
}

// close records how far the log has come by a clean stop. It runs outside Core.Do, beside Status.
func (f *memberFile) close() {
	if f.guard.fenced && f.mayUpdate() {
		f.update()
		f.host.Run(MemberFileQueue, func() error { _ = f.write(); return nil }, nil) // The file may lag.
	}
}

func (f *memberFile) writeNow() error {
	f.triedAt = f.clock.now
	f.observe(f.record.Load(), f.write())
	return f.failure
}

func (f *memberFile) writeLater() {
	if f.queued {
		return
	}
	f.queued, f.triedAt = true, f.clock.now
	record := f.record.Load()
	var err error
	f.host.Run(MemberFileQueue, func() error { err = f.write(); return nil }, func() {
		f.queued, f.triedAt = false, f.clock.now
		f.observe(record, err)
	})
}

func (f *memberFile) update() memberRecord {
	r := memberRecord{Cluster: f.identity.Cluster, ID: f.identity.ID, Forks: f.identity.Forks}
	if f.isOwn() {
		r = *f.record.Load()
	}
	r.Membership = f.members.newest
	if f.guard.fenced {
		r.Term, r.Commit = f.guard.fencingTerm, f.savedCommit()
	}
	f.record.Store(&r)
	return r
}

// savedCommit is an index that the folder keeps through any crash, since it is synced and no leader can overwrite it.
func (f *memberFile) savedCommit() uint64 { return min(f.raft.state.Commit, f.raft.log.durable) }

// write saves the latest record. It may run outside Core.Do.
func (f *memberFile) write() error {
	f.writing.Lock()
	defer f.writing.Unlock()
	var data bytes.Buffer
	err := blockfile.Write(&data, f.record.Load(), nil)
	if err == nil {
		err = f.file.Write(data.Bytes())
	}
	if err != nil {
		return fmt.Errorf("its member file %s cannot be written, so mend that or name another with --member-file: %w", f.file, err)
	}
	return nil
}

func (f *memberFile) observe(record *memberRecord, result error) {
	if result != nil && f.failure == nil {
		f.logger.Warn("this replica could not tell if its data folder were put back to an old copy", "error", result)
	}
	f.written, f.failure = record, result
}

func (f *memberFile) hangs() bool { return f.queued && f.clock.since(f.triedAt) >= memberFileTicks }

// trouble says why the file is not being kept up to date, if it is not.
func (f *memberFile) trouble() error {
	if f.hangs() {
		return fmt.Errorf("a write of its member file %s hangs", f.file)
	}
	return f.failure
}

// checkFounding refuses a blank cluster in place of one whose other members may still run.
func (f *memberFile) checkFounding(addresses []string) error {
	r := f.record.Load()
	for _, m := range r.Membership.Members {
		if m.ID != r.ID && !r.Membership.Removed(r.ID) && !slices.Contains(addresses, m.Address) {
			return fmt.Errorf("%w: this was replica %d of cluster %d, which has a member at %s and will refill it. "+
				"If that cluster is gone for good, stop this replica, delete %s and start it again", ErrAlreadyInitialised, r.ID, r.Cluster, m.Address, f.file)
		}
	}
	return nil
}
