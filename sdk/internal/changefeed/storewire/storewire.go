// Package storewire is the encoding of what stores and feed servers say to each other, in frames of
// package wire. After its Hello, a connection either follows the store's stream of live events, or
// makes catch-up scans, one at a time. A store ends it with a refusal if it cannot go on, and
// closing it cancels a scan.
//
// What is decoded points into the bytes it came from.
package storewire

import (
	"context"
	"io"
	"time"

	"quarry.example/quarry/internal/transport/wire"
)

// Protocol opens a feed server's connection to a store. It names the port's use and not a version,
// since a node that shares its port may have it built in.
const Protocol = "QSF1"

// KeepAlive is the longest that a store is silent while it is followed or scanned.
const KeepAlive = 250 * time.Millisecond

// PartBytes is how much of a frame a feed server reads before it has memory for the rest, and how much a relay passes on at once.
const PartBytes = 64 << 10

// Receive reads the body of a frame, and may first wait for memory. It is called again if the request is made again,
// so it refuses an answer by ending the context of the whole request.
type Receive func(ctx context.Context, length int, body io.Reader) ([]byte, error)

// ReceiveAll is the Receive that charges nothing.
func ReceiveAll(_ context.Context, length int, body io.Reader) ([]byte, error) {
	all := make([]byte, length)
	_, err := io.ReadFull(body, all)
	return all, err
}

// The frames, with their bodies. Ops 1 to 25 were those of an earlier protocol, and are refused.
const (
	OpHello   wire.Op = iota + 32 // the cluster's ID and the store's
	OpFollow                      // a Cursor; answered with batches for as long as the connection lasts
	OpScan                        // a Scan; answered with any number of OpWorking, and then OpAnswer
	OpBatch                       // a Batch
	OpWorking                     // empty
	OpAnswer                      // an Answer
)

// AppendHello appends the frame that names the store wanted.
func AppendHello(buf []byte, cluster, store uint64) []byte {
	return wire.AppendFrame(buf, 0, OpHello, wire.AppendUints(nil, cluster, store))
}

// AppendFollow appends the frame that asks for the events after a cursor.
func AppendFollow(buf []byte, from Cursor) []byte {
	return wire.AppendFrame(buf, 0, OpFollow, wire.AppendUints(nil, from.Run, from.Position))
}

// DecodePair decodes the body of OpHello or OpFollow.
func DecodePair(body []byte) (first, second uint64, err error) {
	d := wire.Decode(body)
	first, second = d.Uint(), d.Uint()
	return first, second, finish(&d)
}

func finish(d *wire.Decoder) error {
	if d.More() {
		d.Fail()
	}
	return d.Err()
}
