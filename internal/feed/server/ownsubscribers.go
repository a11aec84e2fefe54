package server

import (
	"context"
	"sync"
	"time"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/session"
)

// namedKeys has the keys of each named subscription, as of a moment ago. All tenants share one listing.
type namedKeys struct {
	mu     sync.Mutex
	listed time.Time
	byName map[string][]region.Range
}

// listNamed returns none while the replicas do not answer.
func (s *Server) listNamed(ctx context.Context) map[string][]region.Range {
	n := &s.named
	n.mu.Lock()
	defer n.mu.Unlock()
	if s.config.Host == nil || time.Since(n.listed) < refreshEvery {
		return n.byName
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.config.Timeouts.Detour)
	defer cancel()
	all, _ := s.config.Host.Client.Subscriptions(ctx)
	n.byName, n.listed = make(map[string][]region.Range, len(all)), time.Now()
	for _, named := range all {
		n.byName[named.Name] = named.Keys()
	}
	return n.byName
}

// shownTo returns the test of whether a caller may know of a subscriber. What this server has may be one piece of a wider
// subscription, so its own range does not tell. Its certificate does, or else the named subscription that it consumes.
func (s *Server) shownTo(ctx context.Context) func(label string, sender *session.Sender) bool {
	own := security.PeerOf(ctx).Limits
	named := sync.OnceValue(func() map[string][]region.Range { return s.listNamed(ctx) })
	return func(label string, sender *session.Sender) bool {
		if own.HoldsAll(sender.Limits.Ranges()) {
			return true
		}
		return label != "" && named()[label] != nil && own.HoldsAll(named()[label])
	}
}
