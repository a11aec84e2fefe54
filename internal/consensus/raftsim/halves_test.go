package raftsim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
)

// splitAsVotersChange has some replicas hear nothing more from the rest, once the leader has committed a change to four voters.
func (w *world) splitAsVotersChange(leader *replica, unaware ...*replica) {
	changed := func() bool { return len(leader.process.core.Membership().Voters()) == 4 }
	isUnaware := func(id uint64) bool { return slices.ContainsFunc(unaware, func(r *replica) bool { return r.id == id }) }
	w.network.hold = func(m core.Message, _ func()) bool { return isUnaware(m.From) != isUnaware(m.To) && changed() }
	w.await("the change", changed)
	w.network.hold = nil
	for _, a := range unaware {
		for _, b := range w.replicas {
			if !slices.Contains(unaware, b) {
				w.network.cut[[2]*replica{a, b}], w.network.cut[[2]*replica{b, a}] = true, true
			}
		}
	}
}

// The unaware are a majority of the earlier voters, and elect a leader. One of them then meets the other half of the four, with an empty disk.
func TestHalfOfNewVotersDoesNotSpeakForAMajorityOfTheOld(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		scenario(t, size, func(t *testing.T, w *world) {
			w.keepsMemberFiles = true
			w.converge(w.replicas...)
			leader, others := w.leader()
			unaware := others[:size/2+1]
			if size == 3 {
				address := w.addReplica().address
				leader.command(func(c *core.Core) { c.AddMember(address, false, func(uint64, error) {}) })
			} else {
				leader.command(func(c *core.Core) { c.RemoveMember(unaware[2].id, func(error) {}) })
			}
			w.splitAsVotersChange(leader, unaware...)
			w.run(3 * time.Second)
			require.Greater(t, unaware[1].status().Commit, leader.status().Commit)

			w.reconnect()
			for _, r := range unaware[1:] {
				w.isolate(r)
			}
			unaware[0].restartEmpty()
			w.requireNoService()
			w.reconnect()
			w.converge(slices.DeleteFunc(slices.Clone(w.replicas), func(r *replica) bool { return !r.votesIn(leader.process.core.Membership()) })...)
		})
	}
}

func TestHalfOfFourIsEnoughSoonAfterTheyHaveBecomeFour(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		scenario(t, size, func(_ *testing.T, w *world) {
			voters := slices.Clone(w.replicas)
			if size == 3 {
				voters = append(voters, w.join(false))
			} else {
				w.order(func(c *core.Core, done func(error)) { c.RemoveMember(voters[4].id, done) })
			}
			w.run(100 * ms)
			voters[0].losePower()
			voters[1].crashAndRestart()
			w.converge(voters[1:4]...)
		})
	}
}

// The two that run are a majority of the earlier three.
func TestANewcomerThatCrashesAsItGetsItsVoteNeedsNoOperator(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(_ *testing.T, w *world) {
		w.converge(w.replicas...)
		leader, others := w.leader()
		others[0].losePower()
		added := w.addReplica()
		leader.command(func(c *core.Core) { c.ReplaceMember(others[0].id, added.address, func(error) {}) })
		w.await("its vote", func() bool { return added.votesIn(leader.process.core.Membership()) })
		added.crashAndRestart()
		w.converge(leader, others[1], added)
	})
}
