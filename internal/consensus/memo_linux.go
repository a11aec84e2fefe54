package consensus

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// CheckMemoDir refuses a folder whose files could outlast the boot, or be put back with a disk.
func CheckMemoDir(dir string) error {
	var fs unix.Statfs_t
	if err := unix.Statfs(dir, &fs); err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	if fs.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("%s is not on a tmpfs, so it could be put back with the data folder", dir)
	}
	return nil
}
