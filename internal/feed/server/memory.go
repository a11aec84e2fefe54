package server

import (
	"cmp"
	"fmt"
	"log/slog"

	"github.com/dustin/go-humanize"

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
// Keys that wait to be attached have room for backlogParts of their claims, and as much for their ranges.
const restParts, ownParts, mostParts, backlogParts = 17, 3, 8, 2

func (b Budget) serving() int64 { return b.rest() / restParts * (restParts - ownParts) }

// share is the unit in which serving is divided. Each kind of buffer has its own, so that subscribers which fill one delay nobody
// who needs another: three for subscribers, and one each for pages, pins and send buffers. Questions about previous values and hosted streams divide the last.
func (b Budget) share() int64 { return b.serving() / 7 }

// Hosted returns the share for the long values of hosted streams.
func (b Budget) Hosted() int64 { return b.share() / 4 }

func (b Budget) questions() int64 { return b.share() - b.Hosted() }

func (b Budget) regions(subscribers capture.Lender, logger *slog.Logger) capture.RegionMemory {
	part := b.rest() / restParts
	return capture.RegionMemory{Own: ownParts * part, Most: mostParts * part, Backlog: backlogParts * part, Lender: subscribers, Short: func(regions, lacking int64) {
		// The log takes an eighth of whatever is added.
		needed := b.Total + lacking*restParts/mostParts*8/7
		logger.Error("feeds stand still, since this server has no memory for more regions: raise --memory, or add servers",
			"regions", regions, "needs_at_least", fmt.Sprintf("--memory=%dMiB", needed>>20+1))
	}}
}
