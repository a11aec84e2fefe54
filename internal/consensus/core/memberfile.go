package core

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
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

// memberRecord is what a MemberFile holds. It may be out of date, but all that it says has been true.
type memberRecord struct {
	Cluster, ID uint64
	Forks       forks `json:",omitempty"`
	Membership  Membership
	// The folder has saved Term, and the log up to Commit.
	Term, Commit uint64
}

func (r memberRecord) alone() bool { return slices.Equal(r.Membership.Voters(), []uint64{r.ID}) }

// memberFile remembers what a folder cannot know of itself: that the members have changed since it was
// copied, or whose it was before it was emptied. journal/member-file.md says why, and where that ends.
type memberFile struct {
	file     MemberFile
	host     Host
	logger   *slog.Logger
	identity *identityStore
	raft     *raftNode
	members  *members
	guard    *voteGuard

	// record is the latest, which may be yet to be written.
	record  atomic.Pointer[memberRecord]
	writing sync.Mutex
	// missing says that the folder was last used with a file that is not here.
	missing bool
	// failure is that of the last write.
	failure error
}

func (f *memberFile) load() error {
	var record memberRecord
	data, err := f.file.Read()
	if err == nil {
		err = blockfile.Copy(io.Discard, bytes.NewReader(data), &record)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("its member file %s cannot be read, so delete that or name another with --member-file: %w", f.file, err)
	}
	f.record.Store(&record)
	return nil
}

// membersOf returns what the file knows of a cluster's members, if anything.
func (f *memberFile) membersOf(cluster uint64, side forks) (Membership, bool) {
	if r := f.record.Load(); r.Cluster == cluster && slices.Equal(r.Forks, side) {
		return r.Membership, true
	}
	return Membership{}, false
}

func (f *memberFile) isOwn() bool {
	_, known := f.membersOf(f.identity.Cluster, f.identity.Forks)
	return known && f.record.Load().ID == f.identity.ID
}

// unsure reports whether the cluster may have grown without the folder's or the file's knowing.
func (f *memberFile) unsure() bool { return f.missing && !f.guard.fenced }

// start holds the folder, which has just been read, against the file.
func (f *memberFile) start() error {
	known, _ := f.membersOf(f.identity.Cluster, f.identity.Forks)
	f.members.learn(known)
	r, term, last := f.record.Load(), f.raft.state.Term, f.raft.log.last.Index
	id := f.identity.identity
	if f.isOwn() && id.whole() && (term < r.Term || last < r.Commit) {
		f.logger.Warn("the data folder is older than this replica's last run, so it counts as damaged until it has caught up", "member_file", f.file.String())
		id.Damaged = true
	}
	f.missing = id.HasMemberFile && !f.isOwn()
	// An empty replica may yet turn out to be another.
	if !f.missing && (last != 0 || r.Cluster == 0) {
		f.update()
		f.observe(f.write())
	}
	id.HasMemberFile = id.HasMemberFile || f.failure == nil
	if id.Damaged == f.identity.Damaged && id.HasMemberFile == f.identity.HasMemberFile {
		return nil
	}
	return f.identity.save(id)
}

// advance follows each change of members, and the end of recovery.
func (f *memberFile) advance() error {
	before := f.record.Load()
	due := before.Membership.Version != f.members.newest.Version || f.guard.recovered && before.Term != f.guard.fencingTerm || !f.isOwn()
	if !due || f.unsure() || f.raft.log.last.Index == 0 {
		return nil
	}
	wasAlone := f.isOwn() && before.alone()
	if after := f.update(); wasAlone && !after.alone() {
		// Nothing commits without this replica yet, and nothing may until the file says that it is not alone.
		return f.write()
	}
	var err error
	f.host.Run(FileQueue, func() error { err = f.write(); return nil }, func() { f.observe(err) })
	return nil
}

// close records how far the log has come by a clean stop.
func (f *memberFile) close() {
	if f.guard.recovered {
		f.update()
		f.observe(f.write())
	}
}

func (f *memberFile) update() memberRecord {
	r := memberRecord{Cluster: f.identity.Cluster, ID: f.identity.ID, Forks: f.identity.Forks}
	if f.isOwn() {
		r = *f.record.Load()
	}
	r.Membership = f.members.newest
	if f.guard.recovered {
		r.Term, r.Commit = f.guard.fencingTerm, min(f.raft.state.Commit, f.raft.log.durable)
	}
	f.record.Store(&r)
	return r
}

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
		return fmt.Errorf("the member file %s cannot be written, so name another with --member-file: %w", f.file, err)
	}
	return nil
}

func (f *memberFile) observe(result error) {
	if result != nil && f.failure == nil {
		f.logger.Warn("this replica could not tell if its data folder were put back to an old copy", "error", result)
	}
	f.failure = result
}

// checkGrowth refuses a second voter if the first could not remember having had one.
func (f *memberFile) checkGrowth() error {
	if f.failure != nil && f.record.Load().alone() {
		return Refused("the only voter must first be able to record that the cluster has grown: %w", f.failure)
	}
	return nil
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
