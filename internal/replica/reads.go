package replica

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/transport/budget"
)

const (
	// Applying waits for readers, so a hold of the tree's lock covers at most this many.
	lookupsPerHold, spansPerHold = 64, 128
	defaultPageSpans             = 1024
	// A page ends early after this many bytes, or this many spans that a filter dropped. With a hold's
	// worth of the longest keys on top, it is within the 4 MiB that gRPC clients take by default.
	pageBytes, pageSkips = 1 << 20, 1 << 15
	// sizeWork is as long as a size takes. Any more was spent waiting for the index's lock.
	sizeWork = 10 * time.Microsecond
	// smallCutParts is the most parts of a small cut.
	smallCutParts = 32
	// cutBytes is the longest answer to a cut that is not paged, and what the Go client takes.
	cutBytes = 2 * region.MaxMessageBytes
)

// barrier returns once this replica has applied every write that was answered before the call.
func (s *Server) barrier(ctx context.Context) (position uint64, err error) {
	position, err = s.node.Barrier(ctx)
	return position, refused(err)
}

var spareQueries = sync.Pool{New: func() any { return new([]region.Query) }}

// withQueries lends use a lookup's queries, if they are valid.
func withQueries(c codec, request []byte, use func(queries []region.Query, paged bool) error) error {
	spare, _ := spareQueries.Get().(*[]region.Query)
	defer spareQueries.Put(spare)
	queries, paged, err := c.decodeLookup(*spare, request)
	if err = cmp.Or(err, wire.ValidateQueries(queries)); err == nil {
		err = use(queries, paged)
	}
	clear(queries)
	*spare = queries[:0]
	return err
}

var errLongAnswer = refusal.Invalid.Because("the answer is past the limit of %d bytes: ask for less at once", region.MaxMessageBytes)

func (s *Server) lookup(c codec, request []byte) (r read, err error) {
	if len(request) <= budget.SmallRequestBytes {
		err = withQueries(c, request, func(queries []region.Query, _ bool) error {
			r.small = wire.SmallLookup(len(queries), len(request))
			return nil
		})
	}
	r.answer = func(m *mapReader, out []byte) ([]byte, error) {
		err := withQueries(c, request, func(queries []region.Query, paged bool) error {
			// A large lookup holds the tree back to back, so nearly every entry has to wait out a hold.
			perHold := lookupsPerHold
			if len(queries) > wire.SmallLookupQueries {
				perHold /= 2
			}
			for chunk := range slices.Chunk(queries, perHold) {
				s.metrics.lookups.Add(uint64(len(chunk)))
				m.hold(func(r *regionmap.Reader) {
					r.Lookup(chunk, func(span *region.Span) { out = c.appendSpan(out, span) })
				})
				if paged && len(out) >= pageBytes {
					break
				}
				if len(out) > region.MaxMessageBytes {
					return errLongAnswer
				}
			}
			return nil
		})
		return out, err
	}
	return r, err
}

func (s *Server) scan(c codec, body []byte) (read, error) {
	request, err := decode[quarryv1.ScanRequest](body)
	keys, filter := wire.RangeFromProto(request.GetRange()), wire.FilterFromProto(request.GetFilter())
	spans := min(cmp.Or(int(request.GetLimit()), defaultPageSpans), region.MaxBatch)
	return read{
		small: spans <= spansPerHold && filter == region.Filter{},
		answer: func(m *mapReader, out []byte) ([]byte, error) {
			skips := pageSkips
			next := m.walk(keys, func(span *region.Span) bool {
				if filter.Keeps(span) {
					out, spans = c.appendSpan(out, span), spans-1
				} else {
					skips--
				}
				return spans > 0 && skips > 0 && len(out) < pageBytes
			})
			return c.endScan(out, next), nil
		},
	}, cmp.Or(err, refusal.Invalid.If(cmp.Or(keys.Validate(), filter.Validate())))
}

// The size index has caught up before a read has its turn, so the reads below name no position to
// wait for, and need no context.

func (s *Server) size(c codec, request []byte) (read, error) {
	keys, err := c.decodeSize(request)
	return read{small: true, indexed: true, answer: func(m *mapReader, out []byte) ([]byte, error) {
		s.metrics.sizes.Add(1)
		asked := time.Now()
		size, err := s.state.Map.Size(context.Background(), 0, keys)
		m.blocked += max(time.Since(asked)-sizeWork, 0)
		return c.appendSize(out, size), err
	}}, cmp.Or(err, refusal.Invalid.If(keys.Validate()))
}

func (s *Server) cut(_ codec, body []byte) (read, error) {
	request, err := decode[quarryv1.CutRequest](body)
	keys, count, limit := wire.RangeFromProto(request.GetRange()), int(request.GetParts()), cutBytes
	if request.GetPaged() {
		limit = pageBytes
	}
	return read{small: count <= smallCutParts, indexed: true, answer: func(_ *mapReader, out []byte) ([]byte, error) {
		// Each key between two parts is in the answer twice.
		parts, next, position, err := s.state.Map.CutSome(context.Background(), 0, keys, count, limit/2)
		if err != nil {
			return out, err
		}
		out = appendUint(out, 1, position)
		if next == nil || request.GetPaged() {
			for i := range parts {
				out = appendPart(out, &parts[i])
			}
		}
		if len(out) > cutBytes || next != nil && !request.GetPaged() {
			return out, refusal.Invalid.Because("the keys of %d parts are too long for one answer: ask for fewer, or for pages", count)
		}
		return appendBytes(out, 3, next), nil
	}}, cmp.Or(err, wire.ValidateCut(keys, count))
}

// storeTotals needs no pages. The sums over all stores fit 64 bits, which keeps the totals of 65,536
// stores to 3 MB.
func (s *Server) storeTotals(_ codec, body []byte) (read, error) {
	_, err := decode[quarryv1.StoreTotalsRequest](body)
	return read{indexed: true, answer: func(_ *mapReader, out []byte) ([]byte, error) {
		totals, position, err := s.state.Map.StoreTotals(context.Background(), 0)
		out = appendUint(out, 1, position)
		for i := range totals {
			out = appendStoreTotal(out, &totals[i])
		}
		return out, err
	}}, err
}
