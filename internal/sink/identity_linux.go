package sink

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// identityOf outlasts a rename, a new owner and a snapshot of the disk, but no copy. The time of birth tells apart two that had one inode.
func identityOf(path string) (string, error) {
	var found unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &found); err != nil {
		return "", &os.PathError{Op: "statx", Path: path, Err: err}
	}
	if found.Mask&unix.STATX_BTIME == 0 {
		return fmt.Sprintf("%x-", found.Ino), nil
	}
	return fmt.Sprintf("%x-%x-%08x", found.Ino, found.Btime.Sec, found.Btime.Nsec), nil
}
