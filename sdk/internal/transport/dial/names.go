package dial

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

// headStart is how long the better way to a host is waited for before the next is tried too: a new lookup
// before the last one's answer, and each address before the one after it. It is net.Dialer's own.
const headStart = 300 * time.Millisecond

// names looks hosts up outside the deadline of any dial. A resolver whose first server is down takes longer than most
// dials may, and starts again from that server once its caller has given up.
type names struct {
	resolve func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mu    sync.Mutex
	hosts map[string]*lookup
}

// lookup is the latest of a host. addresses and err may be read once done is closed.
type lookup struct {
	done      chan struct{}
	addresses []netip.Addr
	err       error
	// earlier is the answer from before it began.
	earlier []netip.Addr
}

var hostNames = &names{resolve: resolveByDefault, hosts: map[string]*lookup{}}

// resolveByDefault reads the variable each time, since a program may assign its own resolver to it.
func resolveByDefault(ctx context.Context, network, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, network, host)
}

// join returns the lookup of host that is under way, which may be a new one.
func (n *names) join(host string) *lookup {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := &lookup{done: make(chan struct{})}
	if last := n.hosts[host]; last != nil {
		select {
		case <-last.done:
			l.earlier = last.addresses
		default:
			return last
		}
	}
	n.hosts[host] = l
	go func() {
		defer close(l.done)
		l.addresses, l.err = n.resolve(context.Background(), "ip", host)
		if failure, ok := errors.AsType[*net.DNSError](l.err); ok && !failure.IsNotFound {
			l.addresses = l.earlier
		}
	}()
	return l
}

// find returns a host's addresses: the last known ones, if the name servers are slow or out of reach.
func (n *names) find(ctx context.Context, host string) ([]netip.Addr, error) {
	l := n.join(host)
	var slow <-chan time.Time
	if len(l.earlier) > 0 {
		slow = time.After(headStart)
	}
	select {
	case <-l.done:
		if len(l.addresses) == 0 {
			return nil, cmp.Or[error](l.err, &net.DNSError{Err: "no address", Name: host})
		}
		return l.addresses, nil
	case <-slow:
		return l.earlier, nil
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "no answer yet", Name: host}
	}
}

// dial makes a TCP connection.
func (n *names) dial(ctx context.Context, address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address) // The dialer says what is wrong with it.
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	addresses, err := n.find(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	return dialAny(ctx, addresses, port)
}

// dialAny returns a connection to the first of the addresses that accepts one, or the first error.
func dialAny(ctx context.Context, addresses []netip.Addr, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns, failures, returned := make(chan net.Conn), make(chan error, len(addresses)), make(chan struct{})
	defer close(returned)
	var first error
	for started, failed := 0, 0; failed < len(addresses); {
		var next <-chan time.Time
		if started < len(addresses) {
			address := net.JoinHostPort(addresses[started].Unmap().String(), port)
			started, next = started+1, time.After(headStart)
			go func() {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				if err != nil {
					failures <- err
					return
				}
				select {
				case conns <- conn:
				case <-returned:
					_ = conn.Close()
				}
			}()
		}
		select {
		case conn := <-conns:
			return conn, nil
		case err := <-failures:
			first, failed = cmp.Or(first, err), failed+1
		case <-next:
		}
	}
	return nil, first
}
