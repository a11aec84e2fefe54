package slab

import "golang.org/x/sys/unix"

// adviseHugePages spares each random access to a large structure a page-table walk. A kernel
// without huge pages refuses the advice, which costs only speed.
func adviseHugePages(mapping []byte) { _ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) }
