package raftsim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/packets"
	"quarry.example/quarry/server/internal/consensus/core"
)

// slowLinks adds to each message's way, in order as on a TCP connection.
func (w *world) slowLinks(delay func(from, to *replica) time.Duration) {
	clearAt := map[[2]*replica]time.Duration{}
	w.network.queues = func(from, to *replica) time.Duration {
		link := [2]*replica{from, to}
		clearAt[link] = max(clearAt[link]+maxLatency, w.now+delay(from, to))
		return clearAt[link] - w.now
	}
}

// slowness is a fault of the replicas that slow names at the time.
type slowness func(w *world, slow func(*replica) bool)

func onLinks(delay func(w *world) time.Duration) slowness {
	return func(w *world, slow func(*replica) bool) {
		w.slowLinks(func(from, to *replica) time.Duration {
			if slow(from) || slow(to) {
				return delay(w)
			}
			return 0
		})
	}
}

func away(d time.Duration) slowness { return onLinks(func(*world) time.Duration { return d }) }

func losing(share float64) slowness {
	return onLinks(func(w *world) time.Duration {
		if w.chance(share) {
			return 200 * ms
		}
		return 0
	})
}

// mending loses packets that TCP sends again so soon that only its counts show it.
func mending(share float64) slowness { return mendingAmid(0, share) }

// mendingAmid is mending on a network that delays everyone's messages by up to jitter.
func mendingAmid(jitter time.Duration, share float64) slowness {
	return func(w *world, slow func(*replica) bool) {
		for _, r := range w.replicas {
			r.packets = map[uint64]packets.Count{}
		}
		w.slowLinks(func(from, to *replica) time.Duration {
			count := from.packets[to.id]
			if count.Sent++; (slow(from) || slow(to)) && w.chance(share) {
				count.Lost++
			}
			if from.packets[to.id] = count; jitter == 0 {
				return 0
			}
			return w.upTo(jitter)
		})
	}
}

// stopping stops each replica again and again, out of step with the others.
func stopping(next func(w *world) (stopped, period time.Duration)) slowness {
	return func(w *world, slow func(*replica) bool) {
		for _, r := range w.replicas {
			var stop func()
			stop = func() {
				stopped, period := next(w)
				if slow(r) {
					r.pause(stopped)
				}
				w.after(period, stop)
			}
			w.after(w.upTo(100*ms), stop)
		}
	}
}

var starved = stopping(func(w *world) (_, _ time.Duration) { return 50 * ms, 100*ms + w.upTo(ms/10) })

var slownesses = map[string]slowness{"15 ms away": away(15 * ms), "losing 5%": losing(0.05), "stopped half the time": starved}

func only(slow ...*replica) func(*replica) bool {
	return func(r *replica) bool { return slices.Contains(slow, r) }
}

func everyReplica(*replica) bool { return true }

// longScenario is scenario for stories of many minutes. It has one seed, which is -first, and five replicas if that is odd.
func longScenario(t *testing.T, name string, story func(t *testing.T, w *world)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		w := newServingWorld(t, *firstFlag, 3+2*int(*firstFlag%2))
		w.run(settle)
		story(t, w)
	})
}

func TestEachLeaderThatTurnsSlowHandsOverOnce(t *testing.T) {
	t.Parallel()
	for name, fault := range slownesses {
		t.Run(name, func(t *testing.T) {
			for _, size := range []int{3, 5} {
				scenario(t, size, func(t *testing.T, w *world) {
					w.run(settle)
					var slow *replica
					fault(w, func(r *replica) bool { return r == slow })
					for range 3 {
						slow, _ = w.leader()
						require.NotZero(t, w.electionsDuring(5*time.Second))
						require.False(t, slow.leads())
						require.Zero(t, w.electionsDuring(5*time.Second))
						slow = nil
						require.Zero(t, w.electionsDuring(time.Second))
					}
				})
			}
		})
	}
}

func TestALeaderHandsOverForLossesThatItsRoundTripsDoNotShow(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		var lossy *replica
		mending(0.05)(w, func(r *replica) bool { return r == lossy })
		w.run(settle)
		for range 3 {
			lossy, _ = w.leader()
			require.EqualValues(t, 1, w.electionsDuring(5*time.Second))
			require.Zero(t, w.electionsDuring(10*time.Second))
			lossy = nil
			require.Zero(t, w.electionsDuring(5*time.Second))
		}
	})
}

func TestALeaderHandsOverForLossesOnANetworkWithJitter(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		var lossy *replica
		mendingAmid(12*ms, 0.05)(w, func(r *replica) bool { return r == lossy })
		w.run(settle)
		require.Zero(t, w.electionsDuring(20*time.Second))
		lossy, _ = w.leader()
		require.NotZero(t, w.electionsDuring(5*time.Second))
		require.False(t, lossy.leads())
		require.Zero(t, w.electionsDuring(10*time.Second))
	})
}

func TestASlowLeaderPassesOverVotersThatWouldBeNoBetter(t *testing.T) {
	t.Parallel()
	scenario(t, 5, func(t *testing.T, w *world) {
		leader, followers := w.leader()
		away(15*ms)(w, only(leader, followers[0]))
		followers[1].applyHangsUntil = time.Hour
		followers[2].diskHangsUntil = time.Hour
		require.EqualValues(t, 1, w.electionsDuring(10*time.Second))
		require.True(t, followers[3].leads())
	})
}

func TestTheLeaderStaysForTenMinutesWhenNoVoterIsClearlyQuicker(t *testing.T) {
	t.Parallel()
	cases := map[string]func(w *world){
		"calm":                          func(*world) {},
		"all losing 1%":                 func(w *world) { losing(0.01)(w, everyReplica) },
		"all losing 1%, mended at once": func(w *world) { mending(0.01)(w, everyReplica) },
		"the leader losing a burst now and then": func(w *world) {
			mending(0.5)(w, func(r *replica) bool { return r.status().Leader == r.id && w.now%(20*time.Second) < 50*ms })
		},
		"a busy machine": func(w *world) {
			stopping(func(w *world) (_, _ time.Duration) {
				stopped := w.upTo(pick(w, []time.Duration{5 * ms, 5 * ms, 20 * ms, 100 * ms}))
				return stopped, stopped + w.upTo(200*ms)
			})(w, everyReplica)
		},
		"far apart, and the leader farthest": func(w *world) {
			leader, _ := w.leader()
			w.slowLinks(func(from, to *replica) time.Duration {
				if from == leader || to == leader {
					return 35 * ms
				}
				return 20 * ms
			})
		},
	}
	for name, fault := range slownesses {
		cases["all "+name] = func(w *world) { fault(w, everyReplica) }
	}
	for name, begin := range cases {
		longScenario(t, name, func(t *testing.T, w *world) {
			begin(w)
			require.Zero(t, w.electionsDuring(10*time.Minute))
		})
	}
}

func TestASlowFollowerCausesNoHandover(t *testing.T) {
	t.Parallel()
	for name, fault := range slownesses {
		story := func(t *testing.T, w *world) {
			_, followers := w.leader()
			fault(w, only(followers[0]))
			require.Zero(t, w.electionsDuring(10*time.Second))
			// Now there is no majority without it.
			for _, r := range followers[(len(followers)+1)/2:] {
				r.kill()
			}
			require.Zero(t, w.electionsDuring(10*time.Second))
		}
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, story)
			scenario(t, 5, story)
		})
	}
}

func TestSlownessThatComesOfLeadingCostsOneHandover(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]slowness{"full links": away(15 * ms), "full queues": mending(0.05), "short of cores": starved} {
		longScenario(t, name, func(t *testing.T, w *world) {
			var broken *replica
			overloaded := true
			fault(w, func(r *replica) bool { return r == broken || overloaded && r.status().Leader == r.id })
			require.EqualValues(t, 1, w.electionsDuring(3*time.Minute))
			overloaded = false
			require.Zero(t, w.electionsDuring(70*time.Second))
			broken, _ = w.leader()
			require.EqualValues(t, 1, w.electionsDuring(5*time.Second))
		})
	}
}

func TestOnlyTheSlowVoterSaysSoAndOnlyWhileItIs(t *testing.T) {
	t.Parallel()
	for name, fault := range slownesses {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(t *testing.T, w *world) {
				_, followers := w.leader()
				slow := followers[0]
				fault(w, func(r *replica) bool { return r == slow })
				for _, wait := range []time.Duration{5 * time.Second, 1500 * ms} {
					w.electionsDuring(wait)
					for _, r := range w.replicas {
						said := r.status().Slowness
						require.Equal(t, r == slow, said != nil, r.address)
						require.True(t, said == nil || said.Distant == (name == "15 ms away"), "%+v", said)
					}
					slow = nil
				}
			})
		})
	}
}

// A leader that stops, or is being removed, gives way to the voter with the longest log, which may be a slow one.
func TestASlowSuccessorGivesTheLastLeaderTimeToLeave(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leaving, followers := w.leader()
		slow := followers[0]
		away(15*ms)(w, only(slow))
		w.run(settle)
		require.NoError(t, leaving.request(func(c *core.Core, done func(error)) { c.TransferLeadership(slow.id, done) }))
		w.run(2 * time.Second)
		require.True(t, slow.leads())
		require.EqualValues(t, 1, w.electionsDuring(3*time.Second))
	})
}

func TestADistantLeaderDoesNotTradePlacesWithSlowDisks(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{300 * ms, 700 * ms} {
		t.Run(delay.String(), func(t *testing.T) {
			scenario(t, 3, func(t *testing.T, w *world) {
				leader, followers := w.leader()
				for _, r := range followers {
					r.diskDelay = delay
				}
				away(15*ms)(w, only(leader))
				require.Zero(t, w.electionsDuring(20*time.Second))
			})
		})
	}
}

func TestADistantVoterIsNotCalledSickForOneStall(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		_, followers := w.leader()
		far := followers[0]
		away(15*ms)(w, only(far))
		w.run(settle)
		far.pause(250 * ms)
		for range 8 {
			w.run(500 * ms)
			said := far.status().Slowness
			require.True(t, said == nil || said.Distant, "%+v", said)
		}
	})
}
