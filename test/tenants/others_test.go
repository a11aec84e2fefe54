package tenants

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

func TestLagShowsATenantNoPieceOfAWiderSubscription(t *testing.T) {
	s := startShared(t, 1)
	tenant, ctx, other := s.Tenant("acme", acme), t.Context(), keymap.Prefix([]byte("t/globex/"))
	require.NoError(t, harness.ErrorOf(s.Client.CreateSubscription(ctx, client.NamedSubscription{Name: "SECRET", Ranges: []region.Range{acmeKeys, other}})))
	require.NoError(t, harness.ErrorOf(s.Client.CreateSubscription(ctx, client.NamedSubscription{Name: "within", Range: acmeKeys})))
	unnamed := keymap.Prefix([]byte(acme + "unnamed/"))
	for by, all := range map[*client.Client][]client.SubscribeOptions{
		s.Client:      {{Name: "SECRET"}, {Name: "within"}, {Ranges: []region.Range{keymap.Prefix([]byte(acme + "piece")), other}}},
		tenant.Client: {{Range: unnamed}},
	} {
		for _, options := range all {
			feed, err := by.Subscribe(ctx, options)
			require.NoError(t, err)
			defer feed.Close()
		}
	}
	overHTTP := func() (all string) {
		for _, feed := range s.feeds {
			answer, err := fetch(t, tenant.TLS, feed.HTTPAddr, "/v1/lag", nil)
			require.NoError(t, err)
			_, subscribers, _ := strings.Cut(answer, `"subscribers":[`)
			all += withKeysDecoded(subscribers)
		}
		return all
	}
	byCommand := func() string { return harness.Succeeds(t, "lag", "--tls", tenant.Dir, "--endpoints", s.Endpoints()[0]) }
	s.RepeatUntil("lag", func(printed string) bool { return strings.Contains(printed, "SECRET") })
	require.NotContains(t, overHTTP(), "piece")
	for _, lag := range []func() string{overHTTP, byCommand} {
		await(t, func() error {
			shown := lag()
			if require.NotContains(t, shown, "SECRET"); !strings.Contains(shown, "within") || !strings.Contains(shown, "unnamed") {
				return fmt.Errorf("the tenant's own are missing from %s", shown)
			}
			return nil
		})
	}
}

func TestTheLongestPrefixesWorkOverHTTPAndAreKeptTo(t *testing.T) {
	s := startShared(t, 1)
	random, prefixes := rand.NewChaCha8([32]byte{1}), []string{acme}
	for len(prefixes) < 64 {
		prefix := bytes.Repeat([]byte{0x80}, 256)
		_, _ = random.Read(prefix[1:9])
		prefixes = append(prefixes, string(prefix))
	}
	tenant, ctx := s.Tenant("acme", prefixes...), t.Context()
	require.NoError(t, harness.ErrorOf(tenant.CreateSubscription(ctx, client.NamedSubscription{Name: "own", Range: acmeKeys, WithContents: true})))
	require.NoError(t, harness.ErrorOf(s.Client.CreateSubscription(ctx, client.NamedSubscription{Name: "theirs", Range: keymap.Prefix([]byte("t/globex/SECRET"))})))
	c, err := consume(t, tenant.TLS, s.feeds[0], "own/changes")
	require.NoError(t, err)
	keys, receipt := c.through(s.written)
	require.Len(t, keys, 2)
	require.NoError(t, harness.ErrorOf(fetch(t, tenant.TLS, s.feeds[0].HTTPAddr, "/v1/subscriptions/own/confirm", receipt)))

	c, err = consume(t, s.TLS, s.feeds[0], "theirs/changes")
	require.NoError(t, err)
	_, receipt = c.through(s.written)
	require.ErrorIs(t, harness.ErrorOf(fetch(t, tenant.TLS, s.feeds[0].HTTPAddr, "/v1/subscriptions/theirs/confirm", receipt)), client.ErrNotFound)
	require.ErrorIs(t, harness.ErrorOf(consume(t, tenant.TLS, s.feeds[0], "theirs/changes")), client.ErrNotFound)
	// Nor can a save reach it that no listing precedes.
	asTenant := security.OnBehalfOf(ctx, security.Own(tenant.TLS))
	_, err = s.Holder(security.Feed).RenewSubscription(asTenant, client.NamedSubscription{Name: "theirs", Range: keymap.Prefix([]byte("t/globex/SECRET")), FencingToken: 1})
	require.ErrorContains(t, err, "is limited to")
}

// audited returns the lines of the audit log that match, of those that have been written.
func (s *shared) audited(pattern string) []string {
	log, err := os.ReadFile(s.Replicas[0].LogPath)
	require.NoError(s.T, err)
	return regexp.MustCompile(`(?m)^.*msg=(administered|denied) `+pattern+`.*$`).FindAllString(string(log), -1)
}

func (s *shared) awaitAudited(pattern string) {
	s.T.Helper()
	await(s.T, func() error {
		if len(s.audited(pattern)) == 0 {
			return fmt.Errorf("no line has %s: %q", pattern, s.audited(""))
		}
		return nil
	})
}

func TestWhatAnAdministratorDoesWithATenantsSubscriptionIsLogged(t *testing.T) {
	s := startShared(t, 1)
	ctx := t.Context()
	created, err := s.Tenant("acme", acme).CreateSubscription(ctx, client.NamedSubscription{Name: "orders"})
	require.NoError(t, err)
	// The tenant's own token, as from a receipt.
	require.NoError(t, harness.ErrorOf(s.Named("confirmer", security.Identity{Role: security.Admin}).RenewSubscription(ctx, created.Renewal(created.FencingToken, s.Timestamp()))))
	s.awaitAudited(`who=confirmer .*orders.*checkpoint.* outcome=done`)

	taken, err := s.Client.ResumeSubscription(ctx, "orders")
	require.NoError(t, err)
	s.awaitAudited(`who=admin .*orders.* outcome=done`)
	for range 3 {
		require.NoError(t, harness.ErrorOf(s.Client.RenewSubscription(ctx, taken.Renewal(taken.FencingToken, s.Timestamp()))))
	}
	shorter := taken.Renewal(taken.FencingToken, 0)
	shorter.TTL = time.Hour
	require.NoError(t, harness.ErrorOf(s.Client.RenewSubscription(ctx, shorter)))
	s.awaitAudited(`who=admin .*orders.*ttl_millis:\s*3600000.* outcome=done`)
	require.Empty(t, s.audited(`who=admin .*checkpoint`), "its checkpoints follow from the takeover, and would fill the log")

	require.NoError(t, harness.ErrorOf(consume(t, s.TLS, s.feeds[0], "orders/changes")))
	s.awaitAudited(`who=` + s.feeds[0].Name + ` role=feed .* for=admin .*orders.* outcome=done`)
}

func TestATenantsCallsThatAreBoundToFailAreNotLoggedAsBegun(t *testing.T) {
	s := startShared(t, 1)
	tenant := s.Tenant("acme", acme)
	require.ErrorIs(t, harness.ErrorOf(tenant.CreateSubscription(t.Context(), client.NamedSubscription{Name: "doomed", Range: keymap.Prefix([]byte("t/globex/"))})), client.ErrDenied)
	require.ErrorIs(t, harness.ErrorOf(tenant.CreateSubscription(t.Context(), client.NamedSubscription{Name: "doomed", TTL: time.Millisecond})), client.ErrInvalid)
	require.NoError(t, harness.ErrorOf(tenant.CreateSubscription(t.Context(), client.NamedSubscription{Name: "orders"})))
	s.awaitAudited(`who=acme .*orders.* outcome=begun`)
	require.Empty(t, s.audited(`who=acme .*doomed`))
}

func TestAFeedServerOnlyConsumesForOthers(t *testing.T) {
	s := startShared(t, 1)
	tenant, feed := s.Tenant("acme", acme), s.Holder(security.Feed)
	created, err := tenant.CreateSubscription(t.Context(), client.NamedSubscription{Name: "orders"})
	require.NoError(t, err)
	asAdmin := security.OnBehalfOf(t.Context(), security.Own(s.TLS))
	for _, save := range []client.NamedSubscription{
		{Name: "orders", Owner: "globex"}, {Name: "orders", TTL: time.Second}, {Name: "new"},
		{Name: "orders", Owner: "globex", FencingToken: created.FencingToken}, {Name: "orders", TTL: time.Second, FencingToken: created.FencingToken},
	} {
		save.Range = acmeKeys
		require.ErrorIs(t, harness.ErrorOf(feed.SaveSubscription(asAdmin, save)), client.ErrDenied)
	}
	s.awaitAudited(`who=test-feed role=feed .*SaveSubscription .*nothing else`)
	require.Empty(t, s.audited(`who=admin .*SaveSubscription`))
}
