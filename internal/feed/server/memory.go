package server

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/server/internal/feed/capture"
)

const (
	// DefaultMemoryBytes is the default limit for the whole process.
	DefaultMemoryBytes = 1536 << 20
	// captureReserve is for open writes, the relays' queues, and answers to scans.
	captureReserve = 256 << 20
	// leastServing is the least that must be left for regions and subscribers.
	leastServing = 112 << 20
)

// What is set aside for as long as each lasts. It includes goroutines, gRPC's and TLS's own buffers,
// and one narrow send buffer.
const (
	subscriptionBytes = 2 << 10
	connectionBytes   = 48 << 10
	streamBytes       = 16 << 10
	scanBytes         = 16 << 10
)

// Budget is how a server's memory is divided.
type Budget struct {
	// Total is the limit for the process, and Log is the log's share of it.
	Total, Log int64
}

// NewBudget fills in the defaults of a limit and of the log's share, either of which may be 0. A log
// that is larger than its default raises a limit that is not given.
func NewBudget(total, log int64) (Budget, error) {
	const logShare = 12
	b := Budget{Total: cmp.Or(total, DefaultMemoryBytes+max(log-DefaultMemoryBytes/logShare, 0)*3/2)}
	if b.Log = cmp.Or(log, b.Total/logShare); b.rest() < leastServing {
		return Budget{}, fmt.Errorf("%s of memory is too little: with a log of %s, a feed server needs %s", humanize.IBytes(uint64(b.Total)),
			humanize.IBytes(uint64(b.Log)), humanize.IBytes(uint64(b.Total-b.rest()+leastServing)))
	}
	return b, nil
}

// Runtime returns the limit to give Go's garbage collector. The rest is for the program's code, and
// for the collector's overshoot.
func (b Budget) Runtime() int64 { return b.Total - max(b.Total/8, 96<<20) }

func (b Budget) rest() int64 { return b.Total - b.Log*3/2 - captureReserve }

// Of restParts, regions have ownParts to themselves, and may borrow up to mostParts from the subscribers.
const restParts, ownParts, mostParts = 17, 3, 8

func (b Budget) serving() int64 { return b.rest() / restParts * (restParts - ownParts) }

// Hosted returns the share for the long values of hosted streams, beside those of memory.
func (b Budget) Hosted() int64 { return b.serving() / 7 }

func (b Budget) regions(subscribers *semaphore.Weighted, logger *slog.Logger) capture.RegionMemory {
	part := b.rest() / restParts
	return capture.RegionMemory{Own: ownParts * part, Most: mostParts * part, Lender: subscribers, Short: func(regions, lacking int64) {
		// The log takes an eighth of whatever is added.
		needed := b.Total + lacking*restParts/mostParts*8/7
		logger.Error("feeds stand still, since this server has no memory for more regions: raise --memory, or add servers",
			"regions", regions, "needs_at_least", fmt.Sprintf("--memory=%dMiB", needed>>20+1))
	}}
}

// memory is the shares of a Budget that serving uses. Each is taken only by one kind of buffer, so
// that subscribers which fill one delay nobody who needs another.
type memory struct {
	subscribers  *semaphore.Weighted
	pages        *cache
	pins         *pins
	framed, grpc *sendBuffers
}

func newMemory(b Budget) memory {
	seventh := b.serving() / 7
	return memory{
		subscribers: semaphore.NewWeighted(3 * seventh), pages: newCache(seventh, stallTime), pins: newPins(seventh),
		framed: newSendBuffers(seventh/8, framedBytes), grpc: newSendBuffers(seventh/4, 32<<10),
	}
}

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
