//go:build !linux

package sink

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func identityOf(path string) (string, error) {
	var found unix.Stat_t
	if err := unix.Stat(path, &found); err != nil {
		return "", &os.PathError{Op: "stat", Path: path, Err: err}
	}
	return fmt.Sprintf("%x-", found.Ino), nil
}
