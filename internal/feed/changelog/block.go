package changelog

import (
	"bytes"
	"math"
	"sort"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/region"
)

// Never is later than every timestamp.
const Never = region.Timestamp(math.MaxUint64)

// Block is encoded changes in key order, so that any range's share of it is one run of bytes. The
// changes of one key keep the order in which they were added. A Block never changes.
type Block struct {
	data   []byte
	starts []uint32 // where each change begins, then where the last ends

	oldest, newest region.Timestamp
}

// Size returns the bytes of memory that the block holds.
func (b *Block) Size() int { return len(b.data) + 4*len(b.starts) }

// Newest returns the latest timestamp in the block.
func (b *Block) Newest() region.Timestamp { return b.newest }

// AppendTo appends the changes to keys that are later than after.
func (b *Block) AppendTo(buf []byte, keys region.Range, after region.Timestamp) []byte {
	if b.newest <= after {
		return buf
	}
	first, end := 0, len(b.starts)-1
	if len(keys.Start) > 0 {
		first = b.seek(0, keys.Start)
	}
	if len(keys.End) > 0 {
		end = b.seek(first, keys.End)
	}
	run := b.data[b.starts[first]:b.starts[end]]
	if b.oldest > after {
		return append(buf, run...)
	}
	return appendMatching(buf, run, region.Range{}, after)
}

// seek returns the index of the first change, from index from on, whose key is not before key.
func (b *Block) seek(from int, key []byte) int {
	reached := func(i int) bool {
		var c region.Change
		feedwire.ReadChange(b.data[b.starts[from+i]:], &c)
		return bytes.Compare(c.Key, key) >= 0
	}
	left := len(b.starts) - 1 - from
	// Most blocks hold nothing of a narrow range, which ends where it starts.
	if left == 0 || reached(0) {
		return from
	}
	return from + sort.Search(left, reached)
}

// appendMatching is Block.AppendTo by looking at every change.
func appendMatching(buf, data []byte, keys region.Range, after region.Timestamp) []byte {
	var c region.Change
	for n := feedwire.ReadChange(data, &c); n > 0; n = feedwire.ReadChange(data, &c) {
		if c.Timestamp > after && keys.Contains(c.Key) {
			buf = append(buf, data[:n]...)
		}
		data = data[n:]
	}
	return buf
}
