package disk

import (
	"errors"
	"os"
	"syscall"
)

// Sync leaves out the modification time, so that overwriting blocks which the
// file already owns does not wait for the file system's journal.
func (f osFile) Sync() error {
	for {
		err := syscall.Fdatasync(int(f.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, syscall.EINTR) {
			return &os.PathError{Op: "sync", Path: f.Name(), Err: err}
		}
	}
}
