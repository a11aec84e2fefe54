// Package recall asks replicas which certificates are revoked. That takes no majority, and changes nothing.
package recall

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc/metadata"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
)

const (
	// pagePatience is how long a replica has for each page. One that is down must hold little up, but the first page takes four round trips.
	pagePatience = 2 * time.Second
	retryPause   = 100 * time.Millisecond
)

// at calls use with a way to ask the replica at address. cluster is 0 for any.
func at(ctx context.Context, address string, cluster uint64, config *tls.Config, use func(ask question) error) error {
	conn, err := dial.GRPC(address, config, security.Replica)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx = metadata.AppendToOutgoingContext(ctx, wire.ClusterHeader, strconv.FormatUint(cluster, 10))
	return use(func(request *quarryv1.RecallRevocationsRequest) (*quarryv1.ListRevocationsResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, pagePatience)
		defer cancel()
		known, err := quarryv1.NewClusterServiceClient(conn).RecallRevocations(ctx, request)
		return known.GetPage(), err
	})
}

type question func(*quarryv1.RecallRevocationsRequest) (*quarryv1.ListRevocationsResponse, error)

// From puts in force what the replica at address has applied, and reader lacks.
func From(ctx context.Context, address string, cluster uint64, reader *security.RevocationReader) error {
	return at(ctx, address, cluster, reader.TLS, func(ask question) error {
		return reader.CatchUp(math.MaxUint64, func(request *quarryv1.ListRevocationsRequest) (*quarryv1.ListRevocationsResponse, error) {
			return ask(&quarryv1.RecallRevocationsRequest{After: request.GetAfter()})
		})
	})
}

// About is From for the name in a question of security.Show's, which is all that a limited config may ask about.
func About(ctx context.Context, address string, cluster uint64, config *tls.Config, shown *quarryv1.RecallRevocationsRequest) error {
	return at(ctx, address, cluster, config, func(ask question) error {
		page, err := ask(shown)
		security.Enforce(config, page.GetRevocations())
		return err
	})
}

// FromEach asks all the addresses at once, and waits for them. It fails only if none has answered.
func FromEach(addresses []string, ask func(address string) error) error {
	failures := make([]error, len(addresses))
	var all sync.WaitGroup
	for i, address := range addresses {
		all.Go(func() {
			if err := ask(address); err != nil {
				failures[i] = refusal.Unavailable.Because("%s: %s", address, refusal.From(err).Cause)
			}
		})
	}
	all.Wait()
	if slices.Contains(failures, nil) {
		return nil
	}
	return cmp.Or(cmp.Or(failures...), refusal.Unavailable.Because("no replica is known"))
}

// Gate is the security.Gate of a process that saves no revocations. Its owner opens it once it has read them in its usual way.
// If a caller comes sooner, it asks every replica, and opens if any has answered.
type Gate struct {
	life     context.Context
	tls      *tls.Config
	replicas func() (cluster uint64, addresses []string)
	opened   context.Context
	// Open may be called any number of times.
	Open   context.CancelFunc
	asking sync.Once

	mu      sync.Mutex
	failure string
}

// NewGate returns a gate that asks nobody after life has ended.
func NewGate(life context.Context, config *tls.Config, replicas func() (cluster uint64, addresses []string)) *Gate {
	g := &Gate{life: life, tls: config, replicas: replicas}
	g.opened, g.Open = context.WithCancel(context.Background())
	return g
}

// Await is a security.Gate.
func (g *Gate) Await(ctx context.Context, _ []*x509.Certificate) error {
	if g.opened.Err() != nil {
		return nil
	}
	g.asking.Do(func() { go g.askUntilOpen() })
	select {
	case <-g.opened.Done():
		return nil
	case <-ctx.Done():
		g.mu.Lock()
		defer g.mu.Unlock()
		return fmt.Errorf("no replica has told it%s", g.failure)
	}
}

func (g *Gate) askUntilOpen() {
	for alive := true; alive && g.opened.Err() == nil; alive = wake.Sleep(g.life, retryPause) {
		cluster, addresses := g.replicas()
		err := FromEach(addresses, func(address string) error {
			// The addresses may lead to different clusters, whose numbers have nothing in common.
			return From(g.life, address, cluster, &security.RevocationReader{TLS: g.tls})
		})
		if err == nil {
			g.Open()
			return
		}
		g.mu.Lock()
		g.failure = " (" + refusal.From(err).Cause + ")"
		g.mu.Unlock()
	}
}
