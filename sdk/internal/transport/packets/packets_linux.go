package packets

import (
	"time"

	"golang.org/x/sys/unix"
)

func read(fd uintptr) Count {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return Count{}
	}
	return Count{Sent: info.Data_segs_out, Lost: info.Total_retrans - info.Dsack_dups, Early: info.Rcv_ooopack, roundTrip: time.Duration(info.Rtt) * time.Microsecond}
}
