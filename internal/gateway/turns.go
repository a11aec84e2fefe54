package gateway

import (
	"bytes"
	"slices"
	"sync"

	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
)

const (
	// turnWeight is how much of one client's lookups go before the next client's. A client with no more than that is light.
	turnWeight = 2 << 10
	// mostWindows hold as many lookups as a replica may leave unanswered.
	mostWindows = 64
)

// turns shares the links for lookups to one replica among clients. The replica answers a connection's reads in order, and gives
// each connection one client's share. So a link has no more unanswered than one client would, and there are as many as that takes.
// Until there are, the rest wait here, where each certificate's holder has its turn, and gives that to each of its clients in turn.
type turns struct {
	// short is raised when a lookup has to wait.
	short wake.Signal

	mu sync.Mutex
	// windows are those of the links for lookups. The first is kept for light clients, if there are more. spare stands in while there are none.
	windows []*window
	spare   window
	// clients has those with lookups that wait or are unanswered, and order the holders with any that wait, the next first.
	clients map[*session]*clientLookups
	order   []*waitingHolder
	// heldWeight adds up the lookups that wait.
	heldWeight int
}

// window is a link, and the weight of the lookups that the replica has on it.
type window struct {
	link   *link
	weight int
	// used says that it has had a lookup since retire last looked.
	used bool
	// byHolder divides the weight.
	byHolder map[fairshare.Claimant]int
}

// waitingHolder has one holder's clients with lookups that wait, the next first.
type waitingHolder struct {
	fairshare.Claimant
	order []*clientLookups
}

func (w *window) hasRoom() bool { return w.weight < wire.ReadWindow && w.link.conn.Err() == nil }

// hasShareFor reports whether a holder leaves the others enough of it.
func (w *window) hasShareFor(holder fairshare.Claimant) bool {
	return holder.MayHold(int64(w.byHolder[holder]), int64(wire.ReadWindow-w.weight))
}

type clientLookups struct {
	holder fairshare.Claimant
	held   []heldLookup
	// weight adds up those that wait and those that are unanswered.
	weight int
}

type heldLookup struct {
	*request
	body []byte
}

func newTurns(spare *link) *turns {
	return &turns{short: wake.NewSignal(), spare: window{link: spare}, clients: map[*session]*clientLookups{}}
}

// hold keeps a copy of a lookup, unless it may be sent now, on the link of its window.
func (t *turns) hold(r *request, body []byte) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	client := t.clients[r.session]
	if client == nil {
		client = &clientLookups{holder: r.holder}
		t.clients[r.session] = client
	}
	client.weight += r.weight()
	if len(client.held) == 0 {
		if w := t.windowFor(client); w != nil {
			w.take(r)
			return false
		}
		t.enqueue(client)
	}
	client.held, t.heldWeight = append(client.held, heldLookup{r, bytes.Clone(body)}), t.heldWeight+r.weight()
	t.short.Raise()
	return true
}

func (r *request) weight() int { return wire.ReadWeight(r.length) }

func (t *turns) enqueue(client *clientLookups) {
	i := slices.IndexFunc(t.order, func(h *waitingHolder) bool { return h.Claimant == client.holder })
	if i < 0 {
		i, t.order = len(t.order), append(t.order, &waitingHolder{Claimant: client.holder})
	}
	t.order[i].order = append(t.order[i].order, client)
}

func (w *window) take(r *request) {
	r.window, w.used = w, true
	w.count(r, 1)
}

func (w *window) count(r *request, sign int) {
	w.weight += sign * r.weight()
	addTo(&w.byHolder, r.holder, sign*r.weight())
}

// addTo changes one of some counts, and keeps only those that are not 0.
func addTo[K comparable](counts *map[K]int, key K, change int) {
	if *counts == nil {
		*counts = map[K]int{}
	}
	if sum := (*counts)[key] + change; sum != 0 {
		(*counts)[key] = sum
	} else {
		delete(*counts, key)
	}
}

// usable returns the windows, once it has dropped the first if that has failed.
func (t *turns) usable() []*window {
	for len(t.windows) > 0 && t.windows[0].link.conn.Err() != nil {
		t.windows = slices.Delete(t.windows, 0, 1)
	}
	return t.windows
}

// windowFor returns nil if none has room.
func (t *turns) windowFor(client *clientLookups) *window {
	among := t.usable()
	if len(among) == 0 && t.spare.weight < wire.ReadWindow {
		return &t.spare // If its link has failed, so does the lookup.
	}
	if len(among) > 1 && (client.weight > turnWeight || !among[0].hasShareFor(client.holder)) {
		among = among[1:]
	}
	if i := slices.IndexFunc(among, (*window).hasRoom); i >= 0 {
		return among[i]
	}
	return nil
}

// answered returns the lookups that are to be sent in place of one that the replica no longer has.
func (t *turns) answered(r *request) []heldLookup {
	t.mu.Lock()
	defer t.mu.Unlock()
	r.window.count(r, -1)
	client := t.clients[r.session]
	if client.weight -= r.weight(); client.weight == 0 {
		delete(t.clients, r.session)
	}
	return t.release()
}

// release gives clients their turns for as long as there is room.
func (t *turns) release() (next []heldLookup) {
	for ; len(t.order) > 0; t.order = t.order[1:] {
		holder := t.order[0]
		client := holder.order[0]
		w := t.windowFor(client)
		if w == nil {
			break
		}
		for end := w.weight + turnWeight; w.weight < end && len(client.held) > 0; client.held = client.held[1:] {
			held := client.held[0]
			w.take(held.request)
			next, client.held[0], t.heldWeight = append(next, held), heldLookup{}, t.heldWeight-held.weight()
		}
		if holder.order = holder.order[1:]; len(client.held) > 0 {
			holder.order = append(holder.order, client)
		}
		if len(holder.order) > 0 {
			t.order = append(t.order, holder)
		}
	}
	return next
}

// add puts a link to use, and returns the lookups that are to be sent now.
func (t *turns) add(l *link) []heldLookup {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.windows = append(t.windows, &window{link: l})
	return t.release()
}

// remove takes a link out of use, and returns the lookups that are to be sent now.
func (t *turns) remove(l *link) []heldLookup {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.windows = slices.DeleteFunc(t.windows, func(w *window) bool { return w.link == l })
	return t.release()
}

// retire takes a link out of use if it has had no lookup since the last call, unless it is the first.
func (t *turns) retire(l *link) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.IndexFunc(t.windows, func(w *window) bool { return w.link == l })
	if i <= 0 {
		return false
	}
	w := t.windows[i]
	idle := !w.used && w.weight == 0
	if w.used = false; idle {
		t.windows = slices.Delete(t.windows, i, i+1)
	}
	return idle
}

// lacks returns how many more links to open. They at most double, so a replica that has stopped answering is not dialled for each window.
func (t *turns) lacks() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.windows) == 0 {
		return 1
	}
	return min((t.heldWeight+wire.ReadWindow-1)/wire.ReadWindow, len(t.windows), mostWindows-len(t.windows))
}

// first returns the link that a light client's lookups take.
func (t *turns) first() *link {
	t.mu.Lock()
	defer t.mu.Unlock()
	if windows := t.usable(); len(windows) > 0 {
		return windows[0].link
	}
	return t.spare.link
}
