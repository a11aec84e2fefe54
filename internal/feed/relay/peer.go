package relay

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
)

const (
	// queueBytes is shared equally by a relay's peers. Each may go past its share by one batch, and
	// have as much again on its way to the socket.
	queueBytes = 32 << 20
	// maxCatchUps is how many stores a peer catches up on at once. Each costs the store's whole stream
	// again, so if all shared the bandwidth, none might ever finish. One that waits for the peer lets the next have a turn.
	maxCatchUps = 8
	// A relay waits leastPause for each of its peers between two small writes to one, which then take about a twentieth of a core.
	leastPause = 500 * time.Microsecond
	// maxFollows is the most stores that one peer follows through one relay.
	maxFollows = 1 << 17
)

// peer is a server that follows stores through this relay.
type peer struct {
	mesh     *Mesh
	out      *outbox
	filter   atomic.Pointer[filter]
	catchUps *semaphore.Weighted

	running sync.WaitGroup
	mu      sync.Mutex
	follows map[uint32]context.CancelFunc
}

func (p *peer) liveLimit() int { return queueBytes / int(max(p.mesh.peers.Load(), 1)) }

// catchUpLimit leaves room for the stores on which the peer is not behind.
func (p *peer) catchUpLimit() int { return p.liveLimit() / 2 }

// Serve is the handler of Protocol.
func (m *Mesh) Serve(ctx context.Context, conn net.Conn) {
	if err := security.PeerOf(ctx).May(security.OpCapture); err != nil {
		m.refuse(conn, security.LogIfDenied(ctx, security.OpCapture, err))
		return
	}
	m.servePeer(ctx, conn)
}

// refuse reads on until the other server hangs up. Closing a socket that has unread bytes resets it, and the refusal could be lost.
func (m *Mesh) refuse(conn net.Conn, why error) {
	_ = conn.SetDeadline(time.Now().Add(m.config.Timeouts.Failure))
	if _, err := conn.Write(wire.AppendRefusal(nil, 0, why)); err == nil {
		_, _ = io.Copy(io.Discard, conn)
	}
}

// newPeer returns a peer, which must be closed once the context of its frames has ended.
func (m *Mesh) newPeer() *peer {
	m.peers.Add(1)
	p := &peer{mesh: m, out: newOutbox(), catchUps: semaphore.NewWeighted(maxCatchUps), follows: map[uint32]context.CancelFunc{}}
	p.filter.Store(new(filter))
	p.out.least = func() time.Duration { return time.Duration(m.peers.Load()) * leastPause }
	return p
}

func (p *peer) close() {
	p.running.Wait()
	p.mesh.peers.Add(-1)
}

func (m *Mesh) servePeer(ctx context.Context, conn net.Conn) {
	p, greeted := m.newPeer(), false
	defer p.close()
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_ = readFrames(&wire.Impatient{Conn: conn, Limit: m.config.Timeouts.Failure}, func(frame wire.Frame) error {
		if greeted {
			return p.handle(ctx, frame)
		}
		if d := wire.Decode(frame.Body); frame.Op != opHello || d.Uint() != m.config.ClusterID() {
			err := refusal.WrongCluster.Because("this feed server belongs to cluster %d", m.config.ClusterID())
			m.refuse(conn, err)
			return err
		}
		greeted = true
		p.running.Go(func() { p.out.writeTo(ctx, conn) })
		return nil
	})
}

func (p *peer) handle(ctx context.Context, frame wire.Frame) error {
	switch frame.Op {
	case opWant:
		want, err := decodeFilter(frame.Body)
		if err == nil {
			p.filter.Store(want)
			p.out.put(wire.AppendFrame(nil, 0, opWant, nil))
		}
		return err
	case opFollow:
		return p.follow(ctx, frame)
	case opUnfollow:
		p.forget(frame.ID)
		return nil
	case opPing:
		if len(frame.Body) > 0 {
			p.out.put(echoFrame(p.out.overflowed.Swap(false)))
		}
		return nil
	default:
		return wire.ErrMalformed
	}
}

func (p *peer) follow(ctx context.Context, frame wire.Frame) error {
	d := wire.Decode(frame.Body)
	store, from := d.Uint(), storewire.Cursor{Run: d.Uint(), Position: d.Uint()}
	f := &follower{peer: p, id: frame.ID, at: from, dropped: make(chan error, 1)}
	p.mu.Lock()
	defer p.mu.Unlock()
	if d.Err() != nil || p.follows[f.id] != nil || len(p.follows) == maxFollows {
		return wire.ErrMalformed
	}
	ctx, cancel := context.WithCancel(ctx)
	p.follows[f.id] = cancel
	p.running.Go(func() {
		defer p.forget(f.id)
		if err := p.mesh.hub.follow(ctx, store, f); ctx.Err() == nil {
			p.out.put(wire.AppendRefusal(nil, f.id, err))
		}
	})
	return nil
}

func (p *peer) forget(id uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if cancel := p.follows[id]; cancel != nil {
		cancel()
		delete(p.follows, id)
	}
}
