package sizedesigns

import (
	"context"
	"math"
	"sync"

	"github.com/tidwall/btree"

	"quarry.example/quarry/internal/keytree"
	"quarry.example/quarry/internal/regiontree"
	"quarry.example/quarry/internal/sizeindex"
	"quarry.example/quarry/region"
)

// snapshotScan keeps the sizes in a copy-on-write B-tree, as a part of applying each entry. A query
// clones it and scans the clone under no lock, and writes pay by copying the nodes that they touch.
type snapshotScan struct {
	sizesOnly
	source sizeindex.Source

	mu       sync.Mutex
	position uint64
	spans    *btree.Map[string, sized]
	starts   []string
	batch    regiontree.Batch
}

type sized struct {
	slot        uint32
	kind        regiontree.Kind
	bytes, keys uint64
}

func newSnapshotScan(source sizeindex.Source) *snapshotScan {
	s := &snapshotScan{source: source}
	s.Rebuild(func() {})
	return s
}

func (s *snapshotScan) Rebuild(replace func()) {
	replace()
	s.spans, s.starts = &btree.Map[string, sized]{}, nil
	s.load(func(t *regiontree.Tree) { t.LoadInOrder(&s.batch, nil, math.MaxInt) })
}

func (s *snapshotScan) Applied(int) {
	s.load(func(t *regiontree.Tree) { t.TakeDirty(&s.batch, math.MaxInt) })
}

func (s *snapshotScan) load(fill func(*regiontree.Tree)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.source(func(t *regiontree.Tree) {
		fill(t)
		s.position = t.Position()
	})
	for _, x := range s.batch.Sizes {
		s.spans.Set(s.starts[x.Slot], sized{x.Slot, regiontree.Region, x.Bytes, x.Keys})
	}
	for _, x := range s.batch.Extents {
		for int(x.Slot) >= len(s.starts) {
			s.starts = append(s.starts, "")
		}
		if x.Keyed || x.Kind == regiontree.Unused {
			if held, _ := s.spans.Get(s.starts[x.Slot]); held.slot == x.Slot {
				s.spans.Delete(s.starts[x.Slot])
			}
			s.starts[x.Slot] = string(x.Start)
		}
		if x.Kind != regiontree.Unused {
			s.spans.Set(s.starts[x.Slot], sized{x.Slot, x.Kind, x.Bytes, x.Keys})
		}
	}
}

func (s *snapshotScan) Size(_ context.Context, _ uint64, r region.Range) (region.Size, error) {
	s.mu.Lock()
	spans, position := s.spans.Copy(), s.position
	s.mu.Unlock()

	start, end := string(r.Start), string(r.End)
	var first string
	spans.Descend(start, func(key string, _ sized) bool {
		first = key
		return false
	})
	// pending is the last span's bytes, which are inside if it turns out to end by the range's end.
	var total keytree.Weight
	var inside, pending uint64
	spans.Ascend(first, func(key string, span sized) bool {
		if end == "" || key <= end {
			inside, pending = inside+pending, 0
		}
		if end != "" && key >= end {
			return false
		}
		if total != (keytree.Weight{}) || key == start {
			pending = span.bytes
		}
		total = total.Plus(span.kind.Weight(span.bytes, span.keys))
		return true
	})
	if end == "" {
		inside += pending
	}
	return region.Size{Position: position, Bytes: total.Bytes, Keys: total.Keys, Regions: total.Regions, InsideBytes: inside, HasGaps: total.Gaps > 0}, nil
}
