package budget

import (
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Pool bounds memory that connections take and cannot be made to wait for. When it is full, the
// connection that has most is closed.
type Pool struct {
	limit  int
	what   string
	logged rate.Sometimes

	mu    sync.Mutex
	total int
	held  map[*Holder]int
}

// NewPool returns a pool of limit bytes. The log calls its contents what.
func NewPool(limit int, what string) *Pool {
	return &Pool{limit: limit, what: what, logged: rate.Sometimes{Interval: time.Second}, held: map[*Holder]int{}}
}

// Held returns how many bytes are taken, and by how many connections.
func (p *Pool) Held() (bytes, holders int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.total, len(p.held)
}

// Holder is one connection's account with a Pool, whose lock guards evicted.
type Holder struct {
	pool       *Pool
	remote     net.Addr
	disconnect func()
	evicted    bool
}

// Join opens an account, which needs no closing once it is back at zero. disconnect must not wait.
func (p *Pool) Join(remote net.Addr, disconnect func()) *Holder {
	return &Holder{pool: p, remote: remote, disconnect: disconnect}
}

// Grow adds to what the connection holds, or takes from it.
func (h *Holder) Grow(bytes int) {
	p := h.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if h.evicted {
		return
	}
	p.total += bytes
	if p.held[h] += bytes; p.held[h] == 0 {
		delete(p.held, h)
	}
	for p.total > p.limit {
		worst := h
		for other, held := range p.held {
			if held > p.held[worst] {
				worst = other
			}
		}
		p.logged.Do(func() {
			slog.Warn("closed the connection whose "+p.what+" took most, since their memory is full", "remote", worst.remote, "bytes", p.held[worst])
		})
		p.total -= p.held[worst]
		delete(p.held, worst)
		worst.evicted = true
		worst.disconnect()
	}
}
