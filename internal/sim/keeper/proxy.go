package keeper

import (
	"context"
	"net"
	"sync"
)

// Proxy passes one process's connections to one of its peers. While it is cut it moves no bytes and
// closes nothing, as a broken network would.
type Proxy struct {
	listener net.Listener
	target   string

	mu sync.Mutex
	// open is closed while bytes may pass.
	open chan struct{}
}

// NewProxy starts a proxy on a loopback port. It runs until ctx ends.
func NewProxy(ctx context.Context, target string) (*Proxy, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &Proxy{listener: listener, target: target, open: make(chan struct{})}
	close(p.open)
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
func (p *Proxy) SetCut(cut bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-p.open:
		if cut {
			p.open = make(chan struct{})
		}
	default:
		if !cut {
			close(p.open)
		}
	}
}

func (p *Proxy) waitUntilOpen(ctx context.Context) bool {
	p.mu.Lock()
	open := p.open
	p.mu.Unlock()
	select {
	case <-open:
		return true
	case <-ctx.Done():
		return false
	}
}

func (p *Proxy) serve(ctx context.Context, from net.Conn) {
	defer from.Close()
	if !p.waitUntilOpen(ctx) {
		return
	}
	to, err := new(net.Dialer).DialContext(ctx, "tcp", p.target)
	if err != nil {
		return
	}
	defer to.Close()
	ctx, ended := context.WithCancel(ctx)
	defer ended()
	go p.pass(ctx, from, to, ended)
	go p.pass(ctx, to, from, ended)
	<-ctx.Done()
}

func (p *Proxy) pass(ctx context.Context, from, to net.Conn, ended func()) {
	defer ended()
	buffer := make([]byte, 256<<10)
	for {
		n, readErr := from.Read(buffer)
		if !p.waitUntilOpen(ctx) {
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil || readErr != nil {
			return
		}
	}
}
