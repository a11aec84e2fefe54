package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cenkalti/backoff/v5"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/refusal"
)

// placementEvery is about how often a subscription checks that it is on the right server.
const placementEvery = time.Second

// connect tries feed servers until one accepts, or until giveUp unless that is zero.
func (s *Subscription) connect(avoid string, giveUp time.Time) error {
	pauses := backoff.ExponentialBackOff{InitialInterval: 20 * time.Millisecond, RandomizationFactor: 0.5, Multiplier: 1.6, MaxInterval: 500 * time.Millisecond}
	for {
		address, err := s.client.placeFeed(s.ctx, s.options.Range, "", avoid)
		if err == nil {
			if err = s.open(address); err == nil {
				return nil
			}
			avoid = address
			// An address on the list may since have been taken by another cluster's server.
			if errors.Is(err, ErrWrongCluster) {
				err = refusal.Unavailable.If(err)
			}
		}
		if s.ctx.Err() != nil {
			return context.Cause(s.ctx)
		}
		if !refusal.Retryable(err) || !giveUp.IsZero() && time.Now().After(giveUp) {
			return refusal.From(err)
		}
		select {
		case <-time.After(pauses.NextBackOff()):
		case <-s.ctx.Done():
		}
	}
}

// open goes on from the last resolved timestamp at a server, and returns once that has accepted.
func (s *Subscription) open(address string) error {
	request, err := proto.Marshal(s.request())
	if err != nil {
		return refusal.Invalid.If(err)
	}
	stream := s.client.openStream(s.ctx, address, request)
	if accepted, err := stream.await(time.After(s.client.config.Timeout)); !accepted {
		stream.close()
		return cmp.Or[error](err, refusal.Unavailable.Because("the feed server at %s has neither accepted nor refused the subscription", address))
	}
	s.stream = stream
	return nil
}

// followPlacement moves the subscription if its range now belongs on another server. It leaves the
// old one only once the new one has accepted, and waits only for a server that is known to answer.
func (s *Subscription) followPlacement() {
	if time.Until(s.placeAt) > 0 {
		return
	}
	s.placeAt = time.Now().Add(placementEvery/2 + rand.N(placementEvery))
	old := s.stream
	address, err := s.client.placeFeed(s.ctx, s.options.Range, old.Address(), "")
	if err == nil && address != old.Address() && s.client.feedPool().Answers(address) && s.open(address) == nil {
		old.close()
	}
}
