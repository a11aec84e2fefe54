package reading

import (
	"context"
	"time"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/serving/budget"
)

// Patience is how long a call waits for the budget before it is refused as overloaded. Streams and
// frames wait for as long as it takes, and their connection is read more slowly meanwhile.
const Patience = time.Second

// Transport is how one kind of connection encodes, and what it spends outside the round in which a
// read is answered: on each read, and on each byte of the request and its answer.
type Transport struct {
	codec            Codec
	perRead, perByte time.Duration
}

// The transports. Frames are written within the round.
var (
	OverFrames = &Transport{codec: compactCodec{}}
	OverGRPC   = &Transport{codec: protobufCodec{}, perRead: 120 * time.Microsecond, perByte: 3}
	OverStream = &Transport{codec: protobufCodec{}, perRead: 50 * time.Microsecond, perByte: 3}
	OverHTTP   = &Transport{codec: protobufCodec{}, perRead: 300 * time.Microsecond, perByte: 15}
)

// sharedWrites is about how many answers share a write when a stream's requests come together.
const sharedWrites = 10

// Caller is a client of the budget, on its transport.
type Caller struct {
	*Service
	*Transport
	Client *budget.Client
	// codec is the transport's, within the caller's limits.
	codec Codec
}

// NewCaller returns a Caller whose reads keep to limits, which may be nil.
func (s *Service) NewCaller(over *Transport, client *budget.Client, limits *security.Limits) Caller {
	c := Caller{Service: s, Transport: over, Client: client, codec: over.codec}
	if limits != nil {
		c.codec = limitedCodec{over.codec, limits}
	}
	return c
}

// Open checks a request and says what answering it takes. It runs outside the budget, so it leaves a
// long request undecoded. The request must stay as it is until the read is answered.
type Open func(Codec, []byte) (Read, error)

// Read is a checked request that has yet to be answered.
type Read struct {
	job   budget.Job
	needs need
	// routes says that it reads the map, which a closed cluster may refuse.
	routes bool
	// answer appends the encoded answer to out, and never waits for the network. It is nil for a
	// lookup that shares a read of the map with others.
	answer func(out []byte) ([]byte, error)

	transport *Transport
	codec     Codec
	request   []byte
	// batch is the first ReadIndex batch to begin after the read arrived, or nil if it needs none.
	batch *consensus.ReadBatch
	// wanted ends when nobody waits for the answer any more, and deliver is lent the answer.
	wanted  context.Context
	deliver func(answer []byte, err error)
}

// Bytes returns the length of the request.
func (r *Read) Bytes() int { return len(r.request) }

// fail makes err the answer. It waits for a round as any other would, so that a flood of bad requests is paced.
func (r *Read) fail(err error) {
	r.answer, r.batch, r.needs = func(out []byte) ([]byte, error) { return out, err }, nil, needsNothing
	r.routes = false
	r.job.Large = len(r.request) > budget.SmallRequestBytes
}

// Begin checks a request that has just arrived.
func (c *Caller) Begin(open Open, request []byte) Read {
	r, err := open(c.codec, request)
	r.transport, r.codec, r.request = c.Transport, c.codec, request
	r.job.Large, r.job.Outside = r.job.Large || len(request) > budget.SmallRequestBytes, c.perRead
	if err != nil {
		r.fail(err)
	} else {
		r.batch = c.node.NextReadBatch()
	}
	return r
}

// Follows says that r came after previous on one stream.
func (r *Read) Follows(previous *Read) {
	if r.batch != nil && r.batch == previous.batch {
		r.job.Outside /= sharedWrites
	}
}

// Finish answers a read, and lends the answer to keep. The deadline is as for budget.Client.Do.
func (c *Caller) Finish(ctx context.Context, r Read, deadline time.Time, keep func([]byte)) (failure error) {
	if r.batch != nil {
		if err := c.catchUp(ctx, r.batch, r.needs); err != nil {
			return err
		}
	}
	delivered := false
	r.wanted, r.job.Task = ctx, &r
	r.deliver = func(answer []byte, err error) {
		if delivered, failure = true, err; err == nil {
			keep(answer)
		}
	}
	if err := c.Client.Do(ctx, &r.job, deadline); err != nil {
		return refused(err)
	}
	if !delivered {
		return refused(ctx.Err())
	}
	return failure
}

// Work is Finish for one large response of a stream, which needs no catching up.
func (c *Caller) Work(ctx context.Context, answer func(out []byte) ([]byte, error), keep func([]byte)) error {
	return c.Finish(ctx, Read{job: budget.Job{Large: true, Outside: c.perRead}, answer: answer, transport: c.Transport}, time.Time{}, keep)
}

// Pace slows a client down as a small read would, but never refuses it.
func (c *Caller) Pace(ctx context.Context) {
	_ = c.Client.Do(ctx, &budget.Job{Outside: c.perRead}, time.Now().Add(Patience))
}
