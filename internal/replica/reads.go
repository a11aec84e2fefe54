package replica

import (
	"cmp"
	"context"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// The functions here serve both transports. Callers pass the barrier first. A span given to emit
// is only lent, and the tree is locked meanwhile.

const (
	// Applying waits for readers, so a hold of the tree's lock covers at most this many.
	lookupsPerHold, spansPerHold = 64, 128
	defaultPageSpans             = 1024
	// A page ends early after this many bytes of keys, or this many spans that a filter dropped.
	pageBytes, pageSkips = 1 << 20, 1 << 15
)

// barrier returns once this replica has applied every write that was answered before the call.
func (s *Server) barrier(ctx context.Context) (position uint64, err error) {
	position, err = s.node.Barrier(ctx)
	return position, refused(err)
}

// lookup calls emit for each query in order, with nil if it found nothing. It gives up once the
// keys alone are too long for an answer, and leaves the exact limit to whoever encodes that.
func (s *Server) lookup(queries []region.Query, emit func(*region.Span)) error {
	if err := wire.ValidateQueries(queries); err != nil {
		return err
	}
	return s.lookupValid(queries, emit)
}

func (s *Server) lookupValid(queries []region.Query, emit func(*region.Span)) error {
	s.metrics.lookups.Add(uint64(len(queries)))
	size := 0
	for chunk := range slices.Chunk(queries, lookupsPerHold) {
		s.state.Map.Read(func(r *regionmap.Reader) {
			r.Lookup(chunk, func(span *region.Span) {
				if emit(span); span != nil {
					size += len(span.Range.Start) + len(span.Range.End)
				}
			})
		})
		if size > region.MaxMessageBytes {
			return errLongAnswer
		}
	}
	return nil
}

// spanBytes is an upper bound on a span's encoded size.
func spanBytes(span *region.Span) int {
	return wire.MaxReportBytes(&region.Report{Region: span.Region})
}

var errLongAnswer = refusal.Invalid.Because("the answer is past the limit of %d bytes: ask for less at once", region.MaxMessageBytes)

// scan calls emit for one page of spans, and returns where the next page starts.
func (s *Server) scan(request *quarryv1.ScanRequest, emit func(*region.Span)) (next []byte, err error) {
	keys, filter := wire.RangeFromProto(request.GetRange()), wire.FilterFromProto(request.GetFilter())
	if err := cmp.Or(keys.Validate(), filter.Validate()); err != nil {
		return nil, refusal.Invalid.If(err)
	}
	spans, bytes, skips := min(cmp.Or(int(request.GetLimit()), defaultPageSpans), region.MaxBatch), pageBytes, pageSkips
	for more := true; more; keys.Start = next {
		next = nil
		held := 0
		s.state.Map.Read(func(r *regionmap.Reader) {
			r.Scan(keys, func(span *region.Span) bool {
				if filter.Keeps(span) {
					emit(span)
					spans, bytes = spans-1, bytes-len(span.Range.Start)-len(span.Range.End)
				} else {
					skips--
				}
				more = spans > 0 && bytes > 0 && skips > 0
				if held++; more && held < spansPerHold {
					return true
				}
				if keys.EndsAfter(span.Range.End) {
					next = slices.Clone(span.Range.End)
				}
				return false
			})
		})
		more = more && len(next) > 0
	}
	return next, nil
}

func (s *Server) size(ctx context.Context, position uint64, keys region.Range) (region.Size, error) {
	if err := keys.Validate(); err != nil {
		return region.Size{}, refusal.Invalid.If(err)
	}
	s.metrics.sizes.Add(1)
	size, err := s.state.Map.Size(ctx, position, keys)
	return size, refused(err)
}

// owned returns a copy of a lent span.
func owned(span *region.Span) *region.Span {
	return new(span.CloneSpan())
}
