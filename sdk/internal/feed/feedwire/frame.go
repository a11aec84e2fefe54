package feedwire

import (
	"encoding/binary"
	"time"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Protocol opens a subscriber's framed connection to a feed server. The subscriber sends one
// OpSubscribe frame. The server sends OpBatch frames, and ends with a refusal if it has to.
const Protocol = "QFS1"

// The ops of Protocol, besides wire.OpRefused.
const (
	OpSubscribe wire.Op = iota + 1 // a protobuf SubscribeRequest
	OpBatch                        // a resolved timestamp or 0, and the changes that precede it
)

const (
	// KeepAlive is the longest that a feed server leaves a subscriber without a message.
	KeepAlive = 500 * time.Millisecond
	// HeaderBytes is the room that a batch needs in front of its changes.
	HeaderBytes = 17
)

// PutHeader turns frame, which is HeaderBytes of room followed by encoded changes, into an OpBatch
// frame.
func PutHeader(frame []byte, resolved region.Timestamp) {
	binary.LittleEndian.AppendUint64(wire.BeginFrame(frame[:0], 0, OpBatch), uint64(resolved))
	wire.EndFrame(frame, 0)
}

// ReadBatch decodes a frame from a feed server, appending to changes. The error is the server's
// refusal, if the frame is one.
func ReadBatch(changes []region.Change, frame wire.Frame) ([]region.Change, region.Timestamp, error) {
	if err := frame.Err(); err != nil {
		return changes, 0, err
	}
	if frame.Op != OpBatch || len(frame.Body) < 8 {
		return changes, 0, wire.ErrMalformed
	}
	changes, err := ReadChanges(changes, frame.Body[8:])
	return changes, region.Timestamp(binary.LittleEndian.Uint64(frame.Body)), err
}
