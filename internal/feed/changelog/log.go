// Package changelog is the log that all subscribers of one feed server share: blocks of encoded
// changes in order of arrival, in memory first and on disk behind that, within fixed limits.
//
// A subscriber is a Cursor, never a queue, so a slow one costs the others nothing. A block goes to
// disk only if a cursor has yet to read it. Past the limits the oldest blocks are dropped whoever
// needs them, and such a cursor is told what it must get elsewhere: there is never a gap.
//
// The caller appends every change later than its key's base, with each key's first appearances in
// commit order. It calls Seal often, since changes cannot be read before that, and Trim from one
// goroutine whenever Full signals. The disk holds nothing that outlives the process.
package changelog

import (
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/region"
)

const (
	// blockBytes is the size at which a block is sealed without waiting for Seal.
	blockBytes = 512 << 10
	// maxBlocks bounds the memory that describes the blocks, wherever they are.
	maxBlocks = 1 << 18
)

// Limits bounds a log.
type Limits struct {
	// MemoryBytes is the most kept in memory. While the disk is slow it may be half as much again.
	MemoryBytes int64
	// DiskBytes is the most kept on disk. Its files may take an eighth more.
	DiskBytes int64
}

// Log is safe for concurrent use.
type Log struct {
	limits  Limits
	disk    *disk
	full    chan struct{}
	cursors cursors

	appending sync.Mutex // guards open; taken before mu
	open      builder
	// openOldest is the oldest timestamp in open. It falls under appending, and is reset under mu.
	openOldest atomic.Uint64

	mu      sync.RWMutex
	entries []entry
	first   uint64 // the number of entries[0]
	onDisk  int    // how many entries, from the front, are on disk
	// dropped is the newest timestamp in any block dropped.
	dropped region.Timestamp
	// bases is where each key's capture began, and rebased counts its changes. stoppedBase is the
	// latest base of any keys stopped.
	bases       *keymap.Map[region.Timestamp]
	rebased     uint64
	stoppedBase region.Timestamp
	memory      int64
	diskUsed    int64
}

// entry is one block, in memory or on disk.
type entry struct {
	block *Block
	spill *spill
	// ceiling is the newest timestamp in this block and all before it. lowest is the oldest in this
	// block and all after it. Neither falls from one entry to the next. oldest is this block's alone.
	ceiling, lowest, oldest region.Timestamp
	sealed                  time.Time
}

// New returns an empty log of the changes later than base, which spills into dir. With a base
// of Never, every key is stopped.
func New(dir string, base region.Timestamp, limits Limits) *Log {
	l := &Log{limits: limits, disk: newDisk(dir, limits.DiskBytes/8), full: make(chan struct{}, 1), bases: keymap.New(base, nil)}
	l.openOldest.Store(uint64(Never))
	return l
}

// Close gives the disk back. No Trim may be running.
func (l *Log) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropFront(len(l.entries))
	l.disk.close()
}

// AppendEncoded copies in a run of changes as package feedwire encodes them. It stops at a
// malformed one, and returns how many it took.
//
// Only cursors that Require gate, or a later one, are given them. So a source that starts at gate can overtake
// one that began earlier, and the readers of that one still find each key's changes in order.
func (l *Log) AppendEncoded(run []byte, gate region.Timestamp) (count int) {
	l.appending.Lock()
	defer l.appending.Unlock()
	var c region.Change
	for n := feedwire.ReadChange(run, &c); n > 0; n = feedwire.ReadChange(run, &c) {
		l.open.add(run[:n], &c, gate)
		if uint64(c.Timestamp) < l.openOldest.Load() {
			l.openOldest.Store(uint64(c.Timestamp))
		}
		if len(l.open.data) >= blockBytes {
			l.seal()
		}
		run, count = run[n:], count+1
	}
	return count
}

// Seal lets cursors read what has been appended.
func (l *Log) Seal() {
	l.appending.Lock()
	defer l.appending.Unlock()
	if len(l.open.data) > 0 {
		l.seal()
	}
}

func (l *Log) seal() {
	block := l.open.seal()
	l.mu.Lock()
	defer l.mu.Unlock()
	added := entry{block: block, ceiling: block.newest, lowest: block.oldest, oldest: block.oldest, sealed: time.Now()}
	if n := len(l.entries); n > 0 {
		added.ceiling = max(added.ceiling, l.entries[n-1].ceiling)
	}
	for i := len(l.entries) - 1; i >= 0 && l.entries[i].lowest > block.oldest; i-- {
		l.entries[i].lowest = block.oldest
	}
	l.entries = append(l.entries, added)
	l.memory += int64(block.Size())
	l.openOldest.Store(uint64(Never))
	if l.memory > l.limits.MemoryBytes {
		select {
		case l.full <- struct{}{}:
		default:
		}
	}
	// Appending never waits for the disk: that would let a slow subscriber stall the others.
	for len(l.entries) > 1 && (l.memory > l.limits.MemoryBytes*3/2 || len(l.entries) > maxBlocks) {
		l.dropFront(1)
	}
}

// tail returns the oldest timestamp that is in no entry yet, and the number after the last block that has anything
// appended so far, sealed or not. The caller holds mu.
func (l *Log) tail() (openOldest region.Timestamp, end uint64) {
	if openOldest, end = region.Timestamp(l.openOldest.Load()), l.first+uint64(len(l.entries)); openOldest != Never {
		end++
	}
	return openOldest, end
}

func (l *Log) dropFront(n int) {
	for _, e := range l.entries[:n] {
		l.dropped = max(l.dropped, e.ceiling)
		if e.block != nil {
			l.memory -= int64(e.block.Size())
		} else {
			l.onDisk--
			l.diskUsed -= int64(e.spill.size)
			e.spill.file.release()
		}
	}
	clear(l.entries[:n])
	l.entries = l.entries[n:]
	l.first += uint64(n)
}

// dropThrough gives up a block that cannot be read, so that no cursor is opened on it again.
func (l *Log) dropThrough(number uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if number >= l.first {
		l.dropFront(int(number-l.first) + 1)
	}
}

// Full signals that Trim should be called.
func (l *Log) Full() <-chan struct{} { return l.full }

// Trim brings the log back within its limits, by moving blocks to disk or dropping them. If the
// disk fails it drops them, and returns the error.
func (l *Log) Trim() error {
	for {
		l.mu.RLock()
		first, end := l.first, l.first+uint64(len(l.entries))
		l.mu.RUnlock()
		number, block := l.nextToSpill(l.cursors.slowest(first, end))
		if block == nil {
			return nil
		}
		spilled, err := l.disk.write(block)
		l.settleSpill(number, spilled, err)
		if err != nil {
			return err
		}
	}
}

// nextToSpill drops what is past the limits and need not or cannot be kept, and returns the block
// that should move to disk, if there is one.
func (l *Log) nextToSpill(needed uint64) (uint64, *Block) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.memory > l.limits.MemoryBytes {
		switch number, block := l.first+uint64(l.onDisk), l.entries[l.onDisk].block; {
		case number < needed:
			l.dropFront(l.onDisk + 1)
		case l.diskUsed+int64(block.spilledBytes()) > l.limits.DiskBytes:
			l.dropFront(1)
		default:
			return number, block
		}
	}
	return 0, nil
}

func (l *Log) settleSpill(number uint64, spilled *spill, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch dropped := number < l.first; {
	case err != nil && !dropped:
		l.dropFront(l.onDisk + 1)
	case err != nil:
	case dropped:
		spilled.file.release()
	default:
		e := &l.entries[l.onDisk]
		l.memory -= int64(e.block.Size())
		l.diskUsed += int64(spilled.size)
		l.onDisk++
		e.block, e.spill = nil, spilled
	}
}

// Usage is what a log holds.
type Usage struct {
	// Base is the timestamp after which the log holds every change to the keys that are started.
	Base                   region.Timestamp
	MemoryBytes, DiskBytes int64
}

// Usage returns what the log holds now.
func (l *Log) Usage() Usage {
	l.mu.RLock()
	defer l.mu.RUnlock()
	base := l.dropped
	for _, piece := range l.bases.Pieces(region.Range{}) {
		if piece != Never {
			base = max(base, piece)
		}
	}
	return Usage{Base: base, MemoryBytes: l.memory, DiskBytes: l.diskUsed}
}
