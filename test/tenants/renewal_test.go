package tenants

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/tlsfolder"
)

// following is a client that takes up a holder's renewals.
func (s *shared) following(h harness.Holder) *client.Client {
	config, err := tlsfolder.Follow(s.T.Context(), h.Dir, slog.New(slog.DiscardHandler))
	require.NoError(s.T, err)
	c, err := client.New(client.Config{Endpoints: s.Endpoints(), TLS: config, Timeout: harness.Patience})
	require.NoError(s.T, err)
	s.T.Cleanup(c.Close)
	return c
}

func TestAWatchHasTheMapOfEachCertificateThatItGoesOnUnder(t *testing.T) {
	s := startShared(t, 1)
	c := s.following(s.Tenant("acme", acme))
	var mu sync.Mutex
	copied := map[uint64]region.Span{}
	ctx, stop := context.WithCancel(t.Context())
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop()
	watching.Go(func() {
		_ = c.WatchMap(ctx, client.MapWatch{}, func(update client.MapUpdate) error {
			mu.Lock()
			defer mu.Unlock()
			if update.Clear {
				clear(copied)
			}
			for _, r := range update.Regions {
				copied[r.ID] = region.Span{Region: r}
			}
			return nil
		})
	})
	for _, prefixes := range [][]string{{acme}, {acme, "t/zzz/"}, nil, {acme + "m/"}} {
		renewed := s.Tenant("acme", prefixes...)
		// That ends the connections of the certificate before, as after a leak.
		s.Quarry("certs", "revoke", "acme", "--keep", renewed.Dir)
		want := spell(harness.WholeMap(t, renewed.Client)...)
		await(t, func() error {
			mu.Lock()
			defer mu.Unlock()
			if has := slices.Sorted(slices.Values(spell(slices.Collect(maps.Values(copied))...))); !slices.Equal(has, want) {
				return fmt.Errorf("under %q the watch has %q, and a scan %q", prefixes, has, want)
			}
			return nil
		})
	}
}

func TestAProgramHasItsNewKeysAsSoonAsItsCertificateIsRenewed(t *testing.T) {
	s := startShared(t, 1)
	c, ctx := s.following(s.Tenant("acme", acme+"m/")), t.Context()
	first, err := c.Subscribe(ctx, client.SubscribeOptions{After: s.written})
	require.NoError(t, err)
	defer first.Close()
	require.NoError(t, harness.ErrorOf(c.Locate(ctx, []byte(acme+"m/"))))

	s.Tenant("acme", acme)
	wider, err := c.Subscribe(ctx, client.SubscribeOptions{After: s.written, Contents: true})
	require.NoError(t, err)
	defer wider.Close()
	require.NoError(t, harness.ErrorOf(c.Locate(ctx, []byte(acme+"a"))))
	last := s.node.Put(nil, []byte(acme+"m/more"))
	for feed, want := range map[*client.Subscription]int{first: 1, wider: 3} {
		changes, err := harness.ReadThrough(feed, last)
		require.NoError(t, err)
		require.Equal(t, want, changes)
	}
}

func TestSubscribersOutliveTheRevocationOfTheirFeedServers(t *testing.T) {
	s := startShared(t, 1)
	// These end by themselves, which the cluster's own may not.
	doomed := []string{"doomed1", "doomed2", "doomed3"}
	for _, name := range doomed {
		dir, err := s.Issue(name, security.Identity{Role: security.Feed})
		require.NoError(t, err)
		harness.Launch(t, filepath.Join(t.TempDir(), "log"), harness.Binary, "feed", "--data", t.TempDir(), "--listen", "127.0.0.1:0", "--tls", dir, "--endpoints", s.Endpoints()[0])
	}
	await(t, func() error {
		if listed, err := s.Client.FeedServers(t.Context()); len(listed) < len(s.feeds)+len(doomed) {
			return fmt.Errorf("only %q are listed: %w", listed, err)
		}
		return nil
	})
	for _, feed := range s.feeds {
		feed.Stop()
	}
	var feeds []*client.Subscription
	for n := range 16 {
		feed, err := s.Tenant(fmt.Sprint("acme", n), acme).Subscribe(t.Context(), client.SubscribeOptions{After: s.written})
		require.NoError(t, err)
		defer feed.Close()
		feeds = append(feeds, feed)
	}
	require.NoError(t, s.feeds[0].Start())
	for _, name := range doomed {
		s.Typed("certs revoke " + name)
		last := s.node.Put(nil, []byte(acme+name))
		for _, feed := range feeds {
			changes, err := harness.ReadThrough(feed, last)
			require.NoError(t, err)
			require.Equal(t, 1, changes)
		}
	}
}
