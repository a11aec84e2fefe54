//go:build ignore

package sizedesigns

import (
	"context"
	"math"
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/regiontree"
	"quarry.example/quarry/server/internal/replica/sizeindex"
)

// snapshotScan keeps the sizes in copy-on-write pages, as a part of applying each entry. A query
// copies the list of pages and scans them under no lock, and a write pays by copying its page.
//
// A heartbeat finds its page by slot: a search by key would take most of the applying goroutine.
type snapshotScan struct {
	sizesOnly
	source    sizeindex.Source
	pageSpans int
	// turns admits a few scans at a time, so that they leave cores for everything else.
	turns chan struct{}

	mu sync.Mutex
	snapshot
	// generation counts the snapshots taken. A page from an earlier one must not be changed.
	generation uint64
	// places says where each slot's span is.
	places []place
	batch  regiontree.Batch
}

// snapshot is the spans at one position.
type snapshot struct {
	position uint64
	// pages is in order of creation. order lists them by key, and is replaced instead of changed.
	pages []*page
	order []uint32
}

// page is the spans that start from low up to the next page's low, which may be none.
type page struct {
	generation uint64
	low        string
	// starts is replaced instead of changed, so that copies of a page share it.
	starts []string
	spans  []sized
}

type sized struct {
	slot        uint32
	kind        regiontree.Kind
	bytes, keys uint64
}

type place struct {
	page uint32
	at   uint16
	used bool
}

func newSnapshotScan(source sizeindex.Source) *snapshotScan {
	s := &snapshotScan{source: source, pageSpans: 128, turns: make(chan struct{}, max(runtime.GOMAXPROCS(0)/4, 1))}
	s.Rebuild(func() {})
	return s
}

func (s *snapshotScan) Rebuild(replace func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	replace()
	s.pages, s.order, s.places = []*page{{}}, []uint32{0}, nil
	s.load(func(t *regiontree.Tree) { t.LoadInOrder(&s.batch, nil, math.MaxInt) })
}

func (s *snapshotScan) Applied(int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.load(func(t *regiontree.Tree) { t.TakeDirty(&s.batch, math.MaxInt, new(sync.Mutex)) })
	for _, x := range s.batch.Sizes() {
		if where := s.places[x.Slot]; where.used {
			span := &s.own(where.page).spans[where.at]
			span.bytes, span.keys = x.Bytes, x.Keys
		}
	}
}

func (s *snapshotScan) load(fill func(*regiontree.Tree)) {
	s.position = s.source(fill)
	// A start key may pass from one slot to another, so all that move leave first.
	for _, x := range s.batch.Extents {
		for int(x.Slot) >= len(s.places) {
			s.places = append(s.places, place{})
		}
		if s.places[x.Slot].used && (x.Keyed || x.Kind == regiontree.Unused) {
			s.remove(x.Slot)
		}
	}
	for _, x := range s.batch.Extents {
		if span := (sized{x.Slot, x.Kind, x.Bytes, x.Keys}); x.Keyed {
			s.insert(string(x.Start), span)
		} else if x.Kind != regiontree.Unused {
			s.set(span)
		}
	}
}

// own returns a page that no snapshot shares.
func (s *snapshotScan) own(number uint32) *page {
	if p := s.pages[number]; p.generation != s.generation {
		s.pages[number] = &page{generation: s.generation, low: p.low, starts: p.starts, spans: slices.Clone(p.spans)}
	}
	return s.pages[number]
}

func (s *snapshotScan) set(span sized) {
	where := s.places[span.slot]
	s.own(where.page).spans[where.at] = span
}

func (s *snapshotScan) remove(slot uint32) {
	number, at := s.places[slot].page, int(s.places[slot].at)
	p := s.own(number)
	p.starts, p.spans = slices.Concat(p.starts[:at], p.starts[at+1:]), slices.Delete(p.spans, at, at+1)
	s.places[slot].used = false
	s.notePlaces(number, at)
}

func (s *snapshotScan) insert(start string, span sized) {
	rank := s.rankOf(start)
	number := s.order[rank]
	p := s.own(number)
	at, _ := slices.BinarySearch(p.starts, start)
	p.starts, p.spans = slices.Concat(p.starts[:at], []string{start}, p.starts[at:]), slices.Insert(p.spans, at, span)
	s.notePlaces(number, at)
	if len(p.spans) <= s.pageSpans {
		return
	}
	half, next := len(p.spans)/2, uint32(len(s.pages))
	upper := &page{generation: s.generation, low: p.starts[half], starts: pack(p.starts[half:]), spans: slices.Clone(p.spans[half:])}
	p.starts, p.spans = pack(p.starts[:half]), p.spans[:half]
	s.pages, s.order = append(s.pages, upper), slices.Concat(s.order[:rank+1], []uint32{next}, s.order[rank+1:])
	s.notePlaces(next, 0)
}

func (s *snapshotScan) notePlaces(number uint32, from int) {
	for i, span := range s.pages[number].spans[from:] {
		s.places[span.slot] = place{number, uint16(from + i), true}
	}
}

// pack copies keys into one allocation, which spares the collector an object for each.
func pack(keys []string) []string {
	all, packed := strings.Join(keys, ""), make([]string, len(keys))
	for i, key := range keys {
		packed[i], all = all[:len(key)], all[len(key):]
	}
	return packed
}

func (s *snapshotScan) Size(ctx context.Context, _ uint64, r region.Range) (region.Size, error) {
	start, end := string(r.Start), string(r.End)
	if size, ok := s.narrow(start, end); ok {
		return size, nil
	}
	// A context that has ended asks for an answer only if it is quick.
	if err := ctx.Err(); err != nil {
		return region.Size{}, err
	}
	select {
	case s.turns <- struct{}{}:
		defer func() { <-s.turns }()
	case <-ctx.Done():
		return region.Size{}, ctx.Err()
	}
	s.mu.Lock()
	taken := snapshot{position: s.position, pages: slices.Clone(s.pages), order: s.order}
	s.generation++
	s.mu.Unlock()
	return taken.size(start, end), nil
}

// narrow answers under the lock if the range lies in one page, which is not worth a snapshot.
func (s *snapshotScan) narrow(start, end string) (_ region.Size, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if end == "" || s.rankOf(start) != s.rankOf(end) {
		return region.Size{}, false
	}
	return s.size(start, end), true
}

func (s *snapshot) page(rank int) *page { return s.pages[s.order[rank]] }

// rankOf returns the place in order of the page where a span that starts at key belongs.
func (s *snapshot) rankOf(key string) int {
	return sort.Search(len(s.order), func(rank int) bool { return s.page(rank).low > key }) - 1
}

// spot is a span, by its page's rank and its place in the page.
type spot struct{ rank, at int }

// before finds the last span that starts before key, and reports whether one starts at key.
func (s *snapshot) before(key string) (_ spot, boundary bool) {
	rank := s.rankOf(key)
	count, boundary := slices.BinarySearch(s.page(rank).starts, key)
	for count == 0 {
		rank--
		count = len(s.page(rank).spans)
	}
	return spot{rank, count - 1}, boundary
}

func (s *snapshot) size(start, end string) region.Size {
	first, _ := s.before(start + "\x00")
	last, endsWhole := spot{len(s.order) - 1, len(s.page(len(s.order)-1).spans) - 1}, true
	if end != "" {
		last, endsWhole = s.before(end)
	}
	var total keytree.Weight
	for rank := first.rank; rank <= last.rank; rank++ {
		spans := s.page(rank).spans
		if rank == last.rank {
			spans = spans[:last.at+1]
		}
		if rank == first.rank {
			spans = spans[first.at:]
		}
		for i := range spans {
			total = total.Plus(spans[i].kind.Weight(spans[i].bytes, spans[i].keys))
		}
	}
	inside := total.Bytes
	if p := s.page(first.rank); p.starts[first.at] != start {
		inside -= p.spans[first.at].bytes
	}
	if !endsWhole {
		inside -= min(s.page(last.rank).spans[last.at].bytes, inside)
	}
	return region.Size{Position: s.position, Bytes: total.Bytes, Keys: total.Keys, Regions: total.Regions, InsideBytes: inside, HasGaps: total.Gaps > 0}
}
