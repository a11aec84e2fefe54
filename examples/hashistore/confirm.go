package main

import (
	"context"
	"sync"

	"quarry.example/quarry/storekit"
)

// questions asks one peer for its term, one call at a time. So a peer that is silent costs the same however many reads there are.
type questions struct {
	mu sync.Mutex
	// waiting share the next call, since that is sent after each of them came.
	waiting []func(theirs standing, err error)
	asking  bool
}

func (g *group) question(peer uint64, answer func(standing, error)) {
	found, _ := g.questions.LoadOrStore(peer, new(questions))
	q := found.(*questions)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, answer)
	if !q.asking {
		q.asking = true
		go g.askAll(peer, q)
	}
}

func (g *group) askAll(peer uint64, q *questions) {
	for {
		q.mu.Lock()
		waiting := q.waiting
		q.waiting, q.asking = nil, len(waiting) > 0
		q.mu.Unlock()
		if len(waiting) == 0 {
			return
		}
		theirs, err := ask[standing](g, peer, "standing", nil)
		for _, answer := range waiting {
			answer(theirs, err)
		}
	}
}

// confirm asks the voters for their terms. The library's VerifyLeader will not do: it counts learners, and the answers to
// heartbeats that were sent before it was called.
func (g *group) confirm(ctx context.Context, term uint64) error {
	others := g.others()
	agreed := make(chan bool, len(others))
	for _, peer := range others {
		g.question(peer, func(theirs standing, err error) { agreed <- err == nil && theirs.Term <= term })
	}
	for needed, left := (len(others)+1)/2, len(others); needed > 0; left-- {
		if left < needed {
			return storekit.ErrNotLeader
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case yes := <-agreed:
			if yes {
				needed--
			}
		}
	}
	if !g.leads(term) {
		return storekit.ErrNotLeader
	}
	return nil
}
