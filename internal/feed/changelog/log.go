// Package changelog is the log that all subscribers of one feed server share. The newest changes are in memory,
// as blocks in order of arrival. Runs of blocks are merged by key into segments on disk, which outlast them.
//
// A subscriber is a Cursor, never a queue, so a slow one costs the others nothing. What passes the limits, or
// what the disk does not take or give back, is lost whoever needs it. A cursor that comes to it is told what
// it must get elsewhere: there is never a gap.
//
// The caller appends every change later than its key's base, with each key's first appearances in
// commit order. It calls Seal often, since changes cannot be read before that, and Save from one
// goroutine whenever Unsaved signals. The disk holds nothing that outlives the process.
package changelog

import (
	"fmt"
	"iter"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

const (
	// blockBytes is the size at which a block is sealed without waiting for Seal.
	blockBytes = 512 << 10
	// maxBlocks bounds the memory that describes the blocks.
	maxBlocks = 1 << 16
)

// Limits bounds a log.
type Limits struct {
	// MemoryBytes is the most kept in memory, the disk's index included. While the disk is slow it may be half as much again.
	MemoryBytes int64
	// DiskBytes is the most kept on disk, if that leaves as much free. Its files may take an eighth more.
	DiskBytes int64
}

// Log is safe for concurrent use.
type Log struct {
	limits  Limits
	disk    *disk
	due     wake.Signal
	cursors sync.Map

	// One builder is filled while the other is sorted. The locks are taken in this order, and before mu.
	appending, sealing sync.Mutex
	open, closed       builder
	// openOldest is the oldest timestamp in open. It falls under appending, and is reset under mu.
	openOldest atomic.Uint64

	mu           sync.RWMutex
	closedOldest region.Timestamp
	// blocks are those in memory, numbered from first. segments stand for all before those, and for some of them.
	blocks, segments []entry
	first            uint64
	// lost is the newest timestamp in any block that is neither in memory nor on disk.
	lost region.Timestamp
	// failedReads counts those of the disk's present trouble. The log ended at failedAt when that began.
	failedReads int
	failedAt    uint64
	// bases is where each key's capture began, and rebased counts its changes.
	bases   *keymap.Map[region.Timestamp]
	rebased uint64
	// unsaved is how much of blockMemory is in no segment.
	blockMemory, unsaved, indexMemory, diskUsed int64
}

// entry stands for some blocks in a row. It has one block or their segment, or neither if they are lost.
type entry struct {
	block   *Block
	segment *segment
	// writing says that the segment is yet to come.
	writing bool
	// end is the number of the block that follows.
	end uint64
	// ceiling is the newest timestamp in this entry and all before it. lowest is the oldest in this
	// entry and all after it. Neither falls from one entry to the next. oldest is this entry's alone.
	ceiling, lowest, oldest region.Timestamp
	sealed                  time.Time
}

// absorb makes e stand for the entry that follows it too.
func (e *entry) absorb(next *entry) {
	e.end, e.ceiling, e.oldest = next.end, next.ceiling, min(e.oldest, next.oldest)
}

// New returns an empty log of the changes later than base, with its files in dir. With a base
// of Never, no key is started.
func New(dir string, base region.Timestamp, limits Limits) *Log {
	l := &Log{limits: limits, due: wake.NewSignal(), bases: keymap.New(base, nil), closedOldest: Never}
	l.disk = newDisk(dir, l.distrust)
	l.openOldest.Store(uint64(Never))
	return l
}

// AppendEncoded copies in a run of changes as package feedwire encodes them. It returns how many it took.
// A malformed one is an error. Nothing says what has then been lost, so the log no longer answers for any key.
func (l *Log) AppendEncoded(run []byte) (count int, err error) {
	for {
		l.appending.Lock()
		rest, added, oldest := l.open.add(run)
		if run, count = rest, count+added; uint64(oldest) < l.openOldest.Load() {
			l.openOldest.Store(uint64(oldest))
		}
		if len(l.open.data) >= blockBytes {
			l.seal()
			continue
		}
		if l.appending.Unlock(); len(run) > 0 {
			l.Skip(region.Range{}, Never)
			err = fmt.Errorf("%d bytes of changes cannot be decoded", len(run))
		}
		return count, err
	}
}

// Seal lets cursors read what has been appended.
func (l *Log) Seal() {
	if l.appending.Lock(); len(l.open.data) == 0 {
		l.appending.Unlock()
		return
	}
	l.seal()
}

// seal unlocks appending, and then makes a block of what was open.
func (l *Log) seal() {
	l.sealing.Lock()
	defer l.sealing.Unlock()
	l.open, l.closed = l.closed, l.open
	l.mu.Lock()
	l.closedOldest = region.Timestamp(l.openOldest.Swap(uint64(Never)))
	l.mu.Unlock()
	l.appending.Unlock()

	block := l.closed.seal()
	l.mu.Lock()
	defer l.mu.Unlock()
	added := entry{block: block, end: l.end() + 1, ceiling: block.newest, lowest: block.oldest, oldest: block.oldest, sealed: time.Now()}
	for _, entries := range [][]entry{l.segments, l.blocks} {
		if n := len(entries); n > 0 {
			added.ceiling = max(added.ceiling, entries[n-1].ceiling)
		}
		for i := len(entries) - 1; i >= 0 && entries[i].lowest > block.oldest; i-- {
			entries[i].lowest = block.oldest
		}
	}
	l.blocks, l.closedOldest = append(l.blocks, added), Never
	l.blockMemory += int64(block.Size())
	if l.unsaved += int64(block.Size()); l.segmentIsDue() {
		l.due.Raise()
	}
	l.evict()
}

// end returns the number after the last block sealed. The caller holds mu, as for all that follows but Usage.
func (l *Log) end() uint64 { return l.first + uint64(len(l.blocks)) }

// tail returns the oldest timestamp that is in no entry yet, and the number after the last block that has anything
// appended so far, sealed or not.
func (l *Log) tail() (oldest region.Timestamp, end uint64) {
	oldest, end = Never, l.end()
	for _, unsealed := range [...]region.Timestamp{l.closedOldest, region.Timestamp(l.openOldest.Load())} {
		if unsealed != Never {
			oldest, end = min(oldest, unsealed), end+1
		}
	}
	return oldest, end
}

// segmentAt returns the index of the segment that stands for a block, or their count if none does.
func (l *Log) segmentAt(number uint64) int {
	return sort.Search(len(l.segments), func(i int) bool { return l.segments[i].end > number })
}

// entriesFrom yields what stands for a block, and for all after it. It prefers memory.
func (l *Log) entriesFrom(number uint64) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		if number < l.first {
			for i := l.segmentAt(number); number < l.first; i++ {
				if number = l.segments[i].end; !yield(&l.segments[i]) {
					return
				}
			}
		}
		for i := number - l.first; i < uint64(len(l.blocks)); i++ {
			if !yield(&l.blocks[i]) {
				return
			}
		}
	}
}

// evict brings the memory within its limit, a segment's blocks at a time. It never waits for the disk, since that
// would stall live subscribers: blocks that are not saved yet get some more room, and are then lost.
func (l *Log) evict() {
	for !l.fits(l.limits.MemoryBytes) {
		i := l.segmentAt(l.first)
		// The last eighth is for the blocks that a hanging write keeps.
		if unsaved := i == len(l.segments) || l.segments[i].writing; unsaved && (len(l.blocks) <= 1 || l.fits(l.limits.MemoryBytes/8*11)) {
			return
		}
		if i == len(l.segments) {
			l.addSegment(l.blocks[:1])
		}
		n := l.segments[i].end - l.first
		for _, e := range l.blocks[:n] {
			l.blockMemory -= int64(e.block.Size())
		}
		clear(l.blocks[:n])
		l.blocks, l.first = l.blocks[n:], l.first+n
		l.noteIfLost(i)
	}
}

func (l *Log) fits(memory int64) bool {
	return l.blockMemory+l.indexMemory <= memory && len(l.blocks) <= maxBlocks
}

func (l *Log) isLost(i int) bool {
	return i >= 0 && i < len(l.segments) && l.segments[i].segment == nil && !l.segments[i].writing && l.segments[i].end <= l.first
}

// noteIfLost joins a segment that is lost with its neighbours that are.
func (l *Log) noteIfLost(i int) {
	if !l.isLost(i) {
		return
	}
	l.lost = max(l.lost, l.segments[i].ceiling)
	for _, first := range [...]int{i, i - 1} {
		if l.isLost(first) && l.isLost(first+1) {
			l.segments[first].absorb(&l.segments[first+1])
			l.segments = slices.Delete(l.segments, first+1, first+2)
		}
	}
}

// Usage is what a log holds.
type Usage struct {
	// Base is the timestamp after which the log holds every change to the keys that have been started.
	Base                   region.Timestamp
	MemoryBytes, DiskBytes int64
}

// Usage returns what the log holds now.
func (l *Log) Usage() Usage {
	l.mu.RLock()
	defer l.mu.RUnlock()
	base := l.lost
	for _, piece := range l.bases.Pieces(region.Range{}) {
		if piece != Never {
			base = max(base, piece)
		}
	}
	return Usage{Base: base, MemoryBytes: l.blockMemory + l.indexMemory, DiskBytes: l.diskUsed}
}
