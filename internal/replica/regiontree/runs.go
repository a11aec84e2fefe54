package regiontree

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"github.com/tidwall/btree"
)

const (
	// maxBridge is the most IDs between two runs that are looked up in order to join the runs.
	maxBridge = 64
	// blockRuns is the most runs that are packed together.
	blockRuns = 48
)

// run stands for the tombstones of the IDs from first to last. None of them left the map at a higher
// version than the run's.
type run struct {
	first, last, version uint64
}

func (r run) join(other run) run {
	return run{first: min(r.first, other.first), last: max(r.last, other.last), version: max(r.version, other.version)}
}

// appendTo encodes a run that follows the ID after.
func (r run) appendTo(dst []byte, after uint64) []byte {
	return appendNumbers(dst, r.first-after, r.last-r.first, r.version)
}

// runs holds compacted tombstones. IDs are handed out in order and nearly all of them come to the
// map, so there is about one run for each stretch of IDs that were never used. A store may still
// hold those, so the runs are kept apart for good, and packed into a few bytes each.
type runs struct {
	// blocks are found by their last ID, and never changed. How the runs are divided among them
	// differs between replicas.
	blocks btree.Map[uint64, []byte]
	count  int
}

func unpack(block []byte) iter.Seq[run] {
	return func(yield func(run) bool) {
		for f, r := (fields{data: block}), (run{}); f.at < len(block); {
			r.first = r.last + f.number()
			r.last = r.first + f.number()
			if r.version = f.number(); !yield(r) {
				return
			}
		}
	}
}

// blockFrom returns the first block that ends at id or after, and its last ID, or nil.
func (s *runs) blockFrom(id uint64) (last uint64, block []byte) {
	s.blocks.Ascend(id, func(key uint64, value []byte) bool {
		last, block = key, value
		return false
	})
	return last, block
}

// from returns the first run that ends at id or after.
func (s *runs) from(id uint64) (next run, found bool) {
	_, block := s.blockFrom(id)
	for r := range unpack(block) {
		if r.last >= id {
			return r, true
		}
	}
	return next, false
}

// around returns the run that holds id, or else the IDs from id up to the next run, with version 0.
func (s *runs) around(id uint64) run {
	next, found := s.from(id)
	if found && next.first <= id {
		return next
	}
	return run{first: id, last: next.first - 1}
}

// version returns that of the run that holds id, or 0.
func (s *runs) version(id uint64) uint64 {
	if r, found := s.from(id); found && r.first <= id {
		return r.version
	}
	return 0
}

// take removes the block that ends at last, if there is one, and appends its runs to list.
func (s *runs) take(list []run, last uint64) []run {
	block, _ := s.blocks.Delete(last)
	for r := range unpack(block) {
		list = append(list, r)
		s.count--
	}
	return list
}

// takeAround is take for the runs on both sides of id. It also returns the place of the first that
// ends at id or after.
func (s *runs) takeAround(list []run, id uint64) (_ []run, next int) {
	last, block := s.blockFrom(id)
	// A short block is joined to the one before it.
	if first, _ := binary.Uvarint(block); first >= id || len(block) < blockRuns {
		var before uint64
		s.blocks.Descend(id-1, func(key uint64, _ []byte) bool {
			before = key
			return false
		})
		list = s.take(list, before)
	}
	list = s.take(list, last)
	return list, sort.Search(len(list), func(i int) bool { return list[i].last >= id })
}

// put adds runs that are in order, and have none of the others between them.
func (s *runs) put(list []run) {
	s.count += len(list)
	var room [4 * blockRuns]byte
	for blocks := (len(list) + blockRuns - 1) / blockRuns; blocks > 0; blocks-- {
		block, last, size := room[:0], uint64(0), len(list)/blocks
		for _, r := range list[:size] {
			block, last = r.appendTo(block, last), r.last
		}
		s.blocks.Set(last, bytes.Clone(block))
		list = list[size:]
	}
}

// add takes in a tombstone. A run may also cover the IDs between two that are bridged, because it is not
// asked about those.
func (s *runs) add(gone tombstone, bridged func(low, high uint64) bool) {
	added := run{first: gone.id, last: gone.id, version: gone.version}
	list, from := s.takeAround(make([]run, 0, 2*blockRuns+1), gone.id)
	to := from
	if to < len(list) && (list[to].first <= gone.id || bridged(gone.id, list[to].first)) {
		added, to = added.join(list[to]), to+1
	}
	if added.first == gone.id && from > 0 && bridged(list[from-1].last, gone.id) {
		added, from = added.join(list[from-1]), from-1
	}
	s.put(slices.Replace(list, from, to, added))
}

// joinLowest joins two runs across unused IDs, as cluster version 2 does when there are too many.
func (s *runs) joinLowest() {
	list := make([]run, 0, blockRuns+1)
	for len(list) < 2 {
		last, _ := s.blockFrom(0)
		list = s.take(list, last)
	}
	list[1] = list[1].join(list[0])
	s.put(list[1:])
}

// remove takes the IDs from first to last out of the runs.
func (s *runs) remove(first, last uint64) {
	for r, found := s.from(first); found && r.first <= last; r, found = s.from(first) {
		var rest []run
		if r.first < first {
			rest = append(rest, run{r.first, first - 1, r.version})
		}
		if r.last > last {
			rest = append(rest, run{last + 1, r.last, r.version})
		}
		list, at := s.takeAround(nil, r.last)
		s.put(slices.Replace(list, at, at+1, rest...))
	}
}
