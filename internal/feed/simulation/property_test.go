package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/storestep"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

var (
	first = flag.Uint64("first", 0, "the first seed of TestAnyInterleaving")
	seeds = flag.Uint64("seeds", 300, "how many seeds TestAnyInterleaving runs")
)

// TestAnyInterleaving takes random steps, and checks every delivery and resolved timestamp against
// the truth. Now and then it lets the cluster settle, and requires each watch to be exactly as far
// as its own range allows.
func TestAnyInterleaving(t *testing.T) {
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed)
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(40) {
		require.Equal(t, runSeed(t, seed), runSeed(t, seed), "seed %d", seed)
	}
}

// runSeed returns a checksum of all that stores and feed servers said to each other.
func runSeed(t *testing.T, seed uint64) uint32 {
	s := newStorm(t, seed)
	for range 4 {
		for range 1000 {
			s.step()
		}
		s.settle()
	}
	require.NotZero(t, s.lastTxn)
	return s.said
}

type storm struct {
	*world
	rng *rand.Rand
	// steps has each kind of step as often as its weight, which differs from seed to seed.
	steps []func()
	calm  bool
}

func newStorm(t *testing.T, seed uint64) *storm {
	s := &storm{world: newWorld(t, 3), rng: rand.New(rand.NewPCG(seed, 0))}
	s.addFeed(s.clock).watch(everything)
	s.addFeed(s.clock)
	s.meanwhile = func() {
		for !s.calm && s.rng.IntN(3) == 0 {
			s.step()
		}
	}
	for _, kind := range []struct {
		weight int
		step   func()
	}{
		{10, s.beginStep}, {60, s.writeStep}, {40, s.tickStep}, {20, s.regionStep},
		{120, s.linkStep}, {20, s.watchStep}, {6, s.faultStep},
	} {
		s.steps = append(s.steps, slices.Repeat([]func(){kind.step}, 1+s.rng.IntN(kind.weight))...)
	}
	return s
}

func pick[T any](s *storm, from []T) T { return from[s.rng.IntN(len(from))] }

func (s *storm) oneIn(n int) bool { return s.rng.IntN(n) == 0 }
func (s *storm) key() int         { return s.rng.IntN(len(allKeys)) }
func (s *storm) step()            { pick(s, s.steps)() }

func (s *storm) beginStep() {
	if len(s.writes) < 8 {
		s.begin([]int{s.key(), s.key(), s.key()}[s.rng.IntN(3):]...)
	}
}

func (s *storm) writeStep() {
	if len(s.writes) == 0 {
		return
	}
	switch wr := pick(s, s.writes); {
	case wr.commit == 0 && !s.oneIn(10):
		wr.commit = s.timestamp()
	case !s.regionOf(wr.key).served():
	case wr.saved != nil || s.oneIn(10):
		s.finish(wr)
	case s.oneIn(2):
		s.stamp(wr)
	case s.isNext(wr) && s.oneIn(30):
		s.save(wr, storestep.WriteBytes) // makes a replay write in mid-scan
	case s.isNext(wr):
		s.save(wr, s.rng.IntN(4)-1)
	}
}

func (s *storm) tickStep() {
	if n := pick(s, s.nodes); !n.paused {
		n.tickStep()
	}
}

func (s *storm) regionStep() {
	switch r, n := pick(s, s.regions), pick(s, s.nodes); {
	case r.owner == nil && !n.paused:
		s.adopt(r, n)
	case !r.served():
	case s.oneIn(3):
		s.split(s.key())
	case s.oneIn(2):
		s.merge(r)
	default:
		s.release(r)
	}
}

func (s *storm) linkStep() {
	f, n := pick(s, s.feeds), pick(s, s.nodes)
	switch l := f.links[n.id-1]; {
	case l == nil:
		f.connect(n, s.oneIn(2))
	case l.ended && s.oneIn(8):
		l.drop()
	case s.oneIn(2):
		l.serve(s.rng.IntN(4))
	default:
		l.receive(s.rng.IntN(12))
	}
}

func (s *storm) watchStep() {
	f := pick(s, s.feeds)
	if i := s.rng.IntN(12); s.oneIn(4) && i < len(f.watches) {
		f.frontier.Unwatch(f.watches[i].Watch)
		f.watches = slices.Delete(f.watches, i, i+1)
	} else if i >= len(f.watches) {
		a, b := s.key(), s.key()
		f.watch(span{min(a, b), max(a, b) + 1})
	}
	f.advance()
}

func (s *storm) faultStep() {
	f, n, r := pick(s, s.feeds), pick(s, s.nodes), pick(s, s.regions)
	switch fault := s.rng.IntN(12); {
	case fault < 3 && f.links[n.id-1] != nil:
		f.links[n.id-1].drop()
	case fault < 6:
		n.paused = !n.paused && s.oneIn(2)
	case fault < 10 && r.owner != nil:
		s.depose(r, s.oneIn(2))
	case fault == 10:
		s.restart(n, s.oneIn(2))
	case fault == 11:
		s.feeds = slices.DeleteFunc(s.feeds, func(other *feed) bool { return other == f })
		s.addFeed(region.Timestamp(s.rng.Uint64N(uint64(s.clock))) + 1)
	}
}

// settle ends the faults and handovers, and leaves the writes open.
func (s *storm) settle() {
	s.calm = true
	defer func() { s.calm = false }()
	for _, n := range s.nodes {
		n.paused = false
	}
	for _, r := range s.regions {
		if r.owner == nil {
			s.adopt(r, pick(s, s.nodes))
		}
	}
	for _, wr := range s.writes {
		s.stamp(wr)
	}
	for _, f := range s.feeds {
		f.sync()
	}
	now := s.tick()
	for _, f := range s.feeds {
		f.sync()
		for _, w := range f.watches {
			s.checkSettled(f, w, now)
		}
	}
}

func (s *storm) checkSettled(f *feed, w watch, now region.Timestamp) {
	want, cause := now, frontier.Ticking
	for _, wr := range s.writes {
		if w.has(wr.key) {
			want, cause = min(want, wr.commit-1), frontier.OpenWrite
		}
	}
	require.Equal(s.t, max(want, f.after), w.Resolved(), "keys %v", w.span)
	holder := f.frontier.Holders(w.keys(), 1)[0]
	require.Equal(s.t, cause, holder.Cause)
	require.Equal(s.t, want, holder.Resolved)
	require.Equal(s.t, s.regionOf(slices.Index(allKeys, string(holder.Keys.Start))).owner.id, holder.Store)
	for key := w.lo; key < w.hi; key++ {
		resolved, owned := s.regionOf(key).owner.store.Resolved(span{key, key + 1}.keys())
		require.True(s.t, owned)
		require.GreaterOrEqual(s.t, resolved, want)
		require.Less(s.t, resolved, max(f.firstOwed(key), f.after+1))
	}
}
