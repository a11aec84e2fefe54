package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed means that bytes are not the encoding they should be.
var ErrMalformed = errors.New("the message is malformed")

// Decoder reads varints and byte strings. After the first failure every read returns zero and
// Err says so, which lets callers check once at the end.
type Decoder struct {
	buf    []byte
	at     int
	failed bool
}

// Decode returns a decoder over buf.
func Decode(buf []byte) Decoder { return Decoder{buf: buf} }

// More reports whether bytes remain.
func (d *Decoder) More() bool { return d.at < len(d.buf) }

// Err returns ErrMalformed if any read failed.
func (d *Decoder) Err() error {
	if d.failed {
		return ErrMalformed
	}
	return nil
}

// Fail marks the input as malformed.
func (d *Decoder) Fail() { d.at, d.failed = len(d.buf), true }

// Uint reads an unsigned varint.
func (d *Decoder) Uint() uint64 {
	var v uint64
	for at, shift := d.at, uint(0); at < len(d.buf) && shift < 64; at, shift = at+1, shift+7 {
		b := d.buf[at]
		v |= uint64(b&0x7f) << shift
		if b < 0x80 {
			d.at = at + 1
			return v
		}
	}
	d.Fail()
	return 0
}

// Bytes reads a byte string, without copying it.
func (d *Decoder) Bytes() []byte {
	n := d.Uint()
	if n > uint64(len(d.buf)-d.at) {
		d.Fail()
		return nil
	}
	start := d.at
	d.at += int(n)
	return d.buf[start:d.at:d.at]
}

// AppendUints appends each value as a varint.
func AppendUints(buf []byte, values ...uint64) []byte {
	for _, v := range values {
		buf = binary.AppendUvarint(buf, v)
	}
	return buf
}

// AppendBytes appends a byte string.
func AppendBytes(buf, b []byte) []byte {
	return append(binary.AppendUvarint(buf, uint64(len(b))), b...)
}
