package consensus

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

func TestWritesReachEveryReplicaAndSurviveARestart(t *testing.T) {
	for _, size := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, size)
			total := c.fill()
			for _, r := range c {
				require.Equal(t, total, r.read())
			}
			for _, r := range c.followers() {
				require.ErrorIs(t, r.write(1), ErrNotLeader)
			}
			for _, r := range c {
				require.NoError(t, r.stop())
			}
			for _, r := range c {
				r.start()
			}
			for _, r := range c {
				require.Equal(t, total, r.read())
			}
		})
	}
}

func TestWipedReplicaIsRefilled(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	total := c.fill()
	for _, r := range c {
		id := r.node.Status().ID
		r.wipe()
		require.Equal(t, total, r.start().read())
		require.Equal(t, id, r.node.Status().ID)
	}
}

// crawlingConn never finishes writing a snapshot while crawl is set, and never times out.
type crawlingConn struct {
	net.Conn
	crawl     *atomic.Bool
	abandoned *atomic.Int32
	closed    context.Context
	close     context.CancelFunc
}

func (c crawlingConn) Write(p []byte) (int, error) {
	if bytes.HasPrefix(p, []byte("QRYBLOCK")) && c.crawl.Load() {
		<-c.closed.Done()
		c.abandoned.Add(1)
	}
	return c.Conn.Write(p)
}

func (c crawlingConn) Close() error {
	defer c.close()
	return c.Conn.Close()
}

func TestASnapshotThatCrawlsIsAbandonedAndSentAgain(t *testing.T) {
	t.Parallel()
	var crawl atomic.Bool
	var abandoned atomic.Int32
	leader, learner := newReplica(t), newReplica(t).start()
	dial := leader.config.Dial
	leader.config.Dial = func(ctx context.Context, id uint64, address string) (net.Conn, error) {
		conn, err := dial(ctx, id, address)
		closed, cancel := context.WithCancel(t.Context())
		return crawlingConn{conn, &crawl, &abandoned, closed, cancel}, err
	}
	c := cluster{leader.start()}
	c.init()
	crawl.Store(true)
	_, err := leader.node.AddMember(t.Context(), learner.address, true)
	require.NoError(t, err)
	eventually(t, func() bool { return learner.node.Phase() == CatchingUp })

	var total uint64
	fillUntil := func(done func() bool) {
		for deadline := time.Now().Add(patience); !done(); total += c.fill() {
			require.True(t, time.Now().Before(deadline))
		}
	}
	fillUntil(func() bool { return abandoned.Load() > 0 })
	crawl.Store(false)
	fillUntil(func() bool { return learner.node.Phase() == Serving })
	require.Equal(t, total, learner.read())
}

func TestInitRefusesAllButWaitingReplicas(t *testing.T) {
	t.Parallel()
	c, spare, down := newCluster(t, 1), newReplica(t).start(), newReplica(t)
	require.Contains(t, spare.node.Status().Reason, "quarry init")
	_, err := spare.node.Barrier(t.Context())
	require.ErrorIs(t, err, ErrNotReady)
	require.ErrorIs(t, spare.write(1), ErrNotLeader)

	require.ErrorIs(t, spare.node.Init(t.Context(), []string{spare.address, c[0].address}), ErrAlreadyInitialised)
	require.ErrorContains(t, spare.node.Init(t.Context(), []string{spare.address, spare.address}), "the same replica")
	require.ErrorContains(t, spare.node.Init(t.Context(), []string{spare.address, down.address}), "no replica answers at "+down.address)
	require.ErrorIs(t, spare.node.Init(t.Context(), nil), ErrRefused)
	require.Zero(t, spare.node.ClusterID())
}

func TestAFolderOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	ours, theirs := newCluster(t, 2), newCluster(t, 2)
	for _, r := range append(theirs, ours...) {
		require.NoError(t, r.stop())
	}
	ours[1].config.Dir = theirs[1].config.Dir
	ours[1].start()
	ours[0].start()
	eventually(t, func() bool {
		return strings.Contains(ours[0].node.CheckHealth(t.Context()).Reason, "its data folder belongs to cluster")
	})
	require.Equal(t, Recovering, ours[0].node.Phase())
}

func TestAFolderInUseOrOfANewerFormatIsRefused(t *testing.T) {
	t.Parallel()
	r := newCluster(t, 1)[0]
	_, err := Open(r.config, &counter{})
	require.ErrorContains(t, err, "in use by another process")

	require.NoError(t, r.stop())
	path := filepath.Join(r.config.Dir, "identity")
	identity, err := os.ReadFile(path)
	require.NoError(t, err)
	identity[8]++
	require.NoError(t, os.WriteFile(path, identity, 0o600))
	_, err = Open(r.config, &counter{})
	require.ErrorIs(t, err, disk.ErrNewerFormat)
}

func TestAStoppingLeaderHandsOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	leader, followers := c.leader(), c.followers()
	require.NoError(t, leader.stop())
	successor, _, isSelf := leader.node.Leader()
	require.False(t, isSelf)
	require.NotZero(t, successor)
	require.NoError(t, followers.leader().write(1))
	_, err := leader.node.Barrier(t.Context())
	require.ErrorIs(t, err, ErrUnavailable)
}

func TestLearnersReadAndAreNeverCounted(t *testing.T) {
	t.Parallel()
	c, learner := newCluster(t, 1), newReplica(t).start()
	total, node := c.fill(), c[0].node
	for range 2 {
		id, err := node.AddMember(t.Context(), learner.address, true)
		require.NoError(t, err)
		require.EqualValues(t, 2, id)
		require.Equal(t, total, learner.read())
	}
	require.ErrorContains(t, node.TransferLeadership(t.Context(), 2), "not a voting member")
	require.ErrorContains(t, node.RemoveMember(t.Context(), 9), "no replica 9")
	require.ErrorContains(t, node.RemoveMember(t.Context(), 1), "no other voter")
	_, err := node.AddMember(t.Context(), newCluster(t, 1)[0].address, false)
	require.ErrorContains(t, err, "not empty")

	require.NoError(t, learner.stop())
	require.NoError(t, c[0].write(1))
	require.NoError(t, node.RemoveMember(t.Context(), 2))
	learner.missCall.Store(true)
	learner.start()
	eventually(t, func() bool { return learner.node.Phase() == Removed })
}

func TestANewClusterIsFoundedOnABackupOrASalvagedFolder(t *testing.T) {
	t.Parallel()
	old := newCluster(t, 3)
	total, survivor := old.fill(), old.leader()
	var backup bytes.Buffer
	written, err := old.followers()[0].node.Backup(t.Context(), &backup)
	require.NoError(t, err)
	require.NoError(t, survivor.write(7))
	require.NoError(t, survivor.stop())

	_, err = ReadBackup(bytes.NewReader(backup.Bytes()[:backup.Len()-1]), &counter{})
	require.ErrorIs(t, err, disk.ErrDamaged)
	restored, salvaged := &counter{}, &counter{}
	index, err := ReadBackup(&backup, restored)
	require.NoError(t, err)
	require.Equal(t, written, index)
	require.Equal(t, total, restored.total)
	index, err = Salvage(survivor.config.Dir, salvaged, AcceptMayBeBehind, "")
	require.NoError(t, err)
	require.ErrorIs(t, Seed(survivor.config.Dir, index, salvaged.Snapshot()), ErrAlreadyInitialised)

	fresh := cluster{newReplica(t), newReplica(t), newReplica(t)}
	require.NoError(t, Seed(fresh[1].config.Dir, index, salvaged.Snapshot()))
	for _, r := range fresh {
		r.start()
	}
	fresh.init()
	for _, r := range fresh {
		require.Equal(t, total+7, r.read())
		require.NotEqual(t, survivor.node.ClusterID(), r.node.ClusterID())
	}
}

func TestAFailedSyncEndsRunAndAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	r, app, folder := newReplica(t), &counter{}, memdisk.New()
	node, err := open(r.config.withDefaults(), app, folder)
	require.NoError(t, err)
	r.run(node, app)
	cluster{r}.init()
	folder.FailAfter(1, syscall.EIO)
	require.ErrorIs(t, r.write(1), ErrStopped)
	require.ErrorIs(t, r.stop(), syscall.EIO)
	r.stop = nil
}

func TestConcurrentReadsSeeEveryAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	leader := c.leader()
	var acknowledged atomic.Uint64
	var clients errgroup.Group
	for i := range 30 {
		clients.Go(func() error {
			for range 50 {
				if err := leader.write(100); err != nil {
					return err
				}
				least, r := acknowledged.Add(100), c[i%len(c)]
				if _, err := r.node.Barrier(t.Context()); err != nil {
					return err
				}
				if got := r.app.value(); got < least {
					return fmt.Errorf("read %d after %d was acknowledged", got, least)
				}
			}
			return nil
		})
	}
	require.NoError(t, clients.Wait())
	require.NotEmpty(t, leader.node.SyncTimes())
}

func TestTheLargestEntryReplicates(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	require.ErrorIs(t, c.leader().write(MaxEntryBytes+1), ErrRefused)
	require.NoError(t, c.leader().write(MaxEntryBytes))
	require.EqualValues(t, MaxEntryBytes, c.followers()[0].read())
}

func FuzzPeerFrames(f *testing.F) {
	for _, m := range []core.Message{
		{RecoveryRequest: &core.RecoveryRequest{Nonce: 1, Term: 2}},
		{RecoveryResponse: &core.RecoveryResponse{Incarnation: 3, Pending: []core.Membership{{Version: 1}}}},
		{Raft: &pb.Message{Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{{Data: []byte("data")}}}},
	} {
		encoded, err := appendMessage(nil, m)
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		frames, _ := wire.NewFrameReader(bytes.NewReader(data)).Next()
		for _, frame := range frames {
			m, err := decodeMessage(frame)
			if err != nil {
				continue
			}
			encoded, err := appendMessage(nil, m)
			require.NoError(t, err)
			again, err := wire.NewFrameReader(bytes.NewReader(encoded)).Next()
			require.NoError(t, err)
			decoded, err := decodeMessage(again[0])
			require.NoError(t, err)
			require.True(t, proto.Equal(m.Raft, decoded.Raft))
			require.Equal(t, m.Probe, decoded.Probe)
			require.Equal(t, m.RecoveryRequest, decoded.RecoveryRequest)
			require.Equal(t, m.RecoveryResponse, decoded.RecoveryResponse)
		}
	})
}

// A replica dials as soon as it is opened, when it knows only its snapshot's members.
func TestAnEmptyReplicaGreetedWithOldMembersLearnsTheNewOnes(t *testing.T) {
	founders := newCluster(t, 3)
	first, old := founders.leader(), founders.followers()
	var added cluster
	for _, leaving := range old {
		r := newReplica(t).start()
		added = append(added, r)
		all := slices.Concat(founders, added)
		id, err := all.ledBy(first).AddMember(t.Context(), r.address, false)
		require.NoError(t, err)
		eventually(t, func() bool {
			return slices.ContainsFunc(first.node.Status().Members, func(m Member) bool { return m.ID == id && !m.Learner })
		})
		eventually(t, func() bool { return all.ledBy(first).RemoveMember(t.Context(), leaving.node.Status().ID) == nil })
		require.NoError(t, leaving.stop())
	}
	require.NoError(t, first.write(7))
	for _, r := range added {
		require.EqualValues(t, 7, r.read())
	}
	for _, r := range added {
		require.NoError(t, r.stop())
	}
	first.wipe()
	first.start()

	nodes, apps := make([]*Node, len(added)), make([]*counter, len(added))
	for i, r := range added {
		var dialled atomic.Bool
		config := r.config
		config.Dial = func(ctx context.Context, id uint64, address string) (net.Conn, error) {
			dialled.CompareAndSwap(false, address == first.address)
			return r.config.Dial(ctx, id, address)
		}
		var err error
		apps[i] = &counter{}
		nodes[i], err = Open(config, apps[i])
		require.NoError(t, err)
		eventually(t, dialled.Load)
	}
	for i, r := range added {
		r.run(nodes[i], apps[i])
	}
	require.EqualValues(t, 7, first.read())
}

// Replicas of different versions must understand each other, whatever the fields are called here.
func TestJSONBetweenReplicasKeepsItsReleasedNames(t *testing.T) {
	var greeting hello
	var response core.RecoveryResponse
	var handshake reply
	for _, message := range []any{&greeting, &response, &handshake} {
		require.NoError(t, json.Unmarshal([]byte(`{"Lineage": [{"ID": 9}], "Life": 7}`), message))
	}
	require.Len(t, greeting.Forks, 1)
	require.EqualValues(t, 7, response.Incarnation)
	require.EqualValues(t, 7, handshake.Incarnation)
}

func TestAnEmptyReplicaThatWasTakenForARemovedMemberCanBeAdded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	leader, reused := c.leader(), c.followers()[0]
	var outdated core.Greeting
	leader.node.notify(func() { outdated = leader.node.core.Greeting(reused.node.Status().ID) })
	outdated.Pulse, outdated.Heard = nil, nil // As from a new cluster of v0.8.0, whose first greeting is believed.
	require.NoError(t, leader.node.RemoveMember(t.Context(), outdated.To))
	_, err := leader.node.AddMember(t.Context(), reused.address, false)
	require.ErrorContains(t, err, "is not empty")

	reused.wipe()
	require.NoError(t, os.Remove(reused.config.Dir+MemberFileSuffix)) // With it, the greeting may be refused.
	reused.start()
	require.NoError(t, reused.node.do(func() { err = reused.node.core.Handshake(outdated) }))
	require.NoError(t, err)
	written := cluster{leader}.fill()
	id, err := leader.node.AddMember(t.Context(), reused.address, false)
	require.NoError(t, err)
	eventually(t, func() bool { return reused.node.alive.Err() != nil })
	require.ErrorIs(t, reused.stop(), ErrReopen)
	require.Equal(t, written, reused.start().read())
	require.Equal(t, id, reused.node.Status().ID)
}
