package slab

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	packedItems = 3
	packedBits  = 21
	packedMask  = 1<<packedBits - 1

	// A list that has spilled has, from its lowest bit up, the block's address, the count, the note and these two bits.
	countShift, countMask = 32, 1<<6 - 1
	noteShift, noteMask   = 38, 1<<24 - 1
	longItems, spilled    = 1 << 62, 1 << 63
)

// List is up to 63 numbers, and a note of 24 bits, in one word. Up to three small, nonzero numbers with no note, such as a
// region's usual peers, are packed into the word itself. Any other list spills into an Arena, where it takes two
// bytes for each number if all are from 1 to 65,536, and otherwise eight. The zero List is empty.
type List uint64

func (l List) itemBytes() int {
	if l&longItems != 0 {
		return 8
	}
	return 2
}

func (l List) block() Block {
	return Block{address: uint32(l), length: uint32(l.Len() * l.itemBytes())}
}

// Len returns the number of items.
func (l List) Len() int {
	if l&spilled != 0 {
		return int(l >> countShift & countMask)
	}
	return (bits.Len64(uint64(l)) + packedBits - 1) / packedBits
}

// Note returns what PutList was given.
func (l List) Note() uint32 {
	if l&spilled == 0 {
		return 0
	}
	return uint32(l >> noteShift & noteMask)
}

// Trio returns the items of a list that has three in its own word.
func (l List) Trio() (first, second, third uint32, ok bool) {
	return uint32(l & packedMask), uint32(l >> packedBits & packedMask), uint32(l >> (2 * packedBits)), int64(l)>>(2*packedBits) > 0
}

// OfTrio returns one of those.
func (l List) OfTrio(i uint8) uint32 { return uint32(l >> (i * packedBits % 64) & packedMask) }

// PutList stores a copy of items, and a note.
func (a *Arena) PutList(items []uint64, note uint32) (l List) {
	within := func(highest uint64) bool {
		return !slices.ContainsFunc(items, func(item uint64) bool { return item == 0 || item > highest })
	}
	if note == 0 && len(items) <= packedItems && within(packedMask) {
		for i, item := range items {
			l |= List(item) << (i * packedBits)
		}
		return l
	}
	if l = spilled | List(note)<<noteShift | List(len(items))<<countShift; !within(1 << 16) {
		l |= longItems
	}
	b := a.Alloc(l.block().Len())
	for i, item := range items {
		if l&longItems != 0 {
			binary.LittleEndian.PutUint64(a.Bytes(b)[i*8:], item)
		} else {
			binary.LittleEndian.PutUint16(a.Bytes(b)[i*2:], uint16(item-1))
		}
	}
	return l | List(b.address)
}

// CopyList returns a list like l, which is retired by itself.
func (a *Arena) CopyList(l List) List {
	if l&spilled == 0 {
		return l
	}
	b := a.Alloc(l.block().Len())
	copy(a.Bytes(b), a.Bytes(l.block()))
	return l>>countShift<<countShift | List(b.address)
}

// RetireList is Retire for a list.
func (a *Arena) RetireList(l List) {
	if l&spilled != 0 {
		a.Retire(l.block())
	}
}

// Item returns item i of a list.
func (a *Blocks) Item(l List, i int) uint64 {
	switch {
	case l&spilled == 0:
		return uint64(l) >> (uint(i) * packedBits) & packedMask
	case l&longItems == 0:
		return uint64(binary.LittleEndian.Uint16(a.Bytes(l.block())[i*2:])) + 1
	default:
		return binary.LittleEndian.Uint64(a.Bytes(l.block())[i*8:])
	}
}

// AppendList appends a list's items to dst.
func (a *Blocks) AppendList(dst []uint64, l List) []uint64 {
	for i := range l.Len() {
		dst = append(dst, a.Item(l, i))
	}
	return dst
}
