// Package packets reads what the kernel knows of a TCP connection's losses.
package packets

import (
	"crypto/tls"
	"net"
	"syscall"
)

// Count is of the packets with data that one end has sent since it connected. Both numbers wrap, and
// Lost falls when a packet turns out to have been only late.
type Count struct{ Sent, Lost uint32 }

// Of returns the zero Count unless conn is an open TCP connection on Linux, or TLS over one.
func Of(conn net.Conn) (count Count) {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { count = read(fd) })
		}
	}
	return count
}
