package writing

import (
	"context"
	"errors"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/serving/buffers"
	"quarry.example/quarry/server/internal/serving/framedserver"
	"quarry.example/quarry/server/internal/serving/port"
)

// streamBytes and streamRequests are how much of a stream's reports may be unanswered before it is no longer read. A
// refusal ends a stream, so one that is its store's only stream waits instead.
const streamBytes, streamRequests = 1 << 20, 64

// reportStream is a gRPC report stream. One goroutine reads requests, and another sends the answers
// in order. A request's ticket is its number.
type reportStream struct {
	service *Service
	stream  grpc.ServerStream
	sender  Sender
	// room has a weight for each unanswered request, which is never less than a slot's share.
	room *semaphore.Weighted
	// wake says that the next answer has come, or that the stream has ended.
	wake wake.Signal

	mu    sync.Mutex
	slots [streamRequests]reportSlot
	sent  uint32
	ended error
}

type reportSlot struct {
	pieces, weight int
	answered       bool
	body           []byte
	err            error
}

var errStalled = refusal.Unavailable.Because("a long message was begun and not finished in time")

// Report serves a gRPC stream of reports. It keeps reading while earlier requests commit, and answers them in order.
func (s *Service) Report(stream grpc.ServerStream) error {
	ctx := stream.Context()
	r := &reportStream{service: s, stream: stream, room: semaphore.NewWeighted(streamBytes), wake: wake.NewSignal()}
	r.sender.Sender = &framedserver.Sender{Caller: security.PeerOf(ctx), From: port.RemoteOf(ctx), Intake: s.Intake, HangUp: func() { r.end(errStalled) }}
	defer context.AfterFunc(ctx, func() { r.end(consensus.Refusal(ctx.Err())) })()
	port.ExpectSmallMessages(ctx)
	go r.receiveAll(ctx)

	for write := port.WriterOf(stream); ; {
		answers, weight, ended := r.nextAnswers()
		if len(answers) > 0 {
			if err := write(answers, nil); err != nil {
				return refusal.Unavailable.If(err)
			}
		}
		if errors.Is(ended, io.EOF) {
			return nil
		} else if ended != nil {
			return consensus.Refusal(ended)
		}
		r.room.Release(int64(weight))
	}
}

// nextAnswers waits for an answer, and encodes it with the short ones that are ready behind it. gRPC's work for a write is several times an answer's own.
func (r *reportStream) nextAnswers() (encoded []byte, weight int, _ error) {
	const usualBytes, enoughBytes = 64, 1 << 10
	encoded = make([]byte, 0, usualBytes)
	for more := true; more && len(encoded) < enoughBytes; {
		var slot reportSlot
		if slot, more = r.nextAnswer(); slot.err != nil {
			return encoded, weight, slot.err
		}
		longer, err := r.service.appendResponse(encoded, slot.body, slot.pieces)
		if err != nil {
			return encoded, weight, err
		}
		encoded, weight = longer, weight+slot.weight
	}
	return encoded, weight, nil
}

// nextAnswer waits for the next answer in order. Its body is good until its weight is released.
func (r *reportStream) nextAnswer() (_ reportSlot, more bool) {
	const keptBodyBytes = 64
	for ; ; <-r.wake {
		r.mu.Lock()
		slot := &r.slots[r.sent%streamRequests]
		next, ended := *slot, r.ended
		if next.answered {
			r.sent, slot.answered = r.sent+1, false
			if cap(slot.body) > keptBodyBytes {
				slot.body = nil
			}
		}
		more = r.slots[r.sent%streamRequests].answered
		r.mu.Unlock()
		if ended != nil {
			return reportSlot{err: ended}, false
		}
		if next.answered {
			return next, more
		}
	}
}

func (r *reportStream) Reply(ticket framedserver.Ticket, body []byte, err error) {
	r.mu.Lock()
	slot := &r.slots[ticket.ID%streamRequests]
	slot.answered, slot.body, slot.err = true, append(slot.body[:0], body...), err
	next := ticket.ID == r.sent
	r.mu.Unlock()
	if next {
		r.wake.Raise()
	}
}

func (r *reportStream) end(cause error) {
	r.mu.Lock()
	r.ended = cause
	r.mu.Unlock()
	r.wake.Raise()
}

func (*reportStream) Flush() {}

// receiveAll gives the error that ends it, which is io.EOF if all is well, as the last answer.
func (r *reportStream) receiveAll(ctx context.Context) {
	const slotWeight = streamBytes / streamRequests
	// A short message needs no admission, and may never be finished. So the stream is charged for the longest so far.
	client, charged := port.ClientOf(ctx), 0
	defer func() { client.Grow(-charged) }()
	for ticket := (framedserver.Ticket{}); r.room.Acquire(ctx, slotWeight) == nil; ticket.ID++ {
		length, err := port.NextLength(r.stream)
		weight := min(max(length, slotWeight), streamBytes)
		if more := min(length, framedserver.ShortBytes) - charged; more > 0 {
			charged += more
			client.Grow(more)
		}
		switch {
		case err != nil:
		case length > region.MaxMessageBytes:
			err = wire.CheckBatchBytes(length)
		case weight > slotWeight:
			err = r.room.Acquire(ctx, int64(weight-slotWeight))
		}
		if err == nil {
			err = r.receive(ctx, ticket, length, weight)
		}
		if err != nil {
			// The client's next stream would have no pause to serve, so this one serves it.
			r.sender.Pause(ctx)
			r.Reply(ticket, nil, err)
			return
		}
	}
}

// stepBytes is how much of a message is asked for at a time. gRPC shows no progress within a read, and grants the
// client little more than was asked. The narrowest link that is served carries a step before it would count as silent.
const stepBytes = 128 << 10

func (r *reportStream) receiveInSteps(length int) (mem.BufferSlice, error) {
	parts, err := port.Receive(r.stream, min(length, stepBytes), false)
	for left := length - stepBytes; left > 0 && err == nil; left -= stepBytes {
		r.sender.Heard()
		var more mem.BufferSlice
		more, err = port.Receive(r.stream, min(left, stepBytes), false)
		parts = append(parts, more...)
	}
	if err != nil {
		parts.Free()
		return nil, err
	}
	return parts, nil
}

func (r *reportStream) receive(ctx context.Context, ticket framedserver.Ticket, length, weight int) error {
	release, err := r.sender.Admit(ctx, length)
	if err != nil {
		return err
	}
	defer release()
	parts, err := r.receiveInSteps(length)
	if err != nil {
		return err
	}
	message := parts.MaterializeToBuffer(mem.DefaultBufferPool())
	parts.Free()
	defer message.Free()

	buffer := buffers.Get(length)
	defer buffers.Put(buffer)
	payload, pieces, err := wire.TranscodeReports((*buffer)[:0], message.ReadOnlyData())
	defer spoil.Slice(payload)
	if err != nil {
		return refusal.Invalid.If(err)
	}
	r.mu.Lock()
	slot := &r.slots[ticket.ID%streamRequests]
	slot.pieces, slot.weight = pieces, weight
	r.mu.Unlock()
	return r.service.ProposeReports(&r.sender, payload, r, ticket)
}
