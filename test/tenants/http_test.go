package tenants

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sink"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

// consumer reads a named subscription over HTTP.
type consumer struct {
	*testing.T
	lines *bufio.Reader
}

func consume(t *testing.T, config *tls.Config, at *localcluster.Process, path string) (c consumer, _ error) {
	_, err := way{try: func(*testing.T, *tls.Config, proto.Message) (string, error) {
		body, err := open(t, config, at.HTTPAddr, "/v1/subscriptions/"+path, nil)
		if err == nil {
			t.Cleanup(func() { _ = body.Close() })
			c = consumer{t, bufio.NewReader(body)}
		}
		return "", err
	}}.ask(t, config, nil)
	return c, err
}

// through returns the keys up to a timestamp, and the line that passes it.
func (c consumer) through(last region.Timestamp) (keys []string, resolved []byte) {
	for {
		text, err := c.lines.ReadBytes('\n')
		require.NoError(c, err)
		var line sink.Line
		require.NoError(c, json.Unmarshal(text, &line))
		require.NotContains(c, string(text), `"error"`)
		if line.Key != nil {
			keys = append(keys, *line.Key)
		} else if line.Resolved >= last {
			return keys, text
		}
	}
}

// rest returns all that is left of a stream, which must break off.
func (c consumer) rest() string {
	rest, err := io.ReadAll(c.lines)
	require.Error(c, err)
	return string(rest)
}

func TestATenantConsumesItsSubscriptionOverHTTPAlone(t *testing.T) {
	s, ctx := startShared(t, 1), t.Context()
	tenant := s.Tenant("acme", acme)
	require.NoError(t, harness.ErrorOf(tenant.CreateSubscription(ctx, client.NamedSubscription{Name: "a/b c", WithContents: true})))
	const name = "a%2Fb%20c"
	confirm := func(config *tls.Config, body []byte) error {
		return harness.ErrorOf(fetch(t, config, s.feeds[0].HTTPAddr, "/v1/subscriptions/"+name+"/confirm", body))
	}
	first, err := consume(t, tenant.TLS, s.feeds[0], name+"/changes")
	require.NoError(t, err)
	s.feeds[1].Kill()
	keys, resolved := first.through(s.node.Put(make([]byte, region.MaxValueBytes), []byte(acme+"long"), []byte("t/SECRET")))
	require.Subset(t, keys, []string{borders[2], borders[3], acme + "long"})
	require.NotContains(t, fmt.Sprint(keys), "SECRET")
	var line sink.Line
	require.NoError(t, json.Unmarshal(resolved, &line))
	saved, err := tenant.Subscription(ctx, "a/b c")
	require.NoError(t, err)
	require.Less(t, saved.Checkpoint, line.Resolved, "sending confirms nothing")
	require.ErrorContains(t, confirm(s.Tenant("globex", "t/globex/").TLS, resolved), "there is no subscription")
	require.ErrorContains(t, confirm(tenant.TLS, []byte("soon")), "is not a receipt")
	require.NoError(t, confirm(tenant.TLS, resolved))
	saved, err = tenant.Subscription(ctx, "a/b c")
	require.NoError(t, err)
	require.Equal(t, []any{line.Resolved, "acme"}, []any{saved.Checkpoint, saved.Owner})

	require.NoError(t, s.feeds[1].Start())
	receipt, _ := line.Receipt.MarshalText()
	last := s.node.Put(nil, []byte(acme+"next"))
	again, err := consume(t, tenant.TLS, s.feeds[1], name+"/changes?receipt="+string(receipt))
	require.NoError(t, err)
	keys, _ = again.through(last)
	require.Subset(t, []string{acme + "next"}, keys)
	require.NotEmpty(t, keys)
	require.ErrorContains(t, harness.ErrorOf(consume(t, tenant.TLS, s.feeds[1], name+"/changes?receipt="+string(receipt)+";x=1")), "only parameter")
	require.NoError(t, confirm(tenant.TLS, receipt), "going on replaces nobody")

	successor, err := consume(t, tenant.TLS, s.feeds[1], name+"/changes")
	require.NoError(t, err)
	require.Contains(t, again.rest(), `{"error":"fenced: `)
	require.ErrorContains(t, confirm(tenant.TLS, receipt), "resumed by another")
	require.ErrorContains(t, harness.ErrorOf(consume(t, tenant.TLS, s.feeds[0], name+"/changes?receipt="+string(receipt))), "resumed by another")
	require.NoError(t, harness.ErrorOf(s.Client.Revoke(ctx, client.Revocation{Name: "acme"})))
	successor.rest()
}

func TestConsumersThatReadNothingHoldUpNoOther(t *testing.T) {
	s := startShared(t, 1)
	tenant := s.Tenant("acme", acme)
	var consumers []consumer
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g", ".."} {
		_, err := tenant.CreateSubscription(t.Context(), client.NamedSubscription{Name: name})
		require.NoError(t, err)
		c, err := consume(t, tenant.TLS, s.feeds[0], strings.ReplaceAll(name, ".", "%2E")+"/changes")
		require.NoError(t, err)
		consumers = append(consumers, c)
	}
	stalled, healthy := consumers[:7], consumers[7]
	keys, _ := healthy.through(s.node.Put(make([]byte, region.MaxValueBytes), []byte(acme+"1"), []byte(acme+"2")))
	// A change may come twice, as when a feed server that is short of cores gives way.
	require.Equal(t, []string{acme + "1", acme + "2"}, slices.Compact(slices.Sorted(slices.Values(keys))))
	// A value is longer than what a connection holds, so a consumer that had been cut off would get none.
	for _, c := range stalled {
		for length := 0; length < region.MaxValueBytes; {
			line, err := c.lines.ReadBytes('\n')
			require.NoError(t, err, "the healthy consumer got through only by the end of a stalled one")
			length = len(line)
		}
	}
}

func TestAFeedServerLendsItsRightsToNoConsumer(t *testing.T) {
	s, ctx := startShared(t, 1), t.Context()
	for name, named := range map[string]client.NamedSubscription{
		"theirs": {Range: keymap.Prefix([]byte("t/globex/SECRET")), Owner: "acme"},
		"feeds":  {Owner: s.feeds[0].Name},
		"across": {Range: keymap.Prefix([]byte("t/")), Owner: "acme"},
		"inside": {Range: acmeKeys, Owner: "colleague"},
		"lost":   {Range: acmeKeys, Owner: "acme", WithContents: true},
	} {
		named.Name = name
		require.NoError(t, harness.ErrorOf(s.Client.CreateSubscription(ctx, named)))
	}
	tenant := s.Tenant("acme", acme)
	for name, cause := range map[string]string{"theirs": "no subscription", "feeds": "no subscription", "across": "no subscription", "inside": "belongs to"} {
		_, err := consume(t, tenant.TLS, s.feeds[0], name+"/changes")
		require.ErrorContains(t, err, cause, name)
		require.NotContains(t, err.Error(), "SECRET")
	}
	require.ErrorContains(t, harness.ErrorOf(consume(t, s.Holder(security.Subscriber).TLS, s.feeds[0], "feeds/changes")), "belongs to")
	require.ErrorIs(t, harness.ErrorOf(consume(t, s.Named("colleague", security.Identity{Role: security.Reader}).TLS, s.feeds[0], "inside/changes")), client.ErrDenied)
	require.NoError(t, harness.ErrorOf(consume(t, s.TLS, s.feeds[0], "inside/changes")))

	s.node.Forget(s.node.Timestamp(), fmt.Errorf("%w in the region from SECRET", storefeed.ErrExpired))
	lost, err := consume(t, tenant.TLS, s.feeds[0], "lost/changes")
	said := fmt.Sprint(err)
	if err == nil {
		said = lost.rest()
	}
	require.Contains(t, said, "discarded")
	require.NotContains(t, said, "SECRET")

	// Only a feed server speaks for others, and only about subscriptions.
	asAdmin := security.OnBehalfOf(ctx, security.Identity{Role: security.Admin})
	require.ErrorIs(t, harness.ErrorOf(tenant.ResumeSubscription(asAdmin, "theirs")), client.ErrNotFound)
	require.ErrorIs(t, s.Holder(security.Feed).DropSubscription(asAdmin, "theirs"), client.ErrDenied)
}
