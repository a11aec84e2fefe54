package relay

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/feed/storewire"
)

const (
	// hedgeAfter is how long a store may be silent before it is also tried through the next relay.
	// A store speaks at least four times a second.
	hedgeAfter = 500 * time.Millisecond
	// retryAfter is how soon a relay that failed is asked for the same store again.
	retryAfter = 2 * time.Second
)

// route follows one store through the best relay that carries it. A silent attempt is hedged and
// not given up, so a slow path still gets through, and a better relay takes the store back by
// delivering. Attempts may overlap, which costs only repeats.
type route struct {
	mesh  *Mesh
	store uint64
	news  chan struct{}
	// attempts are by relay. One that has failed stays until it is tried again.
	attempts  map[*link]*attempt
	lastBegun time.Time
	current   atomic.Pointer[attempt]
	at        atomic.Pointer[storewire.Cursor]

	// mu makes deliveries take turns. deliver is nil once Follow has returned.
	mu      sync.Mutex
	deliver func(*storewire.Batch) error
	refused atomic.Pointer[error]
}

// attempt is a route's follow through one relay.
type attempt struct {
	route *route
	id    uint32
	// heard is the mesh's clock at the last batch, or 0.
	heard   atomic.Int64
	failure atomic.Pointer[failure]
}

type failure struct {
	err error
	at  time.Time
}

// Follow delivers a store's events from a cursor on, until every relay has lost the store.
func (m *Mesh) Follow(ctx context.Context, store uint64, from storewire.Cursor, deliver func(*storewire.Batch) error) error {
	r := &route{mesh: m, store: store, news: make(chan struct{}, 1), attempts: map[*link]*attempt{}, deliver: deliver}
	r.at.Store(&from)
	m.heard.CompareAndSwap(0, int64(m.clock()))
	defer r.close()
	timer := time.NewTimer(hedgeAfter)
	defer timer.Stop()
	for {
		members := m.members.Load()
		wait, err := r.steer(members.links)
		if err != nil {
			return err
		}
		timer.Reset(wait)
		select {
		case <-timer.C:
		case <-r.news:
		case <-members.changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// steer starts and ends attempts, and returns when to look again.
func (r *route) steer(links []*link) (wait time.Duration, err error) {
	if refused := r.refused.Load(); refused != nil {
		return 0, *refused
	}
	order := slices.SortedFunc(slices.Values(links), func(a, b *link) int { return cmp.Compare(b.score(r.store), a.score(r.store)) })
	best := slices.IndexFunc(order, func(l *link) bool { return r.attempts[l].silence() < hedgeAfter })
	if best < 0 {
		r.keepOnly(order)
		return r.hedge(order)
	}
	r.keepOnly(order[:best+1])
	for _, better := range order[:best] {
		if r.attempts[better].isDue() {
			r.begin(better)
		}
	}
	if a := r.attempts[order[best]]; r.current.Swap(a) != a {
		r.mesh.setPath(r.store, order[best])
	}
	return hedgeAfter - r.attempts[order[best]].silence(), nil
}

// hedge tries one more relay, unless the last has yet to have its chance.
func (r *route) hedge(order []*link) (wait time.Duration, err error) {
	r.current.Store(nil)
	failed, untried := 0, -1
	for i, l := range order {
		if a := r.attempts[l]; a == nil && untried < 0 {
			untried = i
		} else if a != nil && a.failure.Load() != nil {
			failed, err = failed+1, cmp.Or(err, a.failure.Load().err)
		}
	}
	if failed > 0 && failed == len(order) {
		return 0, err
	}
	if left := hedgeAfter - time.Since(r.lastBegun); left > 0 && failed < len(r.attempts) {
		return left, nil
	}
	if untried >= 0 {
		r.begin(order[untried])
	}
	return hedgeAfter, nil
}

func (r *route) begin(l *link) {
	if old := r.attempts[l]; old != nil {
		l.unfollow(old)
	}
	a := &attempt{route: r}
	r.attempts[l], r.lastBegun = a, time.Now()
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
	r.mesh.setPath(r.store, nil)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.deliver = nil
}

// silence is how long ago the attempt last delivered. It is for ever if it has not, or has failed.
func (a *attempt) silence() time.Duration {
	if a == nil || a.heard.Load() == 0 || a.failure.Load() != nil {
		return 1<<63 - 1
	}
	return a.route.mesh.clock() - time.Duration(a.heard.Load())
}

func (a *attempt) isDue() bool {
	return a == nil || a.failure.Load() != nil && time.Since(a.failure.Load().at) > retryAfter
}

func (a *attempt) fail(err error) {
	a.failure.CompareAndSwap(nil, &failure{err, time.Now()})
	signal(a.route.news)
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
	now := r.mesh.clock()
	a.heard.Store(int64(now))
	r.mesh.hear(now)
	if r.current.Load() != a {
		signal(r.news)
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
		signal(r.news)
	}
}
