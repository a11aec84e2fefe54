package sizeindex

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
)

// Size totals the regions that touch the valid range r, at minPosition or later.
func (x *Index) Size(ctx context.Context, minPosition uint64, r region.Range) (size region.Size, err error) {
	position, err := x.read(ctx, progress{position: minPosition}, func(s *sums) { size = s.size(r) })
	size.Position = position
	return size, err
}

// Sizes is Size for many ranges at one position.
func (x *Index) Sizes(ctx context.Context, minPosition uint64, ranges []region.Range) ([]region.Size, error) {
	sizes := make([]region.Size, len(ranges))
	_, err := x.read(ctx, progress{position: minPosition}, func(s *sums) {
		for i, r := range ranges {
			sizes[i] = s.size(r)
			sizes[i].Position = s.from.Position
		}
	})
	return sizes, err
}

// Cut divides the valid range r at region boundaries into n parts of nearly equal bytes, at
// minPosition or later. If r has fewer than n regions, each is a part; if it has none, it is one
// part. Regions of no size are shared out by number.
func (x *Index) Cut(ctx context.Context, minPosition uint64, r region.Range, n int) (parts []region.Part, position uint64, err error) {
	parts, _, position, err = x.CutSome(ctx, minPosition, r, n, math.MaxInt)
	return parts, position, err
}

// CutSome is Cut that stops once the keys between its parts have keyBytes. It then returns the key
// at which the remaining parts start.
func (x *Index) CutSome(ctx context.Context, minPosition uint64, r region.Range, n, keyBytes int) (parts []region.Part, next []byte, position uint64, err error) {
	if n < 1 || n > region.MaxParts {
		return nil, nil, 0, fmt.Errorf("a range can be cut into 1 to %d parts, not %d", region.MaxParts, n)
	}
	position, err = x.read(ctx, progress{position: minPosition}, func(s *sums) { parts, next = s.cut(r.Clone(), uint64(n), keyBytes) })
	return parts, next, position, err
}

// StoreTotals returns the total of each store that holds a region, in order of ID, at minPosition
// or later.
func (x *Index) StoreTotals(ctx context.Context, minPosition uint64) (totals []region.StoreTotal, position uint64, err error) {
	position, err = x.read(ctx, progress{position: minPosition, storeTotals: true}, func(s *sums) {
		totals = make([]region.StoreTotal, 0, len(s.ahead.rest))
		for number, a := range s.ahead.rest {
			if b := s.behind.rest[number]; a.peerRegions+b.peerRegions > 0 {
				totals = append(totals, region.StoreTotal{
					Store: s.from.Stores()[number], PeerBytes: s.ahead.peerBytes[number] + s.behind.peerBytes[number], PeerRegions: uint64(a.peerRegions + b.peerRegions),
					LeaderBytes: a.leaderBytes + b.leaderBytes, LeaderKeys: a.leaderKeys + b.leaderKeys, LeaderRegions: uint64(a.leaderRegions + b.leaderRegions),
					UnconfirmedRegions: uint64(a.unconfirmed + b.unconfirmed),
				})
			}
		}
	})
	slices.SortFunc(totals, func(a, b region.StoreTotal) int { return cmp.Compare(a.Store, b.Store) })
	return totals, position, err
}

// edge places a key among the spans, by the weight of those that end by the key and of those that
// start before it. The two differ by the span that the key cuts through.
type edge struct {
	ended, started keytree.Weight
}

func (s *sums) edges(r region.Range) (start, end edge) { return edgesIn(s.order, r) }

func edgesIn(order *keytree.Sums, r region.Range) (start, end edge) {
	if len(r.Start) > 0 {
		start = edgeAt(order, r.Start)
	}
	if len(r.End) > 0 {
		return start, edgeAt(order, r.End)
	}
	return start, edge{order.Total(), order.Total()}
}

func edgeAt(order *keytree.Sums, key []byte) edge {
	slot, before, exact := order.Rank(key)
	if exact {
		return edge{before, before}
	}
	return edge{before, before.Plus(order.Weigh(slot))}
}

func (s *sums) size(r region.Range) region.Size {
	start, end := s.edges(r)
	touched := end.started.Minus(start.ended)
	return region.Size{
		Bytes: touched.Bytes, Keys: touched.Keys, Regions: touched.Regions, HasGaps: touched.Plain().Gaps > 0,
		InsideBytes: end.ended.Bytes - min(start.started.Bytes, end.ended.Bytes),
	}
}

// cut aims each part at an equal share of what is left, so that one huge region does not use up
// the shares of several parts.
func (s *sums) cut(r region.Range, n uint64, keyBytes int) (parts []region.Part, next []byte) {
	start, end := s.edges(r)
	from, to := start.ended, end.started
	var cursor keytree.Cursor
	parts = make([]region.Part, 0, min(n, to.Regions-from.Regions+1))
	for ; n > 1 && to.Regions-from.Regions > 1; n-- {
		// The next part starts with the region of this rank, and leaves one for each later part.
		rank := min(s.nearestRank(&cursor, from, to, n), to.Regions-min(n-1, to.Regions))
		at := cursor.Select(s.order, regionsOf, max(rank, from.Regions+1))
		key := bytes.Clone(cursor.Key)
		parts = append(parts, partOf(region.Range{Start: r.Start, End: key}, at.Minus(from)))
		r.Start, from = key, at
		keyBytes -= len(key)
		if keyBytes <= 0 {
			return parts, key
		}
	}
	return append(parts, partOf(r, to.Minus(from))), nil
}

// nearestRank returns how many regions lie before the boundary that is nearest to one nth of the
// way from one running total to another.
func (s *sums) nearestRank(cursor *keytree.Cursor, from, to keytree.Weight, n uint64) uint64 {
	if from.Bytes == to.Bytes {
		return from.Regions + (to.Regions-from.Regions)/n
	}
	target := from.Bytes + (to.Bytes-from.Bytes)/n
	before := cursor.Select(s.order, bytesOf, target)
	if target-before.Bytes > s.sizes.At(cursor.Slot).Bytes/2 {
		return before.Regions + 1
	}
	return before.Regions
}

func bytesOf(w keytree.Weight) uint64 { return w.Bytes }

func regionsOf(w keytree.Weight) uint64 { return w.Regions }

func partOf(r region.Range, w keytree.Weight) region.Part {
	return region.Part{Range: r, Bytes: w.Bytes, Keys: w.Keys, Regions: w.Regions, HasGaps: w.Plain().Gaps > 0}
}
