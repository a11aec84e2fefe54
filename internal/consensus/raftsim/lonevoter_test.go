package raftsim

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/wal"
)

// changeAsEarlierRelease upgrades the leader with a change in its log, which v0.7.0 took without asking how many voters
// it leaves. The member becomes what edit makes of it, and is removed if that is nothing.
func (w *world) changeAsEarlierRelease(id uint64, kind pb.ConfChangeType, edit func(*core.Member)) {
	leader, _ := w.leader()
	next := leader.process.core.Membership()
	next.Version, next.SameVoters, next.Members = next.Version+1, 0, slices.Clone(next.Members)
	edit(&next.Members[slices.IndexFunc(next.Members, func(m core.Member) bool { return m.ID == id })])
	next.Members = slices.DeleteFunc(next.Members, func(m core.Member) bool { return m.ID == 0 })
	members, err := json.Marshal(next)
	w.must(err)
	data, err := proto.Marshal(&pb.ConfChange{Type: kind.Enum(), NodeId: &id, Context: members})
	w.must(err)
	w.run(100 * ms)
	leader.kill()
	leader.appendToLog(&pb.Entry{Type: pb.EntryConfChange.Enum(), Data: data})
	leader.start()
	w.await("the change", func() bool { return leader.process.core.Membership().Version == next.Version })
}

// appendToLog adds an entry to the disk of a leader that has been stopped.
func (r *replica) appendToLog(entry *pb.Entry) {
	names, err := r.disk.List()
	r.must(err)
	names = slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, "snapshot-") || strings.HasSuffix(name, blockfile.PartialSuffix)
	})
	var snapshot wal.Position
	_, err = blockfile.Check(r.disk, slices.Max(names), &snapshot)
	r.must(err)
	log, held, err := wal.Open(r.disk, wal.Options{Snapshot: snapshot, SegmentBytes: 2048, Salt: r.random.Uint64(), OnDamage: func(cause error) error { return cause }})
	r.must(err)
	entry.Term, entry.Index = &held.Last.Term, new(held.Last.Index+1)
	r.must(log.Write([]wal.Update{{State: held.State, Entries: []*pb.Entry{entry}}}))
	r.must(log.Close())
}

// growFromOneAsEarlierRelease gives the only voter a second.
func (w *world) growFromOneAsEarlierRelease() *replica {
	added := w.join(true)
	w.changeAsEarlierRelease(added.status().ID, pb.ConfChangeAddNode, func(m *core.Member) { m.Learner = false })
	return added
}

func (w *world) removeAsEarlierRelease(id uint64) {
	w.changeAsEarlierRelease(id, pb.ConfChangeRemoveNode, func(m *core.Member) { *m = core.Member{} })
}

func (r *replica) addVoter(address string) error {
	return r.request(func(c *core.Core, done func(error)) {
		c.AddMember(address, false, func(_ uint64, err error) { done(err) })
	})
}

func TestTheOnlyVoterTakesNoOther(t *testing.T) {
	t.Parallel()
	scenario(t, 1, func(t *testing.T, w *world) {
		only, learner := w.replicas[0], w.join(true)
		for _, address := range []string{w.addReplica().address, learner.address} {
			require.ErrorContains(t, only.addVoter(address), "quarry recover")
		}
		require.NoError(t, only.addVoter(only.address))
		require.Len(t, only.status().Members, 2)
	})
}

func TestALearnerThatAnEarlierReleaseLeftJoiningTheOnlyVoterGetsNoVote(t *testing.T) {
	t.Parallel()
	scenario(t, 1, func(t *testing.T, w *world) {
		only, learner := w.replicas[0], w.join(true)
		w.changeAsEarlierRelease(2, pb.ConfChangeAddLearnerNode, func(m *core.Member) { m.Joining = true })
		w.converge(only, learner)
		require.Len(t, only.process.core.Membership().Voters(), 1)
		require.ErrorContains(t, only.addVoter(learner.address), "quarry recover")
		w.admit(learner, true)
		require.False(t, only.status().Members[1].Joining)
	})
}

func TestNeitherOfAPairIsRemovedButEachCanBeReplaced(t *testing.T) {
	t.Parallel()
	scenario(t, 2, func(t *testing.T, w *world) {
		leader, _ := w.leader()
		pair := slices.Clone(w.replicas)
		w.join(true)
		for _, r := range pair {
			err := leader.request(func(c *core.Core, done func(error)) { c.RemoveMember(r.id, done) })
			require.ErrorContains(t, err, "would leave one voter")
		}
		require.True(t, leader.leads())
		w.order(func(c *core.Core, done func(error)) { c.RemoveMember(3, done) })
		w.run(time.Second)
		w.converge(w.replace(pair[0]), w.replace(pair[1]))
	})
}
