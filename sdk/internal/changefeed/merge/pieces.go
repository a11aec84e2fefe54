package merge

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// sparePieces is how many more pieces than it needs a feed may have, after moves that only ever cut them.
const sparePieces = 8

// The refusals of a server that is well.
var (
	// ErrElsewhere answers a direct request.
	ErrElsewhere = refusal.Unavailable.Because("this feed server does not capture these keys")
	// ErrNoPass answers one that asks_pass.
	ErrNoPass = refusal.Overloaded.Because("enough of this feed server's subscribers are trying others")
	// ErrShortLog answers one that is unless_history.
	ErrShortLog = refusal.NotReady.Because("this feed server's log does not reach back that far")
)

// ErrSilent is for a Network to give in place of asking a server, if the feed has just lost another and this one is known to be silent.
// Waiting for it to see new shards would then be of no use.
var ErrSilent = refusal.Unavailable.Because("that feed server is silent too")

// ErrAgain ends a Stream that should be opened again at the same server, at once.
var ErrAgain = errors.New("the stream is to be opened again")

var errNoServer = refusal.Unavailable.Because("no feed server is running")

// search is how far a piece has come in looking for a server.
type search struct {
	// began is when it first failed. tried are the offers that have since the last pause.
	began time.Time
	tried []offer
	// silent are the servers that have kept it waiting since then, and would again for any of their offers.
	silent []string
	// apart says that a server could not get all the keys from the others.
	apart bool
}

func (s *search) isPatient(now time.Time) bool {
	return s.began.IsZero() || now.Sub(s.began) < dryAfter
}

func (s *search) untried(o *offer) bool {
	return !slices.Contains(s.silent, o.server) && !slices.ContainsFunc(s.tried, func(t offer) bool {
		return t.server == o.server && (t.generation == o.generation || o.indirect)
	})
}

// check reports whether a piece's stream is accepted, and deals with its failure.
func (f *Feed) check(p *piece, now time.Time) bool {
	if p.stream == nil {
		return false
	}
	accepted, err := p.stream.State()
	if err == nil {
		return accepted
	}
	// A server accepts a feed that it is to gather before it knows whether it can.
	ungathered := errors.Is(err, ErrElsewhere) && p.indirect
	if f.hangUp(p); accepted && (p.advanced || !ungathered) {
		p.search = search{}
	}
	if errors.Is(err, ErrAgain) {
		f.open(p, now)
		return true
	}
	p.search.began, p.search.tried = cmp.Or(p.search.began, now), append(slices.Clip(p.search.tried), p.offer)
	switch p.why, p.retryAt = whyFailed, now; {
	case ungathered:
		p.search.tried, p.search.apart = nil, true
		if len(p.search.silent) == 0 {
			p.search.began = time.Time{}
		}
	case errors.Is(err, ErrShortLog):
	case errors.Is(err, ErrSilent):
		f.trouble, p.search.began = err, earlier(p.search.began, now.Add(-dryAfter))
	case errors.Is(err, ErrElsewhere):
		f.trouble, p.retryAt = err, now.Add(shortestPause)
	case errors.Is(err, refusal.Overloaded) && f.config.PreviousOf != nil:
		f.config.Directory.avoid(p.server, now.Add(avoidFailed), now)
		f.err = err
	// An address on the list may since have been taken by another cluster's server.
	case refusal.Retryable(err) || errors.Is(err, refusal.WrongCluster):
		f.config.Directory.avoid(p.server, now.Add(avoidFailed), now)
		if min(now.Sub(p.openedAt), now.Sub(p.readAt)) >= dryAfter {
			p.search.silent = append(slices.Clip(p.search.silent), p.server)
		}
		if f.trouble = err; !refusal.Retryable(err) {
			f.trouble = refusal.Unavailable.If(err)
		}
		if accepted && f.config.Lost != nil {
			f.config.Lost(err)
		}
	case errors.Is(err, refusal.Expired) && f.goBack(p, now):
	default:
		f.err = err
	}
	f.config.Network.Refresh(true)
	f.reviewAt = earlier(f.reviewAt, p.retryAt)
	return false
}

// reopen finds servers for a piece that has none.
func (f *Feed) reopen(p *piece, now time.Time) {
	if len(f.pieces) > sparePieces {
		if whole := f.choose(f.config.Keys, p.search.apart, now, isDirect); len(f.pieces) > len(whole)+sparePieces {
			f.move(whole, piece{why: p.why}, now)
			return
		}
	}
	patient := p.search.isPatient(now)
	places := f.choose(p.keys, p.search.apart, now, func(o *offer) bool {
		return p.search.untried(o) && (!o.indirect || !patient && f.config.Unserved == nil)
	})
	for _, left := range places {
		if left.server == "" && !patient && f.config.Unserved != nil {
			f.config.Unserved(left.keys)
		}
	}
	f.move(places, piece{why: p.why, search: p.search}, now)
}

func (f *Feed) cover(keys region.Range, now time.Time, allowed func(*offer) bool) []place {
	return f.config.Directory.cover(keys, f.config.Seed, now, allowed)
}

// move gives the keys of some neighbouring pieces to new ones, which are made from a pattern. One that has its place already stays.
func (f *Feed) move(places []place, pattern piece, now time.Time) {
	all := region.Range{Start: places[0].keys.Start, End: places[len(places)-1].keys.End}
	var moved []*piece
	for _, to := range places {
		if i := slices.IndexFunc(f.pieces, to.has); i >= 0 {
			moved = append(moved, f.pieces[i])
			continue
		}
		p := pattern
		p.place, p.resolved, p.openedAt, p.resolvedAt = to, math.MaxUint64, now, now
		for _, old := range f.pieces {
			if old.keys.Overlaps(to.keys) {
				p.resolved = min(p.resolved, old.resolved)
			}
		}
		moved = append(moved, &p)
	}
	first, end := f.piecesIn(all)
	for _, old := range f.pieces[first:end] {
		if !slices.Contains(moved, old) {
			f.hangUp(old)
		}
	}
	f.pieces = slices.Concat(f.pieces[:first], moved, f.pieces[end:])
	for _, p := range moved {
		if p.stream == nil {
			f.open(p, now)
		}
	}
}

// piecesIn returns the bounds in pieces of those that overlap some of the feed's keys.
func (f *Feed) piecesIn(keys region.Range) (first, end int) {
	first = slices.IndexFunc(f.pieces, func(p *piece) bool { return p.keys.Overlaps(keys) })
	for end = first; end < len(f.pieces) && f.pieces[end].keys.Overlaps(keys); {
		end++
	}
	return first, end
}

func (to place) has(p *piece) bool {
	return p.stream != nil && p.server == to.server && p.indirect == to.indirect && p.keys.Equal(to.keys)
}

// open starts a piece's stream, or its pause if it has no server left to try.
func (f *Feed) open(p *piece, now time.Time) {
	if p.server == "" {
		p.search, f.trouble = search{began: cmp.Or(p.search.began, now), apart: p.search.apart}, cmp.Or(f.trouble, errNoServer)
		p.retryAt = now.Add(f.spread(min(max(now.Sub(p.search.began)/2, shortestPause), longestPause)))
		f.reviewAt = earlier(f.reviewAt, p.retryAt)
		f.config.Network.Refresh(true)
		return
	}
	request := &quarryv1.SubscribeRequest{
		Range: wire.RangeToProto(p.keys), After: uint64(p.resolved), Direct: !p.indirect, ResolvedEveryMillis: uint32(f.askedEvery().Milliseconds()),
		Merges: p.gathers,
	}
	if request.Contents = f.owesContents(p); request.Contents && bytes.Compare(f.contentsFrom, p.keys.Start) > 0 {
		request.ContentsFrom = f.contentsFrom
	}
	if request.Contents {
		request.PreviousOf, request.LeavesOut = f.config.PreviousOf.Within(p.keys), f.config.LeavesOut
	}
	request.UnlessHistory = p.search.isPatient(now) && allSound(f.cover(p.keys, now, func(o *offer) bool { return isDirect(o) && o.server != p.server && p.search.untried(o) }))
	p.stream = f.config.Network.Open(p.server, request)
}

func (f *Feed) askedEvery() time.Duration {
	return min(max(f.config.ResolvedEvery, 0), resumePointEvery)
}

// spread returns from half of d to one and a half times it, so that a crowd of feeds does not act as one.
func (f *Feed) spread(d time.Duration) time.Duration {
	return d/2 + time.Duration(f.config.Seed%uint64(d))
}

func (f *Feed) hangUp(p *piece) {
	if p.endRace(); p.stream != nil {
		p.stream.Close()
	}
	if p.stream = nil; f.inParts == p {
		f.inParts, f.begun, f.torn = nil, nil, true
	}
}
