// Package slab provides pointer-free storage that grows without copying and that the garbage
// collector never visits: arrays, tables of numbered items and an arena of byte blocks.
//
// Everything draws its memory from a Pool. The caller must store no Go pointer in an item, must
// synchronise access, and must call Pool.Free when done, after which no item, pointer or slice
// obtained from the pool may be used.
package slab

import (
	"fmt"

	"golang.org/x/sys/unix"
)

const (
	// heapBytes is how much a pool takes from the Go heap before it maps memory of its own. Small
	// structures thus cost no system call, and the race detector sees them.
	heapBytes = 4 << 20
	// mappingBytes is the address space mapped at a time. Only touched pages become resident.
	mappingBytes = 64 << 20
	// chunkBytes is the usual size of one request to the pool.
	chunkBytes = 64 << 10
	cacheLine  = 64
)

// Pool hands out zeroed memory and takes it all back at once. Large pools live outside the Go
// heap, where the collector would let as much garbage pile up again as they hold. The zero Pool is
// ready to use.
type Pool struct {
	mappings [][]byte
	unused   []byte
	taken    int
}

// Bytes returns how much memory the pool has handed out.
func (p *Pool) Bytes() int { return p.taken }

// Free returns the pool's memory to the system.
func (p *Pool) Free() {
	for _, mapping := range p.mappings {
		if err := unix.Munmap(mapping); err != nil {
			panic(fmt.Sprintf("slab: unmapping memory: %v", err))
		}
	}
	*p = Pool{}
}

func (p *Pool) take(size int) []byte {
	size = (size + cacheLine - 1) &^ (cacheLine - 1)
	p.taken += size
	if p.taken <= heapBytes {
		return make([]byte, size)
	}
	if len(p.unused) < size {
		mapping, err := unix.Mmap(-1, 0, max(size, mappingBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
		if err != nil {
			panic(fmt.Sprintf("slab: out of memory: %v", err))
		}
		adviseHugePages(mapping)
		p.mappings, p.unused = append(p.mappings, mapping), mapping
	}
	memory := p.unused[:size:size]
	p.unused = p.unused[size:]
	return memory
}
