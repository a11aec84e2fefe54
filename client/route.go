package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/refusal"
)

// slowReadAfter is how long a replica that answers probes may keep a read waiting before another
// is tried. It doubles each time that no answer comes in between.
const slowReadAfter = 250 * time.Millisecond

// detourLife is how long a route stays away from its own replica after a failure. If it stayed away
// for good, one bad moment would leave that replica idle and the others with all of its readers.
const detourLife = 5 * time.Second

// route keeps one user's connections, and leads its requests away from replicas that fail.
type route struct {
	life      context.Context
	directory *directory
	audience  audience
	// home picks the route's own replica, and detours counts the steps taken away from it.
	home       uint32
	detours    atomic.Uint32
	detouredAt atomic.Pointer[time.Time]
	slowReads  atomic.Uint32

	mu    sync.Mutex
	conns map[target]*conn
}

func newRoute(life context.Context, d *directory, who audience) *route {
	return &route{life: life, directory: d, audience: who, home: rand.Uint32(), conns: map[target]*conn{}}
}

func (r *route) turn(now func() time.Time) uint32 {
	if r.detours.Load() > 0 && now().Sub(*r.detouredAt.Load()) > detourLife {
		r.detours.Store(0)
	}
	return r.home + r.detours.Load()
}

func (r *route) detour(now time.Time) {
	r.detouredAt.Store(&now)
	r.detours.Add(1)
}

// conn returns the connection to send on now.
func (r *route) conn() (*conn, error) {
	replica, err := r.directory.pick(r.audience, r.turn(time.Now))
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.conns[replica]
	if c == nil || c.failed() {
		c = dial(r.life, replica, r.directory.config.TLS, r.stalled)
		r.conns[replica] = c
	}
	return c, nil
}

// heard takes the outcome of a request that was sent on c.
func (r *route) heard(c *conn, err error) {
	if err == nil {
		r.slowReads.Store(0)
	} else if retryable(err) && r.life.Err() == nil {
		r.directory.suspect(c.replica, err)
		r.detour(time.Now())
	}
}

// stalled gives up on c's requests if another replica would do better. A frozen replica keeps its
// connections open, so only the others can tell.
func (r *route) stalled(c *conn, quiet time.Duration) {
	<-r.directory.refresh()
	v := r.directory.view.Load()
	var better bool
	switch {
	case r.audience == leaderOnly:
		better = len(v.leaders) > 0 && v.leaders[0] != c.replica
	case !slices.Contains(v.readers, c.replica):
		better = len(v.readers) > 0
	case len(v.readers) > 1 && quiet > slowReadAfter<<r.slowReads.Load():
		r.slowReads.Add(1)
		better = true
	}
	if better {
		c.abandon(refusal.Unavailable.Because("%s has not answered for %v", c.replica.address, quiet.Round(time.Millisecond)))
	}
}
