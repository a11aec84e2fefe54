package client

import (
	"context"
	"hash/maphash"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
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
	// seed picks the route's gateway. It is nil for calls that gateways do not carry.
	seed *maphash.Seed
	// home picks the route's own replica, and detours counts the steps taken away from it.
	home       uint32
	detours    atomic.Uint32
	detouredAt atomic.Pointer[time.Time]
	slowReads  atomic.Uint32

	mu    sync.Mutex
	conns map[framed.Target]*framed.Conn
}

func newRoute(life context.Context, d *directory, who audience) *route {
	return &route{life: life, directory: d, audience: who, home: rand.Uint32(), conns: map[framed.Target]*framed.Conn{}}
}

// throughGateways makes a new route use gateways, where the replicas list any.
func (r *route) throughGateways() *route {
	r.seed = new(maphash.MakeSeed())
	return r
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
func (r *route) conn() (*framed.Conn, error) {
	replica, err := r.directory.pick(r.audience, r.turn(time.Now))
	if err != nil {
		return nil, err
	}
	if r.seed != nil {
		replica.Gateway = chooseGateway(*r.seed, r.directory.view.Load().gateways[replica.ID])
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.conns[replica]
	if c == nil || c.Failed() {
		maps.DeleteFunc(r.conns, func(_ framed.Target, old *framed.Conn) bool { return old.Failed() })
		c = framed.Dial(r.life, replica, framed.Options{TLS: r.directory.config.TLS, OnStall: r.stalled})
		r.conns[replica] = c
	}
	return c, nil
}

// heard takes the outcome of a request that was sent on c.
func (r *route) heard(c *framed.Conn, err error) {
	switch {
	case err == nil:
		r.slowReads.Store(0)
	case !retryable(err) || r.life.Err() != nil:
	case c.Target.Gateway != "" && c.Failed():
		r.directory.doubt(c.Target)
	default:
		r.directory.suspect(c.Target, err)
		r.detour(time.Now())
	}
}

// stalled gives up on c's requests if another replica or gateway would do better. A frozen process
// keeps its connections open, so only the others can tell.
func (r *route) stalled(c *framed.Conn, quiet time.Duration) {
	<-r.directory.refresh()
	v := r.directory.view.Load()
	replica, gateway := c.Target, c.Target.Gateway
	replica.Gateway = ""
	silent := refusal.Unavailable.Because("%s has not answered for %v", c.Target, quiet.Round(time.Millisecond))
	if usable, answers := v.gateways[replica.ID]; gateway != "" && answers {
		switch {
		case !slices.Contains(usable, gateway):
			c.Fail(silent)
			return
		case quiet > slowGatewayAfter:
			r.directory.shunAll()
			c.Fail(silent)
			return
		}
	}
	var better bool
	switch {
	case r.audience == leaderOnly:
		better = len(v.leaders) > 0 && v.leaders[0] != replica
	case !slices.Contains(v.readers, replica):
		better = len(v.readers) > 0
	case len(v.readers) > 1 && quiet > slowReadAfter<<r.slowReads.Load():
		r.slowReads.Add(1)
		better = true
	}
	if better {
		c.Abandon(silent)
	}
}
