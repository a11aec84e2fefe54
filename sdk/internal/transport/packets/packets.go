// Package packets reads what the kernel knows of a TCP connection's losses.
package packets

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"
)

// Count is of one end's packets with data, since it connected. The numbers wrap.
type Count struct {
	// Lost is those of Sent that were sent again. It falls when one turns out to have been only late.
	Sent, Lost uint32
	// Early is those received while an earlier one was missing.
	Early     uint32
	roundTrip time.Duration
}

// MendedSince reports whether a packet has gone missing either way since an earlier Count.
func (c Count) MendedSince(before Count) bool {
	return int32(c.Lost-before.Lost) > 0 || int32(c.Early-before.Early) > 0
}

// Of returns the zero Count unless conn is an open poll.Socket on Linux, or TLS over one.
func Of(conn net.Conn) (count Count) {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	if socket, ok := conn.(interface{ Control(func(fd uintptr)) }); ok {
		socket.Control(func(fd uintptr) { count = read(fd) })
	}
	return count
}

// Handshake returns the round trip of a connection that has just been made, or 0 unless on Linux.
func Handshake(conn syscall.Conn) (trip time.Duration) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { trip = read(fd).roundTrip }) // A closed connection has none.
	}
	return trip
}

const (
	// lossCost turns a share of lost packets into a wait. TCP mends a busy link at once, so round trips hardly show
	// a loss that stalls a store's quiet connection for 200 ms. At half a percent that is its 99th percentile, and counts as 20 ms.
	lossCost = 4 * time.Second
	// The share is of the last lossWindows, so a burst is soon forgotten. One counts for worstLoss at most, which costs those 200 ms.
	lossWindows, worstLoss = 3, 0.05
)

// Loss follows what one end of a link loses.
type Loss struct {
	// Cost is the wait that its recent losses count as.
	Cost    time.Duration
	counted Count
	shares  [lossWindows]float64
}

// EndWindow takes the link's Count, about twice a second.
func (l *Loss) EndWindow(count Count) {
	// A count that has fallen is a new connection's.
	if l.counted.Sent > 0 && count.Sent > l.counted.Sent {
		share := float64(int32(count.Lost-l.counted.Lost)) / float64(count.Sent-l.counted.Sent)
		l.shares = [...]float64{min(share, worstLoss), l.shares[0], l.shares[1]}
		l.Cost = time.Duration(max(l.shares[0]+l.shares[1]+l.shares[2], 0) / lossWindows * float64(lossCost))
	}
	l.counted = count
}
