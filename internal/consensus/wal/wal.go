// Package wal keeps a Raft log in segment files that are written in advance
// and used again, so that a commit costs one write and one data-only sync, and
// the file system's journal is never on its path.
//
// The caller's obligations: call Write from one goroutine at a time, and
// Prepare likewise; the other methods may overlap with both. Release only what
// a durable snapshot covers. After any error from Write, stop: the log may be
// opened again, but not written.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/server/internal/consensus/disk"
)

const (
	// maxKeptBuffer is the largest write buffer that is kept for the next write.
	maxKeptBuffer = 4 << 20
	// maxCopiedBytes is the longest entry that is copied into that buffer. Longer ones are written from where they are.
	maxCopiedBytes = 1 << 20
)

// Position names an entry.
type Position struct{ Term, Index uint64 }

// Compare orders logs by their last entries, as a Raft election does.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// State is Raft's hard state. Commit is saved only along with entries.
type State struct{ Term, Vote, Commit uint64 }

// Update is one change to the log. Its parts take effect in order.
type Update struct {
	State State
	// Reset, if set, drops every entry; the log continues after it.
	Reset *Position
	// Entries replace any entries from the first one's index on.
	Entries []*pb.Entry
}

// Log is an open log.
type Log struct {
	folder  disk.Folder
	options Options

	// Only Write uses these.
	buffer []byte
	state  State
	last   Position

	mu       sync.Mutex // never held across I/O
	live     []*segment // by sequence; the last is being written
	free     []*segment
	nextFile int
	found    map[string]bool // the names that the folder held when the log was opened
	base     uint64          // the index before places[0]
	places   []location      // where each entry is
}

// location is an entry's record: the low half of a segment's sequence, and a span.
type location struct{ sequence, offset, size uint32 }

// Mark is where a log ends. Every write moves it, and so does Open, to where no log has ended before.
type Mark struct {
	Salt uint64
	End  int64
	// Sequence is 0 in a Mark that an earlier release saved.
	Sequence uint64 `json:",omitempty"`
	// Term is for Options.Reached: an entry of a higher one was written after the mark.
	Term uint64 `json:"-"`
}

// Is reports whether two marks name one place.
func (m Mark) Is(other Mark) bool { return m.Salt == other.Salt && m.End == other.End }

// Opening is the Options.Salt with which the log was open when it came to the mark.
func (m Mark) Opening() uint64 { return m.Salt - m.Sequence }

// Before reports whether a log comes to m sooner than to other.
func (m Mark) Before(other Mark) bool {
	return m.Sequence < other.Sequence || m.Salt == other.Salt && m.End < other.End
}

// Mark returns where the log ends. It must not overlap with Write.
func (l *Log) Mark() Mark {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.live) == 0 {
		return Mark{}
	}
	return Mark{Salt: l.current().header.Salt, End: l.current().end, Sequence: l.current().header.Sequence}
}

// Write saves the updates, as a rule with one write and one sync.
func (l *Log) Write(updates []Update) error {
	if l.wantsNewSegment() {
		return l.writeInNewSegment(updates)
	}
	return l.write(updates)
}

func (l *Log) write(updates []Update) (err error) {
	l.mu.Lock()
	current := l.current()
	start := current.end
	l.mu.Unlock()

	b := spoil.Slice(l.buffer)
	if start == 0 {
		b = current.header.appendTo(b)
	}
	opening := start + int64(len(b))
	put := func(part []byte) {
		if err == nil {
			err = l.writeAt(current, part, start)
		}
		start += int64(len(part))
	}
	add := func(r record) {
		offset := start + int64(len(b))
		r.opensWrite = offset == opening
		b = r.appendHead(b, current.header.Salt, offset)
		if len(r.data) <= maxCopiedBytes {
			b = append(b, r.data...)
		} else {
			put(b)
			put(r.data)
			b = spoil.Slice(b)
		}
		b = r.appendPadding(b)
		l.note(r, current, offset)
	}
	if start == 0 {
		add(record{kind: kindMeasured, Position: Position{Index: uint64(l.unit())}})
	}
	for _, u := range updates {
		if u.State.Term != l.state.Term || u.State.Vote != l.state.Vote {
			add(record{kind: kindVote, Position: Position{u.State.Term, u.State.Vote}})
		}
		if u.Reset != nil {
			add(record{kind: kindReset, Position: *u.Reset})
		}
		for _, e := range u.Entries {
			add(entryRecord(e, u.State.Commit))
		}
	}
	if cap(b) <= maxKeptBuffer {
		l.buffer = b
	}
	if put(b); err != nil {
		return err
	}
	l.mu.Lock()
	current.end = start
	l.mu.Unlock()
	return current.file.Sync()
}

// note takes account of a record, whether it is being written or replayed.
func (l *Log) note(r record, in *segment, offset int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch r.kind {
	case kindMeasured:
		in.unit = int64(r.Index)
	case kindContinued:
		in.continued = true
	case kindVote:
		l.state.Term, l.state.Vote = r.Term, r.Index
	case kindReset:
		l.base, l.places, l.last, l.state.Commit = r.Index, nil, r.Position, r.Index
	case kindEntry, kindConfChange:
		if r.Index <= l.base || r.Index > l.base+uint64(len(l.places))+1 {
			// What came before was released.
			l.base, l.places = r.Index-1, nil
		}
		l.places = append(l.places[:r.Index-l.base-1], location{uint32(in.header.Sequence), uint32(offset), uint32(r.size())})
		l.last, l.state.Commit = r.Position, max(l.state.Commit, r.commit)
	}
}

// Read returns written entries from lo on and before hi: at least one, and
// about maxBytes at most.
func (l *Log) Read(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	in, places, err := l.locate(lo, hi, maxBytes)
	if err != nil {
		return nil, err
	}
	first, last := places[0], places[len(places)-1]
	b := make([]byte, last.offset+last.size-first.offset)
	if _, err := in.file.ReadAt(b, int64(first.offset)); err != nil {
		return nil, fmt.Errorf("read %s: %w", in.name, err)
	}
	entries := make([]*pb.Entry, len(places))
	for i, place := range places {
		r, ok := parseRecord(b[place.offset-first.offset:], in.header.Salt, int64(place.offset))
		if !ok || r.Index != lo+uint64(i) {
			return nil, fmt.Errorf("%s: %w: entry %d fails its checksum", in.name, disk.ErrDamaged, lo+uint64(i))
		}
		entries[i] = r.entry()
	}
	return entries, nil
}

// Sizes returns the size of each record that Read would fetch, without touching the disk.
func (l *Log) Sizes(lo, hi, maxBytes uint64) ([]int, error) {
	_, places, err := l.locate(lo, hi, maxBytes)
	sizes := make([]int, len(places))
	for i, place := range places {
		sizes[i] = int(place.size)
	}
	return sizes, err
}

// locate finds the entries from lo on that one read can fetch.
func (l *Log) locate(lo, hi, maxBytes uint64) (*segment, []location, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if lo <= l.base || lo >= hi || hi > l.base+uint64(len(l.places))+1 {
		return nil, nil, fmt.Errorf("entries %d to %d are not all in the log", lo, hi-1)
	}
	places := l.places[lo-l.base-1 : hi-l.base-1]
	first, n := places[0], 1
	for n < len(places) && places[n].sequence == first.sequence && uint64(places[n].offset+places[n].size-first.offset) <= maxBytes {
		n++
	}
	return l.from(first)[0], slices.Clone(places[:n]), nil
}

// Release lets the space of entries up to index be used again.
func (l *Log) Release(index uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	// A segment is what replay would start from only once a later one exists or
	// its header is synced, so the one before the current segment always stays.
	for len(l.live) > 2 && l.live[1].header.After.Index <= index {
		l.free = append(l.free, l.live[0])
		l.live = l.live[1:]
	}
	if index > l.base {
		n := min(index-l.base, uint64(len(l.places)))
		l.base, l.places = l.base+n, l.places[n:]
	}
}

// Bytes is the size of the records that the log holds.
func (l *Log) Bytes() (total int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.live {
		total += s.end
	}
	return total
}

// BytesAfter is the size of the records that were written after the entry at index.
func (l *Log) BytesAfter(index uint64) (total int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	skipped := max(index, l.base) - l.base
	if skipped >= uint64(len(l.places)) {
		return 0
	}
	next := l.places[skipped]
	for _, s := range l.from(next) {
		total += s.end - openingBytes
	}
	return max(total+openingBytes-int64(next.offset), 0)
}

// from returns the segment that holds a record, and all later ones.
func (l *Log) from(place location) []*segment {
	return l.live[place.sequence-uint32(l.live[0].header.Sequence):]
}

// Close closes the files. Nothing else may be in progress.
func (l *Log) Close() (err error) {
	for _, s := range slices.Concat(l.live, l.free) {
		err = errors.Join(err, s.file.Close())
	}
	return err
}
