package port

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/metadata"
)

const (
	// openCallBytes is for a port's calls that no handler accounts for, and for the metadata of all.
	openCallBytes = 128 << 20
	// maxMetadataBytes has room for a token and tracing's baggage. The first usualMetadataBytes
	// are part of any call's cost.
	maxMetadataBytes, usualMetadataBytes = 16 << 10, 2 << 10
	// metadataEntryBytes is what an entry takes in a map, beyond its text.
	metadataEntryBytes = 96
)

// callPool bounds the memory of a port's open calls. When it is full, the connection that has most is closed.
type callPool struct {
	limit  int
	logged rate.Sometimes

	mu    sync.Mutex
	total int
	held  map[*lentConn]int
}

func newCallPool(limit int) *callPool {
	return &callPool{limit: limit, logged: rate.Sometimes{Interval: time.Second}, held: map[*lentConn]int{}}
}

func (p *callPool) grow(conn *lentConn, bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if conn.evicted {
		return
	}
	p.total += bytes
	if p.held[conn] += bytes; p.held[conn] == 0 {
		delete(p.held, conn)
	}
	for p.total > p.limit {
		worst := conn
		for other, held := range p.held {
			if held > p.held[worst] {
				worst = other
			}
		}
		p.logged.Do(func() {
			slog.Warn("closed the connection whose open calls took most, since their memory is full", "remote", worst.RemoteAddr(), "bytes", p.held[worst])
		})
		p.total -= p.held[worst]
		delete(p.held, worst)
		worst.evicted = true
		worst.closed()
	}
}

// charge is what one call has taken of its port's pool.
type charge struct {
	conn  *lentConn
	bytes int
}

func (c *charge) set(bytes int) {
	if bytes != c.bytes {
		c.conn.calls.grow(c.conn, bytes-c.bytes)
		c.bytes = bytes
	}
}

// unusualMetadataBytes returns what a call's metadata takes beyond the usual.
func unusualMetadataBytes(ctx context.Context) int {
	entries, _ := metadata.FromIncomingContext(ctx)
	bytes := 0
	for name, values := range entries {
		for _, value := range values {
			bytes += metadataEntryBytes + len(name) + len(value)
		}
	}
	return max(0, bytes-usualMetadataBytes)
}
