package raftsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

func (w *world) stopCleanly(replicas ...*replica) {
	for _, r := range replicas {
		r.command((*core.Core).BeginRollCall)
	}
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

func TestABareMajorityRestartsCleanlyOneByOne(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 4, 5} {
		scenario(t, size, func(_ *testing.T, w *world) {
			left := w.loseAMinority()
			for _, r := range slices.Concat(left, left) {
				w.commit()
				w.stopCleanly(r)
				r.start()
				w.converge(left...)
			}
		})
	}
}

func TestFourOfFiveComeBackAfterACleanStop(t *testing.T) {
	t.Parallel()
	for _, together := range []bool{true, false} {
		for lost := range 5 {
			scenario(t, 5, func(_ *testing.T, w *world) {
				if together {
					w.stopCleanly(w.replicas...)
				}
				for _, r := range w.replicas {
					w.stopCleanly(r)
				}
				back := slices.Delete(slices.Clone(w.replicas), lost, lost+1)
				for _, r := range back {
					r.start()
					w.run(w.upTo(time.Second))
				}
				w.converge(back...)
			})
		}
	}
}

func TestTheLastTwoOfThreeToStopComeBack(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(_ *testing.T, w *world) {
		for _, r := range w.replicas {
			w.stopCleanly(r)
		}
		// One that is stopped again while it waits passes its seal on.
		w.replicas[2].start()
		w.run(time.Second)
		w.stopCleanly(w.replicas[2])
		start(w.replicas[1:]...)
		w.converge(w.replicas[1:]...)
	})
}

// In each story a later incarnation of a commits with c alone, and a's sealed copy then meets b.
func TestASealedCopyCannotEraseACommit(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(w *world, a, b *replica){
		"its seal was used":         func(_ *world, a, _ *replica) { a.start() },
		"it came back empty":        func(_ *world, a, _ *replica) { a.restartEmpty() },
		"the witness was restarted": func(w *world, a, b *replica) { a.start(); w.awaitServing(a); w.stopCleanly(b); b.start() },
		"the witness was wiped": func(w *world, a, b *replica) {
			a.start()
			w.awaitServing(a)
			b.restartEmpty()
		},
	} {
		for witness := range 2 {
			t.Run(fmt.Sprint(name, witness), func(t *testing.T) {
				scenario(t, 3, func(_ *testing.T, w *world) {
					a, b, c := w.replicas[2], w.replicas[witness], w.replicas[1-witness]
					w.stopCleanly(a)
					sealed := a.disk.Copy()
					meanwhile(w, a, b)
					w.requireCopyRefused(sealed, a, b, c)
				})
			})
		}
	}
}

// With the witness left out, an incarnation could commit without its knowing, and the seal be believed again.
func TestASealCountsOnlyWithItsWitness(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(_ *testing.T, w *world) {
		a, witness, other := w.replicas[0], w.replicas[1], w.replicas[2]
		w.isolate(other)
		w.stopCleanly(a)
		w.reconnect()
		w.isolate(witness)
		a.start()
		w.requireNoService()
		w.reconnect()
		w.converge(w.replicas...)
	})
}

func TestASealServesForOneStart(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		w.replicas[0].kill()
		a := w.replicas[1]
		w.stopCleanly(a)
		a.start()
		a.kill()
		a.start()
		w.requireNoService()
		require.Equal(t, core.Recovering, a.status().Phase)
	})
}

// sealFaults keep only a bare majority within reach for long spells, and bring sealed copies back.
var sealFaults = []fault{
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
	{"last sealed copy", func(s *storm, r *replica) {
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
	r.command((*core.Core).BeginRollCall)
	p.later(s.upTo(5*ms), func() {
		if s.raging {
			p.stopCleanly()
			r.copies = append(r.copies, r.disk.Copy())
		}
	})
}

func TestSeedsWithSeals(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := newStorm(t, seed)
		s.faults = slices.Concat(s.faults, slices.Repeat(sealFaults, 1+s.random.IntN(8)))
		s.rage()
	})
}
