//go:build known

package cases

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// way leads to one of the test's ports. Its connections share a limit on the bytes from there, and carry none while frozen is locked.
type way struct {
	address string
	limit   *rate.Limiter
	frozen  sync.RWMutex
	passed  atomic.Int64
}

// newWay returns a way that limits, freezes and counts only the connections whose first requests contain only.
func (k *cluster) newWay(to, only string) *way {
	listener := k.listen()
	k.t.Cleanup(func() { _ = listener.Close() })
	w := &way{address: listener.Addr().String(), limit: rate.NewLimiter(rate.Inf, 64<<10)}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				if onward, err := net.Dial("tcp", to); err == nil {
					asked := &opening{wanted: only}
					go func() { defer onward.Close(); _, _ = io.Copy(onward, io.TeeReader(conn, asked)) }()
					w.carry(k.ctx, conn, onward, asked)
				}
			}()
		}
	}()
	return w
}

// startFeedBehindWay starts a feed server that everyone reaches by a way.
func (k *cluster) startFeedBehindWay(only string) (*process, *way) {
	feed := k.newProcess("feed")
	w := k.newWay(feed.address, only)
	feed.front = w.address
	return k.join(feed), w
}

func (w *way) carry(ctx context.Context, to, from net.Conn, asked *opening) {
	for buf := make([]byte, 4<<10); ; {
		n, err := from.Read(buf)
		if err != nil {
			return
		}
		if asked.matches.Load() {
			if w.limit.WaitN(ctx, n) != nil {
				return
			}
			w.frozen.RLock()
			w.passed.Add(int64(n))
			w.frozen.RUnlock()
		}
		if _, err := to.Write(buf[:n]); err != nil {
			return
		}
	}
}

// opening looks at the first bytes that a connection is sent.
type opening struct {
	wanted, seen string
	matches      atomic.Bool
}

func (o *opening) Write(p []byte) (int, error) {
	const most = 64
	o.seen += string(p[:min(len(p), most-len(o.seen))])
	o.matches.Store(strings.Contains(o.seen, o.wanted))
	return len(p), nil
}
