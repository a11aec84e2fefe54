//go:build !linux

package delivery

import "syscall"

// pathOf returns nil: only Linux is asked.
func pathOf(syscall.RawConn) func() pathState { return nil }

// takeByLoss leaves the system's congestion control.
func takeByLoss(syscall.RawConn) {}
