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
				queued:   (time.Duration(info.Rtt) - time.Duration(info.Min_rtt)) * time.Microsecond,
				shortest: time.Duration(info.Min_rtt) * time.Microsecond,
				acked:    info.Bytes_acked, packet: int(info.Snd_mss),
			}
			if info.Unacked > 0 {
				path.unacked = int(info.Notsent_bytes) + max(int(int64(info.Bytes_sent-info.Bytes_retrans-info.Bytes_acked)), 0)
			}
		}
	}
	return func() pathState {
		path = pathState{}
		_ = socket.Control(read)
		return path
	}
}

// takeByLoss gives socket Reno, which any program may choose, and which slows down only for lost packets.
// BBR and CUBIC's slow start yield to a queue of others' packets too.
func takeByLoss(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	})
}
