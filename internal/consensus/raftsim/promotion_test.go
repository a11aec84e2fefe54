package raftsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
)

func TestANewMemberGetsNoVoteBeforeItServes(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, others := w.leader()
		others[0].kill()
		added := w.addReplica()
		added.applyHangsUntil = w.now + 2*time.Second
		leader.command(func(c *core.Core) { c.AddMember(added.address, false, func(uint64, error) {}) })
		w.run(time.Second)
		require.Len(t, leader.process.core.Membership().Voters(), 3)
		w.stopCleanly(added)
		added.start()
		w.converge(leader, others[1], added)
		require.Len(t, leader.process.core.Membership().Voters(), 4)
	})
}

func TestANewMemberGetsItsVoteHoweverLateItAnswers(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(w *world, r *replica){
		"far away": func(w *world, r *replica) {
			w.network.queues = func(from, _ *replica) time.Duration {
				if from == r {
					return 100 * ms
				}
				return 0
			}
		},
		"slow disk": func(_ *world, r *replica) { r.diskDelay = 400 * ms },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(_ *testing.T, w *world) {
				defer w.load(2 * ms)()
				added := w.join(true)
				slow(w, added)
				w.run(time.Second)
				w.admit(added, false)
			})
		})
	}
}
