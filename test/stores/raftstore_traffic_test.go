package stores

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

const checkedKeys = 50

func checkedKey(key int) string { return fmt.Sprintf("k%02d", 2*key) }

// checkedTraffic writes and reads over stores' HTTP ports, and follows a feed. No value is sent twice.
type checkedTraffic struct {
	*harness.Rig
	server   *localcluster.Process
	http     *http.Client
	stores   []client.Store
	began    region.Timestamp
	values   atomic.Uint64
	resolved atomic.Uint64
	stops    []func()

	mu sync.Mutex
	// These have each value's timestamp.
	acknowledged, fed map[string]region.Timestamp
	// These are by key.
	lastAcknowledged, lastRead, lastFed map[string]string
	reads                               []checkedRead
}

// checkedRead has what a read got, and what had been acknowledged, read and fed when it began.
type checkedRead struct{ got, acknowledged, read, fed string }

func startCheckedTraffic(c *harness.Rig) *checkedTraffic {
	w := &checkedTraffic{
		Rig: c, http: &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS, MaxIdleConnsPerHost: 8}, Timeout: 5 * time.Second},
		acknowledged: map[string]region.Timestamp{}, fed: map[string]region.Timestamp{"": 0},
		lastAcknowledged: map[string]string{}, lastRead: map[string]string{}, lastFed: map[string]string{},
	}
	var err error
	w.server, err = c.StartFeed()
	require.NoError(c.T, err)
	feed, err := c.Client.Subscribe(c.T.Context(), client.SubscribeOptions{})
	require.NoError(c.T, err)
	w.began = feed.After()
	var following sync.WaitGroup
	following.Go(func() { w.follow(feed) })
	c.T.Cleanup(following.Wait)
	w.stores, err = c.Client.Stores(c.T.Context())
	require.NoError(c.T, err)
	for range 6 {
		w.stops = append(w.stops,
			harness.InBackground(c.T, 30*time.Millisecond, func(ctx context.Context) { w.write(ctx, rand.N(checkedKeys)) }),
			harness.InBackground(c.T, 30*time.Millisecond, func(ctx context.Context) { w.read(ctx, rand.N(checkedKeys)) }))
	}
	return w
}

// call asks any store, and returns 0 if there is no answer.
func (w *checkedTraffic) call(ctx context.Context, method string, key int, value string) (status int, body string) {
	request, _ := http.NewRequestWithContext(ctx, method, "https://"+w.stores[rand.N(len(w.stores))].Labels["http"]+"/keys/"+checkedKey(key), strings.NewReader(value))
	response, err := w.http.Do(request)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, ""
	}
	return response.StatusCode, strings.TrimSpace(string(answer))
}

func (w *checkedTraffic) write(ctx context.Context, key int) (acknowledged bool) {
	name := checkedKey(key)
	value := fmt.Sprintf("%s=%09d", name, w.values.Add(1))
	status, answer := w.call(ctx, http.MethodPut, key, value)
	if status != http.StatusOK {
		return false
	}
	commit, _ := strconv.ParseUint(answer, 10, 64)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.acknowledged[value] = region.Timestamp(commit); w.acknowledged[value] > w.acknowledged[w.lastAcknowledged[name]] {
		w.lastAcknowledged[name] = value
	}
	return true
}

func (w *checkedTraffic) read(ctx context.Context, key int) (answered bool) {
	name := checkedKey(key)
	w.mu.Lock()
	read := checkedRead{acknowledged: w.lastAcknowledged[name], read: w.lastRead[name], fed: w.lastFed[name]}
	w.mu.Unlock()
	if status, answer := w.call(ctx, http.MethodGet, key, ""); status == http.StatusOK {
		read.got = answer
	} else if status != http.StatusNotFound {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reads, w.lastRead[name] = append(w.reads, read), read.got
	return true
}

func (w *checkedTraffic) follow(feed *client.Subscription) {
	for ok := true; ok; {
		batch, err := feed.Next()
		ok = w.T.Context().Err() == nil && assert.NoError(w.T, err)
		w.mu.Lock()
		for _, change := range batch.Changes {
			key, value := string(change.Key), string(change.Value)
			assert.Greater(w.T, uint64(change.Timestamp), w.resolved.Load(), "%s came after its resolved timestamp", value)
			if first, repeat := w.fed[value]; repeat {
				assert.Equal(w.T, first, change.Timestamp, "%s was committed twice", value)
				continue
			}
			assert.Greater(w.T, change.Timestamp, w.fed[w.lastFed[key]], "%s is out of order", value)
			w.fed[value], w.lastFed[key] = change.Timestamp, value
		}
		w.mu.Unlock()
		w.resolved.Store(max(w.resolved.Load(), uint64(batch.Resolved)))
	}
}

// awaitEveryKey waits until each key has taken a write, and the feed has passed those.
func (w *checkedTraffic) awaitEveryKey() {
	w.T.Helper()
	for key := range checkedKeys {
		require.Eventually(w.T, func() bool { return w.write(w.T.Context(), key) }, harness.Patience, time.Millisecond, "%s takes no write", checkedKey(key))
	}
	_, now := w.HandOut()
	require.Eventually(w.T, func() bool { return w.resolved.Load() >= uint64(now) }, harness.Patience, time.Millisecond, "the feed stands still")
}

// history reads every write back from the stores, through a feed server that has lost its log.
func (w *checkedTraffic) history() map[string]region.Timestamp {
	w.server.Kill()
	require.NoError(w.T, errors.Join(w.server.Wipe(), w.server.Start()))
	ctx, cancel := context.WithTimeout(w.T.Context(), harness.Patience)
	defer cancel()
	require.NoError(w.T, w.server.WaitListening(ctx))
	feed, err := w.Client.Subscribe(ctx, client.SubscribeOptions{After: w.began})
	require.NoError(w.T, err)
	kept := map[string]region.Timestamp{}
	_, now := w.HandOut()
	for batch := (client.Batch{}); batch.Resolved < now; {
		batch, err = feed.Next()
		require.NoError(w.T, err)
		for _, change := range batch.Changes {
			kept[string(change.Value)] = change.Timestamp
		}
	}
	return kept
}

// check ends the traffic, and compares the writers' and readers' answers with the feed.
func (w *checkedTraffic) check() {
	for _, stop := range w.stops {
		stop()
	}
	for key := range checkedKeys {
		require.Eventually(w.T, func() bool { return w.read(w.T.Context(), key) }, harness.Patience, time.Millisecond)
	}
	w.awaitEveryKey()
	kept := w.history()
	w.mu.Lock()
	defer w.mu.Unlock()
	for value, commit := range w.acknowledged {
		require.Equal(w.T, commit, w.fed[value], "%s was acknowledged, and not fed", value)
		require.Equal(w.T, commit, kept[value], "%s was acknowledged, and its store lacks it", value)
	}
	for _, read := range w.reads {
		got, fed := w.fed[read.got]
		require.True(w.T, fed, "%s was read, and not fed", read.got)
		require.GreaterOrEqual(w.T, got, max(w.fed[read.acknowledged], w.fed[read.read], w.fed[read.fed]), "a stale read: %+v", read)
	}
	w.T.Logf("%d writes were acknowledged, %d fed, and %d reads answered", len(w.acknowledged), len(w.fed)-1, len(w.reads))
}
