package raftsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
)

// settle is how long a healthy cluster needs to reach its shortest timeout after a start.
const settle = 10 * time.Second

// electionsDuring counts the leaderships that begin while the world runs under load.
func (w *world) electionsDuring(d time.Duration) (count uint64) {
	defer w.load(20 * ms)()
	before := map[*replica]uint64{}
	for _, r := range w.replicas {
		before[r] = r.status().Elections
	}
	w.oracle.longestPause, w.oracle.lastAck = 0, w.now
	w.run(d)
	w.oracle.longestPause = max(w.oracle.longestPause, w.now-w.oracle.lastAck)
	for _, r := range w.replicas {
		count = max(count, r.status().Elections-before[r])
	}
	return count
}

func TestAFullNetworkDoesNotKeepReplacingTheLeader(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		onset      time.Duration
		leaderOnly bool // the load, and so the congestion, follows the leader
		// Delays that come all at once cannot be foreseen, and may cost elections for this long.
		learning time.Duration
	}{
		"every link":                 {2 * time.Second, false, 0},
		"the leader's links":         {2 * time.Second, true, 0},
		"every link at once":         {0, false, 15 * time.Second},
		"the leader's links at once": {0, true, 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			for _, size := range []int{3, 5} {
				scenario(t, size, func(t *testing.T, w *world) {
					w.run(settle)
					w.congest(c.onset, func(from, to *replica) bool { return !c.leaderOnly || from.leads() || to.leads() })
					early, pause := w.electionsDuring(c.learning), w.oracle.longestPause
					late := w.electionsDuring(time.Minute - c.learning)
					t.Logf("%d and %d elections, longest pauses %v and %v", early, late, pause, w.oracle.longestPause)
					require.LessOrEqual(t, early, uint64(5))
					require.Zero(t, late)
					require.Less(t, max(pause, w.oracle.longestPause), 10*time.Second)
				})
			}
		})
	}
}

func TestAFrozenLeaderIsReplacedOnAFullNetwork(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		w.congest(2*time.Second, everyLink)
		w.run(settle)
		leader, _ := w.leader()
		leader.pause(time.Hour)
		elections := w.electionsDuring(30 * time.Second)
		t.Logf("%d elections, longest pause %v", elections, w.oracle.longestPause)
		require.EqualValues(t, 1, elections)
		require.Less(t, w.oracle.longestPause, 15*time.Second)
	})
}

func TestAHealthyNetworkReplacesASilentLeaderSooner(t *testing.T) {
	t.Parallel()
	for name, past := range map[string]func(w *world){
		"since the start": func(w *world) { w.run(settle) },
		"after a full network": func(w *world) {
			w.congest(2*time.Second, everyLink)
			w.run(settle)
			w.network.queues = nil
			w.run(45 * time.Second)
		},
		"after a follower was cut off": func(w *world) {
			_, followers := w.leader()
			w.isolate(followers[0])
			w.run(settle)
			w.reconnect()
			w.run(12 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, size := range []int{3, 5} {
				scenario(t, size, func(t *testing.T, w *world) {
					past(w)
					leader, _ := w.leader()
					pause := w.pauseAfter(func() { leader.pause(time.Hour) })
					t.Logf("pause %v", pause)
					require.Less(t, pause, 260*ms)
				})
			}
		})
	}
}

func TestBriefOutagesDoNotSlowTheNextElectionForLong(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		scenario(t, size, func(t *testing.T, w *world) {
			for range 3 {
				leader, _ := w.leader()
				leader.pause(2500 * ms)
				w.run(3500 * ms)
			}
			w.run(3 * time.Second)
			leader, _ := w.leader()
			pause := w.pauseAfter(func() { leader.pause(time.Hour) })
			t.Logf("pause %v", pause)
			require.Less(t, pause, 500*ms)
		})
	}
}

// holdUp delays all that a replica sends and is sent, as TCP does across a cut that heals.
func (w *world) holdUp(r *replica, d time.Duration) {
	end := w.now + d
	w.network.queues = func(from, to *replica) time.Duration {
		if from != r && to != r {
			return 0
		}
		return max(end-w.now, 0)
	}
}

func TestALeaderThatFreezesRightAfterOtherFailuresIsReplacedPromptly(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(w *world, leader, follower *replica, d time.Duration){
		"frozen leaders":     func(_ *world, r, _ *replica, d time.Duration) { r.pause(d) },
		"leaders cut off":    func(w *world, r, _ *replica, d time.Duration) { w.holdUp(r, d) },
		"a follower cut off": func(w *world, _, r *replica, d time.Duration) { w.holdUp(r, d) },
	} {
		for _, d := range []time.Duration{500 * ms, time.Second, 2500 * ms} {
			t.Run(name+" for "+d.String(), func(t *testing.T) {
				scenario(t, 3, func(t *testing.T, w *world) {
					w.run(settle)
					for range 3 {
						leader, followers := w.leader()
						fail(w, leader, followers[0], d)
						w.run(d + 300*ms)
					}
					leader, _ := w.leader()
					require.Less(t, w.pauseAfter(func() { leader.pause(time.Hour) }), 500*ms)
				})
			})
		}
	}
}

func TestANetworkThatKeepsStoppingStopsCausingElections(t *testing.T) {
	t.Parallel()
	for _, stop := range []time.Duration{600 * ms, 1500 * ms} {
		scenario(t, 3, func(t *testing.T, w *world) {
			w.run(settle)
			// As on a TCP connection, what is held up keeps its order.
			clearAt := map[[2]*replica]time.Duration{}
			w.network.queues = func(from, to *replica) time.Duration {
				link := [2]*replica{from, to}
				clearAt[link] = max(clearAt[link]+maxLatency, w.now+max(stop-w.now%(stop+1500*ms), 0))
				return clearAt[link] - w.now
			}
			w.run(15 * time.Second)
			require.Zero(t, w.electionsDuring(30*time.Second))
		})
	}
}

// What is held up arrives all at once, in any order.
func TestANetworkThatKeepsStoppingAndReordersStopsCausingElections(t *testing.T) {
	t.Parallel()
	for _, stop := range []time.Duration{600 * ms, 1500 * ms} {
		scenario(t, 3, func(t *testing.T, w *world) {
			w.run(settle)
			w.network.queues = func(_, _ *replica) time.Duration { return max(stop-w.now%(stop+1500*ms), 0) }
			w.run(15 * time.Second)
			require.Zero(t, w.electionsDuring(30*time.Second))
		})
	}
}

func TestAFollowerThatIsBehindDoesNotHoldUpTheElection(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		w.run(settle)
		leader, followers := w.leader()
		require.Less(t, w.pauseAfter(func() {
			w.network.cut[[2]*replica{leader, followers[0]}] = true
			w.write(leader)
			w.run(5 * ms)
			leader.pause(time.Hour)
		}), 260*ms)
		require.True(t, followers[1].leads())
	})
}

func TestAStallCausesNoElectionAtTheShortestTimeout(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, _ := w.leader()
		term := leader.status().Term
		for range 3 {
			w.run(12*time.Second + w.upTo(100*ms))
			leader.pause(200 * ms)
		}
		// Stalls that grow are followed, to well past the timeout that a replica starts with.
		for stall := 200 * ms; stall < time.Second; stall += stall / 2 {
			w.run(2 * time.Second)
			leader.pause(stall)
		}
		w.run(2 * time.Second)
		require.Equal(t, term, leader.status().Term)
	})
}

func TestALeaderThatIsWritingWhenItHearsOfAFenceLeadsAgainAtOnce(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, followers := w.leader()
		leaderID := leader.status().ID
		var arrival time.Duration
		w.network.hold = func(m core.Message, deliver func()) bool {
			if m.RecoveryRequest == nil || m.To != leaderID {
				return false
			}
			if arrival == 0 && m.RecoveryRequest.Term > leader.status().Term {
				arrival, leader.diskHangsUntil = w.now+25*ms, w.now+27*ms
			}
			w.after(max(arrival-w.now, 0), deliver)
			return true
		}
		pause := w.pauseAfter(func() { followers[0].kill(); followers[0].start() })
		t.Logf("pause %v", pause)
		require.Less(t, pause, 100*ms)
		require.True(t, leader.leads())
	})
}

func TestARestartedFollowerThatCannotReachTheLeaderEndsOneTermOnly(t *testing.T) {
	t.Parallel()
	scenario(t, 5, func(t *testing.T, w *world) {
		leader, followers := w.leader()
		restarted := followers[0]
		restarted.kill()
		restarted.start()
		w.await("the next term", func() bool { return restarted.status().Phase == core.CatchingUp })
		w.network.hold = func(m core.Message, _ func()) bool {
			now := w.findLeader()
			return now != nil && (m.From == now.id && m.To == restarted.id || m.From == restarted.id && m.To == now.id)
		}
		w.run(time.Second)
		before := leader.status().Term
		w.run(10 * time.Second)
		require.False(t, restarted.serving())
		require.Equal(t, before, leader.status().Term)

		w.network.hold = nil
		w.converge(w.replicas...)
	})
}
