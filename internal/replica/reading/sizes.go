package reading

import (
	"context"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/serving/budget"
)

// ManySizes is the Open of a size query for many ranges.
func (s *Service) ManySizes(c Codec, request []byte) (Read, error) {
	return Read{job: budget.Job{Large: true}, needs: needsSizes, routes: true, answer: func(out []byte) ([]byte, error) {
		ranges, err := decodeRanges(request)
		for i := 0; err == nil && i < len(ranges); i++ {
			ranges[i], err = c.limits().Narrow(ranges[i])
		}
		if err != nil {
			return out, err
		}
		s.Sizes.Add(uint64(len(ranges)))
		sizes, err := s.state.Map.Sizes(context.Background(), 0, ranges)
		for _, size := range sizes {
			field, start := beginField(out, 1)
			out = endField(c.appendSize(field, size), start)
		}
		return out, err
	}}, nil
}

// decodeRanges stops at the limit. A generated message would first be built whole, of millions of empty ranges.
func decodeRanges(request []byte) (ranges []region.Range, _ error) {
	f := wire.FieldsOf(request)
	for f.Next() {
		if f.Tag != 1<<3|wire.BytesField {
			continue
		}
		if len(ranges) == region.MaxBatch {
			return nil, refusal.Invalid.Because("the query is past the limit of %d ranges", region.MaxBatch)
		}
		keys := readRange(&f)
		if err := keys.Validate(); err != nil {
			return nil, refusal.Invalid.Because("range %d: %v", len(ranges), err)
		}
		ranges = append(ranges, keys)
	}
	return ranges, refusal.Invalid.If(f.Err())
}

// readRange reads the field that outer is at, which is a KeyRange.
func readRange(outer *wire.Fields) (keys region.Range) {
	ends := outer.Enter()
	for ends.Next() {
		switch ends.Tag {
		case 1<<3 | wire.BytesField:
			keys.Start = ends.Bytes
		case 2<<3 | wire.BytesField:
			keys.End = ends.Bytes
		}
	}
	outer.Leave(&ends)
	return keys
}
