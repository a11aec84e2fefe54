package storefeed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/holdtree"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

var errFull = errors.New("the answer is full")

// scan is one catch-up scan: a bounded piece of the past. It holds the store's lock only to begin and
// to end, so live events go on beside it.
type scan struct {
	store   *Store
	request *storewire.Scan
	// planned is the parts to read, and released marks those that have lost a key since. What is read of one after
	// that may have been half deleted. The store's lock guards sieve.
	planned  []storewire.Part
	released []atomic.Bool
	sieve    sieve
	// keyBytes and holds count what has been planned.
	keyBytes, holds int
	turn            turn

	// mu guards the rest. It is not held while Storage works.
	mu     sync.Mutex
	answer storewire.Answer
	// count is how many changes the parts have.
	*scanBuffers
	count int
	// reading is the number, from 1, of the part that Storage is reading, and noticed that of the one
	// that it was reading at the last call of skipSlowPart.
	reading, noticed int
	ended            bool
}

// scanBuffers have the changes of all the parts, and the answer's frame.
type scanBuffers struct{ changes, frame []byte }

var spareBuffers = sync.Pool{New: func() any { return new(scanBuffers) }}

// send writes the answer of a scan that has ended.
func (c *scan) send(to io.Writer, answer *storewire.Answer) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.frame = wire.EndFrame(storewire.AppendAnswer(wire.BeginFrame(c.frame, 0, storewire.OpAnswer), answer), 0)
	_, err := to.Write(c.frame)
	spareBuffers.Put(&scanBuffers{spoil.Slice(c.changes), spoil.Slice(c.frame)})
	c.scanBuffers = nil
	return err
}

// run reads the piece. It ends between two ranges once it is overdue. It returns nil if skipSlowPart
// has given the answer.
func (c *scan) run(ctx context.Context, overdue func() bool) (*storewire.Answer, error) {
	var err error
	if c.turn.give, err = c.turns().Enter(ctx, c.request.From()); err != nil {
		return nil, err
	}
	defer c.turn.give()
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.begin(); err != nil {
		return nil, err
	}
	c.answer.Parts, c.scanBuffers = make([]storewire.Part, 0, len(c.planned)+1), spareBuffers.Get().(*scanBuffers)
	for i, part := range c.planned {
		if i > 0 && (overdue() || ctx.Err() != nil) {
			c.stopAt(part.Asked, part.Keys.Start)
			break
		}
		c.reading = i + 1
		whole := c.read(ctx, part)
		if c.ended {
			return nil, nil
		}
		if !whole {
			break
		}
	}
	if err := cmp.Or(c.end(), ctx.Err()); err != nil {
		return nil, err
	}
	return &c.answer, nil
}

func (c *scan) turns() *turns {
	if c.attaches() {
		return c.store.attachTurns
	}
	return c.store.readTurns
}

func (c *scan) attaches() bool {
	return len(c.request.Ranges) > 0 && c.request.Ranges[0].Purpose <= storewire.Attach
}

// skipSlowPart ends a scan to attach keys, if one part has been read since the last call, and returns its answer.
// That part is left for a scan of its own, unless this is one, so that the others need not wait.
func (c *scan) skipSlowPart() (*storewire.Answer, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended || c.reading == 0 || c.reading != c.noticed || !c.attaches() || c.asksForOnePart() {
		c.noticed = c.reading
		return nil, nil
	}
	slow := c.planned[c.reading-1]
	if n := len(c.answer.Parts); n > 0 && c.answer.Parts[n-1].Keys.Overlaps(slow.Keys) {
		slow.Keys.Start = c.answer.Parts[n-1].Keys.End
	}
	c.answer.Parts = append(c.answer.Parts, storewire.Part{Asked: slow.Asked, Keys: slow.Keys, Outcome: storewire.Slow})
	if c.reading < len(c.planned) {
		c.stopAt(c.planned[c.reading].Asked, c.planned[c.reading].Keys.Start)
	}
	return &c.answer, c.end()
}

func (c *scan) asksForOnePart() bool {
	return !c.sums() && (c.request.MaxParts == 1 || len(c.request.Ranges) == 1 && c.planned[0].Keys.Equal(c.request.Ranges[0].Keys))
}

func (c *scan) stopAt(asked int, key []byte) { c.answer.Covered, c.answer.Next = asked, key }

// begin notes, at one position of the stream, what the store owns of the keys and what holds them.
func (c *scan) begin() error {
	s := c.store
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return errClosed
	}
	c.answer = storewire.Answer{Cursor: s.stream.head, Tick: s.tick, Covered: len(c.request.Ranges)}
	c.answer.WholeRanks = c.attaches() && c.request.Through == storewire.WithWholeRanks
	c.answer.Promising = c.answer.WholeRanks || c.attaches() && c.request.Through == storewire.WithPromises
	c.answer.Ranked = c.answer.Promising || c.attaches() && c.request.Through == storewire.WithRanks
	c.answer.Abilities = storewire.CanPromise | storewire.CanSum | storewire.CanRankWhole | s.unmapped.abilities()
	c.plan()
	s.unmapped.passOn(c.request, c.planned, s.stream.ticks)
	c.released = make([]atomic.Bool, len(c.planned))
	s.scans = append(s.scans, c)
	// The answer cannot be used before the stream has come this far.
	s.stream.hurry()
	return nil
}

func (c *scan) plan() {
	s := c.store
	for i, asked := range c.request.Ranges {
		for keys, t := range s.ownedIn(asked.Keys, c.answer.Ranked, c.answer.Promising) {
			for left := true; left; {
				if len(c.planned) == c.mostParts() || c.crowded() {
					c.stopAt(i, keys.Start)
					return
				}
				c.planned = append(c.planned, storewire.Part{Asked: i, Keys: keys, Rank: t.rank, Proof: t.proof})
				part := &c.planned[len(c.planned)-1]
				if !c.sums() {
					c.keyBytes += len(keys.Start) + len(keys.End)
				}
				if asked.Purpose == storewire.Attach {
					c.addHolds(part)
				} else if asked.Purpose >= storewire.History && s.resolved(keys) < c.request.Through {
					s.narrowToHold(part, c.request.Through)
				}
				keys.Start, left = part.Keys.End, !bytes.Equal(part.Keys.End, keys.End)
			}
		}
	}
}

func (c *scan) mostParts() int {
	if c.sums() {
		return summedParts
	}
	return cmp.Or(c.request.MaxParts, storewire.MaxRanges)
}

// crowded reports whether the answer has no room for another key.
func (c *scan) crowded() bool {
	return c.holds >= storewire.MaxHolds || c.keyBytes > storewire.MaxKeyBytes
}

// addHolds gives a part its holds, and ends it early if they are too many, or after a key that has more than fewHolds.
func (c *scan) addHolds(part *storewire.Part) {
	// The key in hand has the holds from first on.
	first := 0
	for hold := range c.store.held.In(part.Keys) {
		if n := len(part.Holds); n > 0 && part.Holds[n-1].Key != hold.Key {
			if first = n; c.crowded() {
				part.Keys.End = []byte(hold.Key)
				return
			}
		}
		if len(part.Holds)-first == fewHolds {
			earliest, _ := c.store.earliestHold(hold.Key)
			c.store.queued.Set(holdtree.Hold{Key: hold.Key})
			part.Holds, part.Keys.End = append(part.Holds[:first], earliest), keymap.Point([]byte(hold.Key)).End
			return
		}
		part.Holds, c.holds, c.keyBytes = append(part.Holds, hold), c.holds+1, c.keyBytes+len(hold.Key)
	}
}

// narrowToHold is for a part that is not resolved through a timestamp. If an open write is why, the part
// becomes the keys before that, or else its key alone, so that a reader need not wait for the others.
func (s *Store) narrowToHold(part *storewire.Part, through region.Timestamp) {
	if part.Outcome = storewire.Unresolved; s.tick < through {
		return
	}
	for hold := range s.held.Before(part.Keys, through) {
		if part.Keys.End = []byte(hold.Key); hold.Key == string(part.Keys.Start) {
			part.Keys = keymap.Point(part.Keys.Start)
		} else {
			part.Outcome = storewire.Complete
		}
		return
	}
}

// read adds a part to the answer, or else ends the answer with as much of it as it can give.
func (c *scan) read(ctx context.Context, part storewire.Part) (whole bool) {
	asked := c.request.Ranges[part.Asked]
	if asked.Purpose == storewire.List || part.Outcome != storewire.Complete {
		c.answer.Parts = append(c.answer.Parts, part)
		return true
	}
	// key is the last one yielded, and keyFrom where its changes begin.
	var key []byte
	var judged verdict
	released := &c.released[c.reading-1]
	from, keyFrom, count := len(c.changes), len(c.changes), c.count
	err := c.call(ctx, asked, part.Keys, func(change region.Change) error {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.answer.Full || c.ended || judged == putOff || released.Load() {
			return errFull
		}
		if !bytes.Equal(key, change.Key) {
			key, keyFrom = append(key[:0], change.Key...), len(c.changes)
		}
		if asked.Purpose == storewire.Attach {
			judged = c.sieve.judge(c.store, &change)
		}
		if judged != give {
			return ctx.Err()
		}
		if c.count > 0 && (len(c.changes)+len(change.Key)+len(change.Value) > c.request.MaxBytes || c.count == storewire.MaxChanges) {
			c.answer.Full = true
			return errFull
		}
		c.changes, c.count = feedwire.AppendChange(c.changes, &change), c.count+1
		return ctx.Err()
	})
	switch end := expiryBorder(part.Keys, err); {
	case c.ended:
		return false
	case released.Load():
		c.changes = c.changes[:keyFrom]
		return c.abandon(part, key, c.changes[from:], err)
	case c.answer.Full:
		c.cut(part, key, c.changes[from:keyFrom], c.changes[keyFrom:])
		return false
	case judged == putOff && !errors.Is(err, ErrExpired):
		c.changes = c.changes[:keyFrom]
		return c.readAround(ctx, part, key, c.changes[from:])
	case end != nil:
		c.changes, c.count = c.changes[:from], count
		if c.read(ctx, before(part, end)) {
			c.stopAt(part.Asked, end)
		}
		return false
	case errors.Is(err, ErrExpired):
		part.Outcome, c.answer.Failure = storewire.Expired, fmt.Sprintf("%.500v", err)
	case err != nil:
		part.Outcome, c.answer.Failure = storewire.Failed, fmt.Sprintf("%.500v", err)
	default:
		part.Changes = c.changes[from:]
	}
	c.answer.Parts = append(c.answer.Parts, part)
	return true
}

// expiryBorder returns the first key inside keys at which those that err calls expired start or end, or nil.
func expiryBorder(keys region.Range, err error) []byte {
	if expired, some := errors.AsType[ExpiredError](err); some {
		for _, border := range [][]byte{expired.Keys.Start, expired.Keys.End} {
			if bytes.Compare(keys.Start, border) < 0 && keys.EndsAfter(border) {
				return border
			}
		}
	}
	return nil
}

// before returns what a part has before key.
func before(part storewire.Part, key []byte) storewire.Part {
	part.Keys.End = key
	part.Holds = part.Holds[:sort.Search(len(part.Holds), func(i int) bool { return part.Holds[i].Key >= string(key) })]
	return part
}

func (c *scan) call(ctx context.Context, asked storewire.Asked, keys region.Range, yield func(region.Change) error) error {
	c.mu.Unlock()
	defer c.mu.Lock()
	if err := c.turns().beginCall(ctx, &c.turn, keys); err != nil {
		return err
	}
	defer c.turns().endCall(&c.turn)
	switch asked.Purpose {
	case storewire.Contents:
		return c.store.storage.Contents(keys, c.request.Through, yield)
	case storewire.History:
		return c.store.storage.History(keys, asked.After, c.request.Through, yield)
	default:
		return c.store.storage.History(keys, asked.After, math.MaxUint64, yield)
	}
}

// readAround answers a part as far as key, given its changes before that, and leaves key for a later scan. It goes on
// to the rest if there is room.
func (c *scan) readAround(ctx context.Context, part storewire.Part, key, earlier []byte) (whole bool) {
	point, rest := keymap.Point(key), part
	rest.Keys.Start = point.End
	rest.Holds = part.Holds[len(before(part, point.End).Holds):]
	if bytes.Compare(part.Keys.Start, key) < 0 {
		part.Changes = earlier
		c.answer.Parts = append(c.answer.Parts, before(part, point.Start))
	}
	c.answer.Parts = append(c.answer.Parts, storewire.Part{Asked: part.Asked, Keys: point, Outcome: storewire.Unresolved, Rank: part.Rank})
	switch c.keyBytes += 4 * len(key); {
	case !rest.Keys.EndsAfter(point.End):
		return true
	case c.keyBytes > storewire.MaxKeyBytes || len(c.answer.Parts) >= c.mostParts():
		c.stopAt(part.Asked, point.End)
		return false
	default:
		return c.read(ctx, rest)
	}
}

// cut ends the answer at key, given the part's changes before that key and those read of it.
func (c *scan) cut(part storewire.Part, key, earlier, partial []byte) {
	c.stopAt(part.Asked, key)
	if bytes.Compare(part.Keys.Start, key) < 0 {
		part.Changes = earlier
		c.answer.Parts = append(c.answer.Parts, before(part, key))
	}
	if len(partial) > 0 {
		c.answer.Parts = append(c.answer.Parts, storewire.Part{Asked: part.Asked, Keys: keymap.Point(key), Outcome: storewire.Partial, Rank: part.Rank, Proof: part.Proof, Changes: partial})
	}
}

// abandon answers a part that was released as it was read. Storage had then come to key, so the changes before that are whole.
func (c *scan) abandon(part storewire.Part, key, earlier []byte, err error) (whole bool) {
	if sound := err == nil || errors.Is(err, errFull); sound && bytes.Compare(part.Keys.Start, key) < 0 {
		c.cut(part, key, earlier, nil)
		return false
	}
	part.Outcome, part.Holds, c.answer.Full = storewire.Released, nil, false
	c.answer.Parts = append(c.answer.Parts, part)
	return true
}

// release notes that keys have left the store. The caller holds the store's lock.
func (c *scan) release(keys region.Range) {
	first := sort.Search(len(c.planned), func(i int) bool { return c.planned[i].Keys.EndsAfter(keys.Start) })
	for i := first; i < len(c.planned) && keys.EndsAfter(c.planned[i].Keys.Start); i++ {
		c.released[i].Store(true)
	}
}

// end fails if the store has been closed. It then hears of no release, so nothing that was read can be trusted.
func (c *scan) end() error {
	c.ended = true
	c.store.mu.Lock()
	c.store.scans = slices.DeleteFunc(c.store.scans, func(other *scan) bool { return other == c })
	closed := c.store.closed
	c.store.mu.Unlock()
	if closed {
		return errClosed
	}
	if c.sums() {
		c.sumUp()
	}
	return nil
}
