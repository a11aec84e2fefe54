package changelog

import (
	"bytes"
	"cmp"
	"slices"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/region"
)

// builder gathers changes and makes blocks of them. The zero builder is empty.
type builder struct {
	data    []byte
	changes []encoded
}

// encoded locates one change in a builder.
type encoded struct {
	head                         head
	timestamp, gate              region.Timestamp
	start, end, keyStart, keyEnd uint32
}

// add copies in one encoded change, which decodes to c.
func (b *builder) add(data []byte, c *region.Change, gate region.Timestamp) {
	start := len(b.data)
	b.data = append(b.data, data...)
	keyEnd := len(b.data) - feedwire.BytesAfterKey(c)
	b.changes = append(b.changes, encoded{
		head: headOf(c.Key), timestamp: c.Timestamp, gate: gate,
		start: uint32(start), end: uint32(len(b.data)),
		keyStart: uint32(keyEnd - len(c.Key)), keyEnd: uint32(keyEnd),
	})
}

// seal empties the builder into one block.
func (b *builder) seal() *Block {
	changes := b.changes
	slices.SortFunc(changes, func(x, y encoded) int {
		if x.head != y.head {
			return x.head.compare(y.head)
		}
		if order := bytes.Compare(b.data[x.keyStart:x.keyEnd], b.data[y.keyStart:y.keyEnd]); order != 0 {
			return order
		}
		return cmp.Compare(x.start, y.start)
	})
	block := &Block{data: make([]byte, 0, len(b.data)), starts: make([]uint32, 1, len(changes)+1), heads: make([]head, 0, len(changes)), oldest: Never}
	for i, c := range changes {
		if c.gate != 0 {
			block.gates = append(append(block.gates, make([]region.Timestamp, i-len(block.gates))...), c.gate)
		}
		block.data = append(block.data, b.data[c.start:c.end]...)
		block.starts, block.heads = append(block.starts, uint32(len(block.data))), append(block.heads, c.head)
		block.oldest, block.newest = min(block.oldest, c.timestamp), max(block.newest, c.timestamp)
	}
	b.data, b.changes = spoil.Slice(b.data), spoil.Slice(b.changes)
	return block
}
