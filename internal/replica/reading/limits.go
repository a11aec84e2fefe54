package reading

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// limitedCodec is the Codec of a caller whose certificate is limited to some keys. Other callers pay nothing for it.
type limitedCodec struct {
	Codec
	own *security.Limits
}

func (c limitedCodec) limits() *security.Limits { return c.own }

func (c limitedCodec) decodeLookup(queries []region.Query, request []byte) ([]region.Query, bool, error) {
	before := len(queries)
	queries, paged, err := c.Codec.decodeLookup(queries, request)
	if err != nil {
		return queries, paged, err
	}
	return queries, paged, c.own.CheckQueries(queries[before:])
}

func (c limitedCodec) decodeSize(request []byte) (region.Range, error) {
	keys, err := c.Codec.decodeSize(request)
	keys, denied := c.own.Narrow(keys)
	return keys, cmp.Or(err, denied)
}

func (c limitedCodec) appendSpan(out []byte, span *region.Span, extras wire.Extras) []byte {
	if span == nil {
		return c.Codec.appendSpan(out, nil, extras)
	}
	whole := span.Range
	own, found := c.own.Clip(whole)
	if !found {
		return c.Codec.appendSpan(out, nil, extras)
	}
	// The span is this read's alone, and a copy would be allocated.
	span.Range = own
	out, span.Range = c.Codec.appendSpan(out, span, extras), whole
	return out
}

// clipWatched rewrites the regions and removals that are encoded in out, as a limited watcher may see them. So it
// shares rounds with all other watchers.
func clipWatched(out []byte, own *security.Limits) ([]byte, error) {
	all := wire.FieldsOf(bytes.Clone(out))
	for out = out[:0]; all.Next(); {
		id := all.Number
		if all.Tag == watchRegions<<3|wire.BytesField {
			var keys region.Range
			id, keys = idAndRange(&all)
			if clipped, found := own.Clip(keys); found {
				encoded, err := withRange(all.Bytes, keys, clipped)
				if err != nil {
					return out, err
				}
				out = appendBytes(out, watchRegions, encoded)
				continue
			}
		}
		out = protowire.AppendVarint(protowire.AppendTag(out, watchRemoved, protowire.VarintType), id)
	}
	return out, all.Err()
}

// idAndRange reads the field that outer is at, which is a Region.
func idAndRange(outer *wire.Fields) (id uint64, keys region.Range) {
	f := outer.Enter()
	defer outer.Leave(&f)
	for f.Next() {
		switch f.Tag {
		case 1<<3 | wire.VarintField:
			id = f.Number
		case 2<<3 | wire.BytesField:
			return id, readRange(&f)
		}
	}
	return id, keys
}

// withRange changes the range of an encoded Region.
func withRange(encoded []byte, has, wanted region.Range) ([]byte, error) {
	if has.Equal(wanted) {
		return encoded, nil
	}
	r, err := Decode[quarryv1.Region](encoded)
	if err != nil {
		return nil, err
	}
	r.Range = wire.RangeToProto(wanted)
	return proto.Marshal(r)
}
