//go:build known

package cases

import (
	"net"
	"sync/atomic"
	"time"
)

// proxy is a port in front of one of the test's processes.
type proxy struct {
	address string
	// to is where new connections go.
	to atomic.Pointer[string]
	// accepted counts all connections, and open those that have yet to end.
	accepted, open atomic.Int64
	// delay, in nanoseconds, is added to the way to the process.
	delay atomic.Int64
	// While stalled, what the process sends is left unread, as by a client that is paused.
	stalled atomic.Bool
}

func (k *cluster) newProxy(to string) *proxy {
	listener := k.listen()
	p := &proxy{address: listener.Addr().String()}
	p.to.Store(&to)
	k.t.Cleanup(func() { _ = listener.Close() })
	carry := func(to, from net.Conn, wait func()) {
		defer to.Close()
		for buffer := make([]byte, 32<<10); ; {
			n, err := from.Read(buffer)
			wait()
			if _, failed := to.Write(buffer[:n]); err != nil || failed != nil {
				return
			}
		}
	}
	serve := func(conn net.Conn) {
		p.accepted.Add(1)
		p.open.Add(1)
		defer p.open.Add(-1)
		defer conn.Close()
		onward, err := net.Dial("tcp", *p.to.Load())
		if err != nil {
			return
		}
		go carry(conn, onward, func() {
			for p.stalled.Load() && k.ctx.Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
		})
		carry(onward, conn, func() { time.Sleep(time.Duration(p.delay.Load())) })
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	return p
}

// startGatewayBehindProxy starts a gateway that advertises the proxy's address.
func (k *cluster) startGatewayBehindProxy() (gateway *process, front *proxy) {
	gateway = k.startGateway(func(p *process) {
		front = k.newProxy(p.address)
		p.via = front.address
	})
	return gateway, front
}
