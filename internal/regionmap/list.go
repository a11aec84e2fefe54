package regionmap

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"quarry.example/quarry/region"
)

// A listing may have to pass over the whole map, so it takes many short holds. Its spans are
// therefore each as of its own moment, not all of one position.
const (
	// listSpans is how many spans one hold visits in key order. A long key counts as several.
	listSpans       = 256
	keyBytesPerSpan = 512
	// sweepSlots is how many one hold visits without their keys.
	sweepSlots = 1024
)

// Filter chooses the spans of a listing. The zero Filter chooses every region.
type Filter struct {
	// Gaps chooses gaps instead of regions. The other fields then do not apply.
	Gaps bool
	// Store, if set, must be among the region's peers, and with Led must be its leader.
	Store uint64
	Led   bool
	// HeardBeforeMillis, if set, chooses the regions that have been silent since before that time.
	HeardBeforeMillis int64
}

func (f *Filter) chooses(span *region.Span) bool {
	switch {
	case f.Gaps || span.IsGap():
		return f.Gaps && span.IsGap()
	case f.HeardBeforeMillis != 0 && span.HeardMillis >= f.HeardBeforeMillis:
		return false
	case f.Store != 0 && f.Led:
		return span.Leader == f.Store
	default:
		return f.Store == 0 || slices.Contains(span.Peers, f.Store)
	}
}

// List returns copies of the first limit spans that touch the valid range keys and that filter
// chooses, in key order. The next page starts at the last one's end, unless that ends the range.
func (m *Map) List(ctx context.Context, filter Filter, keys region.Range, limit int) (spans []region.Span, err error) {
	var next []byte
	for more := limit > 0; more; {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		more = false
		m.Read(func(r *Reader) {
			if filter.Gaps && m.tree.Total().Gaps == 0 {
				return
			}
			work := 0
			r.Scan(keys, func(span *region.Span) bool {
				if filter.chooses(span) {
					spans = append(spans, clone(span))
				}
				if work += 1 + len(span.Range.End)/keyBytesPerSpan; work < listSpans && len(spans) < limit {
					return true
				}
				next = bytes.Clone(span.Range.End)
				more = len(spans) < limit && len(next) > 0 && keys.EndsAfter(next)
				return false
			})
		})
		keys.Start = next
	}
	return spans, nil
}

// Rank is a region's place in the order of Largest: by falling size, then by ID.
type Rank struct {
	Bytes, ID uint64
}

func rankOf(span *region.Span) Rank { return Rank{span.Bytes, span.ID} }

func (r Rank) compare(other Rank) int {
	return cmp.Or(cmp.Compare(other.Bytes, r.Bytes), cmp.Compare(r.ID, other.ID))
}

// Largest returns copies of the limit largest regions that filter chooses, largest first. after is
// the zero Rank for the first page, and then that of the last region of the page before.
func (m *Map) Largest(ctx context.Context, filter Filter, after Rank, limit int) (spans []region.Span, err error) {
	if limit <= 0 {
		return nil, nil
	}
	// best gathers candidates, and is cut back to the limit between holds. Its last is then the bar.
	var best []Rank
	var bar Rank
	trim := func() {
		slices.SortFunc(best, Rank.compare)
		if len(best) >= limit {
			best, bar = best[:limit], best[limit-1]
		}
	}
	consider := func(span *region.Span) {
		if rank := rankOf(span); (bar.ID == 0 || rank.compare(bar) < 0) && (after.ID == 0 || after.compare(rank) < 0) && filter.chooses(span) {
			best = append(best, rank)
		}
	}
	for slot, more := uint32(0), true; more; more = slot != 0 {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		m.Read(func(r *Reader) { slot = r.view.Sweep(slot, sweepSlots, &r.span, consider) })
		if len(best)/2 >= limit {
			trim()
		}
	}
	trim()
	return m.fetch(best), nil
}

// fetch copies the regions that are still in the map, each once. They keep the sizes by which they
// were ranked, so that a page is in order and its last region says where the next one starts.
func (m *Map) fetch(ranks []Rank) (spans []region.Span) {
	seen := make(map[uint64]bool, len(ranks))
	for _, rank := range ranks {
		m.Read(func(r *Reader) {
			if !seen[rank.ID] && r.ByID(rank.ID, &r.span) {
				seen[rank.ID], r.span.Bytes = true, rank.Bytes
				spans = append(spans, clone(&r.span))
			}
		})
	}
	return spans
}

func clone(span *region.Span) region.Span {
	return region.Span{Region: span.Clone(), HeardMillis: span.HeardMillis}
}
