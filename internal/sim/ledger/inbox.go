package ledger

import (
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/internal/transport/hops"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
)

// Answer is the service's word on the report with a tag.
type Answer struct {
	Tag      uint64
	Verdict  region.Verdict
	Position uint64
	Replica  uint64
	// Retried says that the report was sent more than once, and may have been saved before Position.
	Retried bool
}

// Inbox notes what stores send and hear, for a Ledger to work through later. It does no more than
// append, so that the bookkeeping adds nothing to the latencies. It is safe for concurrent use.
type Inbox struct {
	clock *measure.Clock
	keys  *keyspace.Map

	mu      sync.Mutex
	lastTag uint64
	notes   *Notes
}

// Notes is what an Inbox took down.
type Notes struct {
	sendings pages[sendingNote]
	// sent holds the reports of all sendings, in order.
	sent pages[sentNote]
	// keys and peers hold those of the sent reports, in order, except for initial regions'.
	keys      []byte
	peers     []uint64
	answers   pages[answerNote]
	abandoned []abandonNote
	skipped   pages[skipNote]
	paths     []hops.Path
	// until is a time before which everything is in these notes or in earlier ones.
	until time.Duration
}

// sendingNote is what the reports of one call of Sending share.
type sendingNote struct {
	firstTag uint64
	due, at  time.Duration
	count    int
	notice   bool
}

type sentNote struct {
	name                        truth.Name
	counter, bytes, keys        uint64
	store                       uint32
	slot                        int32
	startLen, endLen, peerCount uint16
}

// answerNote is count answers that differ only in their tags, which are consecutive.
type answerNote struct {
	Answer
	count uint64
	at    time.Duration
}

type skipNote struct {
	count int
	due   time.Duration
}

type abandonNote struct {
	store, lastTag uint64
}

// NewInbox returns an empty inbox.
func NewInbox(clock *measure.Clock, keys *keyspace.Map) *Inbox {
	return &Inbox{clock: clock, keys: keys, notes: new(Notes)}
}

// Sending notes reports that are about to be handed to their leader's client, and returns the
// first of their consecutive tags. A notice is a report of a split, merge or move.
func (in *Inbox) Sending(reports []region.Report, due time.Time, notice bool) (firstTag uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	n := in.notes
	n.sendings.add(sendingNote{firstTag: in.lastTag + 1, due: in.clock.Of(due), at: in.clock.Now(), count: len(reports), notice: notice})
	for i := range reports {
		r := &reports[i]
		in.lastTag++
		note := sentNote{name: truth.NameOf(&r.Region), store: uint32(r.Leader), counter: r.Counter, bytes: r.Bytes, keys: r.Keys, slot: truth.NoSlot}
		if slot, ok := in.keys.InitialSlot(&r.Region); ok {
			note.slot = int32(slot)
		} else {
			note.startLen, note.endLen, note.peerCount = uint16(len(r.Range.Start)), uint16(len(r.Range.End)), uint16(len(r.Peers))
			n.makeRoom(r, len(reports)-i)
			n.keys = append(append(n.keys, r.Range.Start...), r.Range.End...)
			n.peers = append(n.peers, r.Peers...)
		}
		n.sent.add(note)
	}
	return in.lastTag + 1 - uint64(len(reports))
}

// makeRoom is for so many reports like r. Growing a piece at a time would take milliseconds of a long split's wait.
func (n *Notes) makeRoom(r *region.Report, count int) {
	const mostAhead = 4 << 20
	if bytes := len(r.Range.Start) + len(r.Range.End); cap(n.keys)-len(n.keys) < bytes {
		n.keys = slices.Grow(n.keys, min(bytes*count*9/8, mostAhead))
	}
	n.peers = slices.Grow(n.peers, len(r.Peers)*count)
}

// Skipped notes heartbeats that fell due and will never be sent.
func (in *Inbox) Skipped(count int, due time.Time) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.notes.skipped.add(skipNote{count, in.clock.Of(due)})
}

// Answered notes count answers that have just arrived.
func (in *Inbox) Answered(count int, answer func(i int) Answer) {
	in.mu.Lock()
	defer in.mu.Unlock()
	now := in.clock.Now()
	var next Answer
	for i, all := 0, &in.notes.answers; i < count; i++ {
		if a := answer(i); i == 0 || a != next {
			all.add(answerNote{Answer: a, at: now})
			next = a
		}
		all.at(all.count-1).count++
		next.Tag++
	}
}

// Followed notes what happened to a heartbeat that is being answered.
func (in *Inbox) Followed(path hops.Path) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.notes.paths = append(in.notes.paths, path)
}

// Abandoned notes that a store has stopped, so that its open reports may get no answer.
func (in *Inbox) Abandoned(store uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.notes.abandoned = append(in.notes.abandoned, abandonNote{store, in.lastTag})
}

// Take returns the notes. It reuses the memory of earlier ones, if spare is not nil.
func (in *Inbox) Take(spare *Notes) *Notes {
	notes := in.Hold(spare)
	in.Release()
	return notes
}

// Hold is like Take, but blocks every other call until Release. The process can then be killed or
// frozen with nothing sent that its ledger does not know of.
func (in *Inbox) Hold(spare *Notes) *Notes {
	fresh := new(Notes)
	if spare != nil {
		*fresh = Notes{sendings: spare.sendings.emptied(), sent: spare.sent.emptied(), answers: spare.answers.emptied(), paths: spare.paths[:0]}
		// Buffers that grew for a burst are let go.
		if len(spare.keys) >= cap(spare.keys)/8 {
			fresh.keys, fresh.peers = spare.keys[:0], spare.peers[:0]
		}
	}
	in.mu.Lock()
	notes := in.notes
	in.notes, notes.until = fresh, in.clock.Now()
	return notes
}

// Release ends a Hold.
func (in *Inbox) Release() { in.mu.Unlock() }
