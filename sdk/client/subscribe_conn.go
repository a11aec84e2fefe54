package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	// feedSilence is how long a subscriber waits for a word from its feed server.
	feedSilence = 5 * feedwire.KeepAlive
	// feedListAge is how old the list of feed servers may be.
	feedListAge = time.Second
	// feedListPatience is how long a fresh list is waited for when there is an old one. Feeds must be
	// able to move while the metadata service is away.
	feedListPatience = 100 * time.Millisecond
)

// feedServers deals a client's subscriptions out evenly over the feed servers.
type feedServers struct {
	listing singleflight.Group

	mu        sync.Mutex
	addresses []string
	listed    time.Time
	turn      int
}

// pickFeedServer returns the next server in turn, and avoid only if there is no other.
func (c *Client) pickFeedServer(ctx context.Context, avoid string) (string, error) {
	f := &c.feeds
	err := f.refresh(ctx, c)
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.addresses) == 0 {
		if err == nil {
			err = refusal.Unavailable.Because("no feed server is running")
		}
		return "", err
	}
	if f.turn++; f.addresses[f.turn%len(f.addresses)] == avoid {
		f.turn++
	}
	return f.addresses[f.turn%len(f.addresses)], nil
}

func (f *feedServers) refresh(ctx context.Context, c *Client) error {
	f.mu.Lock()
	known, age := len(f.addresses) > 0, time.Since(f.listed)
	f.mu.Unlock()
	var impatient <-chan time.Time
	if known && age < feedListAge {
		return nil
	} else if known {
		impatient = time.After(feedListPatience)
	}
	listed := f.listing.DoChan("", func() (any, error) {
		addresses, err := c.FeedServers(c.life)
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.listed.IsZero() {
			f.turn = int(rand.Int32())
		}
		// After a long outage of the metadata service, every registration has lapsed for a moment.
		if f.listed = time.Now(); len(addresses) > 0 {
			f.addresses = addresses
		}
		return nil, err
	})
	select {
	case result := <-listed:
		return result.Err
	case <-impatient:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// connect tries feed servers until one accepts, or until giveUp unless that is zero.
func (s *Subscription) connect(avoid string, giveUp time.Time) error {
	pauses := backoff.ExponentialBackOff{InitialInterval: 20 * time.Millisecond, RandomizationFactor: 0.5, Multiplier: 1.6, MaxInterval: 500 * time.Millisecond}
	for {
		address, err := s.client.pickFeedServer(s.ctx, avoid)
		if err == nil {
			var conn *feedConn
			if conn, err = s.dial(address); err == nil {
				s.conn = conn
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

// feedConn is one connection to a feed server.
type feedConn struct {
	address string
	conn    net.Conn
	unhook  func() bool
	reader  *wire.FrameReader
	unread  []wire.Frame
}

// dial returns once the server has answered the request.
func (s *Subscription) dial(address string) (*feedConn, error) {
	request, err := proto.Marshal(s.request())
	if err != nil {
		return nil, refusal.Invalid.If(err)
	}
	dialing, cancel := context.WithTimeout(s.ctx, feedSilence)
	defer cancel()
	conn, err := dial.Framed(dialing, address, s.client.config.TLS, security.Feed, feedwire.Protocol)
	if err != nil {
		return nil, fmt.Errorf("feed server %s: %w", address, err)
	}
	f := &feedConn{address: address, conn: conn, unhook: context.AfterFunc(s.ctx, func() { _ = conn.Close() })}
	f.reader = wire.NewFrameReader(f)
	_ = conn.SetWriteDeadline(time.Now().Add(feedSilence))
	if _, err = conn.Write(wire.AppendFrame(nil, 0, feedwire.OpSubscribe, request)); err == nil {
		err = f.fill()
	}
	if err == nil {
		err = f.unread[0].Err()
	}
	if err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

// Read counts silence only while it waits, so a subscriber may take as long as it likes over a batch.
func (f *feedConn) Read(p []byte) (int, error) {
	_ = f.conn.SetReadDeadline(time.Now().Add(feedSilence))
	return f.conn.Read(p)
}

func (f *feedConn) fill() (err error) {
	if f.unread, err = f.reader.Next(); err != nil {
		return fmt.Errorf("feed server %s: %w", f.address, err)
	}
	return nil
}

func (f *feedConn) read(changes []region.Change) ([]region.Change, region.Timestamp, error) {
	if len(f.unread) == 0 {
		if err := f.fill(); err != nil {
			return changes, 0, err
		}
	}
	frame := f.unread[0]
	f.unread = f.unread[1:]
	return feedwire.ReadBatch(changes, frame)
}

func (f *feedConn) close() {
	f.unhook()
	_ = f.conn.Close()
}
