package server

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
)

const (
	// probeTimeout is how long a peer has to say how old it is.
	probeTimeout = 500 * time.Millisecond
	// elderLeeway is how far behind this server an elder may be, and still be worth relaying from.
	elderLeeway = 100 * time.Millisecond
	retryPause  = 50 * time.Millisecond
	// followTries is how often in a row relaying may fail at once before the server turns to the stores
	// for a while, and shunTime is how long that is.
	followTries = 5
	shunTime    = time.Minute
)

var errElderFound = errors.New("an older feed server is running")

// fill keeps the log filled until ctx ends, from whichever source is right. Each source starts where
// the whole keyspace was resolved by the one before, so the log may repeat changes but has no gap.
func (s *Server) fill(ctx context.Context) {
	for failures := 0; ctx.Err() == nil; sleep(ctx, retryPause) {
		after := max(s.after, s.spans.resolved(s.spans.whole))
		var err error
		if elder := s.findElder(ctx); elder != nil && failures < followTries {
			s.config.Logger.Info("relaying", "from", elder.GetAddress())
			s.setSource(nil, elder.GetAddress())
			began := time.Now()
			if err = s.follow(ctx, elder.GetAddress(), after); time.Since(began) < 2*upstreamSilence {
				failures++
			} else {
				failures = 0
			}
		} else {
			s.config.Logger.Info("capturing from the stores")
			err = s.runCapture(ctx, after, shunTime*time.Duration(failures/followTries))
			failures = 0
		}
		s.setSource(nil, "")
		if ctx.Err() != nil {
			return
		}
		s.config.Logger.Info("changing source", "because", err)
		if refusal.From(err).Reason == refusal.Expired {
			s.skipAhead(ctx, after)
		}
	}
}

// skipAhead gives up on changes that the stores have discarded. Subscribers that need them are
// refused when they turn to the stores' history.
func (s *Server) skipAhead(ctx context.Context, after region.Timestamp) {
	now, err := s.cluster.Timestamp(ctx)
	if err != nil {
		return
	}
	s.config.Logger.Warn("the stores have discarded changes that were not captured; going on from now", "lost_after", after)
	s.log.Skip(region.Range{}, now)
	s.after = now
}

func (s *Server) setSource(capture Capture, upstream string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.capture, s.upstream = capture, upstream
}

// runCapture fills the log from the stores, for at least the given time, until it can relay instead.
func (s *Server) runCapture(ctx context.Context, after region.Timestamp, atLeast time.Duration) error {
	capture := s.stores.NewCapture(after, s.append)
	s.setSource(capture, "")
	all, ctx := errgroup.WithContext(ctx)
	all.Go(func() error { return capture.Run(ctx) })
	all.Go(func() error {
		sleep(ctx, atLeast)
		for sleep(ctx, refreshEvery) {
			// An elder that has just thawed is far behind, and would stall the subscribers here.
			bar := s.spans.resolved(s.spans.whole).Time().Add(-elderLeeway)
			if elder := s.findElder(ctx); elder != nil && !region.Timestamp(elder.GetResolved()).Time().Before(bar) {
				return errElderFound
			}
		}
		return nil
	})
	var watches mirror[Watch]
	for sleep(ctx, sealEvery) {
		watches.sync(s.spans, func(sp *span) Watch { return capture.Follow(sp.keys) }, func(w Watch) { w.Close() })
		whole := capture.Advance()
		s.log.Seal()
		s.spans.whole.raise(whole, after)
		for sp, watch := range watches.handles {
			sp.raise(watch.Resolved(), after)
		}
		s.wakeRelays()
	}
	return all.Wait()
}

// findElder returns the oldest peer that answers, if it is older than this server. Following only
// elders rules out cycles.
func (s *Server) findElder(ctx context.Context) *quarryv1.FeedStatusResponse {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	s.mu.Lock()
	peers := s.peers
	s.mu.Unlock()
	answers := make([]*quarryv1.FeedStatusResponse, len(peers))
	var probes sync.WaitGroup
	for i, address := range peers {
		if address != s.Address() {
			probes.Go(func() { answers[i] = s.probe(ctx, address) })
		}
	}
	probes.Wait()
	var elder *quarryv1.FeedStatusResponse
	oldest := uint64(s.started)
	for _, answer := range answers {
		if answer != nil && answer.GetStarted() < oldest {
			elder, oldest = answer, answer.GetStarted()
		}
	}
	return elder
}

// probe returns nil if the peer does not answer, or serves another cluster.
func (s *Server) probe(ctx context.Context, address string) *quarryv1.FeedStatusResponse {
	conn, err := dial.GRPC(address, s.config.TLS, security.Feed)
	if err != nil {
		return nil
	}
	defer conn.Close()
	status, err := quarryv1.NewFeedServiceClient(conn).FeedStatus(ctx, &quarryv1.FeedStatusRequest{})
	if err != nil || status.GetClusterId() != s.cluster.ClusterID() {
		return nil
	}
	return status
}
