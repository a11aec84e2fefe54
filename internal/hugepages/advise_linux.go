package hugepages

import "golang.org/x/sys/unix"

// Advise is for memory that has not been touched. A kernel without huge pages refuses, which costs only speed.
func Advise(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
