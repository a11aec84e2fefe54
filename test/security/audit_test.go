package security

import (
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// awaitLines returns the lines of a server's log that match, once there is one.
func awaitLines(t *testing.T, p *localcluster.Process, pattern string) (lines []string) {
	t.Helper()
	await(t, p.Name+" logs "+pattern, func() bool {
		log, err := os.ReadFile(p.LogPath)
		require.NoError(t, err)
		lines = regexp.MustCompile(`(?m)^.*`+pattern+`.*$`).FindAllString(string(log), -1)
		return len(lines) > 0
	})
	return lines
}

const fromLoopback = ` from=127\.[\d.]+:\d+ `

func TestEachAdministrativeWriteLeavesOneLine(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Replicas: 1})
	replica, subscriber := c.Replicas[0], c.Holder(security.Subscriber)
	const name = "s\nlevel=INFO msg=forged"
	created, err := subscriber.CreateSubscription(t.Context(), client.NamedSubscription{Name: name})
	require.NoError(t, err)
	require.NoError(t, harness.ErrorOf(subscriber.RenewSubscription(t.Context(), created)))
	require.NoError(t, harness.ErrorOf(subscriber.SaveSubscription(t.Context(), client.NamedSubscription{Name: name})))
	require.NoError(t, c.Holder(security.Store).RegisterStore(t.Context(), client.Store{ID: 1, Address: "127.0.0.1:1"}))
	require.ErrorIs(t, subscriber.DropSubscription(t.Context(), "nobody's"), client.ErrNotFound)
	c.Quarry("subscription", "drop", name)
	c.Refuses("no subscription", "subscription", "drop", "none")
	c.Typed("reset-range --prefix zzz --yes")
	c.Typed("certs revoke acme")
	c.Quarry("backup", t.TempDir()+"/backup")
	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS, DisableKeepAlives: true}}
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+replica.HTTPAddr+"/v1/reset-range", strings.NewReader(`{"range": {"start": "d2Vi"}}`))
	response, err := browser.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())

	// A restart applies them all again.
	replica.Stop()
	replica.AddEnv("QUARRY_LOG_LEVEL=error")
	require.NoError(t, replica.Start())
	c.Typed("subscription retention 1h")
	const byAdmin = `msg=administered who=admin role=admin` + fromLoopback
	awaitLines(t, replica, byAdmin+`what=FeedRegistryService/SetRetention request=window_millis:3600000 outcome=done`)
	for _, pattern := range []string{
		`msg=administered who=test-subscriber role=subscriber` + fromLoopback + `what=FeedRegistryService/SaveSubscription .*forged.* outcome=done`,
		byAdmin + `what=FeedRegistryService/DropSubscription .*forged.* outcome=done`,
		byAdmin + `what=FeedRegistryService/DropSubscription .*none.* outcome="refused: .*no subscription`,
		byAdmin + `what=RepairService/ResetRange .*zzz.* outcome="done: `,
		byAdmin + `what=RepairService/ResetRange .*web.* outcome="done: `,
		byAdmin + `what=ClusterService/Revoke .*acme.* outcome="done: `,
		byAdmin + `what=ClusterService/Backup .* outcome=done`,
	} {
		lines := awaitLines(t, replica, pattern)
		// A stall has the client try again, and each try has a line.
		require.True(t, len(lines) == 1 || strings.Contains(strings.Join(awaitLines(t, replica, "msg=administered"), ""), `outcome="unknown`), lines)
	}
	log := strings.Join(awaitLines(t, replica, "."), "\n")
	require.NotContains(t, log, "\nlevel=INFO msg=forged")
	require.NotContains(t, log, strconv.FormatUint(created.FencingToken, 10))
	require.NotContains(t, log, "RegisterStore")
	require.NotContains(t, log, "nobody's")
	require.NotContains(t, log, "reset a range")
}

func TestEachServerLogsItsDenials(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Replicas: 1})
	replica, gateway := c.Replicas[0], c.AddGateway()
	feed, err := c.StartFeed()
	require.NoError(t, err)
	reader := c.Holder(security.Reader)
	const byReader = `msg=denied who=test-reader role=reader` + fromLoopback

	require.ErrorIs(t, reader.DropSubscription(t.Context(), "s"), client.ErrDenied)
	awaitLines(t, replica, byReader+`what=FeedRegistryService/DropSubscription outcome="denied: .*takes one of the roles`)
	status, _ := harness.Get(t, reader.TLS, "https://"+replica.HTTPAddr+"/debug/pprof/%0Aforged")
	require.Equal(t, http.StatusForbidden, status)
	require.Len(t, awaitLines(t, replica, byReader+`what="GET /debug/pprof/\\nforged"`), 1)

	await(t, "the feed server denies a reader", func() bool {
		_, err := streamDoor(t, feed.Addr, security.Feed)(reader.TLS)
		return strings.Contains(err.Error(), "takes one of the roles")
	})
	require.Len(t, awaitLines(t, feed, byReader+`what=FeedService/Subscribe`), 1)
	require.ErrorIs(t, harness.ErrorOf(reader.Subscribe(t.Context(), client.SubscribeOptions{After: c.Timestamp()})), client.ErrDenied)
	awaitLines(t, feed, byReader+`what=subscribe`)

	// What the state denies is logged as what a role may not do is.
	c.Typed("subscription create owned")
	require.ErrorIs(t, harness.ErrorOf(c.Holder(security.Subscriber).SaveSubscription(t.Context(), client.NamedSubscription{Name: "owned"})), client.ErrDenied)
	awaitLines(t, replica, `msg=denied who=test-subscriber .*SaveSubscription .*belongs to`)

	const flood = 2000
	conn := framed.Dial(t.Context(), framed.Target{Address: replica.Addr, Gateway: gateway.Addr, ClusterID: c.Client.ClusterID(), ID: 1}, framed.Options{TLS: reader.TLS})
	for range flood {
		require.ErrorIs(t, harness.ErrorOf(conn.CallWithin(t.Context(), wire.OpIDs, wire.AppendUints(nil, 1))), client.ErrDenied)
	}
	await(t, "the gateway's log accounts for every denial", func() bool {
		counted := 0
		for _, line := range awaitLines(t, gateway, `who=test-reader .*what=MapService/AllocateIds`) {
			_, times, _ := strings.Cut(line, " times=")
			n, _ := strconv.Atoi(times)
			counted += max(n, 1)
		}
		return counted == flood
	})
	awaitLines(t, gateway, `msg="denied again"`)
}

func TestACallHasALineBeforeItCanTakeEffect(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Unpinned: true})
	c.Typed("subscription create doomed")
	leader := c.AwaitLeader()
	for _, p := range c.Replicas {
		if p != leader {
			p.Pause()
		}
	}
	conn, err := dial.GRPC(leader.Addr, c.TLS, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	go func() {
		_, _ = quarryv1.NewFeedRegistryServiceClient(conn).DropSubscription(t.Context(), &quarryv1.DropSubscriptionRequest{Name: "doomed"}, grpc.WaitForReady(true))
	}()
	// Whatever becomes of it, the replica could have died from here on.
	require.Contains(t, awaitLines(t, leader, `msg=administered who=admin .*DropSubscription .*doomed`)[0], "outcome=begun")
}
