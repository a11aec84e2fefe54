package independent

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// route is the connections that one replica dials to another, which carry its messages. Its ends
// may also be gateways or clients.
type route struct{ from, to uint64 }

// These ends of routes are not replicas.
const anyClient, firstGateway = 0, 1000

// network is a loopback proxy for each route. A cut route passes nothing and closes nothing, as in
// a real partition, and delivers what it held when it heals.
type network struct {
	mu        sync.Mutex
	addresses map[uint64]string
	cut       map[route]bool
	// diverted routes lead elsewhere than to the replica that now has their ID, until healed.
	diverted map[route]string
	// advertised are the gateways' addresses, as they give them to the replicas.
	advertised map[uint64]string
}

func newNetwork() *network {
	return &network{addresses: map[uint64]string{}, cut: map[route]bool{}, diverted: map[route]string{}, advertised: map[uint64]string{}}
}

func (n *network) setAddress(id uint64, address string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.addresses[id] = address
}

func (n *network) sever(r route) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut[r] = true
}

func (n *network) divert(r route, address string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.diverted[r] = address
}

func (n *network) heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cut)
	clear(n.diverted)
}

func (n *network) state(r route) (target string, cut bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return cmp.Or(n.diverted[r], n.addresses[r.to]), n.cut[r]
}

// proxy serves a route until the test ends, and returns its address.
func (n *network) proxy(t *testing.T, r route) string {
	return serve(t, func(caller net.Conn) {
		target, _ := n.state(r)
		forward(caller, target, func(callee net.Conn) (io.Writer, io.Writer) {
			return gate{t.Context(), n, r, callee}, gate{t.Context(), n, r, caller}
		})
	})
}

// front stands before a replica, for all that dial its address as a member, and returns that address.
// A gateway's requests and the answers to them are two routes, and other callers are never cut.
func (n *network) front(t *testing.T, id uint64, target string) string {
	return serve(t, func(caller net.Conn) {
		who := &greeting{network: n}
		forward(caller, target, func(callee net.Conn) (io.Writer, io.Writer) {
			return writerFunc(func(p []byte) (int, error) {
					who.read(p)
					return gate{t.Context(), n, route{who.id.Load(), id}, callee}.Write(p)
				}), writerFunc(func(p []byte) (int, error) {
					return gate{t.Context(), n, route{id, who.id.Load()}, caller}.Write(p)
				})
		})
	})
}

// greeting tells a gateway from other callers, by its own address among the first bytes that it sends.
type greeting struct {
	network *network
	first   []byte
	id      atomic.Uint64
}

func (g *greeting) read(p []byte) {
	const length = 64
	if len(g.first) >= length {
		return
	}
	g.first = append(g.first, p[:min(len(p), length)]...)
	g.network.mu.Lock()
	defer g.network.mu.Unlock()
	for id, address := range g.network.advertised {
		if bytes.Contains(g.first, []byte(address)) {
			g.id.Store(id)
		}
	}
}

// advertise returns the address at which clients reach a gateway.
func (n *network) advertise(t *testing.T, id uint64, target string) string {
	n.setAddress(id, target)
	address := n.proxy(t, route{anyClient, id})
	n.mu.Lock()
	defer n.mu.Unlock()
	n.advertised[id] = address
	return address
}

func serve(t *testing.T, handle func(net.Conn)) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go handle(conn)
		}
	}()
	return listener.Addr().String()
}

func forward(caller net.Conn, target string, gates func(callee net.Conn) (there, back io.Writer)) {
	defer caller.Close()
	callee, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer callee.Close()
	there, back := gates(callee)
	go func() {
		_, _ = io.Copy(back, callee) // Any end of a connection is passed on alike.
		caller.Close()
	}()
	_, _ = io.Copy(there, caller)
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// gate holds writes back while its route is cut.
type gate struct {
	ctx     context.Context
	network *network
	route   route
	to      io.Writer
}

func (g gate) Write(p []byte) (int, error) {
	for {
		if _, cut := g.network.state(g.route); !cut {
			return g.to.Write(p)
		}
		if !rest(g.ctx, 5*time.Millisecond) {
			return 0, g.ctx.Err()
		}
	}
}
