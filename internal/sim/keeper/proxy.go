package keeper

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A connection reads into a small buffer until one read fills it, since a proxy may have thousands.
	smallRead, largeRead = 4 << 10, 64 << 10
	// readsInFlight bounds what one direction of a connection holds back, like a TCP window.
	readsInFlight = 256
)

// Way is what becomes of the bytes that go in one direction.
type Way struct {
	Delay time.Duration
	// Loss is the share of reads that are held for Stall, with all that follows them. That is what TCP makes of a lost packet.
	Loss  float64
	Stall time.Duration
	// Cut moves no bytes and closes nothing, as a broken network would.
	Cut bool
}

// weather is a proxy's conditions, until changed is closed.
type weather struct {
	// ways are towards the target, and back.
	ways [2]Way
	// cut stops both ways, whatever they say.
	cut     bool
	changed chan struct{}
}

const toTarget, fromTarget = 0, 1

// Proxy passes connections to a target, as well or as badly as it is told to.
type Proxy struct {
	listener net.Listener
	target   string

	changing sync.Mutex
	weather  atomic.Pointer[weather]
}

// NewProxy starts a proxy on a loopback port. It runs until ctx ends.
func NewProxy(ctx context.Context, target string) (*Proxy, error) {
	return newProxyAt(ctx, anyLoopbackPort, target)
}

const anyLoopbackPort = "127.0.0.1:0"

func newProxyAt(ctx context.Context, address, target string) (*Proxy, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	p := &Proxy{listener: listener, target: target}
	p.weather.Store(&weather{changed: make(chan struct{})})
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go p.serve(ctx, conn)
		}
	}()
	return p, nil
}

// Address returns where to dial the proxy.
func (p *Proxy) Address() string { return p.listener.Addr().String() }

// SetCut stops the traffic, or lets it go on. Nothing that is sent after a cut gets through it.
func (p *Proxy) SetCut(cut bool) { p.change(func(w *weather) { w.cut = cut }) }

// SetWays says what becomes of the bytes for the target, and of those from it.
func (p *Proxy) SetWays(there, back Way) { p.change(func(w *weather) { w.ways = [2]Way{there, back} }) }

func (p *Proxy) change(apply func(*weather)) {
	p.changing.Lock()
	defer p.changing.Unlock()
	next := *p.weather.Load()
	next.changed = make(chan struct{})
	apply(&next)
	close(p.weather.Swap(&next).changed)
}

// await returns a way once it is not cut, or nil if ctx ends first.
func (p *Proxy) await(ctx context.Context, way int) *Way {
	for {
		w := p.weather.Load()
		if !w.cut && !w.ways[way].Cut {
			return &w.ways[way]
		}
		select {
		case <-w.changed:
		case <-ctx.Done():
			return nil
		}
	}
}

func (p *Proxy) serve(ctx context.Context, from net.Conn) {
	defer from.Close()
	// A handshake needs both ways.
	if p.await(ctx, toTarget) == nil || p.await(ctx, fromTarget) == nil {
		return
	}
	to, err := new(net.Dialer).DialContext(ctx, "tcp", p.target)
	if err != nil {
		return
	}
	defer to.Close()
	p.join(ctx, from, to)
}

// join passes bytes both ways, until the end of either connection has reached the other.
func (p *Proxy) join(ctx context.Context, from, to net.Conn) {
	ctx, ended := context.WithCancel(ctx)
	defer ended()
	go p.pass(ctx, toTarget, from, to, ended)
	go p.pass(ctx, fromTarget, to, from, ended)
	<-ctx.Done()
}

// parcel is one read on its way.
type parcel struct {
	data []byte
	due  time.Time
}

// pass writes what it reads. From the first read that must wait, another goroutine does the writing.
// A write that fails ends nothing, since the other way may have more to deliver, and then sees the end too.
func (p *Proxy) pass(ctx context.Context, direction int, from, to net.Conn, ended func()) {
	var late chan parcel
	var writing sync.WaitGroup
	defer func() {
		if late != nil {
			close(late)
		}
		writing.Wait()
		ended()
	}()
	buffer := make([]byte, smallRead)
	for err := error(nil); err == nil; {
		var n int
		n, err = from.Read(buffer)
		way := p.await(ctx, direction)
		if way == nil {
			return
		}
		wait := way.Delay
		if way.Loss > 0 && rand.Float64() < way.Loss {
			wait += way.Stall
		}
		if wait > 0 && late == nil {
			late = make(chan parcel, readsInFlight)
			writing.Go(func() { deliver(ctx, late, to) })
		}
		if late != nil {
			late <- parcel{bytes.Clone(buffer[:n]), time.Now().Add(wait)}
		} else {
			_, _ = to.Write(buffer[:n])
		}
		if n == smallRead && len(buffer) == smallRead {
			buffer = make([]byte, largeRead)
		}
	}
}

func deliver(ctx context.Context, parcels <-chan parcel, to net.Conn) {
	for p := range parcels {
		if wait := time.Until(p.due); wait > 0 {
			select {
			case <-time.After(wait):
			case <-ctx.Done():
			}
		}
		_, _ = to.Write(p.data)
	}
}
