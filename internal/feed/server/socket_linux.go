package server

import (
	"math"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// pathOf returns the path of a connection, or nil if that has no socket.
func pathOf(conn net.Conn) *path {
	socket, err := socketOf(conn)
	if err != nil {
		return nil
	}
	here, _ := conn.LocalAddr().(*net.TCPAddr)
	there, _ := conn.RemoteAddr().(*net.TCPAddr)
	local := here != nil && there != nil && (there.IP.IsLoopback() || there.IP.Equal(here.IP))
	return &path{
		state: func() (state pathState) {
			_ = socket.Control(func(fd uintptr) { state = stateOf(int(fd), local) })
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

func stateOf(fd int, local bool) pathState {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return pathState{}
	}
	state := pathState{
		sent: info.Data_segs_out - info.Total_retrans, lost: info.Total_retrans - info.Dsack_dups,
		queued:  (time.Duration(info.Rtt) - time.Duration(info.Min_rtt)) * time.Microsecond,
		carried: info.Bytes_acked, underWay: info.Unacked > 0 || info.Notsent_bytes > 0, unsent: info.Notsent_bytes > 0,
		inFlight: max(int64(info.Bytes_sent-info.Bytes_retrans-info.Bytes_acked)-2*int64(info.Snd_mss), 0),
	}
	// Within one machine, only what its traffic control holds is on a link. That is SO_MEMINFO's third word, as Gid is Ucred's.
	if local && state.inFlight > 0 {
		if memory, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_MEMINFO); err == nil {
			state.inFlight = min(state.inFlight, int64(memory.Gid))
		}
	}
	return state
}
