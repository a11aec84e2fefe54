package table

import "quarry.example/quarry/region"

const (
	chunkBytes = 256 << 10
	// grain is what blocks are rounded up to, so that a freed one soon finds a new use.
	grain = 8
)

// keyRef locates a range's two keys, which lie side by side.
type keyRef struct {
	chunk, offset    uint32
	startLen, endLen uint16
}

func (k keyRef) blockBytes() int {
	return (int(k.startLen) + int(k.endLen) + grain - 1) / grain * grain
}

// arena stores keys in large chunks, and reuses freed blocks for keys of the same size.
type arena struct {
	chunks [][]byte
	used   int
	free   map[int][]keyRef
}

func (a *arena) put(keys region.Range) keyRef {
	ref := keyRef{startLen: uint16(len(keys.Start)), endLen: uint16(len(keys.End))}
	ref.chunk, ref.offset = a.allocate(ref.blockBytes())
	stored := a.get(ref)
	copy(stored.Start, keys.Start)
	copy(stored.End, keys.End)
	return ref
}

func (a *arena) allocate(size int) (chunk, offset uint32) {
	if blocks := a.free[size]; len(blocks) > 0 {
		block := blocks[len(blocks)-1]
		a.free[size] = blocks[:len(blocks)-1]
		return block.chunk, block.offset
	}
	if len(a.chunks) == 0 || a.used+size > chunkBytes {
		a.chunks, a.used = append(a.chunks, make([]byte, chunkBytes)), 0
	}
	a.used += size
	return uint32(len(a.chunks) - 1), uint32(a.used - size)
}

func (a *arena) get(ref keyRef) region.Range {
	block := a.chunks[ref.chunk][ref.offset:]
	middle, end := int(ref.startLen), int(ref.startLen)+int(ref.endLen)
	return region.Range{Start: block[:middle:middle], End: block[middle:end:end]}
}

func (a *arena) release(ref keyRef) {
	if a.free == nil {
		a.free = map[int][]keyRef{}
	}
	a.free[ref.blockBytes()] = append(a.free[ref.blockBytes()], ref)
}
