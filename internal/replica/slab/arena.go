package slab

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"
)

const (
	// unit is the alignment of blocks. Counting in units lets 32 bits address 64 GiB.
	unit = 16
	// A page has room for three leaves of the longest keys, so that little of it is left over.
	offsetBits = 14
	pageBytes  = unit << offsetBits
	maxPages   = 1 << (32 - offsetBits)
	// stepBits gives eight size classes to each doubling, so a block wastes under an eighth.
	stepBits = 3
	classes  = 32 << stepBits
)

// Block names a run of bytes in an Arena. The zero Block is empty.
type Block struct {
	address, length uint32
}

// Len returns the block's length in bytes.
func (b Block) Len() int { return int(b.length) }

// Blocks reads an Arena. A copy of it reads the blocks that the arena then had, on any goroutine, if they are
// retired rather than changed or released.
type Blocks struct {
	pages        [][]byte
	retiredBytes uint64
}

// Arena stores byte blocks of up to 1 MiB. A released block is reused for another of its size class,
// and once much has been released, for any.
type Arena struct {
	Blocks
	pool *Pool
	// retired holds the blocks that readers may still have, oldest first from firstRetired on. reclaimed counts the bytes of earlier ones.
	retired      []Block
	firstRetired int
	reclaimed    uint64
	// rest is the free run that new blocks are cut from.
	rest run
	// released holds each class's first free block, which starts with the next one's address.
	released [classes]uint32
	// pagedBytes is the size of the pages that blocks share, and freeBytes how much of that is in released.
	// leastFree is the lowest that has been since free blocks were last joined.
	pagedBytes, freeBytes, leastFree int
	// vacant holds the numbers of pages that went back to the system.
	vacant []uint32
}

// NewArena returns an empty arena.
func NewArena(pool *Pool) *Arena {
	// Page 0 is empty, so that address 0 names no block.
	return &Arena{pool: pool, Blocks: Blocks{pages: [][]byte{nil}}}
}

// Bytes returns the block's contents, valid until it is released.
func (a *Blocks) Bytes(b Block) []byte {
	offset := b.address & (1<<offsetBits - 1) * unit
	return a.pages[b.address>>offsetBits][offset : offset+b.length]
}

// Warm fetches the starts of some blocks together. None may be empty.
func (a *Blocks) Warm(blocks []Block) {
	var starts [WarmGroup / 2]*[unit]byte
	for group := range slices.Chunk(blocks, len(starts)) {
		for i, b := range group {
			starts[i] = (*[unit]byte)(unsafe.Pointer(unsafe.SliceData(a.Bytes(b))))
		}
		PrefetchAll(starts[:len(group)])
	}
}

// Retire releases a block, once Reclaim is given a copy of Blocks from after this call.
func (a *Arena) Retire(b Block) {
	if b.length > 0 {
		a.retired, a.retiredBytes = append(a.retired, b), a.retiredBytes+uint64(b.length)
	}
}

// Reclaim releases what was retired before oldest was copied, and returns the bytes of the rest.
func (a *Arena) Reclaim(oldest *Blocks) (kept uint64) {
	for ; a.reclaimed < oldest.retiredBytes; a.firstRetired++ {
		a.Release(a.retired[a.firstRetired])
		a.reclaimed += uint64(a.retired[a.firstRetired].length)
	}
	if a.firstRetired > len(a.retired)/2 {
		a.retired, a.firstRetired = append(a.retired[:0], a.retired[a.firstRetired:]...), 0
	}
	return a.retiredBytes - a.reclaimed
}

// Release frees a block.
func (a *Arena) Release(b Block) {
	if b.length == 0 {
		return
	}
	class, size := classOf(b.Len())
	if size <= pageBytes {
		a.freeBytes += size
	} else if spare := a.released[class]; spare != 0 {
		// A block this long has a page to itself. One of each class is kept.
		a.pool.giveBack(a.pages[spare>>offsetBits])
		a.pages[spare>>offsetBits], a.vacant, a.released[class] = nil, append(a.vacant, spare>>offsetBits), 0
	}
	binary.LittleEndian.PutUint32(a.Bytes(Block{b.address, unit}), a.released[class])
	a.released[class] = b.address
}

// Alloc returns a block whose contents are arbitrary. The block released last is the first to be reused.
func (a *Arena) Alloc(length int) Block {
	if length == 0 {
		return Block{}
	}
	class, size := classOf(length)
	switch {
	case a.released[class] != 0:
		return Block{a.reuse(class, size), uint32(length)}
	case size > pageBytes:
		return Block{a.addPage(a.pool.borrow(size)), uint32(length)}
	case size > a.rest.bytes:
		a.releaseRun(a.rest)
		a.rest = a.findRun(class)
	}
	address := a.rest.address
	a.rest = a.rest.after(size)
	return Block{address, uint32(length)}
}

// reuse takes the first of a class's free blocks.
func (a *Arena) reuse(class, size int) (address uint32) {
	address = a.released[class]
	a.released[class] = binary.LittleEndian.Uint32(a.Bytes(Block{address, unit}))
	if next := a.released[class]; next != 0 {
		Prefetch(a.Bytes(Block{next, unit}))
	}
	if size <= pageBytes {
		a.freeBytes -= size
		a.leastFree = min(a.leastFree, a.freeBytes)
	}
	return address
}

func (a *Arena) addPage(memory []byte) (address uint32) {
	if last := len(a.vacant) - 1; last >= 0 {
		page := a.vacant[last]
		a.pages[page], a.vacant = memory, a.vacant[:last]
		return page << offsetBits
	}
	if len(a.pages) == maxPages {
		panic("slab: an arena is full")
	}
	a.pages = append(a.pages, memory)
	return uint32(len(a.pages)-1) << offsetBits
}

// classOf returns the size class that holds length bytes, and the size of its blocks.
func classOf(length int) (class, size int) {
	units := (length + unit - 1) / unit
	shift := max(bits.Len(uint(max(units, 1)-1))-stepBits-1, 0)
	steps := (units + 1<<shift - 1) >> shift
	return shift<<stepBits + steps, steps << shift * unit
}

// sizeOf returns the size of a class's blocks.
func sizeOf(class int) int {
	shift := max((class-1)>>stepBits-1, 0)
	return (class - shift<<stepBits) << shift * unit
}
