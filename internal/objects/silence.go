package objects

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"
)

const (
	// longRequest is more than a narrow link carries in a moment.
	longRequest = 64 << 10
	// mostDoublings bounds the wait for a server that freezes during a long request.
	mostDoublings = 4
)

// boundSilences has a transport give up a request in which nothing moves. Nothing bounds a whole one, which may be of any length.
func boundSilences(transport *http.Transport, silence time.Duration) {
	dial, doublings := transport.DialContext, new(atomic.Int32)
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, silence)
		defer cancel()
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &impatient{Conn: conn, silence: silence, doublings: doublings}, nil
	}
	transport.IdleConnTimeout, transport.ResponseHeaderTimeout = silence/2, 0
}

// impatient is a connection that fails after a silence.
//
// A long request can seem silent while the buffers on its way drain into a narrow link. So each that fails doubles the wait for later ones.
type impatient struct {
	net.Conn
	silence   time.Duration
	doublings *atomic.Int32
	// unanswered is how many bytes have been written since any was read.
	unanswered atomic.Int64
}

func (c *impatient) Read(into []byte) (int, error) {
	c.putOff()
	count, err := c.Conn.Read(into)
	c.noteEnd(err)
	c.unanswered.Store(0)
	return count, err
}

func (c *impatient) Write(from []byte) (int, error) {
	c.unanswered.Add(int64(len(from)))
	c.putOff()
	count, err := c.Conn.Write(from)
	c.noteEnd(err)
	return count, err
}

// putOff moves both deadlines, since a read awaits the answer while the request is written.
func (c *impatient) putOff() {
	wait := c.silence
	if c.unanswered.Load() > longRequest {
		wait <<= min(c.doublings.Load(), mostDoublings)
	}
	_ = c.SetDeadline(time.Now().Add(wait)) // If it is closed, the read or write says so.
}

func (c *impatient) noteEnd(err error) {
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return
	}
	if unanswered := c.unanswered.Swap(0); unanswered > longRequest {
		c.doublings.Add(1)
	}
}
