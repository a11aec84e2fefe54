package routers

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/tidwall/btree"

	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
	"quarry.example/quarry/server/internal/sim/workload"
)

// currentRegions knows where today's regions start, a fraction of a second late, for the lookups
// that pick among them. One goroutine teaches it while any number pick.
type currentRegions struct {
	workload *workload.Workload
	keys     *keyspace.Map
	// gone marks the initial regions that have been replaced. It is nil if no lookup needs to know.
	gone []atomic.Uint64
	// added maps the start of every other current region to its print.
	added     btree.Map[string, uint64]
	published atomic.Pointer[addedRegions]
}

// addedRegions is a read-only copy of added, with the ranks of those in each load entry's span.
type addedRegions struct {
	starts      *btree.Map[string, uint64]
	first, past []int
}

func newCurrentRegions(w *workload.Workload, keys *keyspace.Map) *currentRegions {
	c := &currentRegions{workload: w, keys: keys}
	if slices.ContainsFunc(w.Load, func(l workload.Load) bool {
		return l.Kind == workload.Lookup && (l.Pick == workload.PickUniform || l.Pick == workload.PickSweep)
	}) {
		c.gone = make([]atomic.Uint64, keys.Regions()/64+1)
		c.learn(nil)
	}
	return c
}

func (c *currentRegions) learn(news truth.Bulletin) {
	if c.gone == nil {
		return
	}
	for n := range news.All() {
		switch replaced := n.End.Sent != measure.Never; {
		case n.Slot != truth.NoSlot:
			c.gone[n.Slot/64].Or(1 << (n.Slot % 64))
		case !replaced:
			c.added.Set(string(n.Start), n.Print)
		default:
			if holder, _ := c.added.Get(string(n.Start)); holder == n.Print {
				c.added.Delete(string(n.Start))
			}
		}
	}
	next := &addedRegions{starts: c.added.Copy()}
	rank := func(key []byte) int {
		return sort.Search(c.added.Len(), func(i int) bool {
			start, _, _ := c.added.GetAt(i)
			return start >= string(key)
		})
	}
	for i := range c.workload.Load {
		span, past := c.keys.SpanRange(c.workload.Load[i].Span), c.added.Len()
		if len(span.End) > 0 {
			past = rank(span.End)
		}
		next.first, next.past = append(next.first, rank(span.Start)), append(next.past, past)
	}
	c.published.Store(next)
}

func (c *currentRegions) isGone(slot int) bool { return c.gone[slot/64].Load()&(1<<(slot%64)) != 0 }

// appendUniform appends a key of a region that is drawn evenly from those in a load entry's span.
func (c *currentRegions) appendUniform(key []byte, rng *rand.Rand, entry int) []byte {
	// Past this many tries nearly all initial regions are gone, and any key will do.
	const tries = 64
	added := c.published.Load()
	low, high := c.keys.Slots(c.workload.Load[entry].Span)
	for try := 0; ; try++ {
		slot := low + rng.IntN(high-low+added.past[entry]-added.first[entry])
		if slot >= high {
			start, _, _ := added.starts.GetAt(added.first[entry] + slot - high)
			return append(key, start...)
		}
		if !c.isGone(slot) || try == tries {
			return c.keys.AppendKeyIn(key, rng, slot)
		}
	}
}

// sweep is one driver's place in each of a sweep's points.
type sweep struct {
	// stride is how many regions to move on at each pick, and skip how many at first.
	stride, skip int
	cursors      map[int]*cursor
}

// cursor is the start of a region, and the slot that it lies in.
type cursor struct {
	start []byte
	slot  int
}

// appendSwept appends the start of the next region of one of a sweep's points.
func (c *currentRegions) appendSwept(key []byte, rng *rand.Rand, e *entry, picker *keyspace.Picker, s *sweep) []byte {
	point, steps := rng.IntN(e.Points), s.stride
	at := s.cursors[point]
	if at == nil {
		if s.cursors == nil {
			s.cursors = map[int]*cursor{}
		}
		slot := picker.PointStart(point)
		at, steps = &cursor{c.keys.AppendStart(nil, slot), slot}, s.skip
		s.cursors[point] = at
	}
	low, high := c.keys.Slots(e.Span)
	for range steps {
		c.advance(at, low, high)
	}
	return append(key, at.start...)
}

func (c *currentRegions) advance(at *cursor, low, high int) {
	var added []byte
	c.published.Load().starts.Ascend(string(at.start)+"\x00", func(start string, _ uint64) bool {
		added = []byte(start)
		return false
	})
	for at.slot++; ; at.slot++ {
		at.start = c.keys.AppendStart(at.start[:0], at.slot)
		switch {
		case added != nil && (len(at.start) == 0 || bytes.Compare(added, at.start) < 0):
			*at = cursor{added, at.slot - 1}
		case at.slot == high:
			*at = cursor{c.keys.AppendStart(nil, low), low}
		case c.isGone(at.slot):
			continue
		}
		return
	}
}
