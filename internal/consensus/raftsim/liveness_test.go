package raftsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
)

// suddenFailures make a replica useless to its leader, which has only just heard from it.
var suddenFailures = map[string]func(w *world, r, leader *replica){
	"killed":      func(_ *world, r, _ *replica) { r.kill() },
	"frozen":      func(_ *world, r, _ *replica) { r.pause(time.Minute) },
	"hung disk":   func(w *world, r, _ *replica) { r.diskHangsUntil = w.now + time.Minute },
	"cannot send": func(w *world, r, leader *replica) { w.network.cut[[2]*replica{r, leader}] = true },
	"cannot hear": func(w *world, r, leader *replica) { w.network.cut[[2]*replica{leader, r}] = true },
}

func forEachSuddenFailure(t *testing.T, story func(t *testing.T, w *world, fail func(r, leader *replica))) {
	for name, failure := range suddenFailures {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(t *testing.T, w *world) {
				w.run(100 * ms)
				story(t, w, func(r, leader *replica) { failure(w, r, leader) })
			})
		})
	}
}

// request gives a replica a command, and returns its result.
func (r *replica) request(command func(*core.Core, func(error))) error {
	var result outcome
	r.command(func(c *core.Core) { command(c, func(err error) { result = outcome{true, err} }) })
	r.await("an answer", func() bool { return result.done })
	return result.err
}

func TestARemovalDoesNotCountOnAVoterThatJustFailed(t *testing.T) {
	t.Parallel()
	forEachSuddenFailure(t, func(t *testing.T, w *world, fail func(r, leader *replica)) {
		leader, others := w.leader()
		failed, sound := others[0].status().ID, others[1].status().ID
		fail(others[0], leader)
		err := leader.request(func(c *core.Core, done func(error)) { c.RemoveMember(sound, done) })
		require.ErrorIs(t, err, core.ErrRefused)
		require.Len(t, leader.status().Members, 3)
		require.NoError(t, leader.request(func(c *core.Core, done func(error)) { c.RemoveMember(failed, done) }))
		w.converge(leader, others[1])
	})
}

func TestALearnerThatJustFailedGetsNoVote(t *testing.T) {
	t.Parallel()
	forEachSuddenFailure(t, func(t *testing.T, w *world, fail func(r, leader *replica)) {
		learner := w.join(true)
		id := learner.status().ID
		leader, others := w.leader()
		others[0].kill()
		require.NoError(t, leader.request(func(c *core.Core, done func(error)) {
			c.AddMember(learner.address, false, func(_ uint64, err error) { done(err) })
		}))
		fail(learner, leader)
		w.run(2 * time.Second)
		member, _ := leader.process.core.Membership().Member(id)
		require.True(t, member.Learner)
		w.converge(leader, others[1])
	})
}

func TestWritesDoNotWaitForASuccessorThatJustFailed(t *testing.T) {
	t.Parallel()
	forEachSuddenFailure(t, func(t *testing.T, w *world, fail func(r, leader *replica)) {
		leader, others := w.leader()
		id := others[0].status().ID
		var err error
		pause := w.pauseAfter(func() {
			fail(others[0], leader)
			err = leader.request(func(c *core.Core, done func(error)) { c.TransferLeadership(id, done) })
		})
		require.ErrorIs(t, err, core.ErrRefused)
		require.Less(t, pause, 30*ms)
	})
}

func TestTheDefaultSuccessorIsNotOneThatJustFailed(t *testing.T) {
	t.Parallel()
	forEachSuddenFailure(t, func(t *testing.T, w *world, fail func(r, leader *replica)) {
		leader, others := w.leader()
		fail(others[0], leader)
		require.NoError(t, leader.request(func(c *core.Core, done func(error)) { c.TransferLeadership(0, done) }))
		require.True(t, others[1].leads())
	})
}

func TestALeaderThatAppliesNothingGivesWayToOneThatDoes(t *testing.T) {
	t.Parallel()
	for stuck := range 2 {
		scenario(t, 3, func(t *testing.T, w *world) {
			leader, others := w.leader()
			others = w.shuffled(others)
			for _, r := range append(others[:stuck:stuck], leader) {
				r.applyHangsUntil = w.now + time.Minute
			}
			w.commit()
			successor, _ := w.leader()
			require.Contains(t, others[stuck:], successor)
			w.run(time.Minute)
			w.converge(w.replicas...)
		})
	}
}

func TestALeaderThatIsIdleOrAppliesSlowlyStays(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, _ := w.leader()
		term := leader.status().Term
		w.run(10 * time.Second)
		leader.applyDelay = 200 * ms
		defer w.load(10 * ms)()
		w.run(10 * time.Second)
		require.Equal(t, term, leader.status().Term)
	})
}
