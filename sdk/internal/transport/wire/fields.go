package wire

import "google.golang.org/protobuf/encoding/protowire"

// Fields walks a protobuf message without building it.
type Fields struct {
	// The current field is Tag, with its value in Number or Bytes.
	Tag    uint64
	Number uint64
	Bytes  []byte

	rest   []byte
	failed bool
}

// A tag is a field's number, and then three bits for one of these types.
const (
	VarintField = uint64(protowire.VarintType)
	BytesField  = uint64(protowire.BytesType)
)

// FieldsOf returns the fields of message. Call Next for the first.
func FieldsOf(message []byte) Fields { return Fields{rest: message} }

// Next moves to the next field, and reports whether there is one.
func (f *Fields) Next() bool {
	if len(f.rest) == 0 || f.failed {
		return false
	}
	return f.nextShort() || f.nextLong()
}

// nextShort takes a field whose tag is one byte, and so is its value or length. Most are.
func (f *Fields) nextShort() bool {
	if len(f.rest) < 2 || f.rest[0]|f.rest[1] >= 0x80 || f.rest[0]>>3 == 0 {
		return false
	}
	switch tag, value, rest := uint64(f.rest[0]), int(f.rest[1]), f.rest[2:]; {
	case tag&7 == VarintField:
		f.Tag, f.Number, f.rest = tag, uint64(value), rest
	case tag&7 == BytesField && value <= len(rest):
		f.Tag, f.Bytes, f.rest = tag, rest[:value], rest[value:]
	default:
		return false
	}
	return true
}

func (f *Fields) nextLong() bool {
	number, kind, n := protowire.ConsumeTag(f.rest)
	if n > 0 {
		f.rest, f.Tag = f.rest[n:], protowire.EncodeTag(number, kind)
		switch kind {
		case protowire.VarintType, protowire.Fixed64Type, protowire.Fixed32Type:
			f.Number, n = ConsumeNumber(kind, f.rest)
		case protowire.BytesType:
			f.Bytes, n = protowire.ConsumeBytes(f.rest)
		default:
			n = protowire.ConsumeFieldValue(number, kind, f.rest)
		}
	}
	if n < 0 {
		f.failed = true
		return false
	}
	f.rest = f.rest[n:]
	return true
}

// ConsumeNumber reads a number of any of the three types. As in package protowire, the length is negative if there is none.
func ConsumeNumber(kind protowire.Type, from []byte) (number uint64, length int) {
	switch kind {
	case protowire.Fixed64Type:
		return protowire.ConsumeFixed64(from)
	case protowire.Fixed32Type:
		bits, length := protowire.ConsumeFixed32(from)
		return uint64(bits), length
	default:
		return protowire.ConsumeVarint(from)
	}
}

// Enter returns the fields of the current one, which must be given to Leave.
func (f *Fields) Enter() Fields { return FieldsOf(f.Bytes) }

// Leave notes whether inner was malformed.
func (f *Fields) Leave(inner *Fields) { f.failed = f.failed || inner.failed }

// Err returns ErrMalformed if the walk ended early.
func (f *Fields) Err() error {
	if f.failed {
		return ErrMalformed
	}
	return nil
}
