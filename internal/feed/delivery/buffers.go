package delivery

import (
	"sync"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/internal/spoil"
)

// narrowBytes is the send buffer that every connection and gRPC stream has a right to, and framedBytes a connection's usual one.
const narrowBytes, framedBytes = 4 << 10, 128 << 10

// sendBuffers lends wide buffers while its share lasts, and then narrow ones. Nobody waits for one.
type sendBuffers struct {
	wideLeft     *semaphore.Weighted
	wide, narrow sync.Pool
}

func newSendBuffers(share int64, wideBytes int) *sendBuffers {
	b := &sendBuffers{wideLeft: semaphore.NewWeighted(share / int64(wideBytes))}
	b.wide.New = func() any { return new(make([]byte, 0, wideBytes)) }
	b.narrow.New = func() any { return new(make([]byte, 0, narrowBytes)) }
	return b
}

func (b *sendBuffers) borrow() *[]byte {
	if b.wideLeft.TryAcquire(1) {
		return b.wide.Get().(*[]byte)
	}
	return b.narrow.Get().(*[]byte)
}

// giveBack takes back a buffer, and lends it again unless something may still read it.
func (b *sendBuffers) giveBack(buf *[]byte, unused bool) {
	pool := &b.narrow
	if cap(*buf) > narrowBytes {
		pool = &b.wide
		b.wideLeft.Release(1)
	}
	if unused {
		*buf = spoil.Slice(*buf)
		pool.Put(buf)
	}
}
