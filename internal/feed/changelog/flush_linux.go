package changelog

import "golang.org/x/sys/unix"

// beginWriteback has the kernel start to write a file. It waits while the disk's queue is full.
func beginWriteback(fd uintptr) { _ = unix.SyncFileRange(int(fd), 0, 0, unix.SYNC_FILE_RANGE_WRITE) }
