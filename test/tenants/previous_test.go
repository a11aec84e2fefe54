package tenants

import (
	"encoding/json"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sink"
	"quarry.example/quarry/server/test/harness"
)

func TestATenantGetsThePreviousValuesOfItsOwnKeysAlone(t *testing.T) {
	s := startShared(t, 1)
	conn, err := dial.GRPC(s.feeds[0].Addr, s.Tenant("acme", acme).TLS, security.Feed)
	require.NoError(t, err)
	defer conn.Close()
	ask := func(key string) (*pb.SubscribeResponse, error) {
		question := feedwire.AppendChange(nil, &region.Change{Key: []byte(key), Timestamp: s.written + 1, Deleted: true})
		stream, err := pb.NewFeedServiceClient(conn).Subscribe(t.Context(), &pb.SubscribeRequest{After: uint64(s.written), Contents: true, PreviousOf: question})
		var response *pb.SubscribeResponse
		for err == nil && len(response.GetChanges()) == 0 {
			response, err = stream.Recv()
		}
		return response, err
	}
	own, err := ask(borders[3])
	require.NoError(t, err)
	require.Equal(t, borders[3], string(own.GetChanges()[0].GetValue()))
	_, err = ask(borders[4])
	require.ErrorContains(t, err, "previous values are given for changes to the range")
}

func TestATenantWithTwoPrefixesHasOneSubscriptionToBoth(t *testing.T) {
	s, ctx := startShared(t, 1), t.Context()
	tenant, narrower := s.Tenant("acme", acme, "t/zzz/"), s.Tenant("acme", acme)
	both := client.NamedSubscription{Name: "/", Ranges: []region.Range{keymap.Prefix([]byte("t/zzz/")), acmeKeys}, PreviousValues: true}
	require.ErrorIs(t, harness.ErrorOf(narrower.CreateSubscription(ctx, both)), client.ErrDenied)
	require.ErrorIs(t, harness.ErrorOf(narrower.Subscribe(ctx, client.SubscribeOptions{Ranges: both.Ranges})), client.ErrDenied)
	created, err := tenant.CreateSubscription(ctx, both)
	require.NoError(t, err)

	// No range that it may give reaches the subscription.
	require.ErrorIs(t, harness.ErrorOf(narrower.Subscription(ctx, "/")), client.ErrNotFound)
	require.ErrorIs(t, narrower.DropSubscription(ctx, "/"), client.ErrNotFound)
	forged := created.Renewal(created.FencingToken, s.Timestamp())
	forged.Ranges = nil
	require.ErrorIs(t, harness.ErrorOf(narrower.RenewSubscription(ctx, forged)), client.ErrDenied)

	stream, err := consume(t, tenant.TLS, s.feeds[0], url.PathEscape("/")+"/changes")
	require.NoError(t, err)
	last := s.node.Put([]byte("new"), []byte(borders[2]), []byte(borders[4]), []byte(borders[5]))
	got := map[string]string{}
	var line sink.Line
	for line.Resolved < last {
		text, err := stream.lines.ReadBytes('\n')
		require.NoError(t, err)
		if line = (sink.Line{}); json.Unmarshal(text, &line) == nil && line.Key != nil {
			got[*line.Key] = **line.Before
		}
	}
	require.Equal(t, map[string]string{borders[2]: borders[2], borders[5]: borders[5]}, got)
	receipt, _ := line.Receipt.MarshalText()
	require.NoError(t, harness.ErrorOf(fetch(t, tenant.TLS, s.feeds[1].HTTPAddr, "/v1/subscriptions/%2F/confirm", receipt)))
	require.NoError(t, tenant.DropSubscription(ctx, "/"))

	_, said := harness.Get(t, tenant.TLS, "https://"+s.AwaitLeader().HTTPAddr+"/v1/subscriptions/any/changes")
	require.True(t, strings.Contains(said, "at a feed server's --http port"), said)
}
