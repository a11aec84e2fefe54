package consensus

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/consensus/core"
)

// A connection carries frames: a length, a kind and a body. Raft's messages are
// protocol buffers; the rest are rare, and JSON. The dialler sends a hello, gets
// a reply, and goes on according to its purpose.
const (
	protocolVersion  = 1
	frameHeaderBytes = 5
	maxFrameBytes    = MaxEntryBytes + 1<<20
	maxJSONBytes     = 1 << 20
	// maxKeptBuffer is the largest buffer that a connection keeps between frames.
	maxKeptBuffer = 2 << 20
)

type frameKind byte

const (
	frameRaft frameKind = iota + 1
	frameAsk
	frameAnswer
	frameHello
	frameReply
)

type purpose string

const (
	forMessages purpose = "messages" // a stream of frames, one way
	forSnapshot purpose = "snapshot" // a Raft frame and a file, then a reply
	forProbe    purpose = "probe"    // only the reply
	forFounding purpose = "founding" // only the reply, once Founders form a cluster
)

type hello struct {
	Version           int
	Purpose           purpose
	Cluster, From, To uint64
	Membership        core.Membership
	Founders          []string
}

type reply struct {
	Refusal           string
	Cluster, ID, Life uint64
	Phase             Phase
	Seeded            bool
}

// appendFrame encodes a *pb.Message, or else JSON.
func appendFrame(b []byte, kind frameKind, body any) (_ []byte, err error) {
	start := len(b)
	b = append(b, 0, 0, 0, 0, byte(kind))
	if m, ok := body.(*pb.Message); ok {
		b, err = proto.MarshalOptions{}.MarshalAppend(b, m)
	} else {
		var encoded []byte
		encoded, err = json.Marshal(body)
		b = append(b, encoded...)
	}
	binary.LittleEndian.PutUint32(b[start:], uint32(len(b)-start-frameHeaderBytes))
	return b, err
}

func appendMessage(b []byte, m core.Message) ([]byte, error) {
	switch {
	case m.Ask != nil:
		return appendFrame(b, frameAsk, m.Ask)
	case m.Answer != nil:
		return appendFrame(b, frameAnswer, m.Answer)
	}
	return appendFrame(b, frameRaft, m.Raft)
}

func writeFrame(w io.Writer, kind frameKind, body any) error {
	b, err := appendFrame(nil, kind, body)
	if err == nil {
		_, err = w.Write(b)
	}
	return err
}

type frameReader struct {
	*bufio.Reader
	buffer []byte
}

func newFrameReader(r io.Reader) *frameReader {
	return &frameReader{Reader: bufio.NewReaderSize(r, 64<<10)}
}

// frame returns the next frame, whose body is valid until the next call.
func (r *frameReader) frame() (frameKind, []byte, error) {
	head, err := r.Peek(frameHeaderBytes)
	if err != nil {
		return 0, nil, err
	}
	size, kind := int(binary.LittleEndian.Uint32(head)), frameKind(head[4])
	if size > maxFrameBytes || kind != frameRaft && size > maxJSONBytes {
		return 0, nil, fmt.Errorf("a frame of %d bytes is over the limit", size)
	}
	b := slices.Grow(r.buffer[:0], frameHeaderBytes+size)[:frameHeaderBytes+size]
	if cap(b) <= maxKeptBuffer {
		r.buffer = b
	}
	_, err = io.ReadFull(r, b)
	return kind, b[frameHeaderBytes:], err
}

// frameWaits reports whether a whole frame can be read without blocking.
func (r *frameReader) frameWaits() bool {
	if r.Buffered() < frameHeaderBytes {
		return false
	}
	head, err := r.Peek(frameHeaderBytes)
	return err == nil && r.Buffered()-frameHeaderBytes >= int(binary.LittleEndian.Uint32(head))
}

func (r *frameReader) expect(want frameKind, into any) error {
	kind, body, err := r.frame()
	if err != nil {
		return err
	}
	if kind != want {
		return fmt.Errorf("got a frame of kind %d, not %d", kind, want)
	}
	return json.Unmarshal(body, into)
}

func (r *frameReader) message() (m core.Message, err error) {
	kind, body, err := r.frame()
	if err != nil {
		return m, err
	}
	switch kind {
	case frameRaft:
		m.Raft = &pb.Message{}
		err = proto.Unmarshal(body, m.Raft)
	case frameAsk:
		m.Ask = &core.Ask{}
		err = json.Unmarshal(body, m.Ask)
	case frameAnswer:
		m.Answer = &core.Answer{}
		err = json.Unmarshal(body, m.Answer)
	default:
		err = fmt.Errorf("got a frame of kind %d, not a message", kind)
	}
	return m, err
}
