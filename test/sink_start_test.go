package test

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"

	"quarry.example/quarry/region"
)

// sinkLog starts a sink, and returns it with a function that waits for its log to have some words.
func (c *cluster) sinkLog(flags ...string) (running *exec.Cmd, await func(words string)) {
	cmd := command(c.t, "", "quarry", c.aimed(append([]string{"sink", "out", "--resolved-every=50ms"}, flags...)...)...)
	log, err := os.Create(filepath.Join(c.t.TempDir(), "log"))
	require.NoError(c.t, err)
	defer log.Close()
	cmd.Stderr = log
	require.NoError(c.t, cmd.Start())
	return cmd, func(words string) {
		var said []byte
		require.Eventually(c.t, func() bool {
			said, _ = os.ReadFile(log.Name())
			return strings.Contains(string(said), "quarry: ") || strings.Contains(string(said), words)
		}, patience, 10*time.Millisecond)
		require.Contains(c.t, string(said), words)
	}
}

func TestASubscriptionMadeAgainIsNotHiddenByOldMarkers(t *testing.T) {
	t.Parallel()
	c, _, store := startFed(t, "", 1)
	c.quarry("subscription", "create", "out")
	var truth []region.Change
	write := func(key string) region.Timestamp {
		truth = append(truth, region.Change{Key: []byte(key), Value: []byte("v"), Timestamp: store.put([]byte("v"), []byte(key))})
		return truth[len(truth)-1].Timestamp
	}
	to := toFolder(t)
	running := c.startSink(to)
	first := write("a")
	to.awaitMarkers(t, write("b"))
	require.NoError(t, running.Cancel())

	c.quarry("subscription", "drop", "out")
	c.quarry("subscription", "create", "out", "--contents")
	_, await := c.sinkLog(append(slices.Clone(to.flags), "--timeout="+patience.String())...)
	await("is for another subscription")
	_, await = c.sinkLog(append(slices.Clone(to.flags), "--timeout="+patience.String(), fmt.Sprint("--after=", c.checkpoint()))...)
	await("is for another subscription")

	// So it is after a restore from a backup that is older than the subscription.
	c.quarry("subscription", "drop", "out")
	c.quarry("subscription", "create", "out", fmt.Sprint("--after=", first))
	c.startSink(to, fmt.Sprint("--after=", first))
	to.check(t, to.awaitMarkers(t, write("c")), truth)
}

func TestASinkThatCannotStartEndsNoOther(t *testing.T) {
	t.Parallel()
	c, _, _ := startFed(t, "", 1)
	c.quarry("subscription", "create", "out")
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
		_, await := c.sinkLog("--to", to)
		await(words)
		_, err = c.Client.RenewSubscription(t.Context(), healthy)
		require.NoError(t, err, to)
	}
}

func TestASinkThatWaitsToStartKeepsItsSubscription(t *testing.T) {
	t.Parallel()
	c, _, store := startFed(t, "", 1)
	c.quarry("subscription", "create", "out")
	c.quarry("subscription", "create", "idle")
	address := ownLoopback() + ":7491"
	c.sinkLog("--to", "http://"+address)
	require.Eventually(t, func() bool {
		all, err := c.Client.Subscriptions(t.Context())
		return err == nil && all[1].Expires.After(all[0].Expires)
	}, patience, 50*time.Millisecond)
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	written := store.put(nil, []byte("k"))
	require.Eventually(t, func() bool { return c.checkpoint() >= written }, patience, 50*time.Millisecond)
}

func TestASinkThatStartsInAnOutageWaits(t *testing.T) {
	t.Parallel()
	for _, parts := range []string{"--parts=0", "--parts=1"} {
		c, feed, store := startFed(t, "", 1)
		c.quarry("subscription", "create", "out", parts)
		written := store.put(nil, []byte("k"))
		feed.Kill()
		c.Replicas[0].Kill()
		to := toWebhook(t, func([]byte) int { return http.StatusOK })
		_, await := c.sinkLog(append(to.flags, "--timeout=1s")...)
		await("trying again")
		require.NoError(t, c.Replicas[0].Start())
		await("feed server")
		require.NoError(t, feed.Start())
		to.awaitMarkers(t, written)
	}
}

func TestASinkStopsThoughTheReplicasAreDown(t *testing.T) {
	t.Parallel()
	c, _, _ := startFed(t, "", 1)
	c.quarry("subscription", "create", "out")
	running, await := c.sinkLog(append(toFolder(t).flags, "--timeout=1h")...)
	await("sending changes")
	c.Replicas[0].Kill()
	require.NoError(t, running.Process.Signal(syscall.SIGTERM))
	defer time.AfterFunc(patience, func() { _ = running.Process.Kill() }).Stop()
	require.NoError(t, running.Wait())
}

func TestASuccessorCannotDropContentsUnasked(t *testing.T) {
	t.Parallel()
	c, _, _ := startFed(t, "", 1)
	c.quarry("subscription", "create", "out", "--prefix=a", "--contents")
	after := fmt.Sprint("--after=", c.checkpoint())
	fails(t, "add --contents", c.aimed("subscription", "create", "next", "--prefix=a", "--split-at=ab", after)...)
	c.quarry("subscription", "create", "next", "--prefix=a", "--split-at=ab", after, "--contents")
	c.quarry("subscription", "create", "changes", "--prefix=a", after, "--contents=false")
	c.quarry("subscription", "create", "elsewhere", "--prefix=b", after)
}
