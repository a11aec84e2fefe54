package relay

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/wake"
)

// retryAfter is how soon a relay that failed is asked for the same store again.
const retryAfter = 2 * time.Second

// route follows one store through the best relay that carries it. A silent attempt is hedged and
// not given up, so a slow path still gets through, and a better relay takes the store back by
// delivering. Attempts may overlap, which costs only repeats.
type route struct {
	mesh  *Mesh
	store uint64
	news  wake.Signal
	// attempts are by relay. One that has failed stays until it is tried again.
	attempts map[*link]*attempt
	current  atomic.Pointer[attempt]
	at       atomic.Pointer[storewire.Cursor]

	// mu makes deliveries take turns. deliver is nil once Follow has returned.
	mu      sync.Mutex
	deliver func(*storewire.Batch) error
	refused atomic.Pointer[error]
}

// attempt is a route's follow through one relay.
type attempt struct {
	route *route
	link  *link
	id    uint32
	// heard is set by the first batch that was news, and silent from the relay's warning until the next.
	heard, silent atomic.Bool
	failure       atomic.Pointer[failure]
}

type failure struct {
	err error
	at  time.Time
}

// Follow delivers a store's events from a cursor on, until every relay has lost the store.
func (m *Mesh) Follow(ctx context.Context, store uint64, from storewire.Cursor, deliver func(*storewire.Batch) error) error {
	r := &route{mesh: m, store: store, news: wake.NewSignal(), attempts: map[*link]*attempt{}, deliver: deliver}
	r.at.Store(&from)
	m.heard.CompareAndSwap(0, int64(m.clock()))
	defer r.close()
	for {
		members := m.members.Load()
		retry, err := r.steer(members.ranked(store), members.slow)
		if err != nil {
			return err
		}
		select {
		case <-retry:
		case <-r.news:
		case <-members.changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// steer starts and ends attempts. It returns when to look again, if nothing happens before.
func (r *route) steer(order, slow []*link) (retry <-chan time.Time, err error) {
	if refused := r.refused.Load(); refused != nil {
		return nil, *refused
	}
	best := slices.IndexFunc(order, func(l *link) bool { return r.attempts[l].works() })
	if best < 0 {
		// A slow link may take minutes to say anything, and the others are tried again meanwhile.
		best = slices.IndexFunc(order, func(l *link) bool { return slices.Contains(slow, l) && r.attempts[l].isHopeful() })
	}
	if best < 0 {
		r.keepOnly(order)
		return nil, r.hedge(order)
	}
	now := r.attempts[order[best]]
	if before := r.current.Swap(now); before != now {
		r.mesh.setPath(r.store, now.link, !before.works() || slices.Contains(slow, before.link))
	}
	r.keepOnly(order[:best+1])
	for _, better := range order[:best] {
		if r.attempts[better].isDue() && !better.quiet.Load() {
			r.begin(better)
		}
		if retry = time.After(retryAfter); slices.Contains(slow, now.link) && r.attempts[better].isHopeful() {
			break
		}
	}
	return retry, nil
}

// hedge tries one more relay, unless one has yet to have its chance. It fails if all have.
func (r *route) hedge(order []*link) (err error) {
	r.current.Store(nil)
	failed := 0
	for _, a := range r.attempts {
		if f := a.failure.Load(); f != nil {
			failed, err = failed+1, f.err
		} else if a.isHopeful() {
			return nil
		}
	}
	if failed > 0 && failed == len(order) {
		return err
	}
	if next := slices.IndexFunc(order, func(l *link) bool { return r.attempts[l] == nil && !l.quiet.Load() }); next >= 0 {
		r.begin(order[next])
	}
	return nil
}

func (r *route) begin(l *link) {
	if old := r.attempts[l]; old != nil {
		l.unfollow(old)
	}
	a := &attempt{route: r, link: l}
	r.attempts[l] = a
	l.follow(a, r.store, *r.at.Load())
}

func (r *route) keepOnly(links []*link) {
	for l, a := range r.attempts {
		if !slices.Contains(links, l) {
			l.unfollow(a)
			delete(r.attempts, l)
		}
	}
}

func (r *route) close() {
	r.keepOnly(nil)
	r.mesh.setPath(r.store, nil, true)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.deliver = nil
}

func (a *attempt) isHopeful() bool {
	return a != nil && a.failure.Load() == nil && !a.silent.Load() && !a.link.quiet.Load()
}

func (a *attempt) works() bool { return a.isHopeful() && a.heard.Load() }

func (a *attempt) isDue() bool {
	return a == nil || a.failure.Load() != nil && time.Since(a.failure.Load().at) > retryAfter
}

func (a *attempt) fail(err error) {
	a.failure.CompareAndSwap(nil, &failure{err, time.Now()})
	a.route.news.Raise()
}

func (r *route) isPast(batch *storewire.Batch) bool {
	at := r.at.Load()
	return at.Run == batch.Run && at.Position > batch.To
}

// deliver counts an attempt as heard only while no other is ahead, so a relay that has just thawed
// takes nothing back until it has caught up.
func (a *attempt) deliver(batch *storewire.Batch) {
	r := a.route
	if r.isPast(batch) {
		return
	}
	r.mesh.hear(r.mesh.clock())
	a.heard.Store(true)
	if wasSilent := a.silent.Swap(false); wasSilent || r.current.Load() != a {
		r.news.Raise()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.deliver == nil || r.isPast(batch) {
		return
	}
	r.at.Store(&storewire.Cursor{Run: batch.Run, Position: batch.To})
	if err := r.deliver(batch); err != nil {
		r.deliver = nil
		r.refused.Store(new(err))
		r.news.Raise()
	}
}
