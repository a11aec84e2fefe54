package delivery

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// pathOf returns a function that reads the state of socket's path.
func pathOf(socket syscall.RawConn) func() pathState {
	var path pathState
	read := func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			path = pathState{
				sent: info.Data_segs_out - info.Total_retrans, lost: info.Total_retrans - info.Dsack_dups,
				queued:  (time.Duration(info.Rtt) - time.Duration(info.Min_rtt)) * time.Microsecond,
				carried: info.Bytes_acked, unsent: uint64(info.Notsent_bytes), unread: info.Rwnd_limited,
			}
		}
	}
	return func() pathState {
		_ = socket.Control(read)
		return path
	}
}
