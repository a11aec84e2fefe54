package keytree

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"quarry.example/quarry/server/internal/replica/slab"
)

// header describes one key of a page: the length of the prefix that it shares with the key before
// it, and of the suffix that follows. Keys are under 64 KiB.
type header struct {
	slot           uint32
	shared, length uint16
}

const headerBytes = int(unsafe.Sizeof(header{}))

// page is a node's contents. With the headers kept together, passing over a key does not wait for
// a load that depends on the key before it.
type page struct {
	headers  []header
	suffixes []byte
}

func pageOf(block []byte, count uint16) page {
	headers := unsafe.Slice((*header)(unsafe.Pointer(unsafe.SliceData(block))), count)
	return page{headers: headers, suffixes: block[int(count)*headerBytes:]}
}

func (p *page) size() int { return len(p.headers)*headerBytes + len(p.suffixes) }

// reaches reports whether a page has limit keys, or too many bytes.
func (p *page) reaches(limit int) bool {
	return len(p.headers) >= limit || len(p.headers) >= 4 && p.size() > pageBytes
}

func (p *page) copyTo(block []byte) {
	to := pageOf(block, uint16(len(p.headers)))
	copy(to.headers, p.headers)
	copy(to.suffixes, p.suffixes)
}

// warm fetches a stored page's first cache lines together, which are all of one with ordinary keys.
func (p *page) warm() {
	const warmBytes = 1024
	slab.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(p.headers))), min(p.size(), warmBytes)))
}

func (p *page) appendSlots(dst []uint32) []uint32 {
	for _, h := range p.headers {
		dst = append(dst, h.slot)
	}
	return dst
}

// childFor returns the child of a branch where key belongs.
func (p *page) childFor(key []byte) uint32 {
	count, _, _ := p.search(key)
	return p.headers[count-1].slot
}

// offset returns where the suffix of key i starts.
func (p *page) offset(i int) (offset int) {
	if i == len(p.headers) {
		return len(p.suffixes)
	}
	for _, h := range p.headers[:i] {
		offset += int(h.length)
	}
	return offset
}

// find returns the place of slot, or -1.
func (p *page) find(slot uint32) int {
	for i := range p.headers {
		if p.headers[i].slot == slot {
			return i
		}
	}
	return -1
}

// key spells out key i into dst, and returns it with the offset at which its suffix ends. It works
// backwards, so it copies only bytes that belong to this key.
func (p *page) key(dst []byte, i int) (key []byte, end int) {
	end = p.offset(i + 1)
	missing := int(p.headers[i].shared) + int(p.headers[i].length)
	key = slices.Grow(dst[:0], missing)[:missing]
	for offset := end; missing > 0; i-- {
		h := p.headers[i]
		offset -= int(h.length)
		if int(h.shared) < missing {
			copy(key[h.shared:missing], p.suffixes[offset:])
			missing = int(h.shared)
		}
	}
	return key, end
}

// search returns how many keys are not above key, how long a prefix the last of them shares with
// it, and whether that one equals it. It spells out no key: one that shares more with its
// predecessor than key does is still below key, and one that shares less is above it.
func (p *page) search(key []byte) (count, shared int, exact bool) {
	headers, suffixes, offset := p.headers, p.suffixes, 0
	for count < len(headers) && int(headers[count].shared) == shared {
		suffix, rest := suffixes[offset:offset+int(headers[count].length)], key[shared:]
		n := SharedPrefix(suffix, rest)
		if n < len(suffix) && (n == len(rest) || suffix[n] > rest[n]) {
			break
		}
		count, shared, offset = count+1, shared+n, offset+len(suffix)
		if shared == len(key) {
			return count, shared, true
		}
		// One comparison passes over a key that shares more, or as much and then has a lower byte.
		for bar := shared<<8 - int(key[shared]); count < len(headers) && int(headers[count].shared)<<8-int(suffixes[offset]) > bar; count++ {
			offset += int(headers[count].length)
		}
	}
	return count, shared, false
}

// longRun is the length from which a vectorised comparison is worth its call.
const longRun = 256

// SharedPrefix returns the length of the longest prefix of both a and b.
func SharedPrefix(a, b []byte) int {
	n, limit := 0, min(len(a), len(b))
	for n+longRun <= limit && bytes.Equal(a[n:n+longRun], b[n:n+longRun]) {
		n += longRun
	}
	for ; n+8 <= limit; n += 8 {
		if differs := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differs != 0 {
			return n + bits.TrailingZeros64(differs)/8
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

// The methods below change a page, which must be a draft with memory of its own.

func (p *page) reset() { p.headers, p.suffixes = p.headers[:0], p.suffixes[:0] }

// add appends a key that shares a prefix with the last.
func (p *page) add(slot uint32, shared int, suffix []byte) {
	p.headers = append(p.headers, header{slot: slot, shared: uint16(shared), length: uint16(len(suffix))})
	p.suffixes = append(p.suffixes, suffix...)
}

// addRun appends keys [from, to) of another page as they are.
func (p *page) addRun(other *page, from, to int) {
	p.headers = append(p.headers, other.headers[from:to]...)
	p.suffixes = append(p.suffixes, other.suffixes[other.offset(from):other.offset(to)]...)
}

// insert makes p a copy of old with keys added at place i, as search found it for the first.
func (p *page) insert(old *page, i, shared int, keys [][]byte, slots []uint32) {
	p.reset()
	p.addRun(old, 0, i)
	rest := old.suffixes[len(p.suffixes):]
	key := keys[0]
	for j, slot := range slots {
		if j > 0 {
			key, shared = keys[j], SharedPrefix(key, keys[j])
		}
		p.add(slot, shared, key[shared:])
	}
	if i < len(old.headers) {
		more := SharedPrefix(rest[:old.headers[i].length], key[old.headers[i].shared:])
		p.headers, p.suffixes = append(p.headers, old.headers[i:]...), append(p.suffixes, rest[more:]...)
		p.headers[i+len(keys)].shared += uint16(more)
		p.headers[i+len(keys)].length -= uint16(more)
	}
}

// remove makes p a copy of old without keys [from, to).
func (p *page) remove(old *page, from, to int) {
	p.reset()
	p.addRun(old, 0, from)
	if to == len(old.headers) {
		return
	}
	// The next key inherits the part of its prefix that only the removed keys spelled out.
	next := old.headers[to]
	kept := next.shared
	for _, gone := range old.headers[from:to] {
		kept = min(kept, gone.shared)
	}
	start, inherited := len(p.suffixes), int(next.shared-kept)
	p.suffixes = slices.Grow(p.suffixes, inherited)[:start+inherited]
	for i, offset := from, start; i < to; i++ {
		gone := old.headers[i]
		if gone.shared < next.shared {
			copy(p.suffixes[start+int(gone.shared-kept):], old.suffixes[offset:][:gone.length])
		}
		offset += int(gone.length)
	}
	p.addRun(old, to, len(old.headers))
	p.headers[from].shared, p.headers[from].length = kept, next.length+uint16(inherited)
}
