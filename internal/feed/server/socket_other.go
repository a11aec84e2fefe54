//go:build !linux

package server

import "net"

// pathOf returns nil: only Linux is asked.
func pathOf(net.Conn) *path { return nil }
