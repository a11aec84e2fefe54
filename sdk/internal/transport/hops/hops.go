// Package hops follows a few heartbeats from their store to the leader and back, for the simulator's report.
//
// A request whose ID has the Stamped bit is answered by two frames: first its stamps, with ID 0, and then the answer. A program
// that knows nothing of this gives the ID back as any other, or passes over the stamps.
package hops

import (
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Stamped marks the ID of a request that asks for stamps.
const Stamped = 1 << 31

// oneIn heartbeats is followed.
const oneIn = 64

var epoch = time.Now()

// Now reads this process's clock, which agrees with no other.
func Now() time.Duration { return time.Since(epoch) }

// Leg is a request and its answer on one connection. Sent and Returned are by the client's clock, and Arrived and Left by the server's.
type Leg struct{ Sent, Arrived, Left, Returned time.Duration }

// Trip is the leg that a client sees, and the one beyond it if its server is a gateway. Each is zero unless its server gave stamps.
type Trip struct{ Near, Far Leg }

// Carrier is a request that may be followed. Trip returns where to note its stamps, or nil.
type Carrier interface{ Trip() *Trip }

// Stamps is the body of their frame.
type Stamps struct {
	Left, Arrived time.Duration
	Far           Leg
	// ID is that of the request.
	ID uint32
}

// Append encodes s.
func (s Stamps) Append(buf []byte) []byte {
	for _, at := range [...]time.Duration{s.Left, s.Arrived, s.Far.Sent, s.Far.Arrived, s.Far.Left, s.Far.Returned} {
		buf = binary.LittleEndian.AppendUint64(buf, uint64(at))
	}
	return binary.LittleEndian.AppendUint32(buf, s.ID)
}

// StampsBytes is the length of encoded Stamps.
const StampsBytes = 6*8 + 4

// SetLeft changes the encoded Stamps at the start of body.
func SetLeft(body []byte, left time.Duration) { binary.LittleEndian.PutUint64(body, uint64(left)) }

// DecodeStamps returns the zero Stamps for a body that is too short.
func DecodeStamps(body []byte) Stamps {
	if len(body) < StampsBytes {
		return Stamps{}
	}
	at := func(i int) time.Duration { return time.Duration(binary.LittleEndian.Uint64(body[8*i:])) }
	return Stamps{Left: at(0), Arrived: at(1), Far: Leg{at(2), at(3), at(4), at(5)}, ID: binary.LittleEndian.Uint32(body[StampsBytes-4:])}
}

// Path is what happened to one heartbeat.
type Path struct {
	Tag uint64
	// By the store's clock, its Reporter took it at Given, had gathered enough at Due, and passed on its answer at Delivered.
	Given, Due, Delivered time.Duration
	// Resent says that the Trip was not its first.
	Resent bool
	// Replica and Gateway are the addresses of its way.
	Replica, Gateway string
	Trip
}

var watcher atomic.Pointer[func(Path)]

// Watch has this process's Reporters follow some of their heartbeats, and tell of each. nil ends that.
func Watch(tell func(Path)) {
	if tell == nil {
		watcher.Store(nil)
	} else {
		watcher.Store(&tell)
	}
}

// Draw returns the time if the heartbeat at hand is to be followed, and otherwise 0.
func Draw() time.Duration {
	if watcher.Load() == nil || rand.Uint32()%oneIn != 0 {
		return 0
	}
	return Now()
}

// Tell passes a path to whoever watches.
func Tell(path Path) {
	if tell := watcher.Load(); tell != nil {
		(*tell)(path)
	}
}
