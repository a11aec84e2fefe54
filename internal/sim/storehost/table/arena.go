package table

import "quarry.example/quarry/region"

// chunkBytes holds the longest range. It is small because one live range keeps a whole chunk.
const chunkBytes = 2 * region.MaxKeyBytes

// keyRef locates a range's two keys, which lie side by side.
type keyRef struct {
	chunk, offset    uint32
	startLen, endLen uint16
}

// arena stores keys in chunks. It never overwrites a key, since unanswered reports refer to them.
// Instead it lets go of a chunk once all of its ranges are released.
type arena struct {
	chunks []chunk
	vacant []uint32
	// filling is the chunk that takes new ranges. It counts as one of its own ranges meanwhile.
	filling uint32
}

type chunk struct {
	keys   []byte
	ranges int
}

func (a *arena) put(keys region.Range) keyRef {
	if len(a.chunks) == 0 || len(a.chunks[a.filling].keys)+len(keys.Start)+len(keys.End) > chunkBytes {
		a.openChunk()
	}
	c := &a.chunks[a.filling]
	ref := keyRef{chunk: a.filling, offset: uint32(len(c.keys)), startLen: uint16(len(keys.Start)), endLen: uint16(len(keys.End))}
	c.keys = append(append(c.keys, keys.Start...), keys.End...)
	c.ranges++
	return ref
}

func (a *arena) openChunk() {
	if len(a.chunks) > 0 {
		a.release(keyRef{chunk: a.filling})
	}
	if last := len(a.vacant) - 1; last >= 0 {
		a.filling, a.vacant = a.vacant[last], a.vacant[:last]
	} else {
		a.filling, a.chunks = uint32(len(a.chunks)), append(a.chunks, chunk{})
	}
	a.chunks[a.filling] = chunk{keys: make([]byte, 0, chunkBytes), ranges: 1}
}

func (a *arena) get(ref keyRef) region.Range {
	block := a.chunks[ref.chunk].keys[ref.offset:]
	middle, end := int(ref.startLen), int(ref.startLen)+int(ref.endLen)
	return region.Range{Start: block[:middle:middle], End: block[middle:end:end]}
}

func (a *arena) release(ref keyRef) {
	c := &a.chunks[ref.chunk]
	c.ranges--
	if c.ranges == 0 {
		c.keys, a.vacant = nil, append(a.vacant, ref.chunk)
	}
}
