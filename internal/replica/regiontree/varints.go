package regiontree

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// The lengths of a snapshot's numbers cannot be predicted, so those of up to 8 bytes are coded a word at a time.
const continued = 0x8080808080808080

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	at := len(dst)
	dst = slices.Grow(dst, len(numbers)*binary.MaxVarintLen64)
	dst = dst[:cap(dst)]
	for _, n := range numbers {
		switch {
		case n < 0x80:
			dst[at] = byte(n)
			at++
		case n >= 1<<56:
			at += binary.PutUvarint(dst[at:], n)
		default:
			n = n&0x0fffffff | n&^0x0fffffff<<4
			n = n&0x00003fff00003fff | n&^0x00003fff00003fff<<2
			n = n&0x007f007f007f007f | n&^0x007f007f007f007f<<1
			last := (bits.Len64(n|1) - 1) &^ 7
			binary.LittleEndian.PutUint64(dst[at:at+8], n|continued&(1<<(last&63)-1))
			at += last>>3 + 1
		}
	}
	return dst[:at]
}

// fields reads varints from one span, and remembers whether any was missing.
type fields struct {
	data   []byte
	at     int
	broken bool
}

func (f *fields) number() uint64 {
	var n uint64
	for at, shift := f.at, uint(0); at < len(f.data) && shift < 64; at, shift = at+1, shift+7 {
		if n |= uint64(f.data[at]&0x7f) << shift; f.data[at] < 0x80 {
			f.at = at + 1
			return n
		}
	}
	f.broken = true
	return 0
}

// long is number for one that is seldom short.
func (f *fields) long() uint64 {
	if f.at+8 > cap(f.data) {
		return f.number()
	}
	n := binary.LittleEndian.Uint64(f.data[f.at : f.at+8])
	ends := ^n & continued
	next := f.at + bits.TrailingZeros64(ends)/8 + 1
	if ends == 0 || next > len(f.data) {
		return f.number()
	}
	f.at, n = next, n&(ends^(ends-1))
	n = n&0x007f007f007f007f | n&0x7f007f007f007f00>>1
	n = n&0x00003fff00003fff | n&0x3fff00003fff0000>>2
	return n&0x0fffffff | n&0x0fffffff00000000>>4
}
