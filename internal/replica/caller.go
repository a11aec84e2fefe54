package replica

import (
	"context"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/transport/budget"
)

// readPatience is how long a read waits for the budget before it is refused as overloaded. A gRPC
// stream waits for as long as it takes, since a refusal would end it.
const readPatience = time.Second

// transport is how one kind of connection encodes, and what it spends outside a turn: on a read
// that has its system calls to itself, on one that shares them with the read before it, and on a
// byte. A byte costs more than its copying, which bounds bandwidth along with cores.
type transport struct {
	codec                     codec
	alone, pipelined, perByte time.Duration
	// admitted says that the transport has made room for each request itself.
	admitted bool
}

var (
	overFrames = transport{codec: compactCodec{}, alone: 8 * time.Microsecond, pipelined: time.Microsecond, perByte: 3}
	overGRPC   = transport{codec: protobufCodec{}, alone: 120 * time.Microsecond, perByte: 3}
	overStream = transport{codec: protobufCodec{}, alone: 50 * time.Microsecond, pipelined: 5 * time.Microsecond, perByte: 3}
	overHTTP   = transport{codec: protobufCodec{}, alone: 300 * time.Microsecond, perByte: 100, admitted: true}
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
	answer func(m *mapReader, out []byte) ([]byte, error)
	// requestBytes is the length of the request.
	requestBytes int
	// pipelined says that it arrived with the read before it, whose answer is still unwritten.
	pipelined bool
}

// pendingRead is a read, and the first ReadIndex batch to begin after it arrived.
type pendingRead struct {
	read
	batch *consensus.ReadBatch
}

// begin checks a request. A refusal waits for its turn as an answer would, so that a flood of bad
// requests is paced like any other.
func (c *caller) begin(open func(codec, []byte) (read, error), request []byte) pendingRead {
	r, err := open(c.codec, request)
	if err != nil {
		return pendingRead{read: read{small: len(request) <= budget.SmallRequestBytes, requestBytes: len(request), answer: func(_ *mapReader, out []byte) ([]byte, error) { return out, err }}}
	}
	r.requestBytes, r.small = len(request), r.small && len(request) <= budget.SmallRequestBytes
	return pendingRead{read: r, batch: c.server.node.NextReadBatch()}
}

// pace slows a client down as a small read would, but never refuses it.
func (c *caller) pace(ctx context.Context) {
	if turn, err := c.client.Take(ctx, true, time.Now().Add(readPatience)); err == nil {
		turn.Done(0, c.alone)
	}
}

// await returns once this replica has every write that was answered before the read arrived.
func (c *caller) await(ctx context.Context, r *pendingRead) error {
	if r.batch == nil {
		return nil
	}
	position, err := r.batch.Wait(ctx)
	if err == nil && r.indexed {
		_, err = c.server.state.Map.Size(ctx, position, region.Range{})
	}
	return refused(err)
}

// finish awaits a read and does its work.
func (c *caller) finish(ctx context.Context, r pendingRead, deadline time.Time, keep func([]byte)) error {
	if err := c.await(ctx, &r); err != nil {
		return err
	}
	return c.work(ctx, r.read, deadline, keep)
}

// work answers one read in a turn of its own, and lends the answer to keep.
func (c *caller) work(ctx context.Context, r read, deadline time.Time, keep func([]byte)) error {
	t, err := c.takeTurn(ctx, &r, deadline)
	if err != nil {
		return err
	}
	defer t.end()
	return t.answer(&r, keep)
}
