package delivery

import (
	"cmp"
	"math"
	"net"
	"time"
)

// TCP shares a full link equally, and fills its queue. The relay, for which every feed waits, would get the share of one
// subscriber, and each packet would wait behind all the others. So subscribers' connections yield to a queue, and the
// relay's do not. No rate is guessed. See journal/delivery/full-link.md.
const (
	// A connection may have as much under way as was acknowledged in the last queueTarget and round trip, and leastWindow more.
	// So one that is sent little never waits, and none is held to less than leastWindow in a round trip.
	queueTarget, leastWindow = 30 * time.Millisecond, 8 << 10
	// A queue under shortQueue is none.
	shortQueue = queueTarget / 3
	// unsentBytes is the most that waits in a socket. That is ahead of every subscription on it, and cannot be held back once a queue shows.
	unsentBytes = 32 << 10
)

// window keeps one subscriber's connection from filling the network's queues. The zero window never waits.
type window struct {
	// path is nil if the transport cannot tell.
	path func() pathState
	// unasked counts the bytes since TCP was last asked, and limit, unless it is 0, is how many it had room for.
	unasked, limit int
	// The rate of acknowledgements is taken since older, which newer replaces once it is old enough.
	older, newer acknowledged
}

// acknowledged is how many bytes had been, at a time.
type acknowledged struct {
	bytes uint64
	at    time.Time
}

// windowOn returns one for conn, which may be nil.
func windowOn(conn net.Conn) window {
	socket, err := socketOf(conn)
	if err != nil {
		return window{}
	}
	limitUnsent(socket)
	return window{path: pathOf(socket)}
}

// take waits until some of so many bytes may be written, and returns how many. Like a write, it waits no longer than the connection lasts.
func (w *window) take(bytes int) int {
	if w.unasked += bytes; w.path == nil || w.unasked <= leastWindow {
		return bytes
	}
	for waited := time.Duration(0); ; {
		path := w.path()
		if room := w.room(path); room > 0 {
			w.unasked, w.limit = 0, max(room, leastWindow)
			return w.fit(bytes)
		}
		pause := min((path.shortest+path.queued+waited)/8, longestRound)
		time.Sleep(pause)
		waited += pause
	}
}

// fit returns how many of so many bytes the last write could have had.
func (w *window) fit(bytes int) int { return min(bytes, cmp.Or(w.limit, bytes)) }

// room returns how much more may be written to a path.
func (w *window) room(path pathState) int {
	now, span := acknowledged{path.acked, time.Now()}, path.shortest+queueTarget
	if now.at.Sub(w.newer.at) >= span {
		w.older, w.newer = w.newer, now
	}
	if path.queued < shortQueue {
		return math.MaxInt
	}
	carried := float64(now.bytes-w.older.bytes) * span.Seconds() / now.at.Sub(w.older.at).Seconds()
	// With under two packets in flight, the other end puts off its acknowledgement.
	return int(carried) + leastWindow + 2*path.packet - path.unacked
}

// Favour gives a connection of the relay's the first claim on this server's link.
func Favour(conn net.Conn) {
	if socket, err := socketOf(conn); err == nil {
		takeByLoss(socket)
	}
}
