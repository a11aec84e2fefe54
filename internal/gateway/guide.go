package gateway

import (
	"context"
	"math/rand/v2"
	"time"

	"quarry.example/quarry/internal/transport/guide"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/wake"
)

// searchPeriod is how often a gateway that no replica serves asks a feed server where they are.
const searchPeriod = 3 * time.Second

// members answers a client that has lost the replicas.
func (r *replicas) members(asked guide.Replicas) (addresses []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if asked.ClusterID != r.served.GetClusterId() {
		return nil
	}
	for _, member := range r.served.GetMembers() {
		addresses = append(addresses, member.GetAddress())
	}
	return addresses
}

// search finds replicas that have all moved while the gateway was cut off, until ctx ends.
func (r *replicas) search(ctx context.Context) {
	for wake.Sleep(ctx, searchPeriod) {
		r.mu.Lock()
		cluster, guides, lost := r.served.GetClusterId(), r.served.GetGuides(), time.Since(r.servedAt) > searchPeriod
		r.mu.Unlock()
		if !lost || len(guides) == 0 {
			continue
		}
		// After a failure the next period tries again.
		addresses, _ := guide.Ask(ctx, r.config.TLS, security.Feed, guides[rand.N(len(guides))], guide.Replicas{ClusterID: cluster})
		r.mu.Lock()
		for _, address := range addresses {
			r.name(ctx, address)
		}
		r.mu.Unlock()
	}
}
