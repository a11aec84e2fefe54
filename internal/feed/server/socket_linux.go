package server

import (
	"math"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// pathOf returns the path of a socket.
func pathOf(socket syscall.RawConn) *path {
	return &path{
		state: func() (state pathState) {
			_ = socket.Control(func(fd uintptr) {
				if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					state = pathState{
						sent: info.Data_segs_out - info.Total_retrans, lost: info.Total_retrans - info.Dsack_dups,
						queued:  (time.Duration(info.Rtt) - time.Duration(info.Min_rtt)) * time.Microsecond,
						carried: info.Bytes_acked, underWay: info.Unacked > 0 || info.Notsent_bytes > 0,
						inFlight: max(int64(info.Bytes_sent-info.Bytes_retrans-info.Bytes_acked)-2*int64(info.Snd_mss), 0),
					}
				}
			})
			return state
		},
		pace: func(bytesPerSecond float64) {
			limit := uint64(math.MaxUint64)
			if bytesPerSecond > 0 {
				limit = uint64(min(bytesPerSecond, math.MaxInt64/2)) + 1
			}
			_ = socket.Control(func(fd uintptr) { _ = unix.SetsockoptUint64(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, limit) })
		},
	}
}
