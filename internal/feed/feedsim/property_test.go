package feedsim

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

var (
	first = flag.Uint64("first", 0, "the first seed of TestAnyInterleaving")
	seeds = flag.Uint64("seeds", 300, "how many seeds TestAnyInterleaving runs")
)

// TestAnyInterleaving takes random steps, and checks every delivery and resolved timestamp against
// the truth. Now and then it requires every healthy range to catch up while writes go on. Then it
// lets the cluster settle, and requires each watch to be exactly as far as its own range allows.
// All the while, subscribers merge shards that move, and are held to the same truth.
func TestAnyInterleaving(t *testing.T) {
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed)
			runOnTime(t, seed)
		})
	}
}

// Writes begin in such bursts that stores' ticks stop short of them.
func TestAnyInterleavingOnBusyStores(t *testing.T) {
	for seed := *first; seed < *first+*seeds/10; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(t, seed)
			for range 10 {
				for s.heal(nil); len(s.writes) > 0; {
					s.writeStep()
				}
				for range 40 {
					s.put(s.key())
				}
				for range 25 {
					s.begin(s.key(), s.key())
				}
				for range 400 {
					s.step()
				}
			}
			s.calm = true
			s.heal(nil)
			s.tick()
			s.settle()
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(40) {
		require.Equal(t, runSeed(t, seed), runSeed(t, seed), "seed %d", seed)
	}
}

// runSeed returns a checksum of all that stores and feed servers said to each other.
func runSeed(t *testing.T, seed uint64) uint32 { return newStorm(t, seed).run(seed) }

func (s *storm) run(seed uint64) uint32 {
	a := newAudience(s.world, seed)
	for range 4 {
		for range 1000 {
			s.step()
			a.step()
		}
		if s.oneIn(2) {
			s.converge()
		}
		s.settle()
		a.settle()
	}
	a.leave()
	require.NotZero(s.t, s.lastTxn)
	return s.said
}

type storm struct {
	*world
	rng *rand.Rand
	// steps has each kind of step as often as its weight, which differs from seed to seed.
	steps []func()
	calm  bool
	// cursors are places in streams that a feed has been at.
	cursors []storewire.Cursor
	// depth is how many scans the current step is inside.
	depth int
	// givesUp has the feeds drop a frozen node while they converge, as servers do after some seconds.
	givesUp bool
}

func newStorm(t *testing.T, seed uint64) *storm {
	s := &storm{world: newWorld(t, 3), rng: rand.New(rand.NewPCG(seed, 0))}
	s.pace = pick(s, []region.Timestamp{10, region.TimestampAt(time.UnixMilli(20)), region.TimestampAt(time.UnixMilli(400))})
	s.pieceBytes = pick(s, []int{0, 60, 300, 1 << 20})
	s.overdue = func() bool { return s.oneIn(4) }
	// Stores give their terms, or none, or only some do.
	terms := rand.New(rand.NewPCG(seed, 1))
	s.told = []func(uint64) uint64{trueTerm, noTerm, func(term uint64) uint64 { return term * terms.Uint64N(2) }}[seed%3]
	// Some stores know no sums, or none does.
	s.noSums = func() bool { return seed%8 == 7 || seed%8 == 6 && s.oneIn(2) }
	// The map is often out of date, or has a gap.
	s.leaderOf = func(key int) uint64 {
		if !s.calm && s.oneIn(4) {
			return s.rng.Uint64N(uint64(len(s.nodes)) + 1)
		}
		return s.ownerOf(key)
	}
	s.addFeed().start(region.Range{}, s.clock).watch(everything)
	s.addFeed().start(s.span().keys(), s.clock)
	// History is costly: the world goes on while it is read.
	cost := 2 + s.rng.IntN(4)
	s.meanwhile = func() {
		s.depth++
		for !s.calm && s.depth < 4 && !s.oneIn(cost) {
			s.step()
		}
		s.depth--
	}
	for _, kind := range []struct {
		weight int
		step   func()
	}{
		{10, s.beginStep}, {60, s.writeStep}, {40, s.tickStep}, {20, s.regionStep},
		{240, s.linkStep}, {20, s.watchStep}, {6, s.rangeStep}, {40, s.listStep}, {6, s.faultStep},
	} {
		s.steps = append(s.steps, slices.Repeat([]func(){kind.step}, 1+s.rng.IntN(kind.weight))...)
	}
	return s
}

func pick[T any](s *storm, from []T) T { return from[s.rng.IntN(len(from))] }

func (s *storm) oneIn(n int) bool { return s.rng.IntN(n) == 0 }
func (s *storm) key() int         { return s.rng.IntN(len(allKeys)) }
func (s *storm) step()            { pick(s, s.steps)() }

func (s *storm) span() span {
	a, b := s.key(), s.key()
	return span{min(a, b), max(a, b) + 1}
}

func (s *storm) past() region.Timestamp { return region.Timestamp(s.rng.Uint64N(uint64(s.clock))) + 1 }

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
	l := f.links[n.id-1]
	switch step := s.rng.IntN(18); {
	case step >= 14:
		f.streams[n.id-1].ApplyAnswer(frontier.Lane(s.rng.IntN(int(frontier.Lanes))))
	case l == nil:
		s.reroute(f, n)
	case l.ended && s.oneIn(8):
		l.drop()
	case step < 2:
		l.flush()
	case step < 5:
		l.receive(s.rng.IntN(16))
	case step < 7 || step >= 12:
		l.askIn(frontier.Lane(s.rng.IntN(int(frontier.Lanes))))
	case step < 9:
		l.serve()
	case step < 11:
		l.hear(s.rng.IntN(2))
	case l.filter != 0:
		l.refilter()
	}
}

// reroute opens another path, which may filter events, and may begin earlier or later than it should.
func (s *storm) reroute(f *feed, n *node) {
	from := f.streams[n.id-1].Cursor()
	if s.cursors = append(s.cursors, from); s.oneIn(3) {
		from = pick(s, s.cursors[max(len(s.cursors)-8, 0):])
	}
	if l := f.connectFrom(n, from); s.oneIn(2) {
		l.refilter()
	}
}

func (s *storm) watchStep() {
	f := pick(s, s.feeds)
	if i := s.rng.IntN(12); s.oneIn(4) && i < len(f.watches) {
		f.unwatch(i)
	} else if i >= len(f.watches) {
		f.watch(s.span())
	}
	if f.advance(); s.oneIn(4) {
		f.progress(s.past(), s.rng.IntN(12))
	}
}

func (s *storm) rangeStep() {
	if f := pick(s, s.feeds); s.oneIn(4) {
		f.stop(s.span())
	} else {
		f.start(s.span().keys(), s.past())
	}
}

func (s *storm) listStep() { pick(s, s.feeds).listStep(1+s.key(), s.mapped) }

func (s *storm) faultStep() {
	f, n, r := pick(s, s.feeds), pick(s, s.nodes), pick(s, s.regions)
	switch fault, l := s.rng.IntN(16), f.links[n.id-1]; {
	case fault < 3 && l != nil:
		l.drop()
	case fault < 6:
		n.paused = !n.paused && s.oneIn(2)
	case fault < 10 && r.owner != nil:
		s.depose(r, s.oneIn(2))
	case fault == 10:
		s.restart(n, s.oneIn(2))
	case fault == 11:
		// A successor takes each range over from its own point.
		s.feeds = slices.DeleteFunc(s.feeds, func(other *feed) bool { return other == f })
		successor := s.addFeed()
		for _, mark := range f.progress(s.past(), 1+s.rng.IntN(12)) {
			successor.start(mark.Keys, mark.Resolved)
		}
	case fault == 12:
		n.failing = !n.failing && s.oneIn(2)
	case fault == 13 && l != nil && len(l.answers) > 0:
		l.answers[0].answer = nil
	case fault == 14 && s.oneIn(4):
		s.discarded = max(s.discarded, s.past())
	case fault == 15:
		// It has no memory for regions, or none for new keys, or enough again.
		f.frontier.Limit([]int64{0, f.frontier.RegionBytes() - 1, math.MaxInt64}[min(r.hi%8, 2)])
	}
}

// heal ends the faults and handovers, except that sick, unless it is nil, is frozen.
func (s *storm) heal(sick *node) {
	for _, f := range s.feeds {
		f.frontier.Limit(math.MaxInt64)
	}
	for _, n := range s.nodes {
		n.paused, n.failing = n == sick, false
	}
	for _, r := range s.regions {
		for r.owner == nil {
			if n := pick(s, s.nodes); !n.paused {
				s.adopt(r, n)
			}
		}
	}
	for _, wr := range s.writes {
		if s.regionOf(wr.key).served() {
			s.stamp(wr)
		}
	}
}

// converge freezes one store, and goes on writing to the keys of the others, in the middle of every
// scan too. With a tick and a round trip at a time, each of those keys must catch up with the ticks.
func (s *storm) converge() {
	defer func(meanwhile func(), pieceBytes int) { s.meanwhile, s.pieceBytes = meanwhile, pieceBytes }(s.meanwhile, s.pieceBytes)
	s.heal(pick(s, s.nodes))
	healthy := slices.DeleteFunc(keysIn(region.Range{}), func(key int) bool {
		return !s.regionOf(key).served() || slices.ContainsFunc(s.writes, func(wr *write) bool { return wr.key == key })
	})
	if len(healthy) == 0 {
		return
	}
	// History is read in pieces of about ten changes, and three times as fast as it is written.
	s.pieceBytes, s.meanwhile = 200, func() {
		if s.oneIn(3) {
			s.put(pick(s, healthy))
		}
	}
	for _, f := range s.feeds {
		behind := slices.DeleteFunc(slices.Clone(healthy), func(key int) bool { return !f.keys[key].captured })
		// A round gains about five changes on the writes, and those of the earlier feeds' turns have piled up for this one.
		limit := 180 + f.undelivered()/4
		for rounds := 0; len(behind) > 0; rounds++ {
			require.Less(s.t, rounds, limit, "keys %v do not catch up", behind)
			s.put(pick(s, healthy))
			now := s.tick()
			for _, n := range s.nodes {
				if !n.paused || !s.givesUp {
					f.roundTrip(n)
				} else if l := f.links[n.id-1]; l != nil {
					l.drop()
				}
			}
			behind = slices.DeleteFunc(behind, func(key int) bool {
				w := f.watch(span{key, key + 1})
				defer f.unwatch(len(f.watches) - 1)
				f.advance()
				return w.Resolved() == now
			})
		}
	}
}

// settle ends the faults and handovers, and leaves the writes open.
func (s *storm) settle() {
	s.calm = true
	defer func() { s.calm = false }()
	s.heal(nil)
	for _, f := range s.feeds {
		f.sync()
	}
	now := s.tick()
	for _, f := range s.feeds {
		f.sync()
		for _, w := range f.watches {
			if !slices.ContainsFunc(f.keys[w.lo:w.hi], func(k capturedKey) bool { return !k.captured }) {
				s.checkSettled(f, w, now)
			}
		}
	}
}

// checkBeside is checkSettled for a watch of a blind write, whose key stays wherever it stood and holds back no other.
func (s *storm) checkBeside(blind *write, f *feed, w watch, now region.Timestamp) {
	require.Less(s.t, w.Resolved(), blind.commit)
	resolved, owned := s.regionOf(blind.key).owner.store.Resolved(span{blind.key, blind.key + 1}.keys())
	require.True(s.t, owned)
	require.Zero(s.t, resolved)
	for _, side := range []span{{w.lo, blind.key}, {blind.key + 1, w.hi}} {
		if side.lo < side.hi {
			beside := f.watch(side)
			f.advance()
			s.checkSettled(f, beside, now)
			f.unwatch(len(f.watches) - 1)
		}
	}
}

func (s *storm) checkSettled(f *feed, w watch, now region.Timestamp) {
	if i := slices.IndexFunc(s.writes, func(wr *write) bool { return wr.blind && w.has(wr.key) }); i >= 0 {
		s.checkBeside(s.writes[i], f, w, now)
		return
	}
	want, cause := now, frontier.Ticking
	for _, wr := range s.writes {
		if w.has(wr.key) {
			want, cause = min(want, wr.commit-1), frontier.OpenWrite
		}
	}
	require.Equal(s.t, want, w.Resolved(), "keys %v", w.span)
	holder := f.frontier.Holders(w.keys(), 1)[0]
	require.Equal(s.t, cause, holder.Cause)
	require.Equal(s.t, want, holder.Resolved)
	require.Equal(s.t, s.regionOf(slices.Index(allKeys, string(holder.Keys.Start))).owner.id, holder.Store)
	for key := w.lo; key < w.hi; key++ {
		resolved, owned := s.regionOf(key).owner.store.Resolved(span{key, key + 1}.keys())
		require.True(s.t, owned)
		require.GreaterOrEqual(s.t, resolved, want)
		require.Less(s.t, resolved, max(f.firstOwed(key), f.keys[key].base+1))
	}
}
