package port

import "golang.org/x/sys/unix"

// mostDescriptors is more than most processes open, and takes half a MiB of the kernel's memory.
const mostDescriptors = 1 << 16

// ReserveDescriptors has the kernel grow the process's table of file descriptors now. Linux takes
// tens of milliseconds over each doubling, and a goroutine that dials or accepts waits meanwhile.
// A failure only leaves that for later.
func ReserveDescriptors() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if last, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, mostDescriptors))-1); err == nil {
		_ = unix.Close(last)
	}
}

// MaxConnections returns how many connections a server may accept, leaving descriptors for its files
// and for those that it dials.
func MaxConnections() int {
	const reserved = 512
	limit := unix.Rlimit{Cur: mostDescriptors}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	descriptors := int(min(limit.Cur, mostDescriptors))
	return descriptors - min(reserved, descriptors/2)
}
