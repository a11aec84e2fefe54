package rules

import (
	"bufio"
	"cmp"
	"io"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/wire"
)

// Content writes part of a snapshot, so that a large table is never in memory twice. It is called several
// times, first to be measured, and must give the same each time.
type Content func(*Encoder)

// Encoder writes what a wire.Decoder reads. One with no writer only counts.
type Encoder struct {
	w       *bufio.Writer
	length  int
	err     error
	scratch []byte
}

// WriteTo writes the content. Beside w, only text that is not UTF-8 makes it fail.
func (c Content) WriteTo(w io.Writer) (int64, error) {
	e := Encoder{w: bufio.NewWriter(w)}
	c(&e)
	return int64(e.length), cmp.Or(e.err, e.w.Flush())
}

// Raw writes what has been encoded already.
func (e *Encoder) Raw(encoded []byte) {
	if e.length += len(encoded); e.w != nil && e.err == nil {
		_, e.err = e.w.Write(encoded)
	}
}

// Uints writes varints.
func (e *Encoder) Uints(values ...uint64) {
	var room [32]byte
	e.Raw(wire.AppendUints(room[:0], values...))
}

// Bytes writes a byte string.
func (e *Encoder) Bytes(b []byte) {
	e.Uints(uint64(len(b)))
	e.Raw(b)
}

// Nested writes a content as a byte string.
func (e *Encoder) Nested(content Content) {
	var measure Encoder
	content(&measure)
	if e.Uints(uint64(measure.length)); e.w == nil {
		e.length += measure.length
	} else {
		content(e)
	}
}

// WriteRecords writes what AppendRecords would.
func WriteRecords[T proto.Message](e *Encoder, records []T) {
	e.Uints(uint64(len(records)))
	for i := 0; i < len(records) && e.err == nil; i++ {
		if e.w == nil {
			e.length += protowire.SizeBytes(proto.Size(records[i]))
			continue
		}
		e.scratch, e.err = proto.MarshalOptions{Deterministic: true}.MarshalAppend(e.scratch[:0], records[i])
		e.Bytes(e.scratch)
	}
}
