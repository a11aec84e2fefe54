package changelog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/region"
)

// indexBits hold the index of a change in a block, since the shortest takes 15 of its blockBytes.
const indexBits = 16

// builder gathers changes and makes blocks of them. The zero builder is empty.
type builder struct {
	data    []byte
	changes []encoded
	// order has each change's index in its low bits, and sorted their bytes in that order.
	order  []uint64
	sorted [][]byte
}

// encoded locates one change in a builder.
type encoded struct {
	timestamp                    region.Timestamp
	start, end, keyStart, keyEnd uint32
}

// add copies in the changes that run begins with, until one is malformed or it has blockBytes.
func (b *builder) add(run []byte) (rest []byte, count int, oldest region.Timestamp) {
	var c region.Change
	rest, oldest = run, Never
	for start := len(b.data); start < blockBytes; count++ {
		n := feedwire.ReadChange(rest, &c)
		if n == 0 {
			break
		}
		keyEnd := start + n - feedwire.BytesAfterKey(&c)
		b.changes = append(b.changes, encoded{c.Timestamp, uint32(start), uint32(start + n), uint32(keyEnd - len(c.Key)), uint32(keyEnd)})
		rest, start, oldest = rest[n:], start+n, min(oldest, c.Timestamp)
	}
	b.data = append(b.data, run[:len(run)-len(rest)]...)
	return rest, count, oldest
}

// seal empties the builder into one block.
func (b *builder) seal() *Block {
	for i := range b.changes {
		b.order = append(b.order, uint64(i))
	}
	b.sort(b.order, 0)
	block := &Block{starts: make([]uint32, len(b.order)+1), heads: make([]head, len(b.order)), oldest: Never}
	for i, item := range b.order {
		c := &b.changes[uint16(item)]
		b.sorted = append(b.sorted, b.data[c.start:c.end])
		block.starts[i+1], block.heads[i] = block.starts[i]+c.end-c.start, headOf(b.key(item))
		block.oldest, block.newest = min(block.oldest, c.timestamp), max(block.newest, c.timestamp)
	}
	// Unlike make, Join does not clear the memory first.
	block.data = bytes.Join(b.sorted, nil)
	clear(b.sorted)
	b.data, b.changes, b.order, b.sorted = spoil.Slice(b.data), b.changes[:0], b.order[:0], b.sorted[:0]
	return block
}

func (b *builder) key(item uint64) []byte {
	c := &b.changes[uint16(item)]
	return b.data[c.keyStart:c.keyEnd]
}

// sort orders items, whose keys agree in their first depth bytes, by key and then by index. Sorting numbers
// is several times faster than comparing keys, so each item is given the first bytes in which the keys may differ.
func (b *builder) sort(items []uint64, depth int) {
	// Below those comes how many the key has left, up to one more.
	const width = 5
	shared := b.key(items[0])[depth:]
	for _, item := range items[1:] {
		shared = shared[:keymap.SharedBytes(shared, b.key(item)[depth:])]
	}
	depth += len(shared)
	for i, item := range items {
		var padded [8]byte
		rest := b.key(item)[depth:]
		copy(padded[:width], rest)
		items[i] = binary.BigEndian.Uint64(padded[:]) | uint64(min(len(rest), width+1))<<indexBits | uint64(uint16(item))
	}
	slices.Sort(items)
	for len(items) > 0 {
		tied := 1
		for tied < len(items) && items[tied]>>indexBits == items[0]>>indexBits {
			tied++
		}
		if tied > 1 && byte(items[0]>>indexBits) > width {
			b.sort(items[:tied], depth+width)
		}
		items = items[tied:]
	}
}
