// Package reading answers a replica's reads, for every transport.
//
// A read waits until the replica has every write that was answered before it arrived, and then for
// a round of the budget, in which it is answered and encoded. Call Run for as long as reads are served.
package reading

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/serving/budget"
)

// Service is one replica's.
type Service struct {
	Budget *budget.Budget
	// Lookups counts the keys that have been looked up, and Sizes the size queries.
	Lookups, Sizes atomic.Uint64

	node     *consensus.Node
	state    *state.Machine
	probe    probe
	shared   sharedRounds
	backlogs backlogs
	yielding atomic.Bool
	// life ends when Run returns.
	life context.Context
	end  context.CancelFunc

	mu sync.Mutex
	// boarding has, for each thing that reads wait for, the last group to begin waiting.
	boarding [needs]*group
}

// New returns the Service of a node and the state that it applies.
func New(node *consensus.Node, machine *state.Machine) *Service {
	s := &Service{node: node, state: machine}
	s.life, s.end = context.WithCancel(context.Background())
	s.Budget = budget.New(budgetLimits(), s.answerRound)
	return s
}

// Run works until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer s.end()
	var running sync.WaitGroup
	running.Go(func() { s.Budget.Run(ctx) })
	running.Go(func() { s.adjustShares(ctx) })
	s.probeReads(ctx)
	running.Wait()
}

// need is what must have caught up with the log before a read is answered.
type need uint8

const (
	needsTree need = iota
	needsSizes
	needsStoreTotals
	needsNothing
	needs
)

// catchUp returns once what is needed has every write that was answered before batch began.
func (s *Service) catchUp(ctx context.Context, batch *consensus.ReadBatch, what need) error {
	if what == needsNothing {
		return nil
	}
	position, err := batch.Wait(ctx)
	if err == nil && what != needsTree {
		err = s.state.Map.AwaitIndex(ctx, position, what == needsStoreTotals)
	}
	return refused(err)
}

// refused gives an error of the consensus node or the map its reason.
func refused(err error) error {
	if errors.Is(err, regionmap.ErrNotReady) {
		return refusal.NotReady.If(err)
	}
	return consensus.Refusal(err)
}
