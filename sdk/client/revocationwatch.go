package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/recall"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
)

const (
	// rereadPause follows a reading of the revocations that has failed.
	rereadPause = 250 * time.Millisecond
	// askPatience is how long a caller that has been asked about before waits for a newer answer.
	askPatience = 2 * time.Second
)

// revocationWatch keeps the ports of a client's process closed to revoked certificates. Replicas push the number of the
// last revocation with their status, so it costs nothing until there is a new one.
//
// While the client's certificate is limited it may not read the list, and asks about each certificate that it meets instead.
type revocationWatch struct {
	client     *Client
	reader     security.RevocationReader
	gate       *recall.Gate
	removeGate func()
	// askedAbout has the signature of each caller's certificate that a replica has answered for.
	askedAbout sync.Map

	mu sync.Mutex
	// last is the highest number that a replica has named, and running says that a goroutine is learning what it stands for.
	last    uint64
	running bool
	members []*quarryv1.Member
}

func newRevocationWatch(c *Client) *revocationWatch {
	w := &revocationWatch{client: c, removeGate: func() {}}
	if mayListen(c.config.TLS) {
		w.reader.TLS, w.gate = c.config.TLS, recall.NewGate(c.life, c.config.TLS, w.replicas)
		w.removeGate, c.pool.onStatus = security.SetGate(c.config.TLS, w.vet), w.hear
	}
	return w
}

// mayListen is false for the thousands of routers and subscribers, whose certificates name no host.
func mayListen(config *tls.Config) bool {
	if config == nil || len(config.Certificates) == 0 || config.Certificates[0].Leaf == nil {
		return config != nil
	}
	own := security.Own(config)
	return own.HasRole() && (own.Role == security.Store || security.CheckCanListen(config) == nil)
}

func (w *revocationWatch) isLimited() bool { return security.OwnLimits(w.client.config.TLS) != nil }

// vet is the security.Gate. Only a reader's or subscriber's certificate can become limited, so no other's folder is read.
func (w *revocationWatch) vet(ctx context.Context, chain []*x509.Certificate) error {
	if w.reader.TLS.Certificates[0].Leaf == nil || !security.Own(w.reader.TLS).Role.MayBeLimited() || !w.isLimited() {
		return w.gate.Await(ctx, chain)
	}
	signature := string(chain[0].Signature)
	if _, known := w.askedAbout.Load(signature); known {
		ctx, cancel := context.WithTimeout(ctx, askPatience)
		defer cancel()
		_ = w.client.askAbout(ctx, chain) // Like any server that reaches no replica, it then goes by what it knows.
		return nil
	}
	err := w.client.askAbout(ctx, chain)
	if err == nil {
		w.askedAbout.Store(signature, nil)
	}
	return err
}

func (w *revocationWatch) replicas() (cluster uint64, addresses []string) {
	config := &w.client.config
	addresses = slices.Clone(config.Endpoints)
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, m := range w.members {
		if !config.OnlyEndpoints && !slices.Contains(addresses, m.GetAddress()) {
			addresses = append(addresses, m.GetAddress())
		}
	}
	return w.client.ClusterID(), addresses
}

// hear takes a replica's status. It does not wait.
func (w *revocationWatch) hear(status *quarryv1.StatusResponse) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.members, w.last = status.GetMembers(), max(w.last, status.GetLastRevocation())
	if w.reader.Lacks(w.last) && !w.running {
		w.running = true
		go w.run()
	}
}

func (w *revocationWatch) heard() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.last
}

func (w *revocationWatch) run() {
	for life := w.client.life; ; {
		last := w.heard()
		err := w.learn(life, last)
		w.mu.Lock()
		// After a final refusal, such as of this client's own certificate, the next status has it tried again.
		running := w.last > last || err != nil && retryable(err)
		w.running = running
		w.mu.Unlock()
		if !running || !wake.Sleep(life, rereadPause) {
			return
		}
	}
}

// learn returns once the revocations up to a number are in force, as far as they concern this process.
func (w *revocationWatch) learn(ctx context.Context, last uint64) (err error) {
	if w.isLimited() {
		for _, chain := range security.OpenChains(w.reader.TLS) {
			err = cmp.Or(err, w.client.askAbout(ctx, chain))
		}
		return err
	}
	return w.reader.CatchUp(last, func(request *quarryv1.ListRevocationsRequest) (*quarryv1.ListRevocationsResponse, error) {
		page := new(quarryv1.ListRevocationsResponse)
		return page, w.client.readOnLink(ctx, wire.OpRevocations, request, page)
	})
}

// awaitRevocations precedes a server's registration. The gate may have opened on the word of a replica that was behind.
func (c *Client) awaitRevocations(ctx context.Context) error {
	w := c.revocations
	if w.reader.TLS == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	// A try begins only once the leader has given its status.
	if err := c.persistAt(ctx, leaderOnly, nil, func(context.Context, framed.Target) error { return nil }); err != nil {
		return err
	}
	if err := w.learn(ctx, w.heard()); err != nil {
		return err
	}
	if !w.isLimited() {
		w.gate.Open()
	}
	return nil
}
