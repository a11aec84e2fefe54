package changelog

import (
	"bytes"
	"cmp"
	"slices"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/region"
)

// Builder gathers changes and makes blocks of them. The zero Builder is empty.
type Builder struct {
	data    []byte
	changes []encoded
}

// encoded locates one change in a Builder.
type encoded struct {
	head                         head
	timestamp, gate              region.Timestamp
	start, end, keyStart, keyEnd uint32
}

// Add copies c into the builder.
func (b *Builder) Add(c *region.Change) {
	start := len(b.data)
	b.data = feedwire.AppendChange(b.data, c)
	b.index(start, c, 0)
}

// AddEncoded copies one encoded change, which decodes to c, into the builder.
func (b *Builder) AddEncoded(data []byte, c *region.Change, gate region.Timestamp) {
	start := len(b.data)
	b.data = append(b.data, data...)
	b.index(start, c, gate)
}

func (b *Builder) index(start int, c *region.Change, gate region.Timestamp) {
	keyEnd := len(b.data) - feedwire.BytesAfterKey(c)
	b.changes = append(b.changes, encoded{
		head: headOf(c.Key), timestamp: c.Timestamp, gate: gate,
		start: uint32(start), end: uint32(len(b.data)),
		keyStart: uint32(keyEnd - len(c.Key)), keyEnd: uint32(keyEnd),
	})
}

// Size returns the encoded length of the changes added.
func (b *Builder) Size() int { return len(b.data) }

// Seal empties the builder into one block.
func (b *Builder) Seal() *Block {
	block := b.block(b.changes)
	b.data, b.changes = spoil.Slice(b.data), spoil.Slice(b.changes)
	return block
}

func (e encoded) size() int { return int(e.end - e.start) }

func (b *Builder) block(changes []encoded) *Block {
	slices.SortFunc(changes, func(x, y encoded) int {
		if x.head != y.head {
			return x.head.compare(y.head)
		}
		if order := bytes.Compare(b.data[x.keyStart:x.keyEnd], b.data[y.keyStart:y.keyEnd]); order != 0 {
			return order
		}
		return cmp.Compare(x.start, y.start)
	})
	size := 0
	for _, c := range changes {
		size += c.size()
	}
	block := &Block{data: make([]byte, 0, size), starts: make([]uint32, 1, len(changes)+1), heads: make([]head, 0, len(changes)), oldest: Never}
	for i, c := range changes {
		if c.gate != 0 {
			block.gates = append(append(block.gates, make([]region.Timestamp, i-len(block.gates))...), c.gate)
		}
		block.data = append(block.data, b.data[c.start:c.end]...)
		block.starts, block.heads = append(block.starts, uint32(len(block.data))), append(block.heads, c.head)
		block.oldest, block.newest = min(block.oldest, c.timestamp), max(block.newest, c.timestamp)
	}
	return block
}
