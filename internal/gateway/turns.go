package gateway

import (
	"bytes"
	"sync"

	"quarry.example/quarry/internal/transport/wire"
)

// turnWeight is how much of one client's lookups go before the next client's.
const turnWeight = 2 << 10

// turns shares a link's lookups among clients. The replica answers a connection's reads in order, so it is given
// no more than one client would send it, and the rest wait here, where each client has its turn.
type turns struct {
	mu sync.Mutex
	// weight adds up the lookups that the replica has.
	weight int
	// order has the clients in waiting, the next first.
	order   []*session
	waiting map[*session][]heldLookup
}

type heldLookup struct {
	*request
	body []byte
}

// hold keeps a copy of a lookup, unless it may be sent now.
func (t *turns) hold(r *request, body []byte) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.weight < wire.ReadWindow {
		t.weight += wire.ReadWeight(r.length)
		return false
	}
	if t.waiting[r.session] == nil {
		t.order = append(t.order, r.session)
	}
	t.waiting[r.session] = append(t.waiting[r.session], heldLookup{r, bytes.Clone(body)})
	return true
}

// answered returns the lookups that are to be sent in place of one that the replica no longer has.
func (t *turns) answered(r *request) (next []heldLookup) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.weight -= wire.ReadWeight(r.length); t.weight < wire.ReadWindow && len(t.order) > 0; t.order = t.order[1:] {
		client := t.order[0]
		held := t.waiting[client]
		for end := t.weight + turnWeight; t.weight < end && len(held) > 0; held = held[1:] {
			t.weight, next, held[0] = t.weight+wire.ReadWeight(held[0].length), append(next, held[0]), heldLookup{}
		}
		if len(held) == 0 {
			delete(t.waiting, client)
		} else {
			t.waiting[client], t.order = held, append(t.order, client)
		}
	}
	return next
}
