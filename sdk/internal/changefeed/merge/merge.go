// Package merge makes one feed of a range out of streams from feed servers. The Go client
// uses it, and so does a feed server that gathers the shards for a subscriber. It starts no goroutine, reads no clock and never waits.
//
// The range is cut into pieces, each with one stream and its own resolved timestamp. The feed's is the least of those.
// A new piece starts from the least timestamp of the old ones that it overlaps. That is no later than any of its keys is
// complete, so their changes still first come in order, and no earlier than the feed's, so nothing resolved comes again.
// Neither rests on which servers are chosen.
package merge

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/previous"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// ErrTorn says that the parts given so far of a change will not be completed. The feed can go on, and gives that change again.
var ErrTorn = refusal.Unavailable.Because("a feed server was lost in the middle of a large value")

// Stream is a subscription at one server.
type Stream interface {
	// Read returns the next message, if one has come. It is valid until the next call.
	Read() (feedwire.Message, bool)
	// State gives an error only once all that came before it has been read.
	State() (accepted bool, err error)
	Close()
}

// Probe is a request for one resolved timestamp.
type Probe interface {
	// Answer returns that and when it came, or 0 until then.
	Answer() (region.Timestamp, time.Time, error)
	Close()
}

// Network is a feed's way to the servers. None of its methods waits.
type Network interface {
	Open(server string, request *quarryv1.SubscribeRequest) Stream
	Probe(server string, request *quarryv1.SubscribeRequest) Probe
	// Refresh is called about once a second, and with urgent whenever the Directory may be out of date.
	Refresh(urgent bool)
}

// Config says what to follow.
type Config struct {
	Keys  region.Range
	After region.Timestamp
	// Contents asks for those first, from the key ContentsFrom on.
	Contents      bool
	ContentsFrom  []byte
	ResolvedEvery time.Duration
	// PreviousOf, with Contents, asks for its answers in their place. Nothing that follows those is of use.
	// The feed ends if a server is overloaded, so that less can be asked.
	PreviousOf previous.Question
	// LeavesOut lets the answers pass over changes whose stores do not give them.
	LeavesOut bool

	Directory *Directory
	Network   Network
	// Seed spreads feeds over the servers that would do equally well.
	Seed uint64
	// HeavyBytes, unless it is 0, takes the place of heavyBytes.
	HeavyBytes int
	// Lost, if set, is told why a stream that had been accepted broke.
	Lost func(error)
	// Unserved is told of keys that none of their servers gives. If it is nil, any other server is asked to get them.
	Unserved func(region.Range)
	// Witness, if set, is told a few times a second what a late feed waits for.
	Witness func(Holdup)
}

// Feed is used by one goroutine at a time.
type Feed struct {
	config Config
	// pieces are in key order, and byResolved has them in the order in which they were last tried.
	pieces, byResolved []*piece
	retreats           []retreat
	// trouble is why a stream last failed, and err why the feed has.
	trouble, err error

	// told is the last resolved timestamp that was given.
	told   region.Timestamp
	toldAt time.Time
	// reached is that of the piece that was last read.
	reached region.Timestamp

	// While inContents, those of the keys before contentsFrom have been given. begun is the start of a change that comes in parts.
	inContents          bool
	contentsFrom, begun []byte
	// inParts is the piece that is in the middle of a change. torn says that it was closed there.
	inParts *piece
	torn    bool

	// busyAt is when a review last came late.
	reviewAt, busyAt time.Time
	homing           homing
	weight           weight
}

// piece is some of a feed's keys, and where they come from.
type piece struct {
	place
	// why is for a Holdup.
	why string
	// Every change to the keys at or before resolved has been given. newest is about the latest that has.
	resolved, newest region.Timestamp
	// stream is nil until retryAt.
	stream  Stream
	retryAt time.Time
	search  search
	// readAt is when the stream last gave anything, and resolvedAt when resolved last rose.
	openedAt, readAt, resolvedAt time.Time
	// leastLag is below 0 if timestamps have been ahead of the clock.
	leastLag time.Duration
	// fled says that it has left a slow server, and been late ever since. advanced says that resolved has risen.
	fled, advanced bool
	race           *race
}

// New opens a feed's streams.
func New(config Config, now time.Time) *Feed {
	f := &Feed{config: config, told: config.After, inContents: config.Contents}
	f.contentsFrom = slices.MaxFunc([][]byte{config.Keys.Start, config.ContentsFrom}, bytes.Compare)
	f.config.PreviousOf = config.PreviousOf.Within(config.Keys)
	f.pieces = []*piece{{place: place{keys: config.Keys}, why: whyFirst, resolved: config.After}}
	f.homing.due = now.Add(f.homingPause())
	f.reopen(f.pieces[0], now)
	return f
}

// Close ends all its streams and probes.
func (f *Feed) Close() {
	f.homing.probes.close()
	f.endRetreats(func(retreat) bool { return true })
	for _, p := range f.pieces {
		f.hangUp(p)
	}
}

// Resolved returns the timestamp to resume from.
func (f *Feed) Resolved() region.Timestamp { return slices.MinFunc(f.pieces, byResolved).resolved }

// InContents reports whether those have yet to end.
func (f *Feed) InContents() bool { return f.inContents }

// Trouble returns why a stream last failed, or nil.
func (f *Feed) Trouble() error { return f.trouble }

func byResolved(a, b *piece) int { return cmp.Compare(a.resolved, b.resolved) }

// Due returns when to call Read or Accepted again, if no stream or probe has news before.
func (f *Feed) Due() time.Time {
	if f.Resolved() > f.told && !f.inContents && f.inParts == nil {
		return earlier(f.reviewAt, f.toldAt.Add(f.config.ResolvedEvery))
	}
	return f.reviewAt
}

// Accepted reports whether every key has a server that has accepted it. It reads nothing. An error is final.
func (f *Feed) Accepted(now time.Time) (bool, error) {
	f.review(now)
	all := true
	for _, p := range f.pieces {
		all = f.check(p, now) && all
	}
	return all, f.err
}

// Read returns the next message, if there is one. It is valid until the next call, and may be empty. An error other than ErrTorn is final.
func (f *Feed) Read(now time.Time) (m feedwire.Message, some bool, err error) {
	f.review(now)
	if f.settleLeftInParts(now); f.torn && f.err == nil {
		f.torn = false
		return m, false, ErrTorn
	}
	for _, p := range f.readable() {
		if p.stream == nil || f.err != nil {
			continue
		}
		if m, some = p.stream.Read(); some {
			return f.pass(p, m, now), true, nil
		}
		f.check(p, now)
	}
	if f.err != nil {
		return m, false, f.err
	}
	m.Resolved = f.resolve(now)
	return m, m.Resolved != 0, nil
}

// readable returns the pieces that may be read next. The one furthest behind comes first, so that a subscriber which
// is catching up has few changes to hold until they are resolved.
func (f *Feed) readable() []*piece {
	switch {
	case f.leftInParts():
		return nil
	case f.inParts != nil:
		f.byResolved = append(f.byResolved[:0], f.inParts)
	case f.inContents:
		f.byResolved = f.byResolved[:0]
		if i := slices.IndexFunc(f.pieces, f.owesContents); i >= 0 {
			f.byResolved = append(f.byResolved, f.pieces[i])
		}
	default:
		f.byResolved = append(f.byResolved[:0], f.pieces...)
		slices.SortFunc(f.byResolved, func(a, b *piece) int {
			return cmp.Or(cmp.Compare(a.reached(), b.reached()), a.readAt.Compare(b.readAt))
		})
	}
	return f.byResolved
}

// reached is how far it has been read. Its resolved timestamp alone would keep a piece with a stuck key behind all others for good.
func (p *piece) reached() region.Timestamp { return max(p.resolved, p.newest) }

func (f *Feed) owesContents(p *piece) bool { return f.inContents && p.keys.EndsAfter(f.contentsFrom) }

// pass turns a piece's message into the feed's.
func (f *Feed) pass(p *piece, m feedwire.Message, now time.Time) feedwire.Message {
	if len(m.Changes) == 0 && m.Resolved == 0 {
		return m
	}
	lastPart := f.inParts != nil
	if f.weight.bytes += len(m.Changes); !lastPart {
		p.newest = max(p.newest, feedwire.TimestampOf(m.Changes))
	}
	if p.readAt, f.inParts = now, nil; m.Part {
		f.inParts = p
	}
	if m.Resolved > p.resolved {
		p.resolved, p.resolvedAt, p.advanced = m.Resolved, now, true
		p.leastLag = min(p.leastLag, now.Sub(m.Resolved.Time()))
	}
	f.reached = p.reached()
	if f.inContents {
		f.endRetreats(func(r retreat) bool { return r.keys().Overlaps(p.keys) }) // None of those may come twice.
		f.passContents(m)
		if m.Resolved != 0 && p == f.pieces[len(f.pieces)-1] {
			m.Resolved = f.endContents(now)
			return m
		} else if m.Resolved != 0 {
			f.contentsFrom = p.keys.End
		}
	}
	// The parts of a change make a message of their own.
	if m.Resolved = 0; !lastPart {
		m.Resolved = f.resolve(now)
	}
	return m
}

// passContents moves contentsFrom past each change that is now whole.
func (f *Feed) passContents(m feedwire.Message) {
	last, some := feedwire.LastKey(f.begun)
	switch {
	case some:
	case m.Part || f.begun != nil:
		f.begun = append(f.begun, m.Changes...)
		last, some = feedwire.LastKey(f.begun)
	default:
		last, some = feedwire.LastKey(m.Changes)
	}
	switch {
	case !some || m.Part:
	case f.config.PreviousOf == nil:
		f.contentsFrom, f.begun = keymap.Point(last).End, nil
	default:
		// The key may have more answers to come.
		if f.begun != nil {
			m.Changes = f.begun
		}
		f.config.PreviousOf, f.contentsFrom, f.begun = f.config.PreviousOf.Answered(m.Changes), bytes.Clone(last), nil
	}
}

func (f *Feed) endContents(now time.Time) region.Timestamp {
	f.inContents, f.toldAt = false, now
	return f.told
}

// resolve returns the resolved timestamp to give now, or 0.
func (f *Feed) resolve(now time.Time) region.Timestamp {
	if f.inContents && !f.config.Keys.EndsAfter(f.contentsFrom) {
		return f.endContents(now)
	}
	least := f.Resolved()
	if least <= f.told || f.inContents || f.inParts != nil || f.torn || now.Sub(f.toldAt) < f.config.ResolvedEvery {
		return 0
	}
	f.told, f.toldAt = least, now
	return least
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
