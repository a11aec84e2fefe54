package simulation

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
)

func TestASlowEmptyReplicaStaysWithTheClusterThatAnswers(t *testing.T) {
	scenario(t, 3, func(t *testing.T, w *world) {
		emptied := w.replicas[0]
		greeting := w.replicas[1].process.core.Greeting(1)
		emptied.leastSync = 1500 * ms
		emptied.restartEmpty()
		require.NoError(t, emptied.greet(greeting))
		greeting.Cluster += 2
		w.every(100*ms, func() bool { _ = emptied.greet(greeting); return true })
		w.awaitServing(emptied)
	})
}

func TestAFailedWriteOfTheMemberFileIsReportedAndRepeated(t *testing.T) {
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
	scenario(t, 3, func(t *testing.T, w *world) {
		r := w.replicas[0]
		r.memberFile.hangsUntil = w.now + time.Hour
		w.growTo(4)
		r.takeSnapshot()
		w.run(2 * time.Second)
		require.ErrorContains(t, r.status().MemberFileTrouble, "hangs")
	})
}

func TestALoneVoterPromotesNobodyWhileItCannotWriteItsMemberFile(t *testing.T) {
	scenario(t, 1, func(t *testing.T, w *world) {
		r, added := w.replicas[0], w.addReplica()
		added.applyHangsUntil = w.now + time.Second
		w.order(func(c *core.Core, done func(error)) {
			c.AddMember(added.address, false, func(_ uint64, err error) { done(err) })
		})
		w.run(200 * ms)
		r.memberFile.failure = syscall.EACCES
		w.converge(r, added)
		require.Len(t, r.process.core.Membership().Voters(), 1)
		r.memberFile.failure = nil
		w.await("the promotion", func() bool { return len(r.process.core.Membership().Voters()) == 2 })
	})
}
