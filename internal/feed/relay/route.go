package relay

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/wake"
)

// retryAfter is how soon a relay that failed is asked for the same store again, and the pause between two trials.
const retryAfter = 2 * time.Second

// A late attempt gives way to a later relay's only if that is so many times as quick.
const muchQuicker = 4

// route follows one store through the best relay that carries it. A silent attempt is hedged and
// not given up, and a better relay takes the store back by delivering. Attempts may overlap, which costs only repeats.
//
// While an attempt is late but not silent, the other relays get a trial each. The narrow part may be the store's own
// link, so only one late attempt is kept. All of a relay's followers hear the same of it, and so choose alike.
type route struct {
	mesh  *Mesh
	store uint64
	news  wake.Signal
	// attempts are by relay. One that has failed stays until it is tried again.
	attempts map[*link]*attempt
	// trialAt is when the next trial may begin.
	trialAt time.Time
	current atomic.Pointer[attempt]
	at      atomic.Pointer[storewire.Cursor]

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
	// provenAt is when it may replace the others. If the relay's last attempt was too slow, that is once it has had time to say so again.
	provenAt time.Time
	// heard is set by the first batch that was news.
	heard atomic.Bool
	// warning is the relay's last. The next news ends one of silence, and any other lapses.
	warning atomic.Pointer[warning]
	failure atomic.Pointer[failure]
}

// warning says how many bytes came from the store in a hedge timeout.
type warning struct {
	bytes  uint64
	lapses time.Time
}

// failure has no error if the attempt was ended for being slow.
type failure struct {
	err error
	at  time.Time
}

// Follow delivers a store's events from a cursor on, until every relay has lost the store.
func (m *Mesh) Follow(ctx context.Context, store uint64, from storewire.Cursor, deliver func(*storewire.Batch) error) error {
	r := &route{mesh: m, store: store, news: wake.NewSignal(), attempts: map[*link]*attempt{}, deliver: deliver}
	r.at.Store(&from)
	m.heard.CompareAndSwap(0, max(int64(m.Clock.Now()), 1))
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
	r.keepOnly(order)
	best := slices.IndexFunc(order, func(l *link) bool { return r.attempts[l].works() && !slices.Contains(slow, l) })
	if best < 0 {
		best = r.bestLate(order)
	}
	if best < 0 {
		// A slow link may take minutes to say anything, and the others are tried again meanwhile.
		best = slices.IndexFunc(order, func(l *link) bool { return slices.Contains(slow, l) && r.attempts[l].isHopeful() })
	}
	if best < 0 {
		return time.After(r.mesh.config.Timeouts.Hedge), r.hedge(order)
	}
	now := r.attempts[order[best]]
	if before := r.current.Swap(now); before != now {
		r.mesh.setPath(r.store, now.link, !before.isHopeful() || slices.Contains(slow, before.link))
	}
	for l, a := range r.attempts {
		if a != now && a.latePace() > 0 {
			l.unfollow(a)
			a.fail(nil)
			r.trialAt = time.Now().Add(retryAfter)
		}
	}
	if now.latePace() > 0 {
		r.tryAnother(order, now)
		return time.After(r.mesh.config.Timeouts.Hedge), nil
	}
	if wait := time.Until(now.provenAt); wait > 0 {
		return time.After(wait), nil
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

// bestLate returns the index of the first late attempt than which none is much quicker, or -1.
func (r *route) bestLate(order []*link) int {
	var quickest uint64
	for _, a := range r.attempts {
		quickest = max(quickest, a.latePace())
	}
	return slices.IndexFunc(order, func(l *link) bool { return r.attempts[l].latePace() > quickest/muchQuicker })
}

// tryAnother gives a trial to the relay that has gone longest without, unless one is under way.
func (r *route) tryAnother(order []*link, late *attempt) {
	if time.Now().Before(r.trialAt) || slices.ContainsFunc(order, func(l *link) bool { return l != late.link && r.attempts[l].isHopeful() }) {
		return
	}
	if due := slices.DeleteFunc(slices.Clone(order), func(l *link) bool { return !r.attempts[l].isDue() || l.quiet.Load() }); len(due) > 0 {
		r.begin(slices.MinFunc(due, func(a, b *link) int { return r.attempts[a].endedAt().Compare(r.attempts[b].endedAt()) }))
	}
}

// hedge tries one more relay, unless one has yet to have its chance. It fails if all have.
func (r *route) hedge(order []*link) (err error) {
	r.current.Store(nil)
	failed := 0
	for l, a := range r.attempts {
		switch f := a.failure.Load(); {
		case f != nil && f.err == nil:
			delete(r.attempts, l)
		case f != nil:
			failed, err = failed+1, f.err
		case a.isHopeful():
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
	a := &attempt{route: r, link: l}
	if old := r.attempts[l]; old != nil {
		if l.unfollow(old); old.failure.Load().err == nil {
			a.provenAt = time.Now().Add(2 * r.mesh.config.Timeouts.Hedge)
		}
	}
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
	return a != nil && a.failure.Load() == nil && !a.warning.Load().isOfSilence() && !a.link.quiet.Load()
}

func (w *warning) isOfSilence() bool { return w != nil && w.bytes == 0 }

// latePace is 0 unless the attempt is hopeful and late.
func (a *attempt) latePace() uint64 {
	if !a.isHopeful() {
		return 0
	}
	if w := a.warning.Load(); w != nil && time.Now().Before(w.lapses) {
		return w.bytes
	}
	return 0
}

func (a *attempt) works() bool { return a.isHopeful() && a.heard.Load() && a.latePace() == 0 }

func (a *attempt) isDue() bool {
	return a == nil || a.failure.Load() != nil && time.Since(a.endedAt()) >= retryAfter
}

// endedAt is for an attempt that has failed, or for none.
func (a *attempt) endedAt() time.Time {
	if a == nil {
		return time.Time{}
	}
	return a.failure.Load().at
}

func (a *attempt) warn(bytes uint64) {
	a.warning.Store(&warning{bytes, time.Now().Add(a.route.mesh.config.Timeouts.Hedge * 3 / 2)})
	a.route.news.Raise()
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
	r.mesh.hear(r.mesh.Clock.Now())
	w := a.warning.Load()
	if wasHeard := a.heard.Swap(true); w.isOfSilence() && a.warning.CompareAndSwap(w, nil) || !wasHeard || r.current.Load() != a {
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
