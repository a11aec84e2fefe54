package feedwire

import (
	"cmp"
	"encoding/binary"
	"time"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Protocol opens a client's framed connection to a feed server, which carries any number of
// subscriptions. A frame's ID is its subscription's, which the client picks and does not use again.
// The server answers OpSubscribe with an empty batch, and may refuse a subscription then or later. A
// refusal with ID 0 ends them all.
//
// The server sends a subscription nothing while it has no credit. It starts with InitialCredit, and
// each byte of changes uses one. A frame may overdraw it by up to Overdraft, or what it started with if that is less.
const Protocol = "QFS2"

// The ops of Protocol, besides wire.OpRefused.
const (
	OpSubscribe wire.Op = iota + 1 // from the client: a protobuf SubscribeRequest
	OpBatch                        // a resolved timestamp or 0, and the changes that precede it
	OpPart                         // as OpBatch, but its bytes begin a change that the next frame goes on with
	OpCredit                       // from the client: how many more bytes it has room for; from the server: how many it hands back
	OpCancel                       // from the client: empty
	OpKeepAlive                    // empty, with ID 0
)

const (
	// Failure is the timeout from which those of feed servers and subscribers follow.
	Failure = 3 * time.Second
	// KeepAlive is the longest that a feed server leaves a connection without a frame.
	KeepAlive = 250 * time.Millisecond
	// InitialCredit is what a new subscription may be sent.
	InitialCredit = 64 << 10
	// LeastCredit is the least that it may ask for instead.
	LeastCredit = 2 << 10
	// Overdraft lets a change of ordinary size be sent whole, however little credit is left.
	Overdraft = 16 << 10
	// HeaderBytes is the room that a batch needs in front of its changes.
	HeaderBytes = 17
)

// StateUnanswered is the state, in a LagResponse, of a subscriber that has long waited for a read of the stores.
const StateUnanswered = "waiting for a store to read its keys"

// CreditFor returns what a subscription starts with, and always may have, if its request asks for some credit.
func CreditFor(asked uint32) int {
	return int(min(max(cmp.Or(asked, InitialCredit), LeastCredit), InitialCredit))
}

// Message is what one batch says: whole changes and then perhaps a resolved timestamp, or else some of one long change.
type Message struct {
	Changes  []byte
	Resolved region.Timestamp
	// Part says that the next message goes on with the change.
	Part bool
}

// PutHeader turns frame, which is HeaderBytes of room followed by encoded changes, into an OpBatch
// or OpPart frame.
func PutHeader(frame []byte, id uint32, op wire.Op, resolved region.Timestamp) {
	binary.LittleEndian.AppendUint64(wire.BeginFrame(frame[:0], id, op), uint64(resolved))
	wire.EndFrame(frame, 0)
}

// ReadBatch splits an OpBatch or OpPart frame. The error is the server's refusal, if the frame is one.
func ReadBatch(frame wire.Frame) (changes []byte, resolved region.Timestamp, err error) {
	if err := frame.Err(); err != nil {
		return nil, 0, err
	}
	if frame.Op != OpBatch && frame.Op != OpPart || len(frame.Body) < 8 {
		return nil, 0, wire.ErrMalformed
	}
	return frame.Body[8:], region.Timestamp(binary.LittleEndian.Uint64(frame.Body)), nil
}

// AppendCredit appends an OpCredit frame.
func AppendCredit(buf []byte, id uint32, bytes int) []byte {
	return wire.EndFrame(binary.LittleEndian.AppendUint32(wire.BeginFrame(buf, id, OpCredit), uint32(bytes)), len(buf))
}

// ReadCredit decodes the body of an OpCredit frame.
func ReadCredit(body []byte) (bytes int64, err error) {
	if len(body) != 4 {
		return 0, wire.ErrMalformed
	}
	return int64(binary.LittleEndian.Uint32(body)), nil
}
