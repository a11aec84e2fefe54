package tenants

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	pb "quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

// ownView works out, key by key, what the holder of prefixes is to see of regions that are cut at keys.
func ownView(keys []string, prefixes ...string) (view []string) {
	for i, start := range append([]string{""}, keys...) {
		var first, last string
		for _, prefix := range prefixes {
			from, to := max(start, prefix), string(keymap.Prefix([]byte(prefix)).End)
			if i < len(keys) {
				to = min(to, keys[i])
			}
			if from < to {
				if last = to; first == "" {
					first = from
				}
			}
		}
		if first != "" {
			view = append(view, first+".."+last)
		}
	}
	return view
}

// mapCopy is what a watcher has been told.
type mapCopy struct {
	mu      sync.Mutex
	regions map[uint64]region.Region
}

func (m *mapCopy) apply(update client.MapUpdate) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if update.Clear {
		m.regions = map[uint64]region.Region{}
	}
	for _, id := range update.Removed {
		delete(m.regions, id)
	}
	for _, r := range update.Regions {
		if shown := spell(region.Span{Region: r})[0]; strings.Contains(shown, "b/") || strings.Contains(shown, "d/") {
			return fmt.Errorf("the watch shows %s", shown)
		}
		maps.DeleteFunc(m.regions, func(_ uint64, old region.Region) bool { return old.Range.Overlaps(r.Range) })
		m.regions[r.ID] = r
	}
	return nil
}

func (m *mapCopy) spelt() (spelt []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, r := range m.regions {
		spelt = append(spelt, spell(region.Span{Region: r})...)
	}
	return slices.Sorted(slices.Values(spelt))
}

func TestATenantsWatchScanAndRouteCacheFollowTheMapAcrossItsBorders(t *testing.T) {
	s, random := startShared(t, 3), rand.New(rand.NewPCG(1, 2))
	s.AddGateway()
	prefixes := []string{"a/", "c/", "e/"}
	tenant := s.Tenant("tenant", prefixes...)
	ctx, stop := context.WithCancel(t.Context())
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop()
	var copied mapCopy
	watching.Go(func() { assert.ErrorIs(t, tenant.WatchMap(ctx, client.MapWatch{}, copied.apply), context.Canceled) })
	// An administrator's watch makes the rounds that all watchers share.
	watching.Go(func() { _ = s.Client.WatchMap(ctx, client.MapWatch{}, func(client.MapUpdate) error { return nil }) })
	cache := tenant.NewRouteCache(ctx, 100)
	for version := range uint64(30) {
		var keys []string
		for range random.IntN(8) {
			keys = append(keys, fmt.Sprintf("%c/%s", 'a'+random.IntN(5), []string{"", "1", "2"}[random.IntN(3)]))
		}
		keys = slices.Compact(slices.Sorted(slices.Values(keys)))
		s.cutAt(version+2, keys...)
		wanted := ownView(keys, prefixes...)
		require.Equal(t, wanted, spell(harness.WholeMap(t, tenant.Client)...), keys)
		await(t, func() error {
			if seen := copied.spelt(); !slices.Equal(seen, wanted) && !t.Failed() {
				return fmt.Errorf("the watch has %v, not %v", seen, wanted)
			}
			for _, key := range []string{"a/1", "c/", "c/2x", "e/1"} {
				span, err := s.Client.Locate(ctx, []byte(key))
				require.NoError(t, err)
				cached, err := cache.Locate(ctx, []byte(key))
				require.NoError(t, err)
				if cached.ID != span.ID || !slices.Contains(wanted, spell(region.Span{Region: *cached})[0]) {
					return fmt.Errorf("the cache has %v for %s", cached, key)
				}
			}
			return nil
		})
	}
	s.cutAt(100, "a/", "a0", "b/", "b0", "e/", "e0")
	for _, prefix := range []string{"a/", "b/", "e/"} {
		s.Quarry("rule", "set", prefix[:1], "--prefix", prefix, "--max-bytes=1")
	}
	sizes, err := tenant.Tenants(ctx, region.Range{})
	require.NoError(t, err)
	require.Len(t, sizes.Tenants, 2)
	require.NoError(t, cache.Load(ctx, region.Range{}))
	require.ErrorIs(t, harness.ErrorOf(cache.Locate(ctx, []byte("z"))), client.ErrDenied)
	require.ErrorContains(t, harness.ErrorOf(tenant.Size(ctx, region.Range{})), "one prefix at a time")
	require.ErrorContains(t, harness.ErrorOf(tenant.Subscribe(ctx, client.SubscribeOptions{})), "one prefix at a time")
}

// keysThrough reads a feed up to a timestamp.
func keysThrough(t *testing.T, feed *client.Subscription, last region.Timestamp) (keys []string) {
	for {
		batch, err := feed.Next()
		require.NoError(t, err)
		for _, change := range batch.Changes {
			keys = append(keys, string(change.Key))
		}
		if batch.Resolved >= last {
			return slices.Sorted(slices.Values(keys))
		}
	}
}

func TestATenantsFeedHasItsKeysAloneAndOutlastsAFeedServer(t *testing.T) {
	s := startShared(t, 1)
	for _, lost := range s.feeds {
		for prefix, contents := range map[string][]string{"t/aaa/": borders[:1], acme: borders[2:4], "t/zzz/": borders[5:]} {
			options := client.SubscribeOptions{Contents: true, After: s.written, Deduplicate: true}
			feed, err := s.Tenant("tenant", prefix).Subscribe(t.Context(), options)
			require.NoError(t, err)
			require.Subset(t, keysThrough(t, feed, s.written), contents)
			if prefix == acme {
				lost.Kill()
			}
			own := prefix + lost.Name
			last := s.node.Put(nil, []byte(own), []byte("t/other"))
			keys := keysThrough(t, feed, last)
			require.Contains(t, keys, own)
			require.NotContains(t, keys, "t/other")
			require.NoError(t, feed.Close())
			if prefix == acme {
				require.NoError(t, lost.Start())
			}
		}
	}
}

func TestAStoresWordsForLostHistoryReachNoTenant(t *testing.T) {
	s := startShared(t, 1)
	s.node.Forget(s.node.Timestamp(), fmt.Errorf("%w in the region from SECRET", storefeed.ErrExpired))
	request := &pb.SubscribeRequest{Contents: true, After: uint64(s.written), Range: wire.RangeToProto(acmeKeys)}
	feed, tenant := s.feeds[0].Addr, s.Tenant("tenant", acme)
	for _, w := range []way{{try: overFeedFrames(feed)}, {try: overGRPC(feed, security.Feed, allMethods()["Subscribe"])}} {
		require.ErrorContains(t, harness.ErrorOf(w.ask(t, s.TLS, request)), "SECRET")
		_, err := w.ask(t, tenant.TLS, request)
		require.ErrorIs(t, err, client.ErrExpired)
		require.NotContains(t, err.Error(), "SECRET")
	}
}

func TestATenantReachesOnlySubscriptionsToItsOwnKeys(t *testing.T) {
	s, ctx := startShared(t, 1), t.Context()
	tenant := s.Tenant("tenant", acme)
	// It even has the tenant's name as its owner, as after a certificate has been issued again for fewer keys.
	theirs := client.NamedSubscription{Name: "theirs", Range: keymap.Prefix([]byte("t/SECRET")), Owner: "tenant"}
	theirs, err := s.Client.CreateSubscription(ctx, theirs)
	require.NoError(t, err)
	for i := range 300 {
		require.NoError(t, harness.ErrorOf(s.Client.CreateSubscription(ctx, client.NamedSubscription{Name: fmt.Sprint("a", i), Range: theirs.Range})))
	}
	own, err := tenant.CreateSubscription(ctx, client.NamedSubscription{Name: "own"})
	require.NoError(t, err)
	require.Equal(t, acmeKeys, own.Range)
	part, err := tenant.CreateSubscription(ctx, client.NamedSubscription{Name: "part", Range: keymap.Prefix([]byte(acme + "m/"))})
	require.NoError(t, err)
	listed, err := tenant.Subscriptions(ctx)
	require.NoError(t, err)
	require.Len(t, listed, 2)
	require.ErrorIs(t, harness.ErrorOf(tenant.Subscribe(ctx, client.SubscribeOptions{Name: "theirs", Peek: true})), client.ErrNotFound)

	conn, err := dial.GRPC(s.Replicas[0].Addr, tenant.TLS, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	save := func(ctx context.Context, request *pb.SaveSubscriptionRequest) (answer string, err error) {
		return way{try: func(*testing.T, *tls.Config, proto.Message) (string, error) {
			response, err := pb.NewFeedRegistryServiceClient(conn).SaveSubscription(ctx, request)
			return fmt.Sprint(response), err
		}}.ask(t, nil, nil)
	}
	answer, err := save(ctx, &pb.SaveSubscriptionRequest{Subscription: &pb.Subscription{Name: "part"}, ResumeToken: 7})
	require.NoError(t, err)
	require.Contains(t, answer, string(part.Range.Start))
	// Tries of one write are all given the first one's outcome.
	oneWrite := metadata.AppendToOutgoingContext(ctx, wire.WriteIDHeader, fmt.Sprintf("%d/1/1", s.WaitHealthy().Newest().GetApplied()))
	for _, ctx := range []context.Context{ctx, oneWrite} {
		for _, request := range []*pb.SaveSubscriptionRequest{
			{Subscription: &pb.Subscription{Name: "theirs", TtlMillis: 1e9}},
			{Subscription: &pb.Subscription{Name: "theirs"}, ResumeToken: 7},
			{Subscription: &pb.Subscription{Name: "theirs", FencingToken: theirs.FencingToken}},
			{Subscription: &pb.Subscription{Name: "theirs", Range: new(pb.KeyRange)}, ResumeToken: 7},
			{Subscription: &pb.Subscription{Name: "theirs", Range: wire.RangeToProto(theirs.Range)}, ResumeToken: 7},
		} {
			answer, err := save(ctx, request)
			require.Error(t, err, request)
			require.NotContains(t, answer+err.Error(), "SECRET", request)
		}
	}
	_, err = s.Client.RenewSubscription(ctx, theirs)
	require.NoError(t, err, "its token has not changed")

	require.ErrorIs(t, tenant.DropSubscription(ctx, "theirs"), client.ErrNotFound)
	require.ErrorIs(t, s.Tenant("colleague", acme).DropSubscription(ctx, "own"), client.ErrDenied)
	require.ErrorIs(t, s.Tenant("elsewhere/tenant", "t/globex/").DropSubscription(ctx, "own"), client.ErrNotFound)
	require.NoError(t, harness.ErrorOf(s.Client.CreateSubscription(ctx, client.NamedSubscription{Name: "given", Range: acmeKeys, Owner: "other"})))
	require.ErrorIs(t, s.Tenant("other", acme).DropSubscription(ctx, "given"), client.ErrDenied)
	require.NoError(t, tenant.DropSubscription(ctx, "own"))
	require.ErrorIs(t, harness.ErrorOf(s.Client.Subscription(ctx, "own")), client.ErrNotFound)
}

func TestATenantsCommandsNeedNoRange(t *testing.T) {
	s := startShared(t, 1)
	s.heat()
	aim := []string{"--tls=" + s.Tenant("tenant", acme).Dir, "--endpoints=" + s.Endpoints()[0], "--timeout=" + harness.Patience.String()}
	for _, step := range []struct{ line, prints string }{
		{"scan", "t/acme/ .*EARLY.*LATE.*t/acme0"}, {"largest", "EARLY"}, {"size", "3 regions"}, {"size --parts 2", "t/acme0"},
		{"locate t/acme/x", "LATE +t/acme0"}, {"locate t/acme/x --before", "EARLY"}, {"hot", "is the key t/acme/EARLY"},
		{"watch --contents --until 0s", "EARLY.*LATE"},
		{"subscription create mine --parts 2", "t/acme/ .. t/acme0"}, {"subscription list", "mine"}, {"subscription retention", "keep every change"},
		{"watch --name mine --until 0s", ""}, {"lag", "mine"}, {"tenants", ""}, {"stores", "1 +up +\\S+ +- +- "}, {"status", "have not been checked"},
	} {
		await(t, func() error {
			code, stdout, stderr := harness.Run(t, append(strings.Fields(step.line), aim...)...)
			require.NotContains(t, stdout+stderr, "SECRET")
			require.NotContains(t, stdout+stderr, "denied", step.line)
			if code != 0 || !matches(step.prints, stdout) {
				return fmt.Errorf("%s prints %s%s", step.line, stdout, stderr)
			}
			return nil
		})
	}
	for _, line := range []string{"scan --prefix t/", "size --from t/acme/ --to u", "locate u", "watch --prefix t/globex/", "hot --stores", "order list", "subscription create all --prefix t/"} {
		harness.Fails(t, `limited to the keys that start with "t/acme/"`, append(strings.Fields(line), aim...)...)
	}
}

func TestOneTenantLeavesRoomForOthersSubscriptionsWithParts(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Replicas: 1})
	create := func(h harness.Holder, name, prefix string) error {
		parts := []client.SubscriptionPart{{Range: keymap.Prefix([]byte(prefix))}}
		return harness.ErrorOf(h.CreateSubscription(t.Context(), client.NamedSubscription{Name: name, Parts: parts}))
	}
	var err error
	for i, greedy := 0, c.Tenant("acme", acme); err == nil; i++ {
		err = create(greedy, fmt.Sprint(i), acme)
	}
	require.ErrorContains(t, err, "as the cluster has left for others")
	require.NoError(t, create(c.Tenant("globex", "t/globex/"), "globex", "t/globex/"))
}

func TestATenantReadsTheMetricsOfItsOwnSink(t *testing.T) {
	s := startShared(t, 1)
	tenant := s.Tenant("acme", acme)
	require.NoError(t, harness.ErrorOf(tenant.CreateSubscription(t.Context(), client.NamedSubscription{Name: "s"})))
	sink, err := s.Spawn(localcluster.Spec{Role: localcluster.RoleLoad, Args: func(p *localcluster.Process) []string {
		return []string{"sink", "s", "--to", p.DataDir, "--http", p.HTTPAddr, "--tls", tenant.Dir, "--endpoints", s.Endpoints()[0], "--timeout", harness.Patience.String()}
	}})
	require.NoError(t, err)
	metrics, err := fetch(t, tenant.TLS, sink.HTTPAddr, "/metrics", nil)
	require.NoError(t, err)
	require.Contains(t, metrics, "quarry_sink_changes_total")
	last := s.node.Put(nil, []byte(acme+"more"))
	await(t, func() error {
		if saved, err := tenant.Subscription(t.Context(), "s"); err != nil || saved.Checkpoint < last {
			return fmt.Errorf("the sink has yet to save a change: %w", err)
		}
		return nil
	})
	require.ErrorIs(t, harness.ErrorOf(fetch(t, s.Tenant("part", acme+"m/").TLS, sink.HTTPAddr, "/metrics", nil)), client.ErrDenied)

	for _, leaked := range []harness.Holder{s.Tenant("leaked", acme), s.Named("leaked too", security.Identity{Role: security.Admin})} {
		require.NoError(t, harness.ErrorOf(fetch(t, leaked.TLS, sink.HTTPAddr, "/metrics", nil)))
		require.NoError(t, harness.ErrorOf(s.Client.Revoke(t.Context(), client.Revocation{Name: leaked.TLS.Certificates[0].Leaf.Subject.CommonName})))
		await(t, func() error {
			if _, err := fetch(t, leaked.TLS, sink.HTTPAddr, "/metrics", nil); !errors.Is(err, client.ErrDenied) {
				return fmt.Errorf("the sink does not deny a revoked holder: %w", err)
			}
			return nil
		})
	}
	require.NoError(t, harness.ErrorOf(fetch(t, tenant.TLS, sink.HTTPAddr, "/metrics", nil)))

	// An answer must hold as of the last revocation that the tenant has heard of, which a follower may lack.
	_, err = overGRPC(s.Replicas[0].Addr, security.Replica, allMethods()["RecallRevocations"])(t, tenant.TLS, security.Show([]*x509.Certificate{tenant.TLS.Certificates[0].Leaf}, 3))
	require.ErrorContains(t, err, "has yet to apply revocation 3")

	// Whoever could ask with a certificate of their own making could try names.
	forged := harness.StartCluster(t, localcluster.Config{TLS: true, Replicas: 1}).Tenant("leaked", acme)
	require.ErrorIs(t, tenant.LearnRevocationOf(t.Context(), []*x509.Certificate{forged.TLS.Certificates[0].Leaf}), client.ErrInvalid)
}
