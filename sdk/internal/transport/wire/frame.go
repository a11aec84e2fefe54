// Package wire is the compact encoding of the calls that are too frequent for gRPC, and the
// conversions between package region's values and their protobuf form.
//
// Decoded keys point into the bytes they were decoded from: copy what must outlive those. A
// report batch is stored in the log as it arrived, so its encoding is also a disk format.
package wire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"time"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// Protocol opens a client's framed connection to a replica.
const Protocol = "QMC1"

// GatewayProtocol opens one through a gateway. The frames are the same, but any other server hangs up,
// and is not taken for the replica that was meant.
const GatewayProtocol = "QMG1"

// ClusterHeader is the gRPC metadata in which a client names its cluster, in decimal.
const ClusterHeader = "quarry-cluster-id"

// OwnHeader is the gRPC metadata whose presence says what OpHello's third number does: that the client is part of the cluster.
const OwnHeader = "quarry-part-of-cluster"

// Op says what a frame holds. An answer has the ID of its request, and is OpDone or OpRefused.
type Op uint8

// The ops, with the body of each request and of its answer.
const (
	OpRefused     Op = iota // none; a reason byte and the cause
	OpDone                  // none; as its request says below
	OpHello                 // the cluster's ID and the replica's, or 0 for either, and then 1 if the client is part of the cluster; never answered
	OpStatus                // empty, or a topology to wait for a change of and the highest position seen; a protobuf StatusResponse
	OpReport                // reports; verdicts
	OpIDs                   // a count; the first ID
	OpTimestamps            // a count, perhaps a store's session, and then perhaps its mark; the first timestamp, or 0 if only the mark was taken
	OpLookup                // queries; spans
	OpScan                  // a protobuf ScanRequest; the next key and spans
	OpSize                  // a range; a size
	OpGateway               // where clients reach the gateway that sends it, and perhaps a space and more; a protobuf StatusResponse
	OpTrip                  // how many microseconds the sender's reports have lately taken to be answered; empty
	OpFeedServers           // empty; a protobuf ListFeedServersResponse
	OpRevocations           // a protobuf ListRevocationsRequest; its response
	OpReportStore           // a protobuf ReportStoreRequest; a log position, and then its response. From ReportStoreVersion
	OpStamps                // none; hops.Stamps, before the answer to a request that asked for them
)

// ReportStoreVersion is the newest cluster version of the first replicas that take OpReportStore.
const ReportStoreVersion = 8

// GatewayAnnouncement is the format of OpGateway: the address, and how many microseconds the last ones took to be answered.
const GatewayAnnouncement = "%s wait=%d"

// GatewayPeriod is about how often a gateway sends OpGateway to each replica.
const GatewayPeriod = 50 * time.Millisecond

// TripPeriod is how often a store that reports sends OpTrip.
const TripPeriod = 2 * time.Second

const (
	// HeaderBytes is the length of a frame before its body: the length of the body, the ID and the op.
	HeaderBytes = 9
	// BriefBytes is the longest request that a server handles without waiting for room.
	BriefBytes = 16 << 10
	// idleBufferBytes is what a connection holds between large frames. Replicas have thousands.
	idleBufferBytes = 4 << 10
	keptBufferBytes = 256 << 10
)

// Frame is one request or answer.
type Frame struct {
	ID   uint32
	Op   Op
	Body []byte
}

// BeginFrame appends a frame's header. Append the body, then call EndFrame with the length that
// buf had before.
func BeginFrame(buf []byte, id uint32, op Op) []byte {
	return append(binary.LittleEndian.AppendUint32(append(buf, 0, 0, 0, 0), id), byte(op))
}

// EndFrame completes the frame that begins at buf[start].
func EndFrame(buf []byte, start int) []byte {
	binary.LittleEndian.PutUint32(buf[start:], uint32(len(buf)-start-HeaderBytes))
	return buf
}

// AppendFrame appends a whole frame.
func AppendFrame(buf []byte, id uint32, op Op, body []byte) []byte {
	return EndFrame(append(BeginFrame(buf, id, op), body...), len(buf))
}

// AppendRefusal appends the frame that answers request id with err.
func AppendRefusal(buf []byte, id uint32, err error) []byte {
	return AppendFrame(buf, id, OpRefused, RefusalBody(err))
}

// RefusalBody returns the body of the OpRefused that carries err.
func RefusalBody(err error) []byte {
	refused := refusal.From(err)
	return append([]byte{byte(refused.Reason)}, refused.Cause...)
}

// Err returns the refusal that f carries, or nil if it is an answer.
func (f Frame) Err() error {
	switch {
	case f.Op != OpRefused:
		return nil
	case len(f.Body) == 0:
		return refusal.Unavailable.If(ErrMalformed)
	default:
		return &refusal.Error{Reason: refusal.Reason(f.Body[0]), Cause: string(f.Body[1:])}
	}
}

// FrameReader splits a connection's bytes into frames.
type FrameReader struct {
	// BacklogBytes is how far the buffer grows for a backlog of small frames, so that a busy
	// connection gets more done in a turn. By default it grows only for a large frame.
	BacklogBytes int

	from   io.Reader
	buf    []byte
	unread []byte
	frames []Frame
	// filled says that the last read used all the room it had, so more is probably waiting.
	filled bool
}

// NewFrameReader returns a reader of the frames in from.
func NewFrameReader(from io.Reader) *FrameReader {
	return &FrameReader{from: from, buf: make([]byte, idleBufferBytes)}
}

// Next waits for a frame and returns it with all others that have arrived, so that they can be
// handled together. They are valid until the next call.
func (r *FrameReader) Next() ([]Frame, error) { return r.some(math.MaxInt) }

func (r *FrameReader) some(most int) ([]Frame, error) {
	r.forget()
	for {
		need, err := r.split(most)
		if len(r.frames) > 0 || err != nil {
			return r.frames, err
		}
		if err := r.fill(need); err != nil {
			return nil, err
		}
	}
}

// One is Next for a single frame.
func (r *FrameReader) One() (Frame, error) {
	frames, err := r.some(1)
	if err != nil {
		return Frame{}, err
	}
	return frames[0], nil
}

// Buffered reports whether any more than the frames returned has been read.
func (r *FrameReader) Buffered() bool { return len(r.unread) > 0 }

// Peek waits for the header of the next frame, and returns its op and the length of its body. Like
// Next, it fails if that is past the limit, and ends the validity of earlier frames.
func (r *FrameReader) Peek() (op Op, length int, err error) {
	r.forget()
	for len(r.unread) < HeaderBytes {
		if err := r.fill(HeaderBytes); err != nil {
			return 0, 0, err
		}
	}
	length, err = r.nextLength()
	return Op(r.unread[8]), length, err
}

func (r *FrameReader) nextLength() (int, error) {
	length := binary.LittleEndian.Uint32(r.unread)
	if length > region.MaxMessageBytes {
		return 0, fmt.Errorf("a message of %d bytes is past the limit of %d", length, region.MaxMessageBytes)
	}
	return int(length), nil
}

// Skip passes over the frame that Peek found, without holding its body, and returns its ID.
func (r *FrameReader) Skip() (id uint32, err error) {
	frame, length, body := r.Open()
	_, err = io.CopyN(io.Discard, body, int64(length))
	return frame.ID, err
}

// Open returns the frame that Peek found without its body, which the caller must read to the end.
func (r *FrameReader) Open() (frame Frame, length int, body io.Reader) {
	frame, length = Frame{ID: binary.LittleEndian.Uint32(r.unread[4:]), Op: Op(r.unread[8])}, int(binary.LittleEndian.Uint32(r.unread))
	have := r.unread[HeaderBytes:min(HeaderBytes+length, len(r.unread))]
	r.unread = r.unread[HeaderBytes+len(have):]
	return frame, length, io.MultiReader(bytes.NewReader(have), io.LimitReader(r.from, int64(length-len(have))))
}

// Shrink lets go of the room that a long frame took.
func (r *FrameReader) Shrink() {
	r.forget()
	r.buf = make([]byte, len(r.unread)+idleBufferBytes)
	r.unread = r.buf[:copy(r.buf, r.unread)]
}

func (r *FrameReader) forget() {
	if spoil.Enabled {
		for _, frame := range r.frames {
			spoil.Slice(frame.Body)
		}
	}
	clear(r.frames)
	r.frames = r.frames[:0]
}

// split moves whole frames to r.frames, and returns the length of the one after them.
func (r *FrameReader) split(most int) (need int, err error) {
	for len(r.unread) >= HeaderBytes && len(r.frames) < most {
		length, err := r.nextLength()
		if err != nil {
			return 0, err
		}
		end := HeaderBytes + length
		if len(r.unread) < end {
			return end, nil
		}
		r.frames = append(r.frames, Frame{
			ID: binary.LittleEndian.Uint32(r.unread[4:]), Op: Op(r.unread[8]), Body: r.unread[HeaderBytes:end:end],
		})
		r.unread = r.unread[end:]
	}
	return HeaderBytes, nil
}

// fill reads once. The buffer grows only as bytes arrive, so a length alone reserves nothing.
func (r *FrameReader) fill(need int) error {
	switch {
	case len(r.unread) == len(r.buf):
		r.buf = make([]byte, min(need+idleBufferBytes, 8*len(r.buf)))
	case r.filled && len(r.buf) < r.BacklogBytes:
		r.buf = make([]byte, min(4*len(r.buf), r.BacklogBytes))
	case len(r.buf) > keptBufferBytes && len(r.unread) == 0:
		r.buf = make([]byte, idleBufferBytes)
	}
	have := len(r.unread)
	if have > 0 && &r.unread[0] != &r.buf[0] {
		copy(r.buf, r.unread)
	}
	n, err := r.from.Read(r.buf[have:])
	r.unread, r.filled = r.buf[:have+n], have+n == len(r.buf)
	if n > 0 {
		return nil
	}
	return err
}

// Recycle empties a buffer for reuse, and lets go of one that a rare large message grew.
func Recycle(buf []byte) []byte {
	buf = spoil.Slice(buf)
	if cap(buf) > keptBufferBytes {
		return nil
	}
	return buf
}
