package capture

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

const (
	// A read that finds no memory goes on with a region and leastBytes at a time, so one that is stuck can slow others but not stop them.
	leastBytes = 4 << 10
	// aheadBytes is the longest answer that is read ahead, of those that are longer than was asked for.
	aheadBytes = 1 << 20
	// storeScans is how many scans a Reader makes of one store at once: as many as a store serves.
	storeScans = 32
	// A read goes in fetches, which grow in regions, as each store's scans do in bytes.
	fetchGrowth, firstFetchRegions, maxFetchRegions = 16, 128, 16384
	firstFetchBytes, maxFetchBytes                  = 32 << 10, storewire.MaxChangeBytes
	// maxSkips is how many ranges HistorySoFar leaves out, before it leaves out all the rest.
	maxSkips = 4096
)

var errMissed = errors.New("the range has no store that has resolved it yet")

// Reader reads the past from the stores that the map names, or in its gaps from those that own the keys. It is safe
// for concurrent use. Each store has a budget of its own, so a dead or slow one delays only the reads that need it.
type Reader struct {
	// Live, if set, waits for live capture to resolve keys past the present, and reports whether it did before ctx ended.
	Live func(ctx context.Context, keys region.Range) bool

	cluster   Cluster
	routes    Routes
	retention *retention
	shares    sync.Map // store ID to *storeShare
	memory    pool
	// shortages counts the times that a read has made do with less than it wanted.
	shortages atomic.Uint64
	// surveying lets one survey of the stores be made at a time.
	surveying *semaphore.Weighted
}

// storeShare is what a Reader keeps for one store.
type storeShare struct {
	// slots is what is left of storeScans.
	slots *semaphore.Weighted
	// lastExcess is the length of its last answer, if that was longer than was asked for. The next may be
	// too, and a store that is asked for one too early reads it for nothing.
	lastExcess atomic.Int64
	// silentUntil, in Unix nanoseconds, is when surveys wait for it again.
	silentUntil atomic.Int64
}

// NewReader returns a reader.
func NewReader(cluster Cluster, routes Routes) *Reader {
	return &Reader{cluster: cluster, routes: routes, retention: newRetention(cluster, false), surveying: semaphore.NewWeighted(1)}
}

// History yields, exactly once, each change to keys that is later than after and no later than
// through: in key order, and each key's oldest first. A change is only lent to yield.
//
// It waits out moves, slow or failed stores and writes open before through, until ctx ends or yield
// fails, and never starts over. If the retention point passes after, or a store has discarded any of the
// changes, the error is refusal.Expired.
func (r *Reader) History(ctx context.Context, keys region.Range, after, through region.Timestamp, yield func(*region.Change) error) error {
	return (&reading{Reader: r, left: storewire.Asked{Keys: keys, Purpose: storewire.History, After: after}, through: through, yield: yield}).run(ctx)
}

// HistorySoFar is History that waits for no open write or failed store. It passes their keys to skip instead.
func (r *Reader) HistorySoFar(ctx context.Context, keys region.Range, after, through region.Timestamp, yield func(*region.Change) error, skip func(region.Range)) error {
	left := storewire.Asked{Keys: keys, Purpose: storewire.History, After: after}
	return (&reading{Reader: r, left: left, through: through, yield: yield, skip: skip, lost: map[uint64]bool{}}).run(ctx)
}

// Contents yields, in key order, the put that each key of keys held at a timestamp. It is
// otherwise like History.
func (r *Reader) Contents(ctx context.Context, keys region.Range, at region.Timestamp, yield func(*region.Change) error) error {
	return (&reading{Reader: r, left: storewire.Asked{Keys: keys, Purpose: storewire.Contents}, through: at, yield: yield}).run(ctx)
}

// reading is one call of History or Contents.
type reading struct {
	*Reader
	// left is what is yet to be read, except for the changes to its first key through resumeAfter.
	left                 storewire.Asked
	resumeAfter, through region.Timestamp
	done                 bool
	yield                func(*region.Change) error
	yieldErr             error
	// progress counts the parts passed. skip, if set, has been called skips times, and for all of the lost stores.
	progress, skips int
	skip            func(region.Range)
	lost            map[uint64]bool
	// nextSurvey is when the stores may next be asked about a gap in the map.
	nextSurvey time.Time
}

func (rd *reading) run(ctx context.Context) error {
	if keys := rd.left.Keys; !keys.EndsAfter(keys.Start) {
		return refusal.Invalid.If(keys.Validate())
	}
	retry := newBackoff()
	for regions := firstFetchRegions; !rd.done; {
		before := rd.progress
		err := (&fetch{reading: rd}).run(ctx, regions)
		if rd.progress > before {
			retry.Reset()
		}
		switch {
		case rd.yieldErr != nil:
			return rd.yieldErr
		case errors.Is(err, refusal.Expired), errors.Is(err, refusal.Denied):
			return err
		case err == nil:
			regions = min(max(regions*fetchGrowth, firstFetchRegions), maxFetchRegions)
		case !wake.Sleep(ctx, retry.NextBackOff()):
			return ctx.Err()
		case rd.progress > before && !errors.Is(err, errNoRoom):
			regions = firstFetchRegions
		default:
			regions = 1
		}
	}
	return nil
}

// locate asks the map for the next regions.
func (rd *reading) locate(ctx context.Context, regions int) ([]region.Span, error) {
	return firstRegions(ctx, rd.cluster, rd.left.Keys, regions)
}

// firstRegions asks the map for the regions that keys begin with.
func firstRegions(ctx context.Context, cluster Cluster, keys region.Range, regions int) ([]region.Span, error) {
	start := keys.Start
	// The key after one of the longest is too long to ask the map about. So ask from the one before it.
	long := len(keys.Start) > region.MaxKeyBytes
	if long {
		keys.Start, regions = keys.Start[:region.MaxKeyBytes], max(regions, 2)
	}
	if len(keys.End) > region.MaxKeyBytes {
		keys.End = nil
	}
	page, err := cluster.ScanPage(ctx, keys, region.Filter{}, regions)
	if long && len(page.Spans) > 0 && !page.Spans[0].Range.EndsAfter(start) {
		return page.Spans[1:], err
	}
	return page.Spans, err
}

// pass yields a part that continues the read, and moves past it.
func (rd *reading) pass(part *storewire.Part) error {
	var change region.Change
	for rest := part.Changes; len(rest) > 0; {
		rest = rest[feedwire.ReadChange(rest, &change):]
		if rd.yieldErr = rd.yield(&change); rd.yieldErr != nil {
			return rd.yieldErr
		}
	}
	if rd.progress++; part.Outcome == storewire.Partial {
		rd.resumeAfter = part.Newest()
	} else {
		rd.moveTo(part.Keys.End)
	}
	return nil
}

func (rd *reading) moveTo(key []byte) {
	rd.left.Keys.Start, rd.resumeAfter, rd.done = bytes.Clone(key), 0, bytes.Equal(key, rd.left.Keys.End)
}

// miss is for the next keys, up to end, when they cannot be read now. It returns why, unless they may be skipped.
func (rd *reading) miss(end []byte, why error) error {
	if rd.skip == nil || errors.Is(why, errNoRoom) {
		return why
	}
	if rd.skips++; rd.skips == maxSkips {
		end = rd.left.Keys.End
	}
	rd.skip(region.Range{Start: rd.left.Keys.Start, End: end}.Clone())
	rd.moveTo(end)
	return nil
}

func (r *Reader) shareOf(store uint64) *storeShare {
	found, _ := r.shares.LoadOrStore(store, &storeShare{slots: semaphore.NewWeighted(storeScans)})
	return found.(*storeShare)
}
