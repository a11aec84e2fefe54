package sinks

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

func TestASubscriptionMadeAgainIsNotHiddenByOldMarkers(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	var truth []region.Change
	write := func(key string) region.Timestamp {
		truth = append(truth, region.Change{Key: []byte(key), Value: []byte("v"), Timestamp: store.Put([]byte("v"), []byte(key))})
		return truth[len(truth)-1].Timestamp
	}
	to := harness.ToFolder(t)
	running := c.StartSink(to)
	first := write("a")
	to.AwaitMarkers(t, write("b"))
	require.NoError(t, running.Cancel())

	c.Quarry("subscription", "drop", "out")
	c.Quarry("subscription", "create", "out", "--contents")
	_, await := c.SinkLog(append(slices.Clone(to.Flags), "--timeout="+harness.Patience.String())...)
	await("is for another subscription")
	_, await = c.SinkLog(append(slices.Clone(to.Flags), "--timeout="+harness.Patience.String(), fmt.Sprint("--after=", c.Checkpoint()))...)
	await("is for another subscription")

	// So it is after a restore from a backup that is older than the subscription.
	c.Quarry("subscription", "drop", "out")
	c.Quarry("subscription", "create", "out", fmt.Sprint("--after=", first))
	c.StartSink(to, fmt.Sprint("--after=", first))
	to.Check(t, to.AwaitMarkers(t, write("c")), truth)
}

func TestASinkThatCannotStartEndsNoOther(t *testing.T) {
	t.Parallel()
	c, _, _ := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	healthy, err := c.Client.ResumeSubscription(t.Context(), "out")
	require.NoError(t, err)
	brokers, err := kfake.NewCluster()
	require.NoError(t, err)
	defer brokers.Close()
	for to, words := range map[string]string{
		"kafka://" + brokers.ListenAddrs()[0] + "/mistyped": "there is no Kafka topic",
		os.DevNull + "/changes":                             "not a directory",
		"http://127.0.0.1:1":                                "waiting for the webhook",
	} {
		_, await := c.SinkLog("--to", to)
		await(words)
		_, err = c.Client.RenewSubscription(t.Context(), healthy)
		require.NoError(t, err, to)
	}
}

func TestASinkThatWaitsToStartKeepsItsSubscription(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	c.Quarry("subscription", "create", "idle")
	address := harness.OwnLoopback() + ":7491"
	c.SinkLog("--to", "http://"+address)
	require.Eventually(t, func() bool {
		all, err := c.Client.Subscriptions(t.Context())
		return err == nil && all[1].Expires.After(all[0].Expires)
	}, harness.Patience, 50*time.Millisecond)
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	written := store.Put(nil, []byte("k"))
	require.Eventually(t, func() bool { return c.Checkpoint() >= written }, harness.Patience, 50*time.Millisecond)
}

func TestASinkThatStartsInAnOutageWaits(t *testing.T) {
	t.Parallel()
	for _, parts := range []string{"--parts=0", "--parts=1"} {
		c, feed, store := harness.StartFed(t, "", 1)
		c.Quarry("subscription", "create", "out", parts)
		written := store.Put(nil, []byte("k"))
		feed.Kill()
		c.Replicas[0].Kill()
		to := harness.ToWebhook(t, func([]byte) int { return http.StatusOK })
		_, await := c.SinkLog(append(to.Flags, "--timeout=1s")...)
		await("trying again")
		require.NoError(t, c.Replicas[0].Start())
		await("feed server")
		require.NoError(t, feed.Start())
		to.AwaitMarkers(t, written)
	}
}

func TestASinkStopsThoughTheReplicasAreDown(t *testing.T) {
	t.Parallel()
	c, _, _ := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	running, await := c.SinkLog(append(harness.ToFolder(t).Flags, "--timeout=1h")...)
	await("sending changes")
	c.Replicas[0].Kill()
	require.NoError(t, running.Process.Signal(syscall.SIGTERM))
	defer time.AfterFunc(harness.Patience, func() { _ = running.Process.Kill() }).Stop()
	require.NoError(t, running.Wait())
}

func TestASuccessorCannotDropContentsUnasked(t *testing.T) {
	t.Parallel()
	c, _, _ := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out", "--prefix=a", "--contents")
	after := fmt.Sprint("--after=", c.Checkpoint())
	harness.Fails(t, "add --contents", c.Aimed("subscription", "create", "next", "--prefix=a", "--split-at=ab", after)...)
	c.Quarry("subscription", "create", "next", "--prefix=a", "--split-at=ab", after, "--contents")
	c.Quarry("subscription", "create", "changes", "--prefix=a", after, "--contents=false")
	c.Quarry("subscription", "create", "elsewhere", "--prefix=b", after)
}
