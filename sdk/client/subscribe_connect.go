package client

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/commitorder"
	"quarry.example/quarry/internal/changefeed/feedconn"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	// The feed servers are listed again after urgentListing while a subscription has no server. Otherwise it takes calmListing
	// and checksPerListing checks: thousands of clients that all listed each second would take a core from the replicas.
	urgentListing, calmListing, checksPerListing = 500 * time.Millisecond, time.Second, 20
	// listingPatience is how long a new subscription waits for a fresh list when there is an old one. Feeds must be
	// able to start while the metadata service is away.
	listingPatience = 100 * time.Millisecond
)

var errUnlisted = refusal.Unavailable.Because("no replica has listed the feed servers in time")

// feedServers is what a client's subscriptions share.
type feedServers struct {
	directory merge.Directory
	// ambiguousAfter is from the last list.
	ambiguousAfter atomic.Uint64

	mu   sync.Mutex
	pool *feedconn.Pool
	// listing is closed when the one under way ends, and is nil if none is. The last ended at listed, and failed if err is set.
	listing chan struct{}
	listed  time.Time
	err     error
	// checks counts those since the last listing, from a random start that keeps clients apart.
	checks int
}

func (c *Client) feedPool() *feedconn.Pool {
	c.feedServers.mu.Lock()
	defer c.feedServers.mu.Unlock()
	if c.feedServers.pool == nil {
		c.feedServers.pool = feedconn.NewPool(c.life, c.config.TLS)
	}
	return c.feedServers.pool
}

// listFeedServers starts to read the list if it is old. done is nil if it is not being read.
func (c *Client) listFeedServers(urgent bool) (done <-chan struct{}, known bool) {
	f := &c.feedServers
	f.mu.Lock()
	defer f.mu.Unlock()
	f.checks++
	if age := time.Since(f.listed); f.listing == nil && (urgent && age > urgentListing || age > calmListing && f.checks >= checksPerListing) {
		f.listing = make(chan struct{})
		go func() {
			list, err := c.readFeedServers()
			f.directory.Update(list)
			if err == nil {
				f.ambiguousAfter.Store(list.GetAmbiguousAfter())
			}
			f.mu.Lock()
			defer f.mu.Unlock()
			close(f.listing)
			f.listing, f.listed, f.err, f.checks = nil, time.Now(), err, rand.N(checksPerListing/2)
		}()
	}
	return f.listing, !f.listed.IsZero()
}

// readFeedServers is FeedDirectory without a handshake.
func (c *Client) readFeedServers() (*quarryv1.ListFeedServersResponse, error) {
	list := new(quarryv1.ListFeedServersResponse)
	if err := c.readOnLink(c.life, wire.OpFeedServers, new(quarryv1.ListFeedServersRequest), list); err != nil {
		return nil, err
	}
	return list, nil
}

func (f *feedServers) listingError() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.err
}

// connect returns once every key has a server that has accepted it.
func (s *Subscription) connect(giveUp time.Time) error {
	// A listing that began with the call runs out with it, and has the better account of why.
	if !s.awaitListing(time.Until(giveUp) + listingPatience) {
		return errUnlisted
	}
	s.open(s.options.After, s.options.Contents)
	for ; s.ctx.Err() == nil; s.await(s.feed) {
		if accepted, err := s.feed.Accepted(time.Now()); accepted || err != nil {
			return err
		}
		if time.Now().After(giveUp) {
			silent := refusal.Unavailable.Because("a feed server has neither accepted nor refused the subscription")
			return refusal.From(cmp.Or(s.client.feedServers.listingError(), s.feed.Trouble(), silent))
		}
	}
	return context.Cause(s.ctx)
}

func (s *Subscription) open(after region.Timestamp, contents bool) {
	if s.options.Transactions {
		s.sorter = commitorder.New(s.ctx, after, cmp.Or(s.options.TransactionBytes, defaultTransactionBytes))
	}
	if s.lookback.close(); s.options.PreviousValues {
		s.lookback = newLookback(after)
	}
	s.feed = s.follow(merge.Config{After: after, Contents: contents, ContentsFrom: bytes.Clone(s.options.ContentsFrom), ResolvedEvery: s.options.ResolvedEvery})
}

// follow opens a feed of the subscription's keys.
func (s *Subscription) follow(config merge.Config) merge.Reader {
	config.Directory, config.Network, config.Seed, config.Lost = &s.client.feedServers.directory, feedNetwork{s}, rand.Uint64(), s.lost
	config.Witness = merge.WitnessOf(s.ctx)
	return merge.Follow(rangesOf(s.options.Range, s.options.Ranges), config, time.Now())
}

// awaitListing reports false if the client's first listing is still under way after patience.
func (s *Subscription) awaitListing(patience time.Duration) bool {
	listed, known := s.client.listFeedServers(true)
	if listed == nil {
		return true
	} else if known {
		patience = listingPatience
	}
	select {
	case <-time.After(patience):
		return known
	case <-listed:
	case <-s.ctx.Done():
	}
	return true
}

// await returns when a feed may have something to do.
func (s *Subscription) await(feed merge.Reader) { s.awaitUntil(feed.Due()) }

func (s *Subscription) awaitUntil(due time.Time) {
	if !due.Equal(s.due) || time.Until(due) <= 0 {
		s.due = due
		s.timer.Reset(time.Until(due))
	}
	<-s.news
}

func (s *Subscription) lost(err error) {
	if s.ctx.Err() != nil {
		return
	}
	if s.reconnects.Add(1); s.options.OnLost != nil {
		s.options.OnLost(err)
	}
}

// feedNetwork is a subscription's merge.Network.
type feedNetwork struct{ *Subscription }

func (n feedNetwork) Open(server string, request *quarryv1.SubscribeRequest) merge.Stream {
	request.Label = n.options.Name
	// In a feed server, what waits for a caller must not grow with its number of ranges.
	if n.shelf != nil {
		request.Credit = uint32(2 * feedwire.InitialCredit / max(len(n.options.Ranges), 1))
	}
	return n.stream(server, request)
}

func (n feedNetwork) Probe(server string, request *quarryv1.SubscribeRequest) merge.Probe {
	return n.stream(server, request)
}

// stream names the caller for which a feed server subscribes, whose share of the servers it is to take. Any other subscriber has none.
func (n feedNetwork) stream(server string, request *quarryv1.SubscribeRequest) *feedconn.Stream {
	request.ClusterId, request.Claimant = n.client.ClusterID(), uint64(security.PeerOf(n.ctx).Claimant())
	return n.client.feedPool().Stream(n.ctx, server, request, func(bool) { n.news.Raise() })
}

func (n feedNetwork) Refresh(urgent bool) {
	// The servers that are listed may be of a cluster that is gone.
	if listing, _ := n.client.listFeedServers(urgent); urgent && listing == nil {
		if err := n.client.feedServers.listingError(); err != nil && !refusal.Retryable(err) {
			n.cancel(err)
		}
	}
}
