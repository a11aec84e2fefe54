package raftsim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

func (r *replica) diskBytes() (total int64) {
	names, err := r.disk.List()
	r.must(err)
	for _, name := range names {
		f, err := r.disk.Open(name)
		r.must(err)
		size, err := f.Size()
		r.must(err)
		total += size
	}
	return total
}

// requireDiskWithin runs the world, and bounds a disk by a number of snapshots of the map, which grows.
func (w *world) requireDiskWithin(r *replica, snapshots int64, d time.Duration) {
	for end := w.now + d; w.now < end; w.run(100 * ms) {
		leader, _ := w.leader()
		require.Less(w.t, r.diskBytes(), snapshots*max(snapshotBytes, leader.status().SnapshotBytes))
	}
}

// backUp starts a backup, which ends as soon as it has its snapshot.
func (r *replica) backUp() *outcome {
	result := &outcome{}
	r.command(func(c *core.Core) {
		c.Pin(func(file string, err error) {
			*result = outcome{true, err}
			r.after(0, func() { r.command(func(c *core.Core) { c.Unpin(file, nil) }) })
		})
	})
	return result
}

// slowlyRefill empties a follower, whose snapshots then take that long to arrive.
func (w *world) slowlyRefill(d time.Duration) (leader, slow *replica) {
	leader, followers := w.leader()
	slow = followers[0]
	slow.replaceDisk(memdisk.New())
	slow.receiveDelay = d
	slow.start()
	w.await("a snapshot to be sent", func() bool { return slow.status().Phase == core.CatchingUp && len(leader.process.sending) > 0 })
	return leader, slow
}

func TestASlowRecipientOfASnapshotDoesNotFillTheLeadersDisk(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(_ *testing.T, w *world) {
		stop := w.load(2 * ms)
		w.run(time.Second)
		leader, slow := w.slowlyRefill(time.Hour)
		w.requireDiskWithin(leader, 10, 10*time.Second)
		backup := leader.backUp()
		w.await("a backup", func() bool { return backup.done })
		slow.receiveDelay = 0
		w.awaitServing(slow)
		stop()
		w.converge(w.replicas...)
	})
}

func TestBackupsAndElectionsLeaveOneSnapshotOnItsWay(t *testing.T) {
	t.Parallel()
	scenario(t, 5, func(t *testing.T, w *world) {
		for w.replicas[0].status().Applied < 400 {
			w.commit()
		}
		w.run(time.Second)
		leader, slow := w.slowlyRefill(5 * time.Second)
		other := w.replicas[4]
		if other == leader {
			other = w.replicas[3]
		}
		other.kill()
		other.start()
		w.awaitServing(other)
		w.run(100 * ms)
		require.True(t, leader.leads())
		require.Len(t, leader.process.sending, 1)

		began := w.now
		for range 4 {
			w.write(leader)
			w.run(500 * ms)
			backup := leader.backUp()
			w.run(400 * ms)
			require.Equal(t, outcome{done: true}, *backup)
		}
		w.awaitServing(slow)
		require.Less(t, w.now-began, 5500*ms, "the snapshot was sent again")
	})
}

func TestASnapshotArrivesWhileTermsAndLeadersComeAndGo(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(w *world, slow *replica){
		"a replica keeps crashing": func(w *world, slow *replica) {
			_, others := w.leader()
			sick := slices.DeleteFunc(others, func(r *replica) bool { return r == slow })[0]
			sick.kill()
			sick.start()
		},
		"each leader hands over": func(w *world, _ *replica) {
			leader, _ := w.leader()
			leader.command(func(c *core.Core) { c.TransferLeadership(0, func(error) {}) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 5, func(t *testing.T, w *world) {
				for w.replicas[0].status().Applied < 400 {
					w.commit()
				}
				w.run(time.Second)
				_, slow := w.slowlyRefill(5 * time.Second)
				for range 6 {
					disturb(w, slow)
					w.run(time.Second)
				}
				require.True(t, slow.serving())
				w.converge(w.replicas...)
			})
		})
	}
}

func TestAFollowerThatAppliesSlowlyStaysWithinItsDiskAndDelaysNoWrite(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		_, followers := w.leader()
		slow := followers[0]
		slow.applyDelay = 10 * ms
		defer w.load(2 * ms)()
		w.run(100 * ms)
		w.oracle.longestPause = 0
		w.requireDiskWithin(slow, 15, 20*time.Second)
		require.Less(t, w.oracle.longestPause, 20*ms)
	})
}

func TestWritesGoOnAtThePaceOfAMajorityThatAppliesSlowly(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, followers := w.leader()
		followers[0].kill()
		slow := followers[1]
		slow.applyDelay = 10 * ms
		stop := w.load(2 * ms)
		w.run(5 * time.Second)
		acks := w.oracle.acks
		w.oracle.longestPause = 0
		w.requireDiskWithin(slow, 15, 20*time.Second)
		t.Logf("%d writes, longest pause %v", w.oracle.acks-acks, w.oracle.longestPause)
		require.Less(t, w.oracle.longestPause, 200*ms)
		require.Greater(t, w.oracle.acks-acks, 1500, "it applies 2,000 in that time")
		stop()
		slow.applyDelay = 0
		w.converge(leader, slow)
	})
}

func TestAFollowerCatchesUpFromASlowDiskAndDelaysNoWrite(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, followers := w.leader()
		behind := followers[0]
		behind.kill()
		for range 30 {
			w.commit()
		}
		leader.readDelay, leader.blockingReads = 100*ms, 0
		reads := leader.disk.Reads()
		behind.start()
		stop := w.load(5 * ms)
		w.run(50 * ms)
		w.oracle.longestPause = 0
		w.awaitServing(behind)
		require.Greater(t, leader.disk.Reads(), reads)
		require.Zero(t, leader.blockingReads)
		require.Less(t, w.oracle.longestPause, 20*ms)
		stop()
		w.converge(w.replicas...)
	})
}

func TestARestartedFollowerServesOnlyOnceItHasAppliedWhatCameDuringItsReplay(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, followers := w.leader()
		restarted := followers[0]
		for restarted.status().Applied < restarted.status().SnapshotIndex+40 {
			w.commit()
		}
		restarted.kill()
		restarted.applyDelay, restarted.applyHangsUntil = 2*ms, w.now+3*time.Second
		restarted.start()
		w.run(time.Second)
		fence := leader.status().Commit
		for range 4 {
			w.commit()
		}
		require.True(t, restarted.status().Replaying)
		w.awaitServing(restarted)
		require.Greater(t, restarted.status().Applied, fence+50)
		require.False(t, restarted.status().Replaying)
	})
}

func TestALogThatWasSlowToApplyIsReplacedThoughItIsShort(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		w.snapshotBytes = 1 << 30
		_, followers := w.leader()
		for _, r := range followers {
			r.kill()
			r.start()
			w.awaitServing(r)
		}
		slow, quick := followers[0], followers[1]
		slow.applyDelay = 100 * ms
		slowFrom, quickFrom := slow.status().SnapshotIndex, quick.status().SnapshotIndex
		defer w.load(200 * ms)()
		w.run(15 * time.Second)
		require.Greater(t, slow.status().SnapshotIndex, slowFrom)
		require.Equal(t, quickFrom, quick.status().SnapshotIndex)
	})
}
