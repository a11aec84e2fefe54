package raftsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

func (w *world) stopCleanly(replicas ...*replica) {
	w.run(20 * ms)
	for _, r := range replicas {
		if r.process != nil {
			r.process.stopCleanly()
		}
	}
	w.run(10 * ms)
}

// loseAMinority cuts the power of as many as can be spared, and returns the rest in any order.
func (w *world) loseAMinority() (left []*replica) {
	all := w.shuffled(w.replicas)
	quorum := len(all)/2 + 1
	for _, r := range all[quorum:] {
		r.losePower()
	}
	return all[:quorum]
}

// requireCopyRefused has a commit with c alone, and then gives it an old disk, with which it meets only b.
func (w *world) requireCopyRefused(old *memdisk.Disk, a, b, c *replica) {
	w.converge(w.replicas...)
	w.isolate(b)
	w.commit()
	w.run(50 * ms)
	c.pause(8 * time.Second)
	w.reconnect()
	a.replaceDisk(old)
	a.start()
	w.requireNoService()
	require.Contains(w.t, a.status().Reason, "start them")
	w.converge(w.replicas...)
}

// Among three or five, each restart takes the operator's word.
func TestABareMajorityRestartsCleanlyOneByOne(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 4, 5} {
		scenario(t, size, func(t *testing.T, w *world) {
			left := w.loseAMinority()
			for _, r := range slices.Concat(left, left) {
				w.commit()
				w.stopCleanly(r)
				r.start()
				require.Equal(t, size%2, w.followAdvice(left...))
			}
		})
	}
}

// In each story a later incarnation of a commits with c alone, and a's stopped copy then meets b.
func TestAStoppedCopyCannotEraseACommit(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(w *world, a, b *replica){
		"it was started again":    func(_ *world, a, _ *replica) { a.start() },
		"it came back empty":      func(_ *world, a, _ *replica) { a.restartEmpty() },
		"the other was restarted": func(w *world, a, b *replica) { a.start(); w.awaitServing(a); w.stopCleanly(b); b.start() },
		"the other was wiped": func(w *world, a, b *replica) {
			a.start()
			w.awaitServing(a)
			b.restartEmpty()
		},
	} {
		for other := range 2 {
			t.Run(fmt.Sprint(name, other), func(t *testing.T) {
				scenario(t, 3, func(_ *testing.T, w *world) {
					a, b, c := w.replicas[2], w.replicas[other], w.replicas[1-other]
					w.stopCleanly(a)
					old := a.disk.Copy()
					meanwhile(w, a, b)
					w.requireCopyRefused(old, a, b, c)
				})
			})
		}
	}
}

func TestOneOfThreeThatStoppedCleanlyWaitsForBothOthers(t *testing.T) {
	t.Parallel()
	for _, sawTheStop := range []bool{true, false} {
		scenario(t, 3, func(_ *testing.T, w *world) {
			a, onlooker, away := w.replicas[0], w.replicas[1], w.replicas[2]
			w.isolate(away)
			w.stopCleanly(a)
			if !sawTheStop {
				w.reconnect()
				w.isolate(onlooker)
			}
			a.start()
			w.requireNoService()
			w.reconnect()
			w.converge(w.replicas...)
		})
	}
}

func TestFourOfFiveComeBackAfterACleanStopAndThreeVouches(t *testing.T) {
	t.Parallel()
	for _, together := range []bool{true, false} {
		for lost := range 5 {
			scenario(t, 5, func(t *testing.T, w *world) {
				w.stopAll(together, w.replicas...)
				back := slices.Delete(slices.Clone(w.replicas), lost, lost+1)
				start(back...)
				require.Equal(t, 3, w.followAdvice(back...))
			})
		}
	}
}

// stopFaults keep only a bare majority within reach for long spells, and bring stopped copies back.
var stopFaults = []fault{
	{"clean restart", (*storm).restartCleanly},
	{"clean restart", (*storm).restartCleanly},
	{"clean restart everywhere", func(s *storm, _ *replica) {
		for _, r := range s.replicas {
			s.after(s.upTo(50*ms), func() { s.restartCleanly(r) })
		}
	}},
	{"another minority is cut off", func(s *storm, _ *replica) {
		s.reconnect()
		for range s.random.IntN((s.voters+1)/2) + s.random.IntN(2) {
			s.isolate(pick(s.world, s.replicas))
		}
	}},
	{"last stopped copy", func(s *storm, r *replica) {
		if len(r.copies) > 0 && s.mayDamage(r) {
			r.replaceDisk(r.copies[len(r.copies)-1].Copy())
			s.reconnect()
			s.isolate(pick(s.world, s.replicas))
		}
	}},
}

func (s *storm) restartCleanly(r *replica) {
	p := r.process
	if p == nil {
		return
	}
	p.later(s.upTo(5*ms), func() {
		if s.raging {
			p.stopCleanly()
			r.copies = append(r.copies, r.disk.Copy())
		}
	})
}

func TestSeedsWithCleanStops(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := newStorm(t, seed)
		s.faults = slices.Concat(s.faults, slices.Repeat(stopFaults, 1+s.random.IntN(8)))
		s.rage()
	})
}
