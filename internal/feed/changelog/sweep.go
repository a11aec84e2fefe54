package changelog

import (
	"bytes"

	"quarry.example/quarry/region"
)

// sweptBlocks is the most blocks that one sweep covers. Cursors that are further behind must Read.
const sweptBlocks = 256

// Sweep moves cursors past the newest blocks if those hold nothing for them. It merges the cursors
// with the blocks in key order, so an idle cursor costs two comparisons of keys, and no lock.
type Sweep struct {
	// The blocks are those numbered from first up to end. tail is the log's.
	first, end, tail uint64
	blocks           []sweptBlock
	through          region.Timestamp
	rebased          uint64
	// key is the lowest in any block that is not before the last cursor's start, unless exhausted.
	key       []byte
	exhausted bool
}

type sweptBlock struct {
	*Block
	index int
}

// Begin takes the blocks sealed since the last Begin. End must follow before the caller waits for
// anything, since the sweep keeps them in memory.
func (s *Sweep) Begin(l *Log) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	end := l.end()
	s.first, s.end = max(s.end, l.first, end-min(end, sweptBlocks)), end
	for _, e := range l.blocks[s.first-l.first:] {
		s.blocks = append(s.blocks, sweptBlock{Block: e.block})
	}
	openOldest, tail := l.tail()
	s.through, s.tail, s.rebased = before(openOldest), tail, l.rebased
	s.seek(nil)
}

// End lets go of the blocks.
func (s *Sweep) End() {
	clear(s.blocks)
	s.blocks, s.key = s.blocks[:0], nil
}

// Skip does what c.Read would, if that is to read nothing and reach the end of the log. It returns
// the Progress's Through. Cursors must come in the order of their ranges' starts.
func (s *Sweep) Skip(c *Cursor, after region.Timestamp) (through region.Timestamp, skipped bool) {
	if next := c.next.Load(); next < s.first || next > s.end || c.rebased != s.rebased || c.started > after || c.supplied != nil {
		return 0, false
	}
	if !s.exhausted && bytes.Compare(s.key, c.keys.Start) < 0 {
		s.seek(c.keys.Start)
	}
	if !s.exhausted && c.keys.EndsAfter(s.key) {
		return 0, false
	}
	c.next.Store(s.end)
	c.lastRead, c.end, c.reached = 0, s.tail, Never
	return s.through, true
}

func (s *Sweep) seek(start []byte) {
	s.exhausted = true
	for i := range s.blocks {
		b := &s.blocks[i]
		if b.index = b.seek(b.index, start); b.index == b.len() {
			continue
		}
		if key := b.change(b.index).Key; s.exhausted || bytes.Compare(key, s.key) < 0 {
			s.key, s.exhausted = key, false
		}
	}
}
