package replica

import (
	"context"
	"sync"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/consensus"
)

// lookupRounds answers small lookups together, with one goroutine for each round of the barrier, or
// several if it has many keys. Their connections go on reading meanwhile, so a lookup never waits for the
// round before its own.
type lookupRounds struct {
	server *Server

	mu   sync.Mutex
	open *lookupRound
}

type lookupRound struct {
	barrier *consensus.ReadBatch
	// queries holds the queries of every request, in order, and keys their keys.
	queries  []region.Query
	keys     []byte
	requests []lookupRequest
	// answers holds encoded spans, and ends where each stops.
	answers []byte
	ends    []int
}

type lookupRequest struct {
	replier replier
	ticket  uint32
	queries int
}

// add answers a lookup once the barrier's next round has passed.
func (l *lookupRounds) add(queries []region.Query, to replier, ticket uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if barrier := l.server.node.NextReadBatch(); l.open == nil || l.open.barrier != barrier || len(l.open.queries) >= wire.SmallLookupQueries {
		l.open = lookupRoundPool.Get().(*lookupRound)
		l.open.barrier = barrier
		go l.answer(l.open)
	}
	for _, q := range queries {
		start := len(l.open.keys)
		l.open.keys = append(l.open.keys, q.Key...)
		q.Key = l.open.keys[start:]
		l.open.queries = append(l.open.queries, q)
	}
	l.open.requests = append(l.open.requests, lookupRequest{replier: to, ticket: ticket, queries: len(queries)})
}

var lookupRoundPool = sync.Pool{New: func() any { return new(lookupRound) }}

func (l *lookupRounds) answer(round *lookupRound) {
	_, err := round.barrier.Wait(context.Background())
	l.mu.Lock()
	if l.open == round {
		l.open = nil
	}
	l.mu.Unlock()

	queries, requests := round.queries, round.requests
	for err == nil && len(requests) > 0 {
		count, size := 0, 0
		for ; count < len(requests) && size < lookupsPerHold; count++ {
			size += requests[count].queries
		}
		l.answerSome(round, queries[:size], requests[:count])
		queries, requests = queries[size:], requests[count:]
	}
	for _, request := range requests {
		request.replier.Reply(request.ticket, nil, refused(err))
	}
	clear(round.queries)
	clear(round.requests)
	round.queries, round.requests = round.queries[:0], round.requests[:0]
	round.keys, round.answers = wire.Recycle(round.keys), wire.Recycle(round.answers)
	lookupRoundPool.Put(round)
}

// answerSome looks up several requests' queries in one go, and replies once the tree is unlocked.
func (l *lookupRounds) answerSome(round *lookupRound, queries []region.Query, requests []lookupRequest) {
	round.answers, round.ends = spoil.Slice(round.answers), append(round.ends[:0], 0)
	err := l.server.lookupValid(queries, func(span *region.Span) {
		round.answers = appendFound(round.answers, span)
		round.ends = append(round.ends, len(round.answers))
	})
	ends := round.ends
	for _, request := range requests {
		if err != nil {
			request.replier.Reply(request.ticket, nil, err)
			continue
		}
		request.replier.Reply(request.ticket, round.answers[ends[0]:ends[request.queries]], nil)
		ends = ends[request.queries:]
	}
}

// appendFound appends one answer of a framed lookup.
func appendFound(buf []byte, span *region.Span) []byte {
	if span == nil {
		span = new(region.Span)
	}
	return wire.AppendSpan(buf, span)
}
