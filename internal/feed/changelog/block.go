package changelog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"sort"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/region"
)

// Never is later than every timestamp.
const Never = region.Timestamp(math.MaxUint64)

// Block is encoded changes in key order, so that any range's share of it is one run of bytes. The
// changes of one key keep the order in which they were added. A Block never changes.
type Block struct {
	data   []byte
	starts []uint32 // where each change begins, then where the last ends
	// heads has the beginning of each key, so that a search seldom leaves the processor's cache.
	heads []head
	// origins has each change's, if the block is a piece of a segment.
	origins []byte

	oldest, newest region.Timestamp
}

// head is a key's first bytes, padded with zeros. Keys whose heads differ are in the same order.
type head [2]uint64

const headBytes = 16

func headOf(key []byte) head {
	if len(key) < headBytes {
		var padded [headBytes]byte
		copy(padded[:], key)
		key = padded[:]
	}
	return head{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])}
}

func (h head) compare(other head) int {
	if h[0] != other[0] {
		return cmp.Compare(h[0], other[0])
	}
	return cmp.Compare(h[1], other[1])
}

// NewBlock takes over a well-formed run of encoded changes that is already in key order.
func NewBlock(run []byte) *Block { return newBlock(run, 0) }

func newBlock(run []byte, expected int) *Block {
	b := &Block{data: run, starts: make([]uint32, 1, expected+1), heads: make([]head, 0, expected), oldest: Never}
	var c region.Change
	for n := feedwire.ReadChange(run, &c); n > 0; n = feedwire.ReadChange(run, &c) {
		run = run[n:]
		b.starts, b.heads = append(b.starts, uint32(len(b.data)-len(run))), append(b.heads, headOf(c.Key))
		b.oldest, b.newest = min(b.oldest, c.Timestamp), max(b.newest, c.Timestamp)
	}
	return b
}

// Size returns the bytes of memory that the block holds.
func (b *Block) Size() int {
	return cap(b.data) + 4*cap(b.starts) + headBytes*cap(b.heads)
}

// Batch receives the changes of one message to a subscriber.
type Batch struct {
	// Changes is appended to, never past its capacity.
	Changes []byte
	// Large is a change that is too long for an empty Changes. It is the whole batch, and points into
	// a block.
	Large []byte
	// Pin is asked before Large is set, since its holder keeps the whole block in memory.
	Pin func(block *Block, change []byte) bool
	// Withhold, if set, says which keys to leave out.
	Withhold func(key []byte) bool
}

// Size returns the encoded length of the batch's changes.
func (b *Batch) Size() int { return len(b.Changes) + len(b.Large) }

// Window selects the changes to Keys that are later than After, up to and including Through.
type Window struct {
	Keys           region.Range
	After, Through region.Timestamp
}

// Position is a place among changes that are in order of key and then of timestamp. It is just past
// the changes to Key that are no later than After.
type Position struct {
	Key   []byte
	After region.Timestamp
}

// ReadFrom fills out with the changes in w that follow from, and returns how far it got. Each key's
// changes in the block must be in commit order.
func (b *Block) ReadFrom(out *Batch, w Window, from Position) (reached Position, done bool) {
	first := sort.Search(b.len(), func(i int) bool {
		c := b.change(i)
		return cmp.Or(bytes.Compare(c.Key, from.Key), cmp.Compare(c.Timestamp, from.After)) > 0
	})
	next, done := b.read(out, w, anyOrigin, first)
	if next == first {
		return from, done
	}
	last := b.change(next - 1)
	return Position{Key: bytes.Clone(last.Key), After: last.Timestamp}, done
}

// origins selects the changes of a segment by where they were.
type origins struct{ first, last origin }

var anyOrigin = origins{0, math.MaxUint32}

func (b *Block) isAmong(i int, some origins) bool {
	if some == anyOrigin {
		return true
	}
	at := binary.NativeEndian.Uint32(b.origins[originBytes*i:])
	return some.first <= at && at <= some.last
}

// read fills out with the changes in w, from index from on. It returns the index to go on from.
func (b *Block) read(out *Batch, w Window, among origins, from int) (next int, done bool) {
	if b.newest <= w.After {
		return from, true
	}
	next, end := b.share(w.Keys, from)
	if b.oldest > w.After && b.newest <= w.Through && among == anyOrigin && out.Withhold == nil {
		next += b.copyOut(out, next, end)
		return next, next == end
	}
	for ; next < end; next++ {
		c := b.change(next)
		wanted := c.Timestamp > w.After && c.Timestamp <= w.Through && b.isAmong(next, among)
		if wanted && (out.Withhold == nil || !out.Withhold(c.Key)) && b.copyOut(out, next, next+1) == 0 {
			break
		}
	}
	return next, next == end
}

// share returns where the changes to keys begin and end, from index from on.
func (b *Block) share(keys region.Range, from int) (first, end int) {
	if first = b.seek(from, keys.Start); len(keys.End) == 0 {
		return first, b.len()
	}
	return first, b.seek(first, keys.End)
}

// copyOut gives out as many as it takes of the changes from index first up to end.
func (b *Block) copyOut(out *Batch, first, end int) (taken int) {
	if first == end || out.Large != nil {
		return 0
	}
	start, room := b.starts[first], cap(out.Changes)-len(out.Changes)
	if taken = end - first; int(b.starts[end]-start) > room {
		taken = sort.Search(taken, func(i int) bool { return int(b.starts[first+i+1]-start) > room })
	}
	if change := b.data[start:b.starts[first+1]]; taken == 0 && len(out.Changes) == 0 && out.Pin(b, change) {
		out.Large = change
		return 1
	}
	out.Changes = append(out.Changes, b.data[start:b.starts[first+taken]]...)
	return taken
}

func (b *Block) len() int { return len(b.starts) - 1 }

func (b *Block) change(i int) (c region.Change) {
	feedwire.ReadChange(b.data[b.starts[i]:], &c)
	return c
}

// seek returns the index of the first change, from index from on, whose key is not before key.
func (b *Block) seek(from int, key []byte) int {
	sought := headOf(key)
	reached := func(i int) bool {
		order := b.heads[from+i].compare(sought)
		return order > 0 || order == 0 && bytes.Compare(b.change(from+i).Key, key) >= 0
	}
	// Most blocks hold nothing of a narrow range, which ends where it starts.
	if len(key) == 0 || from == b.len() || reached(0) {
		return from
	}
	return from + sort.Search(b.len()-from, reached)
}
