package sinks

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/sink"
	"quarry.example/quarry/server/test/harness"
)

func takesAll([]byte) int { return http.StatusOK }

func TestASinkThatHasSavedNothingIsRefusedAfterAnotherSubscriber(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	store.Put([]byte("v"), []byte("a"))
	c.Quarry("subscription", "create", "out", "--contents")
	to := harness.ToWebhook(t, func(body []byte) int {
		if len(body) > 0 {
			return http.StatusServiceUnavailable
		}
		return http.StatusOK
	})
	_, await := c.SinkLog(to.Flags...)
	await("sending changes")
	feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{Name: "out"})
	require.NoError(t, err)
	require.NoError(t, harness.ErrorOf(harness.ReadThrough(feed, store.Put([]byte("v"), []byte("b")))))
	require.NoError(t, feed.Checkpoint(t.Context()))
	require.NoError(t, feed.Close())
	_, await = c.SinkLog(to.Flags...)
	await(sentElsewhere)
}

func TestASubscriberThatSavesAnAnswerAsItCameDoesNotPassForTheSink(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	to := harness.ToWebhook(t, takesAll)
	c.StartSink(to)
	to.AwaitMarkers(t, store.Put(nil, []byte("a")))
	other, err := c.Client.ResumeSubscription(t.Context(), "out")
	require.NoError(t, err)
	other, err = c.Client.RenewSubscription(t.Context(), other)
	require.NoError(t, err)
	other.Checkpoint = store.Put(nil, []byte("b"))
	require.NoError(t, harness.ErrorOf(c.Client.RenewSubscription(t.Context(), other)))
	_, await := c.SinkLog(to.Flags...)
	await(sentElsewhere)
}

func TestADestinationThatIsSetOnAnAnswerIsKept(t *testing.T) {
	t.Parallel()
	const own = 11
	c := harness.StartCluster(t, harness.Alone)
	require.NoError(t, harness.ErrorOf(c.Client.CreateSubscription(t.Context(), client.NamedSubscription{Name: "s"})))
	for range 3 {
		s, err := c.Client.ResumeSubscription(t.Context(), "s")
		require.NoError(t, err)
		s.Destination, s.Checkpoint = own, c.Timestamp()
		s, err = c.Client.RenewSubscription(t.Context(), s)
		require.NoError(t, err)
		require.EqualValues(t, own, s.Destination)
	}
}

func TestASubscriptionKeepsToOneFormat(t *testing.T) {
	t.Parallel()
	for _, parts := range []string{"--parts=0", "--split-at=m"} {
		c, _, store := harness.StartFed(t, "", 1)
		c.Quarry("subscription", "create", "out", parts)
		to := harness.ToWebhook(t, takesAll)
		c.StartSink(to)
		to.AwaitMarkers(t, store.Put(nil, []byte("a")))
		_, await := c.SinkLog(append(to.Flags, "--format=debezium")...)
		await("has been sent here with --format quarry")
		to.AwaitMarkers(t, store.Put(nil, []byte("z")))
	}
}

func TestASinkThatItsWebhookDoesNotAdmitEndsNoOther(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusBadRequest, http.StatusInternalServerError} {
		c, _, store := harness.StartFed(t, "", 1)
		c.Quarry("subscription", "create", "out")
		to := harness.ToWebhook(t, takesAll)
		behind, err := url.Parse(to.Flags[1])
		require.NoError(t, err)
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Token") == "wrong" {
				w.WriteHeader(status)
				return
			}
			httputil.NewSingleHostReverseProxy(behind).ServeHTTP(w, request)
		}))
		t.Cleanup(front.Close)
		to.Flags[1] = front.URL
		c.StartSink(to)
		to.AwaitMarkers(t, store.Put(nil, []byte("a")))
		_, await := c.SinkLog(append(to.Flags, "--header=Token: wrong")...)
		await(fmt.Sprint("takes this sink's empty request: the webhook answered ", status))
		to.AwaitMarkers(t, store.Put(nil, []byte("b")))
	}
}

// The second has read the subscription before the first began, and its resume arrives once the first has marked.
func TestOfTwoSinksThatStartTogetherOneGoesOn(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	resuming, noteResuming := context.WithCancel(t.Context())
	marked, noteMarked := context.WithCancel(t.Context())
	relay := relayTo(t, c.Endpoints()[0], func(sent []byte) {
		// Of a sink's first calls, only the one that takes the subscription over has its whole name.
		if bytes.Contains(sent, []byte("\x03out")) {
			noteResuming()
			<-marked.Done()
		}
	})
	delayed, err := client.New(client.Config{Endpoints: []string{relay}, OnlyEndpoints: true})
	require.NoError(t, err)
	t.Cleanup(delayed.Close)
	folder, _, err := sink.Config{URL: t.TempDir(), Subscription: "out", Logger: slog.Default()}.Destination()
	require.NoError(t, err)
	ended := make(chan error, 1)
	go func() {
		ended <- (&sink.Sink{Client: delayed, Name: "out", To: folder, Logger: slog.Default()}).Run(t.Context())
	}()
	<-resuming.Done()

	first := harness.ToWebhook(t, takesAll)
	c.StartSink(first)
	first.AwaitMarkers(t, store.Put(nil, []byte("a")))
	noteMarked()
	require.ErrorContains(t, <-ended, sentElsewhere)
	first.AwaitMarkers(t, store.Put(nil, []byte("b")))
}

// relayTo returns an address that leads to another. What is sent there passes once inspect has returned.
func relayTo(t *testing.T, address string, inspect inspector) string {
	listener, err := net.Listen("tcp", harness.OwnLoopback()+":0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", address)
			if err != nil {
				_ = near.Close()
				continue
			}
			go func() { _, _ = io.Copy(io.MultiWriter(inspect, far), near); _ = far.Close() }()
			go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
		}
	}()
	return listener.Addr().String()
}

type inspector func(sent []byte)

func (inspect inspector) Write(sent []byte) (int, error) {
	inspect(sent)
	return len(sent), nil
}
