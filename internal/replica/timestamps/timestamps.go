// Package timestamps answers a leader's requests for timestamps, for every transport.
//
// Most are answered as reads are: once a read barrier has shown that the state is current, from the window that the
// leader has reserved. The rest go through the log, which also moves the window on.
package timestamps

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/writing"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

// longestRequest has a count, a session and a mark.
const longestRequest = 4 * binary.MaxVarintLen64

// Service is one replica's.
type Service struct {
	node     *consensus.Node
	state    *state.Machine
	writes   *writing.Service
	renewing atomic.Bool

	mu sync.Mutex
	// boarding is the last group to begin waiting.
	boarding *group
}

// group is the framed requests that wait for one read batch.
type group struct {
	batch    *consensus.ReadBatch
	requests []request
}

type request struct {
	to     framedserver.Replier
	ticket framedserver.Ticket
	// arrived is in Unix milliseconds.
	arrived int64
	payload [longestRequest]byte
	length  int
}

// New returns the Service of a node, the state that it applies, and its way into the log.
func New(node *consensus.Node, machine *state.Machine, writes *writing.Service) *Service {
	return &Service{node: node, state: machine, writes: writes}
}

// Allocate answers a payload of state.ReserveTimestamps.
func (s *Service) Allocate(ctx context.Context, numbers ...uint64) (first uint64, err error) {
	if payload, now := wire.AppendUints(nil, numbers...), s.node.Stamp(); s.fitsWindow(payload, now) {
		if _, err := s.node.Barrier(ctx); err != nil {
			return 0, consensus.Refusal(err)
		}
		if first := s.state.TakeTimestamps(payload, now); first != 0 {
			return uint64(first), nil
		}
	}
	return s.writes.Allocate(ctx, state.ReserveTimestamps, numbers...)
}

// Start is Allocate for a frame that loop has read. Unless it is refused, to gets exactly one reply.
func (s *Service) Start(loop *poll.Loop, payload []byte, to framedserver.Replier, ticket framedserver.Ticket) error {
	r := request{to: to, ticket: ticket, arrived: s.node.Stamp()}
	if r.length = copy(r.payload[:], payload); r.length < len(payload) || !s.fitsWindow(payload, r.arrived) {
		return s.Propose(payload, to, ticket)
	}
	batch := s.node.NextReadBatch()
	s.mu.Lock()
	first := s.boarding == nil || s.boarding.batch != batch
	if first {
		s.boarding = &group{batch: batch}
	}
	g := s.boarding
	g.requests = append(g.requests, r)
	s.mu.Unlock()
	if first {
		batch.Then(loop, func() { s.release(g) })
	}
	return nil
}

// Propose is Start by way of the log.
func (s *Service) Propose(payload []byte, to framedserver.Replier, ticket framedserver.Ticket) error {
	return s.writes.Propose(state.ReserveTimestamps, payload, to, ticket)
}

// fitsWindow reports whether a request is worth a barrier. It has a window that is half over moved on, so that no caller waits for that.
func (s *Service) fitsWindow(payload []byte, now int64) bool {
	left := s.state.WindowLeft(payload, now)
	if _, _, leads := s.node.Leader(); !leads || left == 0 {
		return false
	}
	if left <= state.WindowLength/2 && !s.renewing.Swap(true) {
		go func() {
			defer s.renewing.Store(false)
			_, _ = s.writes.Allocate(context.Background(), state.ReserveTimestamps, 1) // After a failure, callers use the log.
		}()
	}
	return true
}

func (s *Service) release(g *group) {
	s.mu.Lock()
	if s.boarding == g {
		s.boarding = nil
	}
	s.mu.Unlock()
	if len(g.requests) > consensus.FewAnswers {
		go s.answer(g)
	} else {
		s.answer(g)
	}
}

func (s *Service) answer(g *group) {
	_, failure := g.batch.Wait(context.Background())
	answered, body := make([]framedserver.Replier, len(g.requests)), make([]byte, 0, binary.MaxVarintLen64)
	for i := range g.requests {
		r := &g.requests[i]
		answered[i] = r.to
		if payload := r.payload[:r.length]; failure != nil {
			r.to.Reply(r.ticket, nil, consensus.Refusal(failure))
		} else if first := s.state.TakeTimestamps(payload, r.arrived); first != 0 {
			r.to.Reply(r.ticket, wire.AppendUints(body, uint64(first)), nil)
		} else if err := s.Propose(payload, r.to, r.ticket); err != nil {
			r.to.Reply(r.ticket, nil, err)
		}
	}
	framedserver.FlushAll(answered)
}
