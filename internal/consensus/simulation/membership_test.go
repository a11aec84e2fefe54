package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/consensus/core"
	"quarry.example/quarry/internal/disk/memdisk"
)

// A removal can commit with the help of the replica that it removes. If the others
// that held it then lose their disks, no remaining voter has the writes before it.
func TestARemovalAndALostDiskCannotEraseACommit(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, empty := range []bool{true, false} {
			scenario(t, size, func(t *testing.T, w *world) {
				leader, followers := w.leader()
				leaving, behind := followers[0], followers[1:1+size/2]
				losing := append([]*replica{leader}, followers[1+size/2:]...)
				old := map[*replica]*memdisk.Disk{}
				for _, r := range losing {
					if old[r] = r.disk.Copy(); empty {
						old[r] = memdisk.New()
					}
				}
				w.run(50 * ms)
				for _, r := range behind {
					w.isolate(r)
				}
				w.commit()
				leader.command(func(c *core.Core) { c.RemoveMember(leaving.status().ID, func(error) {}) })
				w.await("word of the removal", func() bool { return leaving.status().Phase == core.Removed })

				intact := leader.disk
				for _, r := range losing {
					r.replaceDisk(old[r])
					r.start()
				}
				w.reconnect()
				w.requireNoService()
				require.Contains(t, leader.status().Reason, "quarry recover")

				leader.replaceDisk(intact)
				leader.start()
				w.converge(append(losing, behind...)...)
			})
		}
	}
}

// An addition that is never committed leaves its ID free for another replica. If the first
// had been told that ID, two processes would share one vote.
func TestAnAdditionThatFailsGivesOutNoID(t *testing.T) {
	scenario(t, 3, func(t *testing.T, w *world) {
		old, _ := w.leader()
		w.run(50 * ms)
		w.isolate(old)
		failed, added := w.addReplica(), w.addReplica()
		old.command(func(c *core.Core) { c.AddMember(failed.address, false, func(uint64, error) {}) })
		w.run(50 * ms)
		old.kill()
		old.start()
		w.run(time.Second)

		leader, _ := w.leader()
		leader.command(func(c *core.Core) { c.AddMember(added.address, false, func(uint64, error) {}) })
		w.awaitServing(added)
		w.reconnect()
		w.converge(old, leader, added)
		require.Equal(t, core.WaitingForInit, failed.status().Phase)
	})
}
