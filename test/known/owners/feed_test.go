//go:build known

package cases

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// history is what one subscriber was given.
type history struct {
	mu       sync.Mutex
	changes  map[string]map[region.Timestamp]string
	last     map[string]region.Timestamp
	resolved region.Timestamp
	err      error
}

func (k *cluster) follow(ctx context.Context, options client.SubscribeOptions) *history {
	h := &history{changes: map[string]map[region.Timestamp]string{}, last: map[string]region.Timestamp{}}
	c := k.connect()
	go func() {
		s, err := c.Subscribe(ctx, options)
		for err == nil {
			var batch client.Batch
			batch, err = s.Next()
			h.mu.Lock()
			for _, change := range batch.Changes {
				key := string(change.Key)
				_, repeat := h.changes[key][change.Timestamp]
				if change.Timestamp <= h.resolved || !repeat && change.Timestamp < h.last[key] {
					k.t.Errorf("%s at %d came after resolved %d, or after its change at %d", key, change.Timestamp, h.resolved, h.last[key])
				}
				if h.changes[key] == nil {
					h.changes[key] = map[region.Timestamp]string{}
				}
				h.changes[key][change.Timestamp], h.last[key] = string(change.Value), max(h.last[key], change.Timestamp)
			}
			h.resolved = max(h.resolved, batch.Resolved)
			h.mu.Unlock()
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		h.err = err
	}()
	return h
}

// reaches waits until the subscriber is resolved to a timestamp, and says why it is not.
func (h *history) reaches(point region.Timestamp, limit time.Duration) (err error) {
	within(limit, func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		if err = h.err; h.resolved >= point {
			err = nil
			return true
		} else if err == nil {
			err = fmt.Errorf("the feed stands at %d, short of %d", h.resolved, point)
		}
		return h.err != nil
	})
	return err
}

func (k *cluster) startFeed(flags ...string) *process {
	p := k.server("feed", flags...).start()
	k.feeds = append(k.feeds, p)
	k.eventually("the feed server is listed", func() bool {
		listed, _ := k.FeedServers(k.ctx)
		return slices.Contains(listed, p.address)
	})
	return p
}

func (k *cluster) startPlanner(flags ...string) *process {
	return k.newProcess("quarry", "planner", append([]string{"rebalance", "--apply", "--keep-running"}, flags...)...).start()
}
