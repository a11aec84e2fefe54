package slab

import "golang.org/x/sys/unix"

// makeResident asks for huge pages, which spare each random access to a large structure a
// page-table walk. A kernel without them refuses the advice, which costs only speed.
func makeResident(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	touch(memory)
}
