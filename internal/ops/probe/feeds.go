package probe

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
)

// lagTimeout is how long a feed server has to answer.
const lagTimeout = 2 * time.Second

// Feed is one feed server's answer. Lag is nil if it gave none, and Err then says why.
type Feed struct {
	Address string
	Lag     *quarryv1.LagResponse
	Err     error
	// AnsweredAt is when Lag arrived, which a frozen server can make long before the probe ends.
	AnsweredAt time.Time
}

// Behind returns how far the server's resolved timestamp trailed AnsweredAt,
// or the cluster's timestamps if they are ahead. That is unknown until a store has spoken for each key that it captures.
func (f Feed) Behind() (lag time.Duration, known bool) {
	resolved := region.Timestamp(f.Lag.GetStatus().GetResolved())
	if resolved == 0 {
		return 0, f.Lag != nil && f.Lag.GetStatus().GetCapturedRanges() == 0
	}
	return max(time.Duration(f.Lag.GetStatus().GetOvertakenMillis())*time.Millisecond, f.AnsweredAt.Sub(resolved.Time())), true
}

// Trouble says why the server gave no answer. It is empty if it gave one.
func (f Feed) Trouble() string {
	if f.Err == nil {
		return ""
	}
	return explain(f.Err)
}

// Feeds asks the feed servers, all at once, how far behind they are.
func Feeds(ctx context.Context, addresses []string, tlsConfig *tls.Config, request *quarryv1.LagRequest) []Feed {
	ctx, cancel := WithPatience(ctx, lagTimeout)
	defer cancel()
	feeds := make([]Feed, len(addresses))
	var asking sync.WaitGroup
	for i, address := range addresses {
		asking.Go(func() {
			feed := Feed{Address: address}
			conn, err := dial.GRPC(address, tlsConfig, security.Feed)
			if err == nil {
				defer conn.Close()
				feed.Lag, err = quarryv1.NewFeedServiceClient(conn).Lag(ctx, request)
				feed.AnsweredAt = time.Now()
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
