package slab

import (
	"encoding/binary"
	"math/bits"
)

const (
	// unit is the alignment of blocks. Counting in units lets 32 bits address 64 GiB.
	unit       = 16
	offsetBits = 12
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

// Arena stores byte blocks of up to 1 MiB. A released block is reused for another of its size class.
type Arena struct {
	pool  *Pool
	pages [][]byte
	// used is how much of the last page is taken.
	used int
	// released holds each class's first free block, which starts with the next one's address.
	released [classes]uint32
}

// NewArena returns an empty arena.
func NewArena(pool *Pool) *Arena {
	// Page 0 is empty, so that address 0 names no block.
	return &Arena{pool: pool, pages: [][]byte{nil}}
}

// Bytes returns the block's contents, valid until it is exchanged or released.
func (a *Arena) Bytes(b Block) []byte {
	offset := b.address & (1<<offsetBits - 1) * unit
	return a.pages[b.address>>offsetBits][offset : offset+b.length]
}

// Put stores a copy of data.
func (a *Arena) Put(data []byte) Block {
	b := a.alloc(len(data))
	copy(a.Bytes(b), data)
	return b
}

// Release frees a block.
func (a *Arena) Release(b Block) {
	if b.length == 0 {
		return
	}
	class, _ := classOf(b.Len())
	binary.LittleEndian.PutUint32(a.Bytes(Block{b.address, unit}), a.released[class])
	a.released[class] = b.address
}

// Renew exchanges a block for one of the given length, whose contents are arbitrary.
func (a *Arena) Renew(b Block, length int) Block {
	// The block released last is the first to be reused, so one that still fits stays where it is.
	a.Release(b)
	return a.alloc(length)
}

// Splice replaces bytes [from, to) of a block by data. The result takes the block's place.
func (a *Arena) Splice(b Block, from, to int, data []byte) Block {
	old := a.Bytes(b)
	result := a.alloc(len(old) - (to - from) + len(data))
	contents := a.Bytes(result)
	copy(contents, old[:from])
	copy(contents[from:], data)
	copy(contents[from+len(data):], old[to:])
	a.Release(b)
	return result
}

func (a *Arena) alloc(length int) Block {
	if length == 0 {
		return Block{}
	}
	class, size := classOf(length)
	if address := a.released[class]; address != 0 {
		a.released[class] = binary.LittleEndian.Uint32(a.Bytes(Block{address, unit}))
		return Block{address, uint32(length)}
	}
	if a.used+size > min(len(a.pages[len(a.pages)-1]), pageBytes) {
		if len(a.pages) == maxPages {
			panic("slab: an arena is full")
		}
		a.pages, a.used = append(a.pages, a.pool.take(max(size, pageBytes))), 0
	}
	address := (len(a.pages)-1)<<offsetBits | a.used/unit
	a.used += size
	return Block{uint32(address), uint32(length)}
}

// classOf returns the size class that holds length bytes, and the size of its blocks.
func classOf(length int) (class, size int) {
	units := (length + unit - 1) / unit
	shift := max(bits.Len(uint(max(units, 1)-1))-stepBits-1, 0)
	steps := (units + 1<<shift - 1) >> shift
	return shift<<stepBits + steps, steps << shift * unit
}
