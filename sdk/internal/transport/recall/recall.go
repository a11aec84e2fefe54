// Package recall asks replicas which certificates are revoked. That takes no majority, and changes nothing.
package recall

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math"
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
	// pagePatience is how long a replica has for each page. One that is down must hold nothing up.
	pagePatience = time.Second
	retryPause   = 100 * time.Millisecond
)

// From puts in force what the replica at address has applied, and reader lacks. cluster is 0 for any.
func From(ctx context.Context, address string, cluster uint64, reader *security.RevocationReader) error {
	conn, err := dial.GRPC(address, reader.TLS, security.Replica)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx = metadata.AppendToOutgoingContext(ctx, wire.ClusterHeader, strconv.FormatUint(cluster, 10))
	return reader.CatchUp(math.MaxUint64, func(request *quarryv1.ListRevocationsRequest) (*quarryv1.ListRevocationsResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, pagePatience)
		defer cancel()
		known, err := quarryv1.NewClusterServiceClient(conn).RecallRevocations(ctx, &quarryv1.RecallRevocationsRequest{After: request.GetAfter()})
		return known.GetPage(), err
	})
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
		var all sync.WaitGroup
		answered := false
		for _, address := range addresses {
			all.Go(func() {
				// The addresses may lead to different clusters, whose numbers have nothing in common.
				err := From(g.life, address, cluster, &security.RevocationReader{TLS: g.tls})
				g.mu.Lock()
				defer g.mu.Unlock()
				if answered = answered || err == nil; err != nil {
					g.failure = fmt.Sprintf(" (%s: %s)", address, refusal.From(err).Cause)
				}
			})
		}
		all.Wait()
		if answered {
			g.Open()
		}
	}
}
