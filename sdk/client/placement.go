package client

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	// directoryAge is how old the list of feed servers may be.
	directoryAge = time.Second
	// checksPerListing is how many checks of served subscriptions share a list. Each checks once a second,
	// and thousands of clients that all listed so often would take a core from the replicas.
	checksPerListing = 20
	// directoryPatience is how long a fresh list is waited for when there is an old one. Feeds must be
	// able to move while the metadata service is away.
	directoryPatience = 100 * time.Millisecond
	// shunTime is how long a server that has failed is passed over: long enough for its lease to lapse.
	shunTime = 6 * time.Second
	// A server sheds subscriptions past crowdedShare times the mean, and draws them back below
	// roomyShare. Differences within slack count for nothing.
	crowdedShare, roomyShare, slack = 1.5, 1.25, 256
)

// placement chooses feed servers for a client's subscriptions.
type placement struct {
	listing singleflight.Group

	mu        sync.Mutex
	directory *quarryv1.ListFeedServersResponse
	listed    time.Time
	// refused is why the last listing failed, if trying again cannot help.
	refused error
	turn    int
	// checks counts those since the last listing, from a random start that keeps clients apart.
	checks int
	// shunned is when each server last failed.
	shunned map[string]time.Time
}

// placeFeed returns the server for a subscription to keys. current is the one that it has, if any,
// and is the answer unless moving is worth it. avoid is one that has just failed, if any.
//
// A narrow range goes to the holder of its shard, which captures it anyway. A wide one goes to each
// of the holders that it overlaps in turn.
func (c *Client) placeFeed(ctx context.Context, keys region.Range, current, avoid string) (string, error) {
	p := &c.placement
	err := p.refresh(ctx, c, current == "")
	if current == "" && avoid != "" && err != nil && !refusal.Retryable(err) {
		// The servers that are listed may be of a cluster that is gone.
		return "", err
	}
	address, stale := p.chooseNow(keys, current, avoid)
	if current != "" && address != current && stale {
		// The server may have restarted since it was listed as caught up.
		err = p.refresh(ctx, c, true)
		if address, stale = p.chooseNow(keys, current, avoid); stale {
			return current, nil
		}
	}
	if address == "" {
		return "", cmp.Or[error](err, refusal.Unavailable.Because("no feed server is running"))
	}
	return address, nil
}

// chooseNow returns "" if no server is known. stale says that the list is older than directoryAge.
func (p *placement) chooseNow(keys region.Range, current, avoid string) (address string, stale bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.directory == nil {
		return "", true
	}
	return p.choose(keys, current, avoid, time.Now()), time.Since(p.listed) >= directoryAge
}

func (p *placement) choose(keys region.Range, current, avoid string, now time.Time) string {
	maps.DeleteFunc(p.shunned, func(_ string, failed time.Time) bool { return now.Sub(failed) > shunTime })
	if avoid != "" {
		p.shunned[avoid] = now
	}
	usable := prefer(p.directory.GetServers(), func(s *quarryv1.FeedServer) bool { return s.GetAddress() != avoid })
	usable = prefer(usable, func(s *quarryv1.FeedServer) bool { return p.shunned[s.GetAddress()].IsZero() })
	usable = prefer(usable, (*quarryv1.FeedServer).GetLeased)
	var mean float64
	for _, s := range usable {
		mean += float64(s.GetSubscribers()) / float64(len(usable))
	}
	excess := func(s *quarryv1.FeedServer, share float64) float64 {
		return float64(s.GetSubscribers()) - share*mean - slack
	}
	holders := p.holders(keys)
	suits := func(s *quarryv1.FeedServer) bool { return holders == nil || slices.Contains(holders, s.GetAddress()) }

	for _, here := range p.directory.GetServers() {
		if here.GetAddress() != current {
			continue
		}
		shed := rand.Float64()*float64(here.GetSubscribers()) < excess(here, crowdedShare)
		drawn := !suits(here) && slices.ContainsFunc(usable, func(s *quarryv1.FeedServer) bool {
			return s.GetCaughtUp() && suits(s) && excess(s, roomyShare) <= 0
		})
		if !shed && !drawn {
			return current
		}
	}
	usable = prefer(prefer(usable, func(s *quarryv1.FeedServer) bool { return excess(s, crowdedShare) <= 0 }), suits)
	usable = prefer(usable, (*quarryv1.FeedServer).GetCaughtUp)
	p.turn++
	chosen := usable[p.turn%len(usable)]
	if current != "" && !chosen.GetCaughtUp() {
		return current
	}
	return chosen.GetAddress()
}

// prefer returns the servers that pass a test, or all of them if none does.
func prefer(servers []*quarryv1.FeedServer, passes func(*quarryv1.FeedServer) bool) []*quarryv1.FeedServer {
	passed := slices.DeleteFunc(slices.Clone(servers), func(s *quarryv1.FeedServer) bool { return !passes(s) })
	if len(passed) == 0 {
		return servers
	}
	return passed
}

// holders returns the servers that capture most of keys already, or nil if any is as good as another.
func (p *placement) holders(keys region.Range) (holders []string) {
	shards, wide := p.directory.GetShards().GetShards(), false
	for _, s := range shards {
		if held := wire.RangeFromProto(s.GetRange()); held.Overlaps(keys) {
			holders = append(holders, s.GetServer())
			wide = wide || bytes.Compare(keys.Start, held.Start) <= 0 && (len(keys.End) == 0 || !held.EndsAfter(keys.End))
		}
	}
	switch {
	case !wide:
		return holders[:min(len(holders), 1)]
	case len(holders) < len(shards):
		return holders
	default:
		return nil
	}
}

// refresh starts to read the list if it is old. A subscription that is being served does not wait.
func (p *placement) refresh(ctx context.Context, c *Client, wait bool) error {
	p.mu.Lock()
	p.checks++
	refused, known, fresh := p.refused, p.directory != nil, time.Since(p.listed) < directoryAge || !wait && p.checks < checksPerListing
	p.mu.Unlock()
	var impatient <-chan time.Time
	if known && fresh {
		return refused
	} else if known {
		impatient = time.After(directoryPatience)
	}
	listed := p.listing.DoChan("", func() (any, error) {
		directory, err := c.FeedDirectory(c.life)
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.listed.IsZero() {
			p.turn, p.shunned = int(rand.Int32N(1<<30)), map[string]time.Time{}
		}
		// After a long outage of the metadata service, every registration has lapsed for a moment.
		p.listed, p.checks = time.Now(), rand.N(checksPerListing/2)
		if p.refused = nil; err != nil && !refusal.Retryable(err) {
			p.refused = err
		}
		if len(directory.GetServers()) > 0 {
			p.directory = directory
		}
		return nil, err
	})
	if !wait {
		return nil
	}
	select {
	case result := <-listed:
		return result.Err
	case <-impatient:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
