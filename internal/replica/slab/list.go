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
	spilled     = 1 << 63
	itemBytes   = 8
)

// List is a short list of numbers in one word. Up to three small, nonzero numbers, such as a
// region's usual peers, are packed into the word itself; any other list spills into an Arena.
// The zero List is empty.
type List uint64

func listIn(b Block) List { return spilled | List(b.length)<<32 | List(b.address) }

func (l List) block() Block { return Block{address: uint32(l), length: uint32(l &^ spilled >> 32)} }

// Len returns the number of items.
func (l List) Len() int {
	if l&spilled != 0 {
		return l.block().Len() / itemBytes
	}
	return (bits.Len64(uint64(l)) + packedBits - 1) / packedBits
}

// Trio returns the items of a list that has three in its own word.
func (l List) Trio() (first, second, third uint32, ok bool) {
	return uint32(l & packedMask), uint32(l >> packedBits & packedMask), uint32(l >> (2 * packedBits)), int64(l)>>(2*packedBits) > 0
}

// OfTrio returns one of those.
func (l List) OfTrio(i uint8) uint32 { return uint32(l >> (i * packedBits % 64) & packedMask) }

// PutList stores a copy of items.
func (a *Arena) PutList(items []uint64) List {
	if len(items) <= packedItems && !slices.ContainsFunc(items, func(item uint64) bool { return item == 0 || item > packedMask }) {
		var l List
		for i, item := range items {
			l |= List(item) << (i * packedBits)
		}
		return l
	}
	b := a.Alloc(len(items) * itemBytes)
	for i, item := range items {
		binary.LittleEndian.PutUint64(a.Bytes(b)[i*itemBytes:], item)
	}
	return listIn(b)
}

// RetireList is Retire for a list.
func (a *Arena) RetireList(l List) {
	if l&spilled != 0 {
		a.Retire(l.block())
	}
}

// Item returns item i of a list.
func (a *Blocks) Item(l List, i int) uint64 {
	if l&spilled != 0 {
		return binary.LittleEndian.Uint64(a.Bytes(l.block())[i*itemBytes:])
	}
	return uint64(l) >> (uint(i) * packedBits) & packedMask
}

// AppendList appends a list's items to dst.
func (a *Blocks) AppendList(dst []uint64, l List) []uint64 {
	for i := range l.Len() {
		dst = append(dst, a.Item(l, i))
	}
	return dst
}
