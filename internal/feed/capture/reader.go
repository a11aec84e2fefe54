package capture

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/stallgate"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

const (
	// A read that finds no memory goes on with a region and leastBytes at a time, so one that is stuck can slow others but not stop them.
	leastBytes = 4 << 10
	// aheadBytes is the longest answer that is read ahead, of those that are longer than was asked for.
	aheadBytes = 1 << 20
)

var errMissed = errors.New("the range has no store that has resolved it yet")

// Owners is a frontier's: it says which store has the history of each of the first stretches of keys through a timestamp, or 0.
type Owners func(keys region.Range, through region.Timestamp, limit int) []region.Span

// Reader reads the past of keys that are captured. It is safe for concurrent use. Each store has a budget
// of its own, so a dead or slow one delays only the reads that need it.
type Reader struct {
	cluster Cluster
	owners  Owners
	// takerOf is that of the same frontier, or finds none.
	takerOf   func(region.Range, region.Timestamp) *frontier.Taker
	routes    Routes
	retention *retention
	shares    sync.Map // store ID to *storeShare
	memory    pool
	// shortages counts the times that a read has made do with less than it wanted.
	shortages atomic.Uint64
	// questions counts the calls of Previous under way.
	questions atomic.Int64
}

// storeShare is what a Reader keeps for one store.
type storeShare struct {
	// scans admits as many as the store serves.
	scans *stallgate.Gate
	// lastExcess is the length of its last answer, if that was longer than was asked for. The next may be
	// too, and a store that is asked for one too early reads it for nothing.
	lastExcess atomic.Int64
}

// NewReader returns a reader.
func NewReader(cluster Cluster, routes Routes, owners Owners) *Reader {
	none := func(region.Range, region.Timestamp) *frontier.Taker { return nil }
	return &Reader{cluster: cluster, owners: owners, takerOf: none, routes: routes, retention: newRetention(cluster, false)}
}

// NewReader returns a reader of the stores that the capture follows, or is about to.
func (c *Capture) NewReader() *Reader {
	r := NewReader(c.config.Cluster, c.config.Routes, c.Owners)
	r.takerOf = c.TakerOf
	return r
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
	change               region.Change
	// progress counts the parts passed. skip, if set, has been called for all of the lost stores.
	progress int
	skip     func(region.Range)
	lost     map[uint64]bool
}

func (rd *reading) run(ctx context.Context) error {
	if keys := rd.left.Keys; !keys.EndsAfter(keys.Start) {
		return refusal.Invalid.If(keys.Validate())
	}
	return rd.readTo(ctx, rd.left.Keys.End, nil)
}

// reached reports whether all the keys before end have been read.
func (rd *reading) reached(end []byte) bool {
	return rd.done || len(end) > 0 && bytes.Compare(rd.left.Keys.Start, end) >= 0
}

// readTo makes fetches until one reaches end. outer is the fetch that waits for that, or nil.
func (rd *reading) readTo(ctx context.Context, end []byte, outer *fetch) error {
	retry := newBackoff()
	for wide := true; !rd.reached(end); {
		before, f := rd.progress, &fetch{reading: rd, end: end, outer: outer}
		if !wide {
			f.narrow(ctx)
		}
		err := f.run(ctx, wide)
		if rd.progress > before {
			retry.Reset()
		}
		switch wide = rd.progress > before && !errors.Is(err, errNoRoom); {
		case err == nil:
		case rd.yieldErr != nil, errors.Is(err, refusal.Expired), errors.Is(err, refusal.Denied):
			return err
		case outer.isInTheWay():
			return errNoRoom
		case len(f.visits) > 0 && !wake.Sleep(ctx, retry.NextBackOff()):
			return context.Cause(ctx)
		}
	}
	return nil
}

// pass yields what a part has of the next keys, up to end, and moves past that.
func (rd *reading) pass(part *storewire.Part, end []byte) error {
	keys := region.Range{Start: rd.left.Keys.Start, End: end}
	whole := keys.Equal(part.Keys)
	for rest := part.Changes; len(rest) > 0; {
		if rest = rest[feedwire.ReadChange(rest, &rd.change):]; !whole && !keys.Contains(rd.change.Key) {
			continue
		}
		if rd.yieldErr = rd.yield(&rd.change); rd.yieldErr != nil {
			return rd.yieldErr
		}
	}
	if rd.progress++; part.Outcome == storewire.Partial {
		rd.resumeAfter = rd.change.Timestamp
	} else {
		rd.moveTo(end)
	}
	rd.change = region.Change{}
	return nil
}

func (rd *reading) moveTo(key []byte) {
	rd.left.Keys.Start, rd.resumeAfter, rd.done = bytes.Clone(key), 0, bytes.Equal(key, rd.left.Keys.End)
}

// skipTo leaves out the next keys, up to end.
func (rd *reading) skipTo(end []byte) {
	rd.skip(region.Range{Start: rd.left.Keys.Start, End: end}.Clone())
	rd.moveTo(end)
}

func (r *Reader) shareOf(store uint64) *storeShare {
	found, _ := r.shares.LoadOrStore(store, &storeShare{scans: stallgate.New()})
	return found.(*storeShare)
}
