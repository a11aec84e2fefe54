package changelog

import (
	"slices"

	"quarry.example/quarry/region"
)

// A segment is due at maxSegmentBytes or segmentBlocks, or sooner if the limits would hold fewer than leastSegments.
// The longer it is, the less a narrow reader gets of other keys.
const maxSegmentBytes, segmentBlocks, leastSegments = 16 << 20, 1 << 12, 16

// Unsaved signals that Save should be called.
func (l *Log) Unsaved() <-chan struct{} { return l.due }

// Save writes the segments that are due, in place of the oldest if there is no other room.
// After an error, one segment's blocks last only as long as they stay in memory.
func (l *Log) Save() error {
	for {
		first, blocks, size := l.beginSegment()
		if blocks == nil {
			return nil
		}
		var written *segment
		free, err := l.disk.free()
		if used, fits := l.makeRoom(size, free); fits {
			written, err = l.disk.write(first, blocks, used)
		}
		if l.endSegment(first, written); err != nil {
			return err
		}
	}
}

func (l *Log) segmentBytes() int64 {
	return min(maxSegmentBytes, min(l.limits.MemoryBytes, l.limits.DiskBytes)/leastSegments)
}

// unsavedBlocks is for a caller that holds mu, as are the next two.
func (l *Log) unsavedBlocks() []entry {
	if len(l.segments) == 0 {
		return l.blocks
	}
	return l.blocks[l.segments[len(l.segments)-1].end-l.first:]
}

func (l *Log) segmentIsDue() bool {
	return l.unsaved > l.segmentBytes() || len(l.unsavedBlocks()) >= segmentBlocks
}

// addSegment adds the entry for the first of the unsaved blocks.
func (l *Log) addSegment(blocks []entry) *entry {
	added := blocks[0]
	for i := range blocks {
		added.absorb(&blocks[i])
		l.unsaved -= int64(blocks[i].block.Size())
	}
	added.block = nil
	l.segments = append(l.segments, added)
	return &l.segments[len(l.segments)-1]
}

// beginSegment returns the blocks to write next, if that is due, and no less than they will take.
func (l *Log) beginSegment() (first uint64, blocks []*Block, size int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.segmentIsDue() {
		return 0, nil, 0
	}
	unsaved := l.unsavedBlocks()
	for _, e := range unsaved[:min(len(unsaved), segmentBlocks)] {
		if size > 0 && size+int64(e.block.Size()) > l.segmentBytes() {
			break
		}
		blocks, size = append(blocks, e.block), size+int64(e.block.Size())
	}
	l.addSegment(unsaved[:len(blocks)]).writing = true
	return unsaved[0].end - 1, blocks, size
}

// makeRoom drops segments until size more fit. The log takes no more than it leaves free, so it gives way
// to whatever else fills the disk.
func (l *Log) makeRoom(size, free int64) (used int64, fits bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	limit := min(l.limits.DiskBytes, (l.diskUsed+free)/2)
	l.dropWhile(func(*entry) bool { return l.diskUsed+size > limit })
	return l.diskUsed, size <= limit
}

// endSegment takes in what was written, which may be nothing.
func (l *Log) endSegment(first uint64, written *segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := l.segmentAt(first)
	if l.segments[i].segment, l.segments[i].writing = written, false; written != nil {
		l.diskUsed, l.indexMemory = l.diskUsed+written.diskBytes(), l.indexMemory+written.memoryBytes()
	}
	l.noteIfLost(i)
	l.dropWhile(func(*entry) bool { return l.indexMemory > l.limits.MemoryBytes/2 })
	l.evict()
}

// Forget gives back the disk that has only changes at or before a timestamp, unless a cursor has yet to read them.
func (l *Log) Forget(through region.Timestamp) {
	l.mu.RLock()
	oldest, needed := l.oldestSegment(), l.end()
	if oldest < 0 || l.segments[oldest].ceiling > through {
		l.mu.RUnlock()
		return
	}
	first := min(l.segments[oldest].segment.first, l.first)
	l.mu.RUnlock()
	for c := range l.cursors.Range {
		if next := c.(*Cursor).next.Load(); next >= first {
			needed = min(needed, next)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropWhile(func(e *entry) bool { return e.ceiling <= through && e.end <= needed })
}

// Close gives the disk back. No Save may be running.
func (l *Log) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropWhile(func(*entry) bool { return true })
	l.disk.close()
}

// distrust gives up a segment that cannot be read. Each failure takes twice as many of those that follow
// with it, since the stores give one long stretch of history for much less than many short ones.
func (l *Log) distrust(s *segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.segments[l.segmentAt(s.first)].segment != s {
		return
	}
	next := s.first
	for range 1 << min(l.failedReads, 20) {
		i := l.segmentAt(next)
		if i == len(l.segments) {
			break
		}
		next = l.segments[i].end
		l.drop(i)
	}
	l.failedReads++
}

// oldestSegment returns the index of the first that is on disk, or -1. The caller holds mu, as for all that follows.
func (l *Log) oldestSegment() int {
	return slices.IndexFunc(l.segments, func(e entry) bool { return e.segment != nil })
}

func (l *Log) dropWhile(unwanted func(oldest *entry) bool) {
	for i := l.oldestSegment(); i >= 0 && unwanted(&l.segments[i]); i = l.oldestSegment() {
		l.drop(i)
	}
}

func (l *Log) drop(i int) {
	if s := l.segments[i].segment; s != nil {
		l.diskUsed, l.indexMemory, l.segments[i].segment = l.diskUsed-s.diskBytes(), l.indexMemory-s.memoryBytes(), nil
		s.file.release()
		l.noteIfLost(i)
	}
}
