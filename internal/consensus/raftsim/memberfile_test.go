package raftsim

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

func TestASlowEmptyReplicaStaysWithTheClusterThatAnswers(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		emptied := w.replicas[0]
		greeting := w.replicas[1].trustedGreeting(1)
		emptied.leastSync = 1500 * ms
		emptied.restartEmpty()
		require.NoError(t, emptied.greet(greeting))
		greeting.Cluster += 2
		w.every(100*ms, func() bool { _ = emptied.greet(greeting); return true })
		w.awaitServing(emptied)
	})
}

func TestAFailedWriteOfTheMemberFileIsReportedAndRepeated(t *testing.T) {
	t.Parallel()
	scenario(t, 1, func(t *testing.T, w *world) {
		w.keepsMemberFiles = true
		r := w.replicas[0]
		w.stopCleanly(r)
		old := r.disk.Copy()
		r.memberFile.failure = syscall.EACCES
		r.start()
		w.converge(r)
		require.ErrorIs(t, r.status().MemberFileTrouble, syscall.EACCES)
		r.memberFile.failure = nil
		w.run(2 * time.Second)
		require.NoError(t, r.status().MemberFileTrouble)
		r.replaceDisk(old)
		r.start()
		w.requireNoService()
	})
}

func TestAHungMemberFileIsReportedAndHoldsUpNoSnapshot(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		r := w.replicas[0]
		r.memberFile.hangsUntil = w.now + time.Hour
		w.growTo(4)
		r.takeSnapshot()
		w.run(2 * time.Second)
		require.ErrorContains(t, r.status().MemberFileTrouble, "hangs")
	})
}

// putBackAfterACrash gives replicas the copies of their disks from two seconds before all crashed.
func (w *world) putBackAfterACrash(replicas ...*replica) {
	w.keepsMemberFiles = true
	w.converge(w.replicas...)
	copies := map[*replica]*memdisk.Disk{}
	for _, r := range replicas {
		copies[r] = r.disk.Copy()
	}
	w.commit()
	w.run(2 * time.Second)
	kill(w.replicas...)
	w.run(50 * ms)
	for _, r := range replicas {
		r.replaceDisk(copies[r])
		r.start()
	}
}

func TestCopiesOfRunningReplicasAreRefusedAfterACrash(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		scenario(t, size, func(t *testing.T, w *world) {
			w.putBackAfterACrash(w.replicas...)
			w.requireNoService()
			require.Contains(t, w.replicas[0].status().Reason, "quarry recover")
		})
	}
}

func TestACopyOfARunningReplicaCannotBeVouchedForAfterACrash(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		w.putBackAfterACrash(w.replicas[0])
		_, err := w.replicas[0].vouch()
		require.ErrorContains(t, err, "found empty or damaged")
	})
}

func TestTheMemberFileIsWrittenOnceASecondAndOnlyAfterCommits(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		file := &w.replicas[0].memberFile
		w.run(3 * time.Second)
		before := file.writes
		w.run(5 * time.Second)
		require.Equal(t, before, file.writes)
		defer w.load(10 * ms)()
		w.run(5 * time.Second)
		require.InDelta(t, 5, file.writes-before, 1)
	})
}

// The replica acknowledges entries while it is still applying its log, and crashes before it serves.
func TestACopyFromBeforeARunThatNeverServedIsNoticed(t *testing.T) {
	t.Parallel()
	for _, rebooted := range []bool{false, true} {
		inOneBoot(t, 3, func(t *testing.T, w *world) {
			leader, others := w.leader()
			slow, lagging := others[0], others[1]
			w.clientsWait = false
			w.stopCleanly(slow)
			old := slow.snapshot()
			slow.applyHangsUntil = w.now + time.Hour
			slow.start()
			w.await("its fence", func() bool { return slow.process.fenced })
			lagging.kill()
			w.commit()
			w.run(50 * ms)
			require.False(t, slow.serving())
			kill(leader, slow)
			slow.applyHangsUntil, w.keepsMemberFiles = 0, true
			if slow.replaceDisk(old.disk); rebooted {
				slow.memory = memory{}
			} else {
				slow.memberFile = old.memberFile
			}
			start(slow, lagging)
			_, err := slow.vouch()
			require.ErrorContains(t, err, "found empty or damaged")
		})
	}
}
