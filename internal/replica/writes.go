package replica

import (
	"bytes"
	"context"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/transport/framedserver"
)

// propose sends a command to the log, if this replica leads.
func (s *Server) propose(kind state.Kind, payload []byte, to replier, ticket uint32) error {
	if len(payload) > framedserver.LargeBytes {
		return refusal.Invalid.Because("a request of %d bytes is longer than any valid one of its kind", len(payload))
	}
	err := s.mayPropose(kind)
	if err == nil && (kind == state.AllocateIDs || kind == state.AllocateTimestamps) {
		err = s.skipAheadIfForced()
	}
	if err == nil {
		err = s.proposals.submit(kind, payload, to, ticket)
	}
	return err
}

// mayPropose says why this replica cannot take a command of this kind now, if it cannot.
func (s *Server) mayPropose(kind state.Kind) error {
	switch id, address, self := s.node.Leader(); {
	case self && !kind.KnownAt(s.proposals.version()):
		return refusal.NotReady.Because("this needs every replica to run the new version of Quarry: `quarry status` shows which do not")
	case self:
		return nil
	case id == 0:
		return refusal.Unavailable.Because("this replica knows of no leader")
	default:
		return refusal.Unavailable.Because("this replica does not lead; member %d at %s does", id, address)
	}
}

// proposeReports is propose for a batch of reports, of which only the caller's own reach the log.
// Those are judged when they are applied.
func (s *Server) proposeReports(from *sender, payload []byte, to replier, ticket uint32) error {
	if err := s.mayPropose(state.Reports); err != nil {
		return err
	}
	return s.proposals.submitReports(from, payload, to, ticket)
}

// future is a replier for a caller that waits.
type future struct {
	body []byte
	done chan error
}

func newFuture() *future { return &future{done: make(chan error, 1)} }

func (f *future) Reply(_ uint32, body []byte, err error) {
	f.body = bytes.Clone(body)
	f.done <- err
}

func (f *future) wait(ctx context.Context) ([]byte, error) {
	select {
	case err := <-f.done:
		return f.body, refused(err)
	case <-ctx.Done():
		return nil, refused(ctx.Err())
	}
}

// write runs one command and waits for its result.
func (s *Server) write(ctx context.Context, kind state.Kind, payload []byte) ([]byte, error) {
	f := newFuture()
	if err := s.propose(kind, payload, f, 0); err != nil {
		return nil, err
	}
	return f.wait(ctx)
}

// writeMessage is write for the commands that are gRPC messages.
func writeMessage[Response proto.Message](ctx context.Context, s *Server, kind state.Kind, request proto.Message, response Response) (Response, error) {
	payload, err := proto.Marshal(request)
	if err != nil {
		return response, refusal.Invalid.If(err)
	}
	body, err := s.write(ctx, kind, payload)
	if err != nil {
		return response, err
	}
	return response, proto.Unmarshal(body, response)
}

func (s *Server) allocate(ctx context.Context, kind state.Kind, request ...uint64) (first uint64, err error) {
	body, err := s.write(ctx, kind, wire.AppendUints(nil, request...))
	d := wire.Decode(body)
	return d.Uint(), err
}
