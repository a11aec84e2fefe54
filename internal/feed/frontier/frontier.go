// Package frontier is a feed server's knowledge of how far each key has been captured. It turns
// the streams and scans of many stores into one stream of changes, and resolved timestamps for any
// ranges.
//
// Every key is attached to one source: a store's stream, or what was left of one when it broke or
// gave the key up. A key is resolved as far as its source's latest tick, unless it is held. So a
// tick is one assignment, and a key whose source has ended stays where it was. A key changes source
// only when a scan has replayed its history from where it stood. While the stores or the map disagree on its owner, it waits.
//
// These hold at all times:
//
//   - Every change to a key, up to where the key stands, has been given out. Where it stands never falls while it is captured.
//   - What has been given out of a key's changes is a prefix of them, apart from repeats.
//   - No store gets keys on its own word, and none by another's silence. That takes the map, or a proof of their handover.
//   - Keys that another connected store or the map claims stop before their source's next tick.
//   - Every captured key that a store owns is attached to it, or else wanted of it, in one of its scans, or awaiting its sum.
//
// The keys are cut into zones of a few thousand regions, which have nothing to do with stores' labels. Each has its own lock, and nobody but Advance holds
// two, so the streams work side by side. Each Stream is used by one goroutine at a time, and so are
// Start and Stop. Everything else may be called at any time.
//
// The package has no goroutine, clock or I/O. The caller gives each Stream its store's batches, serves
// the lanes for which it is woken, passes on the changes to the map, and calls Advance regularly.
package frontier

import (
	"bytes"
	"math"
	"sync"
	"sync/atomic"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
)

// stepPieces is about the most pieces or holds that one call of a Stream visits.
const stepPieces = 4096

// Output is where a frontier's results go. Its functions are called from many goroutines, must not use
// the frontier, and are only lent their arguments.
type Output struct {
	// Changes is given changes as package feedwire encodes them. One may be given again, and the first
	// deliveries of a key's changes are in commit order.
	Changes func(encoded []byte)
	// Expired says that changes to keys at or before through were discarded before they were
	// captured, or may have been. The keys go on from there. It comes before any watch passes the gap.
	Expired func(keys region.Range, through region.Timestamp)
}

// Frontier tracks the keys that have been started.
type Frontier struct {
	// LacksMap reports whether reports have gone unheard for so long that no keys may advance. Ticks are then passed over,
	// and answers wait. It may be set only before the frontier is used.
	LacksMap func() bool

	out Output

	// Streams share mu for each call, and it guards the next seven.
	mu       sync.RWMutex
	captured *keymap.Map[start]
	// stopping, unless nil, has the keys that Stop is at work on. They count as captured, but only their pieces can tell.
	stopping *region.Range
	streams  []*Stream
	// unlisted, unless nil, has the keys that wait for NextListing.
	unlisted *Listing
	// version counts the changes to captured, and stoppedIn is the last that stopped any keys.
	version   atomic.Uint64
	stoppedIn uint64
	// missedIn is the number that the last MissedReports took from reports, which counts what the map has said.
	missedIn uint64
	reports  atomic.Uint64
	// droppedIn is the number of the last report that there was no memory for.
	droppedIn atomic.Uint64

	sources sources
	// first and newest are the first tick heard and the latest, of any store.
	first, newest rising
	// scans counts those under way, and largeScans and keptBytes what they have of their shared budgets.
	scans, largeScans, keptBytes atomic.Int64
	// pieceBytes is what the pieces take, and pieceLimit the most that they may.
	pieceBytes, pieceLimit atomic.Int64
	// claimBytes is what the claims take. They keep no keys from being attached, since that is what ends them.
	claimBytes atomic.Int64
	// wantedBytes is what the ranges take that are wanted of all stores, and backlogRoom bounds both. No store takes over mostOfAStore, or offerRoom if that is more.
	wantedBytes, backlogRoom, mostOfAStore atomic.Int64
	vague                                  vagueClaims
	// holdBytes is what the holds took at the last Advance.
	holdBytes atomic.Int64
	zoning
	watching
}

// piece is what the keys of one stretch have in common.
type piece struct {
	source uint32
	// forked says that a store has released them against the map's word. No handover proves anything until the map names their store.
	forked bool
	naming naming
	// mark stands for claims that there was no room for.
	mark mark
	// floor is a timestamp through which the keys' changes need not be delivered, though their source
	// may be further behind.
	floor region.Timestamp
	// rank is that with which the source's store had the keys.
	rank keptRank
}

// naming is what the map has said of a piece's store.
type naming uint8

const (
	agreed naming = iota
	// unnamed keys went to their source's store while the map named another.
	unnamed
	// overruled keys have had a report that there was no room for. See backlog.go.
	overruled
)

// start is how keys came to be captured: from after, when the newest tick was at.
type start struct {
	captured  bool
	after, at region.Timestamp
	// listing is nil if they are attached a region at a time.
	listing *Listing
}

// New returns a frontier that captures nothing yet.
func New(out Output) *Frontier {
	f := &Frontier{LacksMap: func() bool { return false }, out: out, captured: keymap.New(start{}, nil)}
	f.version.Store(1)
	f.vague.ranges = map[*source]region.Range{}
	f.Limit(math.MaxInt64)
	f.backlogRoom.Store(math.MaxInt64 / claimShares)
	f.sources.all.Store(new([]*source))
	f.sources.add(0, Unclaimed, 0) // stopped
	f.sources.add(0, Unclaimed, 0) // unclaimed
	first := &zone{frontier: f, view: view{lowest: never}}
	first.lane.Store(int32(Backlog))
	first.pieces = keymap.New(piece{source: stopped}, first.count)
	first.claims = keymap.New(nil, f.countClaims)
	first.givers = keymap.New(nil, first.countGivers)
	f.directory, f.tidied, f.reordered = keymap.New(first, nil), first, true
	return f
}

// Start captures the changes later than after, to those of keys that are not captured already. Any
// timestamp from the retention point to now will do. It costs a scan of every store.
func (f *Frontier) Start(keys region.Range, after region.Timestamp) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.start(keys, after, nil)
}

func (f *Frontier) start(keys region.Range, after region.Timestamp, listing *Listing) {
	var started []region.Range
	for part, was := range f.captured.Pieces(keys) {
		if !was.captured {
			started = append(started, part)
		}
	}
	for _, part := range started {
		f.version.Add(1)
		f.captured.Set(part, start{true, after, f.newest.get(), listing})
		for z, keys := range f.zonesIn(part) {
			z.pieces.Set(keys, piece{source: unclaimed, floor: after})
		}
		for _, s := range f.streams {
			if listing == nil {
				s.want(Backlog, part, fresh)
			}
		}
	}
}

// Stop ends the capture of keys. No change to them is delivered after it returns, and none after an
// earlier one was left out. Streams go on meanwhile.
func (f *Frontier) Stop(keys region.Range) {
	f.mu.Lock()
	f.stopping = &keys
	f.mu.Unlock()
	for z, keys := range f.zonesIn(keys) {
		z.takeOffTickets(keys, false)
		if keys.Equal(z.keys) {
			z.refill([][]byte{keys.Start}, []piece{{source: stopped}}, make([]int32, stopped+1))
		} else {
			z.pieces.Set(keys, piece{source: stopped})
		}
		z.cutHolds(keys)
		z.claims.Set(keys, nil)
		z.forgetGivers(keys)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.captured.Set(keys, start{})
	f.stopping, f.stoppedIn = nil, f.version.Add(1)
	for _, s := range f.streams {
		s.stop(keys)
	}
}

// stop wants no more of keys, which would keep them from being attached by sum if they are started again. They may then stand further back.
func (s *Stream) stop(keys region.Range) {
	if s.source == nil {
		return
	}
	for in := range Lanes {
		for _, p := range s.lanes[in].takePrepared(len(s.lanes[in].prepared)) {
			s.want(in, p.Keys, offered)
		}
	}
	s.forgetDeferred(keys)
	s.triage()
	s.forget(keys)
	s.shelved.remove(keys)
	s.countWanted()
	if len(s.tickets) > 0 {
		s.wake(Backlog)
	}
}

// isStopping is for a caller that shares mu.
func (f *Frontier) isStopping(key []byte) bool { return f.stopping != nil && f.stopping.Contains(key) }

// capturesAny is for such a caller too.
func (f *Frontier) capturesAny(keys region.Range) bool {
	for _, began := range f.captured.Pieces(keys) {
		if began.captured {
			return true
		}
	}
	return false
}

// Newest returns the latest tick of any store.
func (f *Frontier) Newest() region.Timestamp { return f.newest.get() }

// Version changes whenever what Captured returns may have.
func (f *Frontier) Version() uint64 { return f.version.Load() }

// Captured returns the keys that are captured, in order, and their Version.
func (f *Frontier) Captured() (version uint64, ranges []region.Range) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for part, was := range f.captured.Pieces(region.Range{}) {
		switch n := len(ranges); {
		case !was.captured:
		case n > 0 && bytes.Equal(ranges[n-1].End, part.Start):
			ranges[n-1].End = part.End
		default:
			ranges = append(ranges, part)
		}
	}
	return f.Version(), ranges
}

// after returns the keys of whole that follow part, if there are any.
func after(whole, part region.Range) (rest region.Range, some bool) {
	return region.Range{Start: part.End, End: whole.End}, len(part.End) > 0 && whole.EndsAfter(part.End)
}
