// Package commitorder sorts a feed's changes into whole transactions, in bounded memory.
//
// A feed cannot be slowed to make room, since the resolved timestamp that would free some comes behind the changes.
// So the later transactions wait in a temporary file. If that cannot take them they are forgotten, and the feed is read
// again from there once the earlier ones are through.
package commitorder

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"unsafe"

	"github.com/tidwall/btree"

	"quarry.example/quarry/region"
)

// overhead is what a change takes in a tree whose nodes are half full.
const overhead = 2 * int(unsafe.Sizeof(region.Change{}))

// Sorter takes one reading of a feed.
type Sorter struct {
	held         *btree.BTreeG[region.Change]
	bytes, limit int
	spill        spill
	// forgotten is the earliest transaction that there was no room for, or 0. alone says that it had all the room.
	forgotten region.Timestamp
	alone     bool

	resolved, told region.Timestamp
	transaction    []region.Change
}

// New returns a Sorter for a feed that starts after a timestamp. It holds up to limit bytes in memory, and no file once ctx has ended.
func New(ctx context.Context, after region.Timestamp, limit int) *Sorter {
	before := func(a, b region.Change) bool {
		return a.Timestamp < b.Timestamp || a.Timestamp == b.Timestamp && bytes.Compare(a.Key, b.Key) < 0
	}
	return &Sorter{resolved: after, told: after, limit: limit, spill: spill{life: ctx}, held: btree.NewBTreeGOptions(before, btree.Options{NoLocks: true})}
}

func sizeOf(c region.Change) int { return overhead + c.Size() }

// Close gives up its file, if it has one.
func (s *Sorter) Close() { s.spill.close() }

// Add copies a batch of the feed.
func (s *Sorter) Add(changes []region.Change, resolved region.Timestamp) {
	for _, c := range changes {
		both := slices.Concat(c.Key, c.Value)
		c.Key, c.Value = slices.Clip(both[:len(c.Key)]), both[len(c.Key):]
		if c.Before != nil {
			c.Before = &region.Before{Value: bytes.Clone(c.Before.Value), Existed: c.Before.Existed}
		}
		s.hold(c)
	}
	s.resolved = max(s.resolved, resolved)
	if s.forgotten != 0 {
		s.resolved = min(s.resolved, s.forgotten-1)
	}
}

func (s *Sorter) hold(c region.Change) {
	if s.forgotten != 0 && c.Timestamp >= s.forgotten {
		return
	}
	if _, repeat := s.held.Set(c); !repeat {
		s.bytes += sizeOf(c)
	}
	if s.bytes > s.limit && s.forgotten == 0 {
		s.spillLater()
	}
	for s.bytes > s.limit {
		s.forgetLatest()
	}
}

// spillLater moves all but the earliest transaction to the file, if it can.
func (s *Sorter) spillLater() {
	all := s.held.Items()
	first := slices.IndexFunc(all, func(c region.Change) bool { return c.Timestamp != all[0].Timestamp })
	if first < 0 || s.spill.add(all[first:]) != nil {
		return
	}
	for _, c := range all[first:] {
		s.held.PopMax()
		s.bytes -= sizeOf(c)
	}
}

// gather brings back what the file has of the earliest transaction, if that is resolved.
func (s *Sorter) gather() {
	if len(s.spill.runs) == 0 {
		return
	}
	earliest := s.resolved
	if first, some := s.held.Min(); some {
		earliest = min(earliest, first.Timestamp)
	}
	for _, r := range s.spill.runs {
		earliest = min(earliest, r.next)
	}
	for _, r := range s.spill.runs {
		for r.length > 0 && r.next == earliest {
			if c, err := r.pop(); err == nil {
				s.hold(c)
			} else {
				r.length, s.forgotten, s.alone, s.resolved = 0, earliest, false, earliest-1
			}
		}
	}
	if s.spill.runs = slices.DeleteFunc(s.spill.runs, func(r *run) bool { return r.length == 0 }); len(s.spill.runs) == 0 {
		s.spill.close()
	}
}

func (s *Sorter) forgetLatest() {
	latest, some := s.held.Max()
	for s.forgotten = latest.Timestamp; some && latest.Timestamp == s.forgotten; latest, some = s.held.Max() {
		s.held.PopMax()
		s.bytes -= sizeOf(latest)
	}
	s.alone, s.resolved = !some, min(s.resolved, s.forgotten-1)
}

// Next returns the earliest transaction that is whole, in key order, and how far the feed is then resolved. That is 0 if there is
// no news, and only then may more be added. The changes are valid until the next call.
func (s *Sorter) Next() (transaction []region.Change, resolved region.Timestamp) {
	clear(s.transaction)
	s.gather()
	if s.transaction = s.transaction[:0]; s.told == s.resolved {
		return nil, 0
	}
	first, some := s.held.Min()
	if s.told = s.resolved; some {
		s.told = min(s.told, first.Timestamp)
	}
	for ; some && first.Timestamp == s.told; first, some = s.held.Min() {
		s.held.PopMin()
		s.transaction, s.bytes = append(s.transaction, first), s.bytes-sizeOf(first)
	}
	return s.transaction, s.told
}

// Spent returns the timestamp after which the feed must now be read again, into a new Sorter, or 0.
// It fails if that would not help.
func (s *Sorter) Spent() (after region.Timestamp, err error) {
	switch {
	case s.forgotten == 0 || s.told < s.forgotten-1:
		return 0, nil
	case s.alone:
		return 0, fmt.Errorf("the transaction at timestamp %d takes over %d bytes", s.forgotten, s.limit)
	default:
		return s.told, nil
	}
}
