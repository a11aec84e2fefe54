package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/topology"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

// audience says which replicas can take a call.
type audience bool

const (
	anyReplica audience = false
	leaderOnly audience = true
)

// pool carries out the orders of a topology.State: it keeps the connections, and publishes where calls go.
type pool struct {
	life   context.Context
	config Config
	// view is nil until the first call.
	view atomic.Pointer[view]
	// seen returns the highest log position that the client has been told of. Replicas hold an operator's vouching against it.
	seen       func() uint64
	firstWrite sync.Once
	// onStatus is given each status of the cluster's. It must not wait.
	onStatus func(*quarryv1.StatusResponse)

	mu      sync.Mutex
	state   *topology.State
	links   map[topology.Way]*link
	timer   *time.Timer
	renewAt time.Time
	// overdueOn is set by an event that tells of an overdue call.
	overdueOn *framed.Conn
}

// link is a way's shared connection. Any others on that way last no longer.
type link struct {
	*framed.Conn
	life  context.Context
	close context.CancelCauseFunc
	// apart is the life of those others, or nil while there are none. The pool's lock guards it.
	apart      context.Context
	closeApart context.CancelCauseFunc
	// ping is the last that was sent. The same lock guards it.
	ping *statusCall
}

var errIdle = refusal.Unavailable.Because("the connection was idle")

// view is where calls go at one moment. It is never changed once published.
type view struct {
	topology.View
	links map[topology.Way]*link
	// renewAt is when the pool must next hear that framed calls are being made.
	renewAt time.Time
	// current ends when the view is replaced.
	current context.Context
	replace context.CancelFunc
}

func newPool(life context.Context, config Config, seen func() uint64) *pool {
	p := &pool{life: life, config: config, seen: seen, state: topology.New(topology.Config{
		Endpoints: config.Endpoints, OnlyEndpoints: config.OnlyEndpoints, ClusterID: config.ClusterID, Timeout: config.Timeout, Seed: rand.Uint64(),
		Handshakes: config.TLS != nil,
	})}
	p.timer = time.AfterFunc(time.Hour, func() { p.step(func(time.Time) {}) })
	p.timer.Stop()
	context.AfterFunc(life, func() { p.timer.Stop() })
	return p
}

func (v *view) choice(who audience) *topology.Choice {
	if who == leaderOnly {
		return &v.Leader
	}
	return &v.Reader
}

// spares reports whether a member leads or has proved slow, while another can take its reads.
func (v *view) spares(member uint64) bool {
	return (v.Leader.Direct.ID == member || v.Reader.Shunned == member) && v.Reader.Err == nil && v.Reader.Direct.ID != member
}

func wayOf(target framed.Target) topology.Way {
	return topology.Way{Address: target.Address, Gateway: target.Gateway}
}

// look returns the view for a gRPC call.
func (p *pool) look() *view {
	if v := p.view.Load(); v != nil {
		return v
	}
	return p.step(func(time.Time) {})
}

// lookFor is look at the start of a try.
func (p *pool) lookFor(who audience) *view {
	if who == leaderOnly {
		p.firstWrite.Do(func() { p.step(func(time.Time) { p.state.Write() }) })
	}
	return p.look()
}

// use returns the view for a framed call, which has links to its choices.
func (p *pool) use(now time.Time) *view {
	if v := p.view.Load(); v != nil && now.Before(v.renewAt) {
		return v
	}
	return p.step(func(now time.Time) { p.renewAt = p.state.Use(now) })
}

// doubt takes a way on which a call has stalled or failed, or the zero Way for a call that has none.
func (p *pool) doubt(way topology.Way) *view {
	p.mu.Lock()
	now, news := time.Now(), false
	if l := p.links[way]; l != nil && l.Err() != nil {
		p.state.Answered(topology.Ask{Way: way}, nil, l.Err(), now)
		news = true
	} else if l != nil {
		p.state.Sending(way, l.ArrivedBy())
	}
	news = p.state.Doubt(way, now) || news
	p.mu.Unlock()
	if !news {
		return p.look()
	}
	return p.step(func(time.Time) {})
}

// unlessStranger returns the error of a try at address. If another cluster has refused it, the address is
// set aside and the call may go on: it is of the wrong cluster only if every replica is.
func (p *pool) unlessStranger(address string, err error) error {
	if !errors.Is(err, ErrWrongCluster) {
		return err
	}
	p.step(func(now time.Time) { p.state.MetStranger(address, err, now) })
	return refusal.Unavailable.Because("%s: %s", address, refusal.From(err).Cause)
}

func (p *pool) dialOptions() framed.Options {
	return framed.Options{TLS: p.config.TLS, PartOfCluster: p.config.PartOfCluster}
}

// dialApart makes another connection on a link's way, which ends once the client is idle.
// The link may have been dialled before the cluster was known.
func (p *pool) dialApart(to *link) *framed.Conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	target := to.Target
	target.ClusterID = p.state.ClusterID()
	if to.apart == nil {
		to.apart, to.closeApart = context.WithCancelCause(to.life)
	}
	return framed.Dial(to.apart, target, p.dialOptions())
}

// step gives the state an event, and carries out what follows. It calls back no exchange itself.
func (p *pool) step(event func(now time.Time)) *view {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	event(now)
	var orders topology.Orders
	if p.life.Err() == nil {
		orders = p.state.Step(now)
	} else {
		orders.ClusterID, orders.Leader.Err, orders.Reader.Err = p.state.ClusterID(), ErrClosed, ErrClosed
	}
	p.connect(&orders)
	for _, ask := range orders.Asks {
		var body []byte
		l := p.links[ask.Way]
		call := &statusCall{pool: p, ask: ask, answersBefore: l.Answers()}
		if ask.Watch {
			body = wire.AppendUints(nil, ask.Topology, p.seen())
		} else {
			l.ping = call
		}
		go l.Send(wire.OpStatus, body, call)
	}
	if len(orders.Races) > 0 {
		p.race(orders.Races, p.links, p.overdueOn)
	}
	p.overdueOn = nil
	for _, target := range orders.Probes {
		l := p.links[wayOf(target)]
		go p.probe(l, target, l.ping)
	}
	if orders.Guide.Address != "" {
		go p.askGuide(orders.Guide, orders.ClusterID)
	}
	if !orders.Next.IsZero() {
		p.timer.Reset(orders.Next.Sub(now))
	}
	v := &view{View: orders.View, links: p.links, renewAt: p.renewAt}
	v.current, v.replace = context.WithCancel(p.life)
	old := p.view.Load()
	// Whoever waits is woken only by news, or doubting would wake the doubter.
	if old != nil && len(orders.Dial) == 0 && sameChoice(&old.Leader, &v.Leader) && sameChoice(&old.Reader, &v.Reader) {
		v.replace()
		v.current, v.replace = old.current, old.replace
	} else if old != nil {
		defer old.replace()
	}
	p.view.Store(v)
	return v
}

func sameChoice(a, b *topology.Choice) bool {
	return a.Direct == b.Direct && a.Gateway == b.Gateway && refusal.Retryable(a.Err) == refusal.Retryable(b.Err)
}

// connect makes a new p.links, since views share the old one.
func (p *pool) connect(orders *topology.Orders) {
	links := make(map[topology.Way]*link, len(orders.Open))
	for _, target := range orders.Dial {
		l := new(link)
		l.life, l.close = context.WithCancelCause(p.life)
		l.Conn = framed.Dial(l.life, target, p.dialOptions())
		links[wayOf(target)] = l
	}
	for way, l := range p.links {
		if orders.Idle && l.apart != nil {
			l.closeApart(errIdle)
			l.apart = nil
		}
		if links[way] == nil && slices.Contains(orders.Open, way) {
			links[way] = l
		} else {
			l.close(refusal.Unavailable.Because("%s was given up", l.Target))
		}
	}
	p.links = links
}

// statusCall is a topology.Ask on its way.
type statusCall struct {
	pool *pool
	ask  topology.Ask
	// answersBefore is how many its link had had when it was sent.
	answersBefore uint64
	ended         atomic.Bool
}

func (s *statusCall) Answered(from *framed.Conn, body []byte, err error) {
	s.ended.Store(true)
	status := new(quarryv1.StatusResponse)
	if err == nil {
		err = refusal.Unavailable.If(proto.Unmarshal(body, status))
	}
	s.pool.step(func(now time.Time) {
		if l := s.pool.links[s.ask.Way]; l != nil && l.Conn == from {
			s.pool.state.Answered(s.ask, status, err, now)
			if status.GetClusterId() != 0 && status.GetClusterId() == s.pool.state.ClusterID() && s.pool.onStatus != nil {
				s.pool.onStatus(status)
			}
		}
	})
}
