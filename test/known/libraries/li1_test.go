//go:build known

package cases

import (
	"sync"

	"quarry.example/quarry/client"
)

// seen collects the newest value of each key that a subscription delivers.
type seen struct {
	mu     sync.Mutex
	values map[string]string
}

func follow(k *cluster, c *client.Client, options client.SubscribeOptions) *seen {
	feed, err := c.Subscribe(k.ctx, options)
	must(k.t, err)
	s := &seen{values: map[string]string{}}
	go func() {
		for batch, err := feed.Next(); err == nil; batch, err = feed.Next() {
			s.mu.Lock()
			for _, change := range batch.Changes {
				s.values[string(change.Key)] = string(change.Value)
			}
			s.mu.Unlock()
		}
	}()
	return s
}

func (s *seen) value(key string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.values[key]
}
