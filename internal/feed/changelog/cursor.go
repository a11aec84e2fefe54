package changelog

import (
	"math"
	"sort"
	"sync/atomic"
	"time"

	"quarry.example/quarry/region"
)

const (
	// entriesPerRead bounds the work of a Read that finds little in its range.
	entriesPerRead = 64
	// diskWait is how long one Read waits for the disk. Its goroutine serves live subscribers too.
	diskWait = 2 * time.Millisecond
)

// Cursor is one reader's place in a log. One goroutine uses it at a time.
type Cursor struct {
	// Wake, if set, is called on another goroutine when the disk has given what a Read did not wait for, or is free again.
	Wake func()
	// queued says that it will be woken.
	queued atomic.Bool

	log  *Log
	keys region.Range
	// next is the number of the block to read next, and within where to go on in that.
	next atomic.Uint64
	within
	// started is the base of the keys that are not supplied, as of the log's count rebased.
	started region.Timestamp
	rebased uint64
	// supplied, unless it is nil, is what the reader has got elsewhere. The cursor reads nothing later meanwhile.
	supplied *Window

	// The last Read or Skip passed lastRead entries, and saw the log's tail at end. reached is the newest
	// timestamp up to the cursor's next entry, or Never if there was none.
	lastRead int
	end      uint64
	reached  region.Timestamp
	survey   survey
	// deadline ends the present Read's wait for the disk. It is zero until that begins.
	deadline time.Time
}

// within is a place in an entry.
type within struct {
	// index is of the change that comes next in the block, and atLarge says that a Pin has refused that.
	index   int
	atLarge bool
	// Once the block has left memory those stay, and say which changes of its segment are left. The cursor
	// is then at one of a piece's.
	piece, inPiece int
}

// Open returns a cursor for the changes to keys that are later than after.
func (l *Log) Open(keys region.Range, after region.Timestamp) *Cursor {
	c := &Cursor{log: l, keys: keys}
	c.place(after, nil)
	l.cursors.Store(c, nil)
	return c
}

// place puts the cursor at the first entry with anything later than after.
func (c *Cursor) place(after region.Timestamp, supplied *Window) {
	l := c.log
	l.mu.RLock()
	defer l.mu.RUnlock()
	var next uint64
	for _, entries := range [][]entry{l.segments, l.blocks} {
		if i := sort.Search(len(entries), func(i int) bool { return entries[i].ceiling > after }); i > 0 {
			next = max(next, entries[i-1].end)
		}
	}
	c.next.Store(next)
	c.within, c.survey, c.supplied = within{}, survey{}, supplied
	c.rebase()
}

// Supply says that the reader has got the changes in w elsewhere, as Progress.Lacking asked of it. w.After is
// the reader's after. The cursor reads the other keys as far as w.Through before it asks for more.
func (c *Cursor) Supply(w Window) { c.place(w.After, &w) }

// Close lets the log forget what only this cursor needed.
func (c *Cursor) Close() { c.log.cursors.Delete(c) }

// Progress is where a Read left its cursor.
type Progress struct {
	// Through says that the cursor has read every change at or before it that was appended before
	// the Read began.
	Through region.Timestamp
	// More says that further changes are in the log. Blocked says that none could be read yet, because
	// the disk was taken or slow, or a Pin refused.
	More, Blocked bool
	// Since is when the first of those further changes could be read.
	Since time.Time
	// Base, unless it is 0, says that nothing was read because the log lacks changes up to this, all of them
	// to keys in Lacking. The caller gets some or all of those elsewhere. It then reads again, from a later
	// timestamp or after a Supply.
	Base    region.Timestamp
	Lacking region.Range
}

// Read fills out, which must be empty, with the cursor's next changes that are later than after.
// That must not fall from one call to the next. Read never waits for another reader.
func (c *Cursor) Read(out *Batch, after region.Timestamp) Progress {
	if c.supplied != nil && c.supplied.Through <= after {
		c.place(after, nil)
	}
	if c.supplied == nil {
		return c.read(out, Window{c.keys, after, Never})
	}
	progress := c.read(out, Window{c.keys, after, c.supplied.Through})
	progress.More = progress.More || progress.Through >= c.supplied.Through
	progress.Through = min(progress.Through, c.supplied.Through)
	return progress
}

func (c *Cursor) read(out *Batch, w Window) Progress {
	var room [entriesPerRead + 1]upcoming
	ahead, openOldest := c.peek(room[:0])
	if c.started > w.After {
		return c.lacking(w.After)
	}
	read := 0
	for c.deadline = (time.Time{}); read < min(len(ahead), entriesPerRead); read++ {
		e := &ahead[read]
		done := e.ceiling <= w.After
		switch {
		case done:
		case e.block != nil:
			c.index, done = e.block.read(out, w, anyOrigin, c.index)
			c.atLarge = !done && out.Size() == 0
		case e.segment != nil:
			done = c.readSegment(out, e.segment, w)
		case read == 0:
			return Progress{Base: e.ceiling, Lacking: c.keys}
		}
		if !done {
			break
		}
		c.next.Store(e.end)
		c.within = within{}
	}
	if c.lastRead, c.reached = read, Never; read == len(ahead) {
		return Progress{Through: before(openOldest)}
	}
	next := &ahead[read]
	c.reached = next.ceiling
	return Progress{Through: before(min(openOldest, next.lowest)), More: true, Blocked: read == 0 && out.Size() == 0, Since: next.sealed}
}

// readSegment reads what the cursor had not when the segment's blocks left memory.
func (c *Cursor) readSegment(out *Batch, s *segment, w Window) (done bool) {
	first, end := s.share(c.keys)
	for {
		left := origins{originOf(c.next.Load()-s.first, c.index), math.MaxUint32}
		// The reader may be in the middle of a large change, so that one comes first.
		if c.atLarge {
			left.last = left.first
		}
		for c.piece = max(c.piece, first); c.piece < end; c.piece, c.inPiece = c.piece+1, 0 {
			block := c.load(s, c.piece, end)
			if block == nil {
				return false
			}
			if c.inPiece, done = block.read(out, w, left, c.inPiece); !done {
				return false
			}
		}
		if !c.atLarge {
			return true
		}
		c.within = within{index: c.index + 1}
	}
}

func (c *Cursor) load(s *segment, piece, end int) *Block {
	if c.deadline.IsZero() {
		c.deadline = time.Now().Add(diskWait)
	}
	return c.log.disk.load(pieceName{s, piece}, end, c)
}

func (c *Cursor) wake() {
	if c.queued.Store(false); c.Wake != nil {
		c.Wake()
	}
}

func before(ts region.Timestamp) region.Timestamp { return max(ts, 1) - 1 }

// upcoming is what a reader needs of an entry.
type upcoming struct {
	block           *Block
	segment         *segment
	end             uint64
	ceiling, lowest region.Timestamp
	sealed          time.Time
}

// peek brings the cursor's base up to date. It fills room with the entries that come next, and returns the oldest
// timestamp that is in no entry yet.
func (c *Cursor) peek(room []upcoming) (ahead []upcoming, openOldest region.Timestamp) {
	l := c.log
	l.mu.RLock()
	defer l.mu.RUnlock()
	if c.rebased != l.rebased {
		c.rebase()
	}
	for e := range l.entriesFrom(c.next.Load()) {
		if room = append(room, upcoming{e.block, e.segment, e.end, e.ceiling, e.lowest, e.sealed}); len(room) == cap(room) {
			break
		}
	}
	openOldest, c.end = l.tail()
	return room, openOldest
}
