package port

import (
	"golang.org/x/sys/unix"

	"quarry.example/quarry/internal/transport/accept"
)

// ReserveDescriptors has the kernel grow the process's table of file descriptors now. Linux takes
// tens of milliseconds over each doubling, and a goroutine that dials or accepts waits meanwhile.
// A failure only leaves that for later.
func ReserveDescriptors() {
	if last, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, accept.Descriptors()-1); err == nil {
		_ = unix.Close(last)
	}
}
