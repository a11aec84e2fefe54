// Package buffers lends byte slices by size, so that an idle connection holds none. gRPC's own pools
// would clear each one.
package buffers

import (
	"math/bits"
	"sync"
)

// LeastBytes is the smallest capacity. gRPC gives back no buffer of 1 KiB or less.
const LeastBytes = 2 << 10

// spare goes by the power of two of the capacity.
var spare [bits.UintSize]sync.Pool

// Get returns a buffer of this length, with any content.
func Get(length int) *[]byte {
	power := bits.Len(uint(max(length, LeastBytes) - 1))
	buf, ok := spare[power].Get().(*[]byte)
	if !ok {
		buf = new(make([]byte, 1<<power))
	}
	*buf = (*buf)[:length]
	return buf
}

// Put takes back a buffer that still has the capacity that it was lent with.
func Put(buf *[]byte) { spare[bits.Len(uint(cap(*buf)-1))].Put(buf) }

// Grow returns a buffer with the content of buf, which may be nil, and room for so many more bytes.
func Grow(buf *[]byte, more int) *[]byte {
	if buf == nil {
		buf = Get(more)
		*buf = (*buf)[:0]
	}
	if cap(*buf)-len(*buf) >= more {
		return buf
	}
	larger := Get(len(*buf) + more)
	*larger = append((*larger)[:0], *buf...)
	Put(buf)
	return larger
}
