package independent

import (
	"cmp"
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// route is the connections that one replica dials to another, which carry its messages.
type route struct{ from, to uint64 }

// network is a loopback proxy for each route. A cut route passes nothing and closes nothing, as in
// a real partition, and delivers what it held when it heals.
type network struct {
	mu        sync.Mutex
	addresses map[uint64]string
	cut       map[route]bool
	// diverted routes lead elsewhere than to the replica that now has their ID, until healed.
	diverted map[route]string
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
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go n.forward(t.Context(), r, conn)
		}
	}()
	return listener.Addr().String()
}

func (n *network) forward(ctx context.Context, r route, caller net.Conn) {
	defer caller.Close()
	target, _ := n.state(r)
	callee, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer callee.Close()
	go func() {
		_, _ = io.Copy(gate{ctx, n, r, caller}, callee) // Any end of a connection is passed on alike.
		caller.Close()
	}()
	_, _ = io.Copy(gate{ctx, n, r, callee}, caller)
}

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
