package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"math/rand/v2"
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
	// askEvery is about how often a limited client looks for certificates that it has yet to ask about. Thousands hear of a revocation at once.
	askEvery = 2 * time.Second
	// usualPatience is how long the client's usual way to the replicas has, before each is asked by itself.
	usualPatience = time.Second
)

// revocationWatch keeps a client's process from revoked certificates, of callers and of servers. Replicas push the number of the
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
	// current says that one of those replicas was up to date.
	current bool
}

func newRevocationWatch(c *Client) *revocationWatch {
	w := &revocationWatch{client: c, removeGate: func() {}}
	w.reader.TLS, w.gate, c.pool.onStatus = c.config.TLS, recall.NewGate(c.life, c.config.TLS, w.replicas), w.hear
	if mayListen(c.config.TLS) {
		w.removeGate = security.SetGate(c.config.TLS, w.vet)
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

// isLimited reads the folder only of a reader or a subscriber, since no other's certificate can become limited.
func (w *revocationWatch) isLimited() bool {
	config := w.client.config.TLS
	hasLeaf := len(config.Certificates) > 0 && config.Certificates[0].Leaf != nil
	return hasLeaf && security.Own(config).Role.MayBeLimited() && security.OwnLimits(config) != nil
}

// vet is the security.Gate.
func (w *revocationWatch) vet(ctx context.Context, chain []*x509.Certificate) error {
	if !w.isLimited() {
		return w.gate.Await(ctx, chain)
	}
	signature := string(chain[0].Signature)
	if _, known := w.askedAbout.Load(signature); known {
		_ = w.askAbout(ctx, chain) // Like any server that reaches no replica, it then goes by what it knows.
		return nil
	}
	err := w.askAbout(ctx, chain)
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
	follows := status.GetLeader() != 0 && !status.GetBehind() && !status.GetStuck()
	w.current = w.current || status.GetServing() && (follows || status.GetLeader() == status.GetId())
	w.openIfRead()
	if w.reader.Lacks(w.last) && !w.running {
		w.running = true
		go w.run()
	}
}

// openIfRead is called with the lock held.
func (w *revocationWatch) openIfRead() {
	if w.current && !w.reader.Lacks(w.last) {
		w.gate.Open()
	}
}

func (w *revocationWatch) heard() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.last
}

func (w *revocationWatch) run() {
	var asked map[string]uint64
	for life := w.client.life; ; {
		if w.isLimited() {
			if !wake.Sleep(life, askEvery/2+rand.N(askEvery)) {
				return
			}
			asked = w.askAboutOpen(life, asked)
			continue
		}
		err := w.catchUp(life)
		w.mu.Lock()
		// After a final refusal, such as of this client's own certificate, the next status has it tried again.
		running := w.reader.Lacks(w.last) && (err == nil || retryable(err))
		w.running = running
		w.openIfRead()
		w.mu.Unlock()
		if !running || !wake.Sleep(life, rereadPause) {
			return
		}
	}
}

// askAboutOpen asks about the other end of each open connection, unless that has been done since the last revocation.
// It takes and returns the number as of which each certificate is known, by its signature.
func (w *revocationWatch) askAboutOpen(ctx context.Context, earlier map[string]uint64) map[string]uint64 {
	last, asked := w.heard(), map[string]uint64{}
	// Asking opens connections too, so what is known of closed ones is kept until it is outdated.
	for signature, number := range earlier {
		if number == last {
			asked[signature] = number
		}
	}
	for _, chain := range security.OpenChains(w.reader.TLS) {
		if signature := string(chain[0].Signature); asked[signature] != last {
			if err := w.askAbout(ctx, chain); err == nil || !retryable(err) {
				asked[signature] = last
			}
		}
	}
	return asked
}

// read puts the revocations in force that have been heard of. It costs no handshake, but needs a majority. patience is for each page.
func (w *revocationWatch) read(ctx context.Context, patience time.Duration) error {
	return w.reader.CatchUp(w.heard(), func(request *quarryv1.ListRevocationsRequest) (*quarryv1.ListRevocationsResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		page := new(quarryv1.ListRevocationsResponse)
		return page, w.client.readOnLink(ctx, wire.OpRevocations, request, page)
	})
}

// catchUp is read, unless there is no majority.
func (w *revocationWatch) catchUp(ctx context.Context) error {
	err := w.read(ctx, usualPatience)
	if err == nil || !retryable(err) {
		return err
	}
	cluster, addresses := w.replicas()
	return recall.FromEach(addresses, func(address string) error { return recall.From(ctx, address, cluster, &w.reader) })
}

// askAbout puts the revocation of a chain's name in force, if there is one. Like catchUp it can do without a majority.
func (w *revocationWatch) askAbout(ctx context.Context, chain []*x509.Certificate) error {
	shown := security.Show(chain, w.heard())
	usual, cancel := context.WithTimeout(ctx, usualPatience)
	defer cancel()
	known, err := unary(usual, w.client, anyReplica, quarryv1.NewClusterServiceClient, clusterClient.RecallRevocations, shown)
	security.Enforce(w.reader.TLS, known.GetPage().GetRevocations())
	if err == nil || !retryable(err) {
		return err
	}
	cluster, addresses := w.replicas()
	return recall.FromEach(addresses, func(address string) error { return recall.About(ctx, address, cluster, w.reader.TLS, shown) })
}

// awaitRevocations precedes a server's registration. The gate may have opened on the word of a replica that was behind.
func (c *Client) awaitRevocations(ctx context.Context) error {
	w := c.revocations
	if !mayListen(w.reader.TLS) || w.isLimited() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	// A try begins only once the leader has given its status.
	if err := c.persistAt(ctx, leaderOnly, nil, func(context.Context, framed.Target) error { return nil }); err != nil {
		return err
	}
	if err := w.read(ctx, c.config.Timeout); err != nil {
		return err
	}
	w.gate.Open()
	return nil
}
