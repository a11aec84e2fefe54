package reading

import (
	"slices"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Codec is an encoding of the reads that frames carry as well as gRPC. Decoded keys point into the request.
type Codec interface {
	// decodeLookup appends a lookup's queries, and stops with an error past the limit on their number.
	decodeLookup(queries []region.Query, request []byte) (_ []region.Query, paged bool, err error)
	decodeSize(request []byte) (region.Range, error)
	// appendSpan appends one span of a lookup or scan, or nil for none.
	appendSpan(out []byte, span *region.Span, extras wire.Extras) []byte
	// endScan completes a scan's page.
	endScan(page, next []byte) []byte
	appendSize(out []byte, size region.Size) []byte
	// limits are those of the caller's certificate. The methods above keep to them, and a read must see to any other key.
	limits() *security.Limits
}

// compactCodec is package wire's encoding.
type compactCodec struct{}

func (compactCodec) limits() *security.Limits { return nil }

func (compactCodec) decodeLookup(queries []region.Query, request []byte) ([]region.Query, bool, error) {
	queries, err := wire.DecodeQueries(queries, request)
	return queries, false, refusal.Invalid.If(err)
}

func (compactCodec) decodeSize(request []byte) (region.Range, error) {
	d := wire.Decode(request)
	keys := d.Range()
	return keys, refusal.Invalid.If(d.Err())
}

func (compactCodec) appendSpan(out []byte, span *region.Span, extras wire.Extras) []byte {
	if span == nil {
		span = new(region.Span)
	}
	return wire.AppendSpan(out, span, extras)
}

func (compactCodec) endScan(page, next []byte) []byte {
	return slices.Insert(page, 0, wire.AppendBytes(nil, next)...)
}

func (compactCodec) appendSize(out []byte, size region.Size) []byte {
	return wire.AppendSize(out, size)
}
