package delivery

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	uplinkEvery = 30 * time.Millisecond
	// Each look that finds the link full doubles the rest, within these. Any other takes off one part in restEase.
	shortestRest, longestRest, restEase = 250 * time.Microsecond, 100 * time.Millisecond, 32
)

// uplink gives the relay and live subscribers the first claim on this server's link. TCP would share that equally, but every
// feed waits for what the relay sends. So while that waits for the network, the turns of those who catch up rest between writes.
type uplink struct {
	paths sync.Map // of *relayPath
	// perBuffer is the rest after a write of framedBytes.
	perBuffer atomic.Int64
}

// relayPath is a connection of the relay's to another server.
type relayPath struct {
	state  func() pathState
	before pathState
}

// add takes nil if the transport cannot tell.
func (u *uplink) add(state func() pathState) (remove func()) {
	path := &relayPath{state: state}
	if state != nil {
		u.paths.Store(path, nil)
	}
	return func() { u.paths.Delete(path) }
}

// look finds the link full if several paths, and most that carry anything, have more left to send than they have carried since the last.
// With fewer, or if their readers are slow, the trouble is at the other end.
func (u *uplink) look() {
	var busy, held int
	for key := range u.paths.Range {
		path := key.(*relayPath)
		now := path.state()
		if carried := now.carried - path.before.carried; carried > 0 {
			if busy++; now.unsent > carried && now.unread == path.before.unread {
				held++
			}
		}
		path.before = now
	}
	rest := time.Duration(u.perBuffer.Load())
	if held > max(busy/2, 1) {
		rest = min(max(2*rest, shortestRest), longestRest)
	} else if rest -= rest / restEase; rest < shortestRest {
		rest = 0
	}
	u.perBuffer.Store(int64(rest))
}

func (u *uplink) isFull() bool { return u.perBuffer.Load() > 0 }

// rest returns how long a turn rests after a write.
func (u *uplink) rest(bytes int) time.Duration {
	return time.Duration(u.perBuffer.Load()) * time.Duration(bytes) / framedBytes
}
