package changelog

import "golang.org/x/sys/unix"

// beginFlush has the kernel start to write some of a file. Left alone, it writes half a minute's worth at once,
// and whoever syncs on the same disk waits behind that.
func beginFlush(f storage, offset, length int64) {
	_ = unix.SyncFileRange(int(f.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE)
}
