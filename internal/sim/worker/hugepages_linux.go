package worker

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// useHugePages asks that the next so many bytes of heap be in huge pages. On a virtual machine, finding
// a small page takes half as long as reading from it. Where the kernel declines, the worker is only slower.
func useHugePages(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE)
	runtime.GC()
}
