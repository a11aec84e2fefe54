package replica

import (
	"context"
	"sync"
	"time"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/transport/budget"
)

// readPatience is how long a read waits for the budget before it is refused as overloaded. A gRPC
// stream waits for as long as it takes, since a refusal would end it.
const readPatience = time.Second

// transport is how one kind of connection encodes, and what it spends outside a turn on each
// message and byte. A byte costs more than its copying, which bounds bandwidth along with cores.
type transport struct {
	codec               codec
	perMessage, perByte time.Duration
}

var (
	overFrames = transport{codec: compactCodec{}, perMessage: 5 * time.Microsecond, perByte: 3}
	overGRPC   = transport{codec: protobufCodec{}, perMessage: 40 * time.Microsecond, perByte: 3}
	overHTTP   = transport{codec: protobufCodec{}, perMessage: 200 * time.Microsecond, perByte: 100}
)

// caller is a client of the budget, on its transport.
type caller struct {
	*transport
	server *Server
	client *budget.Client
}

// read is a checked request that has yet to be answered.
type read struct {
	// small says that answering takes no more than about 100 microseconds.
	small bool
	// indexed says that the size index answers it, and so must have caught up.
	indexed bool
	// answer appends the encoded answer to out. It never waits for the network.
	answer func(out []byte) ([]byte, error)
	// requestBytes is the length of the request.
	requestBytes int
}

// pendingRead is a read, and the first round of the barrier to begin after it arrived.
type pendingRead struct {
	read
	round *consensus.ReadBatch
}

// begin checks a request. A refusal waits for its turn as an answer would, so that a flood of bad
// requests is paced like any other.
func (c *caller) begin(open func(codec, []byte) (read, error), request []byte) pendingRead {
	r, err := open(c.codec, request)
	if err != nil {
		return refusedRead(err, len(request))
	}
	r.requestBytes = len(request)
	return pendingRead{read: r, round: c.server.node.NextReadBatch()}
}

func refusedRead(cause error, requestBytes int) pendingRead {
	return pendingRead{read: read{small: true, requestBytes: requestBytes, answer: func(out []byte) ([]byte, error) { return out, cause }}}
}

// finish waits until this replica has every write that was answered before the read arrived, and
// then does the read's work.
func (c *caller) finish(ctx context.Context, r pendingRead, deadline time.Time, keep func([]byte)) (waited bool, err error) {
	if r.round != nil {
		position, err := r.round.Wait(ctx)
		if err == nil && r.indexed {
			_, err = c.server.state.Map.Size(ctx, position, region.Range{})
		}
		if err != nil {
			return false, refused(err)
		}
	}
	return c.work(ctx, r.read, deadline, keep)
}

// scratchBytes is the largest buffer that is kept for later answers.
const scratchBytes = 4 << 20

var scratch = sync.Pool{New: func() any { return new([]byte) }}

// work waits for a turn, answers the read in it, and lends the answer to keep.
func (c *caller) work(ctx context.Context, r read, deadline time.Time, keep func([]byte)) (waited bool, err error) {
	turn, err := c.client.Take(ctx, r.small && r.requestBytes <= budget.SmallRequestBytes, deadline)
	if err != nil {
		return true, refused(err)
	}
	buf, _ := scratch.Get().(*[]byte)
	answer, err := r.answer(*buf)
	if err == nil {
		keep(answer)
	}
	turn.Done(c.perMessage + time.Duration(r.requestBytes+len(answer))*c.perByte)
	if cap(answer) <= scratchBytes {
		*buf = spoil.Slice(answer)
	}
	scratch.Put(buf)
	return turn.Waited, refused(err)
}
