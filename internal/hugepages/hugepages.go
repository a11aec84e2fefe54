// Package hugepages asks the kernel for huge pages. On a virtual machine they halve the time of a cache miss, most of which is the walk of page tables.
package hugepages

import "runtime/debug"

// ForHeap advises the next bytes by which the Go heap grows. Go has no setting for that, but it keeps
// the addresses of what it has freed, and uses the lowest first. They take no memory until then.
func ForHeap(bytes int) {
	// One large block might be refused on a small machine, or be cleared as a whole because its first page has been used.
	const blockBytes = 8 << 20
	var blocks [][]byte
	for ; bytes > 0; bytes -= blockBytes {
		blocks = append(blocks, make([]byte, blockBytes))
	}
	for _, block := range blocks {
		Advise(block)
	}
	debug.FreeOSMemory()
}
