package changelog

import (
	"errors"
	"sort"
	"sync/atomic"
	"time"

	"quarry.example/quarry/region"
)

// blocksPerRead bounds the work of a Read that finds little in its range.
const blocksPerRead = 64

// Cursor is one reader's place in a log. One goroutine uses it at a time.
type Cursor struct {
	log  *Log
	keys region.Range
	// next is the number of the block to read next, and index is where to go on within it.
	next  atomic.Uint64
	index int
	// dropped is the log's when the cursor was placed. started is the base of its keys, as of the
	// log's count rebased.
	dropped, started region.Timestamp
	required         region.Timestamp
	rebased          uint64

	// The last Read or Skip passed lastRead blocks, and saw the log's tail at end. reached is the newest
	// timestamp up to the cursor's next block, or Never if there was none.
	lastRead int
	end      uint64
	reached  region.Timestamp
	survey   survey
}

// Open returns a cursor for the changes to keys that are later than after.
func (l *Log) Open(keys region.Range, after region.Timestamp) *Cursor {
	c := &Cursor{log: l, keys: keys}
	l.mu.RLock()
	defer l.mu.RUnlock()
	c.started, c.rebased = l.startedAfter(keys), l.rebased
	c.place(after)
	l.cursors.open.Store(c, nil)
	l.cursors.count.Add(1)
	return c
}

// place puts the cursor at the first block with anything later than after. The caller holds the
// log's mu.
func (c *Cursor) place(after region.Timestamp) {
	l := c.log
	next := l.first + uint64(sort.Search(len(l.entries), func(i int) bool { return l.entries[i].ceiling > after }))
	c.next.Store(next)
	c.index, c.dropped, c.survey = 0, l.dropped, survey{}
	l.cursors.placed(next)
}

// Require has the cursor read the changes that are gated by base or earlier, and nothing before it has come as far as base.
// If that is news, the cursor goes back to after: it may have passed such changes, and they are not appended again.
func (c *Cursor) Require(base, after region.Timestamp) {
	if base <= c.required {
		return
	}
	c.log.mu.RLock()
	defer c.log.mu.RUnlock()
	c.required = base
	c.place(after)
}

// Close lets the log forget what only this cursor needed.
func (c *Cursor) Close() {
	c.log.cursors.open.Delete(c)
	c.log.cursors.count.Add(-1)
}

// Progress is where a Read left its cursor.
type Progress struct {
	// Through says that the cursor has read every change at or before it that was appended before
	// the Read began.
	Through region.Timestamp
	// More says that further changes are in the log. Blocked says that none could be read yet, because
	// the disk was taken or a Pin refused.
	More, Blocked bool
	// Since is when the first of those further changes could be read.
	Since time.Time
	// Base, unless it is 0, says that nothing was read because the log has only the changes later
	// than this. The caller must get the others elsewhere, and then read again.
	Base region.Timestamp
}

// Read fills out, which must be empty, with the cursor's next changes that are later than after.
// That must not fall from one call to the next. Read never waits for another reader.
func (c *Cursor) Read(out *Batch, after region.Timestamp) Progress {
	var room [blocksPerRead + 1]upcoming
	ahead, openOldest := c.peek(room[:], after)
	if base := max(c.dropped, c.started, c.required); base > after {
		return Progress{Base: base}
	}
	read := 0
	for ; read < min(len(ahead), blocksPerRead); read++ {
		block, err := ahead[read].load(c.log.disk)
		if err != nil {
			if !errors.Is(err, errDiskTaken) {
				c.log.dropThrough(c.next.Load() + uint64(read))
			}
			break
		}
		var done bool
		if c.index, done = block.read(out, Window{c.keys, after, Never}, c.required, c.index); !done {
			break
		}
		c.index = 0
	}
	c.next.Add(uint64(read))
	if c.lastRead, c.reached = read, Never; read == len(ahead) {
		return Progress{Through: before(openOldest)}
	}
	next := &ahead[read]
	c.reached = next.ceiling
	return Progress{Through: before(min(openOldest, next.lowest)), More: true, Blocked: read == 0 && out.Size() == 0, Since: next.sealed}
}

func before(ts region.Timestamp) region.Timestamp { return max(ts, 1) - 1 }

// upcoming is what a reader needs of an entry.
type upcoming struct {
	block           *Block
	spill           *spill
	ceiling, lowest region.Timestamp
	sealed          time.Time
}

func (u upcoming) load(d *disk) (*Block, error) {
	if u.block != nil {
		return u.block, nil
	}
	return d.read(u.spill)
}

// peek brings the cursor's bases up to date. It returns the entries that come next, and the oldest
// timestamp that is in no entry yet.
func (c *Cursor) peek(room []upcoming, after region.Timestamp) ([]upcoming, region.Timestamp) {
	l := c.log
	l.mu.RLock()
	defer l.mu.RUnlock()
	if c.rebased != l.rebased {
		c.started, c.rebased = l.startedAfter(c.keys), l.rebased
	}
	if c.next.Load() < l.first {
		c.place(after)
	}
	entries := l.entries[c.next.Load()-l.first:]
	room = room[:min(len(room), len(entries))]
	for i := range room {
		room[i] = upcoming{entries[i].block, entries[i].spill, entries[i].ceiling, entries[i].lowest, entries[i].sealed}
	}
	openOldest, end := l.tail()
	c.end = end
	return room, openOldest
}
