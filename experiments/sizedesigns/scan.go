//go:build ignore

package sizedesigns

import (
	"bytes"
	"context"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regiontree"
	"quarry.example/quarry/server/internal/replica/sizeindex"
)

// scan adds up the tree itself under its lock. If holdSpans is set it lets go after that many
// spans, and its answer then mixes positions.
type scan struct {
	sizesOnly
	source    sizeindex.Source
	holdSpans int
}

func (*scan) Applied(int) {}

func (*scan) Rebuild(replace func()) { replace() }

func (s *scan) Size(ctx context.Context, _ uint64, r region.Range) (size region.Size, err error) {
	var view regiontree.View
	var span region.Span
	for rest, more := r, true; more && ctx.Err() == nil; {
		size.Position = s.source(func(t *regiontree.Tree) {
			view.Of(t)
			more = false
			spans := 0
			view.Scan(rest, &span, func(span *region.Span) bool {
				add(&size, span, r)
				if spans++; spans != s.holdSpans {
					return true
				}
				rest.Start = bytes.Clone(span.Range.End)
				more = len(rest.Start) > 0 && r.EndsAfter(rest.Start)
				return false
			})
		})
	}
	return size, ctx.Err()
}

func add(size *region.Size, span *region.Span, r region.Range) {
	if span.IsGap() {
		size.HasGaps = true
		return
	}
	size.Bytes += span.Bytes
	size.Keys += span.Keys
	size.Regions++
	if bytes.Compare(span.Range.Start, r.Start) >= 0 && (len(r.End) == 0 || !span.Range.EndsAfter(r.End)) {
		size.InsideBytes += span.Bytes
	}
}
