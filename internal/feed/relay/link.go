package relay

import (
	"context"
	"fmt"
	"hash/fnv"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
)

const reconnectPause = 250 * time.Millisecond

// link is one connection to a relay.
type link struct {
	address string
	seed    uint64
	out     *outbox
	// scans is nil for this server's own relay. It is another connection, so that no live event waits for a scan.
	scans quarryv1.FeedRelayServiceClient
	// quiet is set while the link's reader has waited the hedge timeout for a byte.
	quiet atomic.Bool
	// heardAt is the mesh's clock when its reader last began to wait.
	heardAt atomic.Int64
	// slow is its gauge's verdict.
	slow atomic.Bool
	// batch belongs to its reader.
	batch storewire.Batch

	mu     sync.Mutex
	lastID uint32
	// unconfirmed has a channel for each filter sent, oldest first, to close when the relay confirms it.
	unconfirmed []chan struct{}
	// attempts is nil once the link has failed.
	attempts map[uint32]*attempt
}

// connect keeps a link to a relay until ctx ends.
func (m *Mesh) connect(ctx context.Context, address string) {
	for complained := false; ; {
		connect := m.connectRemote
		if address == m.config.Address {
			connect = m.connectLocal
		}
		began := time.Now()
		err := connect(ctx, newLink(address))
		if ctx.Err() == nil && (!complained || time.Since(began) > 2*m.config.Timeouts.Failure) {
			m.config.Logger.Info("lost a feed server, and will keep trying", "address", address, "cause", err)
		}
		complained = true
		select {
		case <-time.After(reconnectPause):
		case <-ctx.Done():
			return
		}
	}
}

func newLink(address string) *link {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(address))
	return &link{address: address, seed: hash.Sum64(), out: newOutbox(), attempts: map[uint32]*attempt{}}
}

// connectLocal links this server to its own relay. Each reads the other's queue.
func (m *Mesh) connectLocal(ctx context.Context, l *link) error {
	p := m.newPeer()
	defer p.close()
	m.linkUp(l)
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error { return l.out.passTo(ctx, func(frame wire.Frame) error { return p.handle(ctx, frame) }) })
	both.Go(func() error { return p.out.passTo(ctx, l.receive) })
	return l.lose(m, both.Wait())
}

func (m *Mesh) connectRemote(ctx context.Context, l *link) error {
	scans, err := dial.GRPC(l.address, m.config.TLS, security.Feed, grpc.WithStaticStreamWindowSize(2*storewire.PartBytes), grpc.WithStaticConnWindowSize(queueBytes))
	if err != nil {
		return err
	}
	defer scans.Close()
	l.scans = quarryv1.NewFeedRelayServiceClient(scans)
	dialing, cancel := context.WithTimeout(ctx, m.config.Timeouts.Failure)
	defer cancel()
	conn, err := dial.Framed(dialing, l.address, m.config.TLS, security.Feed, Protocol)
	if err != nil {
		return err
	}
	return l.run(ctx, m, conn)
}

// run offers the link to m from the relay's first word until the connection fails.
func (l *link) run(ctx context.Context, m *Mesh, conn net.Conn) error {
	var writing sync.WaitGroup
	defer writing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	l.out.put(wire.AppendFrame(nil, 0, opHello, wire.AppendUints(nil, m.config.ClusterID())))
	writing.Go(func() { l.out.writeTo(ctx, conn) })

	up := sync.OnceFunc(func() { m.linkUp(l) })
	watchdog := time.AfterFunc(m.config.Timeouts.Hedge, func() { m.mark(&l.quiet, true) })
	defer watchdog.Stop()
	delay := gauge{timeouts: m.config.Timeouts}
	var began time.Duration
	waiting := func(begins bool) {
		if begins {
			began = m.Clock.Now()
			l.heardAt.Store(int64(began))
			watchdog.Reset(m.config.Timeouts.Hedge)
			return
		}
		if watchdog.Stop(); l.quiet.Load() {
			m.mark(&l.quiet, false)
		}
		probe, slow := delay.wait(began, m.Clock.Now())
		if probe {
			l.out.put(probeFrame)
		}
		if slow != l.slow.Load() {
			m.mark(&l.slow, slow)
		}
	}
	err := readFrames(&wire.Impatient{Conn: conn, Limit: m.config.Timeouts.Failure, Waiting: waiting}, func(frame wire.Frame) error {
		if frame.Op != opPing {
			return l.receive(frame)
		}
		if m.hear(m.Clock.Now()); len(frame.Body) > 0 {
			delay.echo(frame.Body[0] == echoOverflowed, m.Clock.Now())
		}
		up()
		return nil
	})
	return l.lose(m, err)
}

// lose ends all that goes by the link, and returns err.
func (l *link) lose(m *Mesh, err error) error {
	m.linkDown(l)
	l.confirm(math.MaxInt)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range l.attempts {
		a.fail(refusal.Unavailable.Because("the relay %s: %v", l.address, err))
	}
	l.attempts = nil
	return err
}

func (l *link) receive(frame wire.Frame) error {
	l.mu.Lock()
	a := l.attempts[frame.ID]
	l.mu.Unlock()
	switch {
	case frame.Op == opWant:
		l.confirm(1)
	case frame.ID == 0:
		return frame.Err()
	case a == nil:
	case frame.Op == opLate:
		d := wire.Decode(frame.Body)
		a.warn(d.Uint())
	case frame.Op != opBatch:
		a.fail(fmt.Errorf("through %s: %w", l.address, frame.Err()))
	default:
		if err := l.batch.Decode(frame.Body); err != nil {
			return err
		}
		a.deliver(&l.batch)
	}
	return nil
}

func (l *link) want(frame []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unconfirmed = append(l.unconfirmed, make(chan struct{}))
	l.out.put(frame)
}

func (l *link) confirm(n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for ; n > 0 && len(l.unconfirmed) > 0; n-- {
		close(l.unconfirmed[0])
		l.unconfirmed = l.unconfirmed[1:]
	}
}

// awaitFilter returns once the relay goes by the last filter sent. A scan that overtook it would be
// followed by batches that lack its keys, and the store's stream would have to be read again.
func (l *link) awaitFilter(ctx context.Context) error {
	l.mu.Lock()
	pending := l.unconfirmed
	l.mu.Unlock()
	if len(pending) > 0 {
		select {
		case <-pending[len(pending)-1]:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (l *link) follow(a *attempt, store uint64, from storewire.Cursor) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.attempts == nil {
		a.fail(refusal.Unavailable.Because("the relay %s was lost", l.address))
		return
	}
	for a.id == 0 || l.attempts[a.id] != nil {
		l.lastID++
		a.id = l.lastID
	}
	l.attempts[a.id] = a
	l.out.put(wire.AppendFrame(nil, a.id, opFollow, wire.AppendUints(nil, store, from.Run, from.Position)))
}

func (l *link) unfollow(a *attempt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.attempts[a.id] == a {
		delete(l.attempts, a.id)
		l.out.put(wire.AppendFrame(nil, a.id, opUnfollow, nil))
	}
}

// score ranks the relay for a store, by rendezvous hashing. The mixing is SplitMix64's, since every
// server must get the same answer.
func (l *link) score(store uint64) uint64 {
	x := l.seed + store*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
