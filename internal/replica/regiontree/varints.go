package regiontree

import (
	"encoding/binary"
	"math/bits"
)

// The lengths of a snapshot's numbers cannot be predicted, so modest ones, of up to 5 bytes, are coded a word at a time.
const maxModest, modestContinued = 1<<35 - 1, 0x8080808080

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

// scrap is room for some modest numbers. No place in it needs checking.
type scrap [256 + 8]byte

// put writes a modest number at a place, and returns the next place.
func (p *scrap) put(at uint8, n uint64) uint8 {
	shape := modestShapes[bits.Len64(n|1)]
	n += n &^ 0x0fffffff * 15
	n += n & 0x0fffc000 * 3
	binary.LittleEndian.PutUint64(p[at:], n+n&0x3f803f80|shape>>8)
	return at + uint8(shape)
}

// putAny is put for an ID or a counter, which some clusters' all exceed.
func (p *scrap) putAny(at uint8, n uint64) uint8 {
	if n > maxModest {
		return at + uint8(binary.PutUvarint(p[at:], n))
	}
	return p.put(at, n)
}

// modestShapes has, by the bits in a number, its length in the lowest byte, and above that the marks of the bytes that are continued.
var modestShapes = func() (shapes [65]uint64) {
	for length := range uint64(5) {
		for i := range uint64(7) {
			shapes[7*length+i+1] = modestContinued&(1<<(8*length)-1)<<8 | (length + 1)
		}
	}
	return shapes
}()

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

// numbers is number for several, which are seldom all short.
func (f *fields) numbers(into []uint64) {
	text, at := f.data[:cap(f.data)], f.at
	for i := range into {
		if at+8 <= len(text) {
			n := binary.LittleEndian.Uint64(text[at : at+8])
			if n&0x80 == 0 {
				into[i], at = n&0x7f, at+1
				continue
			}
			if ends := ^n & modestContinued; ends != 0 {
				n &= ends ^ (ends - 1)
				n = n&0x7f007f007f | n>>1&0x3f803f80
				into[i], at = n&0x3fff|n>>2&0xfffc000|n>>32<<28, at+bits.TrailingZeros64(ends)/8+1
				continue
			}
		}
		f.at = at
		into[i] = f.number()
		at = f.at
	}
	f.at, f.broken = min(at, len(f.data)), f.broken || at > len(f.data)
}
