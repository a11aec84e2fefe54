package raftsim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

// A greeting from an old disk, or from a replica that has yet to replay its log, names whoever had the address then.
func TestAnEmptyReplicaGivesUpAnOutdatedID(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		reused := w.replicas[2]
		outdated := w.replicas[0].trustedGreeting(3)
		greet := func() (refusal error) {
			reused.command(func(c *core.Core) { refusal = c.Handshake(outdated) })
			return refusal
		}
		w.order(func(c *core.Core, done func(error)) { c.RemoveMember(3, done) })
		reused.replaceDisk(memdisk.New())
		w.run(50 * ms)
		reused.start()
		w.order(func(c *core.Core, done func(error)) {
			c.AddMember(reused.address, false, func(_ uint64, err error) { done(err) })
		})
		w.await("its vote", func() bool {
			return reused.serving() && !slices.ContainsFunc(reused.status().Members, func(m core.MemberStatus) bool { return m.Learner })
		})
		w.converge(w.replicas...)
		require.ErrorIs(t, greet(), core.ErrRefused)

		for _, r := range w.replicas {
			r.kill()
		}
		w.run(50 * ms)
		reused.restartEmpty()
		require.NoError(t, greet())
		require.EqualValues(t, 3, reused.status().ID)
		start(w.replicas...)
		w.requireNoService()
		w.vouchUntilALeader()
		w.await("its own ID", func() bool { return reused.status().ID == 4 })
		require.ErrorIs(t, greet(), core.ErrRefused)
		w.converge(w.replicas...)
	})
}
