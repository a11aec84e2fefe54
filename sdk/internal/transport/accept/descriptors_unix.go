//go:build unix

package accept

import "syscall"

// Descriptors returns how many the process may count on.
func Descriptors() int {
	limit := syscall.Rlimit{Cur: mostDescriptors}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	return int(min(limit.Cur, mostDescriptors))
}
