package reading

import (
	"cmp"
	"context"
	"errors"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/serving/budget"
)

const (
	// A long answer is measured after each lookupsPerRead spans.
	lookupsPerRead   = 64
	defaultPageSpans = 1024
	// A page ends early after this many bytes, or this many spans that a filter dropped. With a read's
	// worth of the longest keys on top, it is within the 4 MiB that gRPC clients take by default.
	pageBytes, pageSkips = 1 << 20, 1 << 15
	// These are the most parts of a small cut, and spans of a small scan.
	smallCutParts, smallScanSpans = 32, 128
	// cutBytes is the longest answer to a cut that is not paged, and what the Go client takes.
	cutBytes = 2 * region.MaxMessageBytes
)

// Scan is the Open of a page of a scan.
func (s *Service) Scan(c Codec, body []byte) (Read, error) {
	request, err := Decode[quarryv1.ScanRequest](body)
	keys, filter := wire.RangeFromProto(request.GetRange()), wire.FilterFromProto(request.GetFilter())
	keys, denied := c.limits().Bound(keys)
	spans := min(cmp.Or(int(request.GetLimit()), defaultPageSpans), region.MaxBatch)
	var extras wire.Extras
	if request.GetMarkUnmeasured() {
		extras |= wire.MarkUnmeasured
	}
	if request.GetWithRoles() {
		extras |= wire.WithRoles
	}
	return Read{
		job:    budget.Job{Keys: spans, Large: spans > smallScanSpans || filter != region.Filter{}},
		routes: true,
		answer: func(out []byte) ([]byte, error) {
			skips := pageSkips
			next := s.walk(keys, c.limits(), func(span *region.Span) bool {
				if filter.Keeps(span) {
					out, spans = c.appendSpan(out, span, extras), spans-1
				} else {
					skips--
				}
				return spans > 0 && skips > 0 && len(out) < pageBytes
			})
			return c.endScan(out, next), nil
		},
	}, cmp.Or(err, denied, refusal.Invalid.If(cmp.Or(keys.Validate(), filter.Validate())))
}

// The size index has caught up before a read has its round, so the reads below name no position to
// wait for, and need no context.

// Size is the Open of a size query.
func (s *Service) Size(c Codec, request []byte) (Read, error) {
	keys, err := c.decodeSize(request)
	return Read{needs: needsSizes, routes: true, answer: func(out []byte) ([]byte, error) {
		s.Sizes.Add(1)
		size, err := s.state.Map.Size(context.Background(), 0, keys)
		return c.appendSize(out, size), err
	}}, cmp.Or(err, refusal.Invalid.If(keys.Validate()))
}

// Cut is the Open of a cut.
func (s *Service) Cut(c Codec, body []byte) (Read, error) {
	request, err := Decode[quarryv1.CutRequest](body)
	keys, count, limit := wire.RangeFromProto(request.GetRange()), int(request.GetParts()), cutBytes
	keys, denied := c.limits().Narrow(keys)
	if request.GetPaged() {
		limit = pageBytes
	}
	return Read{job: budget.Job{Keys: count, Large: count > smallCutParts}, needs: needsSizes, routes: true, answer: func(out []byte) ([]byte, error) {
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
	}}, cmp.Or(err, denied, wire.ValidateCut(keys, count))
}

// StoreTotals is the Open of the stores' totals, which need no pages. The sums over all stores fit 64 bits, which keeps the totals of 65,536
// stores to 3 MB.
func (s *Service) StoreTotals(_ Codec, body []byte) (Read, error) {
	_, err := Decode[quarryv1.StoreTotalsRequest](body)
	return Read{job: budget.Job{Large: true}, needs: needsStoreTotals, answer: func(out []byte) ([]byte, error) {
		// A mass eviction may have begun since, and a round must not wait for its sweep.
		ended, end := context.WithCancel(context.Background())
		end()
		totals, position, err := s.state.Map.StoreTotals(ended, 0)
		if errors.Is(err, context.Canceled) {
			return out, refusal.NotReady.Because("the stores' totals are being brought up to date after a mass eviction")
		}
		out = appendUint(out, 1, position)
		for i := range totals {
			out = appendStoreTotal(out, &totals[i])
		}
		return out, err
	}}, err
}
