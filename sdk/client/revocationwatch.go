package client

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
)

// rereadPause follows a reading of the revocations that has failed.
const rereadPause = 250 * time.Millisecond

// revocationWatch keeps the ports of a client's process closed to revoked certificates. Replicas push the number of the
// last revocation with their status, so it costs nothing until there is a new one.
type revocationWatch struct {
	client *Client
	reader security.RevocationReader

	mu sync.Mutex
	// last is the highest number that a replica has named, and running says that a goroutine is reading up to it.
	last    uint64
	running bool
}

func newRevocationWatch(c *Client) *revocationWatch {
	w := &revocationWatch{client: c}
	if needsRevocations(c.config.TLS) {
		w.reader.TLS = c.config.TLS
	}
	return w
}

// needsRevocations is false for the thousands of routers and subscribers, whose certificates cannot be used to listen.
func needsRevocations(config *tls.Config) bool {
	if config == nil || len(config.Certificates) == 0 || config.Certificates[0].Leaf == nil {
		return config != nil
	}
	own := security.Own(config)
	return own.May(quarryv1.ClusterService_ListRevocations_FullMethodName) == nil && (own.Role == security.Store || security.CheckCanListen(config) == nil)
}

// hear takes the number in a replica's status. It does not wait.
func (w *revocationWatch) hear(number uint64) {
	if !w.reader.Lacks(number) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.last = max(w.last, number); !w.running {
		w.running = true
		go w.run()
	}
}

func (w *revocationWatch) run() {
	for life := w.client.life; ; {
		err := w.catchUp(life)
		w.mu.Lock()
		// After a final refusal, such as of this client's own certificate, the next status has it tried again.
		running := w.reader.Lacks(w.last) && (err == nil || retryable(err))
		w.running = running
		w.mu.Unlock()
		if !running || !wake.Sleep(life, rereadPause) {
			return
		}
	}
}

// catchUp returns once every revocation that has been heard of is in force.
func (w *revocationWatch) catchUp(ctx context.Context) error {
	w.mu.Lock()
	last := w.last
	w.mu.Unlock()
	return w.reader.CatchUp(last, func(request *quarryv1.ListRevocationsRequest) (*quarryv1.ListRevocationsResponse, error) {
		page := new(quarryv1.ListRevocationsResponse)
		return page, w.client.readOnLink(ctx, wire.OpRevocations, request, page)
	})
}

// awaitRevocations precedes a server's registration, so that a restart lets no revoked holder in.
func (c *Client) awaitRevocations(ctx context.Context) error {
	if c.revocations.reader.TLS == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	// A try begins only once the leader has given its status.
	if err := c.persistAt(ctx, leaderOnly, nil, func(context.Context, framed.Target) error { return nil }); err != nil {
		return err
	}
	return c.revocations.catchUp(ctx)
}
