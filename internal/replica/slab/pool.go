// Package slab provides pointer-free storage that grows without copying and that the garbage
// collector never visits: arrays, tables of numbered items and an arena of byte blocks. Tables and arenas
// can be read as they were, beside the one goroutine that changes them, and Epochs says how long that is needed.
//
// Everything draws its memory from a Pool. The caller must store no Go pointer in an item, must
// synchronise any other access, and must call Pool.Free when done, after which no item, pointer or slice
// obtained from the pool may be used.
package slab

import (
	"fmt"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"quarry.example/quarry/server/internal/hugepages"
)

const (
	// heapBytes is how much a pool takes from the Go heap before it maps memory of its own. Small
	// structures thus cost no system call or goroutine, and the race detector sees them.
	heapBytes = 6 << 20
	// hugePage is the unit of mapped memory, and more than any one request.
	hugePage = 2 << 20
	// growthShare makes each mapping this fraction of the pool, so that they stay few.
	growthShare = 192
	// spares is how many mappings are made ahead of need.
	spares = 3
	// chunkBytes is how much an array grows by.
	chunkBytes = 256 << 10
	cacheLine  = 64
)

// Pool hands out zeroed memory and takes it all back at once. Large pools live outside the Go
// heap, where the collector would let as much garbage pile up again as they hold. The zero Pool is
// ready to use.
type Pool struct {
	// growing lets the structures of one pool grow on different goroutines.
	growing sync.Mutex
	// mappings are in use, and kept were before the last Recycle.
	mappings, kept []mapping
	unused         []byte
	// spare delivers the next mappings. The first touch of a huge page can take milliseconds, so
	// goroutines make them ahead of need.
	spare chan mapping
	taken int
	// lent holds the mappings that can be given back singly, by their first byte.
	lent      map[*byte][]byte
	lentBytes int
}

// mapping is memory from the system, and the part of it that is aligned and resident.
type mapping struct {
	whole, usable []byte
}

// Bytes returns how much memory the pool has handed out.
func (p *Pool) Bytes() int { return p.taken + p.lentBytes }

// Free returns the pool's memory to the system.
func (p *Pool) Free() {
	for range cap(p.spare) {
		p.kept = append(p.kept, <-p.spare)
	}
	*p = Pool{kept: append(p.kept, p.mappings...), lent: p.lent}
	p.Recycle()
}

// Recycle is Free, but keeps what the pool has had in use since the last, to hand out again. Fresh memory from the
// system can cost a virtual machine a microsecond for each KiB.
func (p *Pool) Recycle() {
	for _, unneeded := range p.kept {
		unmap(unneeded.whole)
	}
	for _, whole := range p.lent {
		unmap(whole)
	}
	*p = Pool{kept: p.mappings, spare: p.spare}
}

// borrow is take for memory that may be given back by itself, at the price of two system calls.
func (p *Pool) borrow(size int) []byte {
	p.growing.Lock()
	defer p.growing.Unlock()
	if p.lent == nil {
		p.lent = map[*byte][]byte{}
	}
	memory := mapMemory(size)
	p.lent[&memory[0]], p.lentBytes = memory, p.lentBytes+size
	return memory
}

func (p *Pool) giveBack(memory []byte) {
	p.growing.Lock()
	defer p.growing.Unlock()
	delete(p.lent, &memory[0])
	p.lentBytes -= len(memory)
	unmap(memory)
}

func mapMemory(size int) []byte {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("slab: out of memory: %v", err))
	}
	return memory
}

func unmap(memory []byte) {
	if err := unix.Munmap(memory); err != nil {
		panic(fmt.Sprintf("slab: unmapping memory: %v", err))
	}
}

func (p *Pool) take(size int) []byte {
	p.growing.Lock()
	defer p.growing.Unlock()
	size = (size + cacheLine - 1) &^ (cacheLine - 1)
	p.taken += size
	if p.spare == nil && p.taken > heapBytes/2 {
		p.spare = make(chan mapping, spares)
		for range spares {
			go prepare(hugePage, p.spare)
		}
	}
	if p.taken <= heapBytes {
		return make([]byte, size)
	}
	if len(p.unused) < size {
		next := p.nextMapping()
		p.mappings, p.unused = append(p.mappings, next), next.usable
	}
	memory := p.unused[:size:size]
	p.unused = p.unused[size:]
	return memory
}

func (p *Pool) nextMapping() (next mapping) {
	if len(p.kept) > 0 {
		next, p.kept = p.kept[0], p.kept[1:]
		clear(next.usable)
		return next
	}
	next = <-p.spare
	go prepare(max(p.taken/growthShare/hugePage, 1)*hugePage, p.spare)
	return next
}

func prepare(size int, ready chan<- mapping) {
	whole := mapMemory(size + hugePage)
	usable := whole[-uintptr(unsafe.Pointer(&whole[0]))%hugePage:][:size]
	hugepages.Advise(usable)
	touch(usable)
	ready <- mapping{whole, usable}
}

func touch(memory []byte) {
	for i := 0; i < len(memory); i += os.Getpagesize() {
		memory[i] = 0
	}
}
