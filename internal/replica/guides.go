package replica

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/internal/transport/guide"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/wake"
)

const (
	// Every answer to a client's probe names the guides, so they are few.
	mostGuides = 4
	// guidePeriod is how often they are chosen, and the missing feed servers told where the replicas are.
	guidePeriod = 2 * time.Second
)

// keepGuides sees to it that whoever was cut off while every replica moved can find them again, until ctx ends. See package guide.
func (s *Server) keepGuides(ctx context.Context) {
	for wake.Sleep(ctx, guidePeriod) {
		directory := s.state.FeedDirectory()
		var guides []string
		for _, server := range directory.GetServers() {
			guides = append(guides, server.GetAddress())
		}
		s.topology.guides.Store(new(guides[:min(len(guides), mostGuides)]))
		if _, _, leads := s.node.Leader(); !leads {
			continue
		}
		own := guide.Replicas{ClusterID: s.node.ClusterID()}
		for _, member := range s.node.Status().Members {
			own.Addresses = append(own.Addresses, member.Address)
		}
		var telling errgroup.Group
		telling.SetLimit(mostGuides)
		for _, server := range directory.GetMissing() {
			telling.Go(func() error {
				_, err := guide.Ask(ctx, s.tls, security.Feed, server.GetAddress(), own)
				return err
			})
		}
		_ = telling.Wait() // Most that are missing are dead.
	}
}
