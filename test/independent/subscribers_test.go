package independent

import (
	"context"
	"hash/crc32"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// subscriber records a feed. Its deliveries may be read once it has stopped.
type subscriber struct {
	feed
	resolved, connections atomic.Uint64
	// wake, if set, is what a Go subscriber waits for after its first batch.
	wake <-chan struct{}
}

func changeOf(key, value []byte, stamp region.Timestamp, deleted bool) change {
	c := change{key: string(key), stamp: stamp}
	if !deleted {
		c.value = uint64(len(value)+1)<<32 | uint64(crc32.ChecksumIEEE(value))
	}
	return c
}

func (s *subscriber) got(d delivery) {
	s.deliveries = append(s.deliveries, d)
	if d.resolved != 0 {
		s.resolved.Store(uint64(d.resolved))
	}
}

// followByClient leaves reconnecting to the Go client, and dawdles after each batch.
func (s *subscriber) followByClient(ctx context.Context, c *client.Client, dawdle time.Duration) error {
	subscription, err := c.Subscribe(ctx, client.SubscribeOptions{
		Range: s.keys, After: s.after, Contents: s.contents, Deduplicate: s.deduplicate, OnLost: func(error) { s.connections.Add(1) },
	})
	if err != nil {
		return err
	}
	defer subscription.Close()
	s.after = subscription.After()
	for rest(ctx, dawdle) {
		if err := s.next(subscription); err != nil {
			return err
		}
		if s.wake != nil {
			s.connections.Add(1)
			awaitClose(ctx, s.wake)
			s.wake = nil
		}
	}
	return nil
}

func awaitClose(ctx context.Context, c <-chan struct{}) {
	select {
	case <-c:
	case <-ctx.Done():
	}
}

// next records one batch.
func (s *subscriber) next(subscription *client.Subscription) error {
	batch, err := subscription.Next()
	if err != nil {
		return err
	}
	d := delivery{resolved: batch.Resolved}
	for _, c := range batch.Changes {
		d.changes = append(d.changes, changeOf(c.Key, c.Value, c.Timestamp, c.Deleted))
	}
	s.got(d)
	return nil
}

// followByGRPC resumes as docs/feeds.md tells other languages to, but also leaves healthy servers.
func (s *subscriber) followByGRPC(ctx context.Context, rng *rand.Rand, servers []quarryv1.FeedServiceClient) {
	for rest(ctx, pace()) {
		stay, cancel := context.WithTimeout(ctx, time.Duration(200+rng.IntN(3000))*time.Millisecond)
		s.stream(stay, oneOf(rng, servers), func() {})
		cancel()
	}
}

// stream records one connection, and calls opened after its first message.
func (s *subscriber) stream(ctx context.Context, server quarryv1.FeedServiceClient, opened func()) {
	stream, err := server.Subscribe(ctx, &quarryv1.SubscribeRequest{
		Range: &quarryv1.KeyRange{Start: s.keys.Start, End: s.keys.End}, After: max(uint64(s.after), s.resolved.Load()),
	})
	for first := true; err == nil; first = false {
		var message *quarryv1.SubscribeResponse
		if message, err = stream.Recv(); err != nil {
			return
		}
		d := delivery{resolved: region.Timestamp(message.GetResolved())}
		for _, c := range message.GetChanges() {
			d.changes = append(d.changes, changeOf(c.GetKey(), c.GetValue(), region.Timestamp(c.GetTimestamp()), c.GetDeleted()))
		}
		s.got(d)
		if first {
			s.connections.Add(1)
			opened()
		}
	}
}
