package reading

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// protobufCodec is the encoding of proto/quarry/v1/map.proto, whose field numbers these are. Spans go
// straight from the tree into bytes: generated messages would be seven allocations for each, and
// collecting those delays heartbeats.
type protobufCodec struct{}

func (protobufCodec) limits() *security.Limits { return nil }

func (protobufCodec) decodeLookup(queries []region.Query, request []byte) (_ []region.Query, paged bool, err error) {
	f := wire.FieldsOf(request)
	for f.Next() {
		switch f.Tag {
		case 2<<3 | wire.VarintField:
			paged = f.Number != 0
		case 1<<3 | wire.BytesField:
			if len(queries) == region.MaxBatch {
				return queries, paged, refusal.Invalid.Because("the lookup is past the limit of %d queries", region.MaxBatch)
			}
			q, named := readQuery(&f)
			if !named && f.Err() == nil {
				return queries, paged, refusal.Invalid.Because("query %d names nothing: set its key, before_key or id", len(queries))
			}
			queries = append(queries, q)
		}
	}
	return queries, paged, refusal.Invalid.If(f.Err())
}

func readQuery(outer *wire.Fields) (q region.Query, named bool) {
	f := outer.Enter()
	defer outer.Leave(&f)
	for f.Next() {
		switch f.Tag {
		case 1<<3 | wire.BytesField:
			q, named = region.Query{By: region.ByKey, Key: f.Bytes}, true
		case 2<<3 | wire.BytesField:
			q, named = region.Query{By: region.BeforeKey, Key: f.Bytes}, true
		case 3<<3 | wire.VarintField:
			q, named = region.Query{By: region.ByID, ID: f.Number}, true
		}
	}
	return q, named
}

func (protobufCodec) decodeSize(body []byte) (region.Range, error) {
	request, err := Decode[quarryv1.SizeRequest](body)
	return wire.RangeFromProto(request.GetRange()), err
}

func (protobufCodec) appendSpan(out []byte, span *region.Span, extras wire.Extras) []byte {
	return AppendSpan(out, 1, span, extras)
}

// AppendSpan appends a Span, or an empty one for nil, as a field whose number is under 16.
func AppendSpan(out []byte, number byte, span *region.Span, extras wire.Extras) []byte {
	out, outer := beginField(out, number)
	switch {
	case span == nil:
	case span.IsGap():
		var gap int
		out, gap = beginField(out, 2)
		out = endField(appendUint(appendRange(out, 1, span.Range), 2, span.Epoch.Version), gap)
	default:
		out = appendRegion(out, 1, span, span.Unmeasured && extras&wire.MarkUnmeasured != 0)
	}
	return endField(out, outer)
}

func (protobufCodec) endScan(page, next []byte) []byte { return appendBytes(page, 2, next) }

func (protobufCodec) appendSize(out []byte, size region.Size) []byte {
	return appendUints(out, 1, size.Position, size.Bytes, size.Keys, size.Regions, size.InsideBytes, protowire.EncodeBool(size.HasGaps))
}

func appendRegion(out []byte, number byte, span *region.Span, unmeasured bool) []byte {
	out, outer := beginField(out, number)
	out, epoch := beginField(appendRange(appendUint(out, 1, span.ID), 2, span.Range), 3)
	out = endField(appendUints(out, 1, span.Epoch.Version, span.Epoch.ConfVer), epoch)
	out = appendStores(appendUints(out, 4, span.Leader, span.Term), 6, span.Peers)
	out = appendUints(out, 7, span.Bytes, span.Keys, uint64(span.HeardMillis), protowire.EncodeBool(unmeasured))
	return endField(appendStores(appendStores(out, 170, span.Learners()), 171, span.Lagging()), outer)
}

func appendStores(out []byte, number protowire.Number, stores []uint64) []byte {
	if len(stores) == 0 {
		return out
	}
	out = append(protowire.AppendTag(out, number, protowire.BytesType), 0)
	return endField(wire.AppendUints(out, stores...), len(out))
}

func appendPart(out []byte, part *region.Part) []byte {
	out, outer := beginField(out, 2)
	return endField(appendUints(appendRange(out, 1, part.Range), 2, part.Bytes, part.Keys, part.Regions, protowire.EncodeBool(part.HasGaps)), outer)
}

func appendStoreTotal(out []byte, t *region.StoreTotal) []byte {
	out, outer := beginField(out, 2)
	return endField(appendUints(out, 1, t.Store, t.LeaderBytes, t.LeaderKeys, t.LeaderRegions, t.PeerBytes, t.PeerRegions, t.UnconfirmedRegions), outer)
}

func appendRange(out []byte, number byte, keys region.Range) []byte {
	out, outer := beginField(out, number)
	return endField(appendBytes(appendBytes(out, 1, keys.Start), 2, keys.End), outer)
}

// The functions below are for field numbers under 16, whose tag is one byte.

func appendUint(out []byte, number byte, value uint64) []byte {
	if value == 0 {
		return out
	}
	return binary.AppendUvarint(append(out, number<<3), value)
}

// appendUints appends consecutive fields.
func appendUints(out []byte, first byte, values ...uint64) []byte {
	for i, value := range values {
		out = appendUint(out, first+byte(i), value)
	}
	return out
}

func appendBytes(out []byte, number byte, value []byte) []byte {
	if len(value) == 0 {
		return out
	}
	return wire.AppendBytes(append(out, number<<3|byte(protowire.BytesType)), value)
}

// beginField starts a field whose length is not yet known. Append its content, then call endField.
func beginField(out []byte, number byte) (_ []byte, start int) {
	return append(out, number<<3|byte(protowire.BytesType), 0), len(out) + 2
}

func endField(out []byte, start int) []byte {
	length := uint64(len(out) - start)
	if extra := protowire.SizeVarint(length) - 1; extra > 0 {
		out = slices.Grow(out, extra)[:len(out)+extra]
		copy(out[start+extra:], out[start:])
	}
	binary.PutUvarint(out[start-1:], length)
	return out
}
