package survey

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/port"
	"quarry.example/quarry/internal/refusal"
)

// lagTimeout is how long a feed server has to answer.
const lagTimeout = 2 * time.Second

// Feed is one feed server's answer. Lag is nil if it gave none, and Err then says why.
type Feed struct {
	Address string
	Lag     *quarryv1.LagResponse
	Err     error
}

// Feeds asks the feed servers, all at once, how far behind they are.
func Feeds(ctx context.Context, addresses []string, tlsConfig *tls.Config, request *quarryv1.LagRequest) []Feed {
	ctx, cancel := context.WithTimeout(ctx, lagTimeout)
	defer cancel()
	feeds := make([]Feed, len(addresses))
	var asking sync.WaitGroup
	for i, address := range addresses {
		asking.Go(func() {
			feed := Feed{Address: address}
			conn, err := port.DialGRPC(address, tlsConfig)
			if err == nil {
				defer conn.Close()
				feed.Lag, err = quarryv1.NewFeedServiceClient(conn).Lag(ctx, request)
			}
			if err != nil {
				feed.Err = refusal.From(err)
			}
			feeds[i] = feed
		})
	}
	asking.Wait()
	return feeds
}
