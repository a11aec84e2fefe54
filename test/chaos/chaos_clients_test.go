package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

const chaosKeys = 12

func chaosKey(i int) string { return fmt.Sprintf("k%02d", i) }

func (r keyRange) bytes() region.Range { return region.Range{Start: []byte(r.from), End: []byte(r.to)} }

// direct follows no redirect, so the store that answers is known.
var direct = &http.Client{
	Transport:     &http.Transport{MaxIdleConnsPerHost: chaosKeys},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// send gives status 0 if there is no answer.
func send(ctx context.Context, method, url, body string) (status int, answer, location string) {
	request, _ := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	response, err := direct.Do(request)
	if err != nil {
		return 0, "", ""
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, "", ""
	}
	return response.StatusCode, string(text), response.Header.Get("Location")
}

func (w *chaos) now() time.Duration { return time.Since(w.began) }

// note changes what the clients and the operator share.
func (w *chaos) note(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

func (w *chaos) startClients() (stop func()) {
	ctx, cancel := context.WithCancel(w.t.Context())
	var clients sync.WaitGroup
	for i := range chaosKeys {
		clients.Go(func() { w.use(ctx, w.generator("key", i), i) })
	}
	for i, keys := range watched {
		clients.Go(func() { w.subscribe(ctx, w.generator("subscriber", i), keys) })
	}
	replays := w.generator("replays", 0)
	clients.Go(func() { harness.Every(ctx, 300*time.Millisecond, func() { w.replay(ctx, replays) }) })
	for i, call := range []func(context.Context, *rand.Rand, *client.Client){w.takeTimestamp, w.lookUp, w.orderAnything} {
		rng := w.generator("caller", i)
		clients.Go(func() {
			harness.Every(ctx, 30*time.Millisecond, func() {
				brief, cancel := context.WithTimeout(ctx, time.Second)
				defer cancel()
				call(brief, rng, w.current.Load().Client)
			})
		})
	}
	stop = func() {
		cancel()
		clients.Wait()
	}
	w.t.Cleanup(stop)
	return stop
}

// use reads a key before each write, which would hide a loss. It also asks stores that should not have it, and writes some keys seldom.
func (w *chaos) use(ctx context.Context, rng *rand.Rand, i int) {
	var store uint64
	harness.Every(ctx, 50*time.Millisecond, func() {
		if store == 0 || rng.IntN(5) == 0 {
			store = 1 + rng.Uint64N(w.lastStore.Load())
		}
		asked := store
		if store = w.access(ctx, rng, access{store: asked, key: chaosKey(i)}); store == asked && rng.IntN([]int{2, 2, 30}[i%3]) == 0 {
			store = w.access(ctx, rng, access{store: asked, key: chaosKey(i), value: fmt.Sprintf("%016x", rng.Uint64()), write: true})
		}
	})
}

// access records one request. It returns the store that answered, or that it was redirected to, or else 0.
func (w *chaos) access(ctx context.Context, rng *rand.Rand, a access) (owner uint64) {
	ctx, cancel := context.WithTimeout(ctx, 200*time.Millisecond<<rng.IntN(4))
	defer cancel()
	a.call = w.now()
	status, answer, location := send(ctx, map[bool]string{true: http.MethodPut, false: http.MethodGet}[a.write], "http://"+w.address(a.store, 0)+"/keys/"+a.key, a.value)
	a.ret = w.now()
	switch {
	case status == http.StatusTemporaryRedirect:
		for store := range w.lastStore.Load() + 1 {
			if strings.Contains(location, w.address(store, 0)) {
				return store
			}
		}
		return 0
	case status == http.StatusOK && a.write:
		commit, _ := strconv.ParseUint(strings.TrimSpace(answer), 10, 64)
		a.commit, owner = region.Timestamp(commit), a.store
	case status == http.StatusOK:
		a.value, owner = answer, a.store
	case status == http.StatusNotFound:
		owner = a.store
	case !a.write:
		return 0
	}
	w.note(func() {
		if w.accesses = append(w.accesses, a); owner != 0 {
			w.served[a.key] = a
		}
	})
	return owner
}

func (w *chaos) takeTimestamp(ctx context.Context, _ *rand.Rand, c *client.Client) {
	call := w.now()
	if at, err := c.Timestamp(ctx); err == nil && c == w.current.Load().Client {
		taken := stamp{during: during{call, w.now()}, at: at}
		w.givers.Store(at, c)
		w.note(func() { w.stamps = append(w.stamps, taken) })
	}
}

func (w *chaos) lookUp(ctx context.Context, rng *rand.Rand, c *client.Client) {
	call, key := w.now(), chaosKey(rng.IntN(chaosKeys))
	if span, err := c.Locate(ctx, []byte(key)); err == nil && !span.IsGap() && !span.Unconfirmed() {
		found := lookup{during{call, w.now()}, key, span.ID, span.Epoch}
		w.note(func() { w.lookups = append(w.lookups, found) })
	}
}

func (w *chaos) orderAnything(ctx context.Context, rng *rand.Rand, c *client.Client) {
	at, to := rng.IntN(chaosKeys), 1+rng.Uint64N(w.lastStore.Load())
	span, err := c.Locate(ctx, []byte(chaosKey(at)))
	if err != nil || span.IsGap() || w.calm.Load() {
		return
	}
	order := client.Order{Region: span.Region, Steps: client.MoveSteps(&span.Region, []uint64{to}, to)}
	switch rng.IntN(5) {
	case 0:
		order.Steps = []client.Step{{Kind: client.Split, Keys: [][]byte{[]byte(chaosKey(at))}}}
	case 1:
		next, err := c.Locate(ctx, span.Range.End)
		if err != nil || next.IsGap() {
			return
		}
		order.Other, order.Steps = next.Region, append(client.MoveSteps(&span.Region, []uint64{next.Leader}, next.Leader), client.Step{Kind: client.Merge})
	}
	if id, err := c.AddOrder(ctx, order); err == nil && rng.IntN(8) == 0 {
		_ = c.CancelOrder(ctx, id)
	}
}

// The narrow ranges show a loss that a wide one would be told of for other keys' sake.
var watched = []keyRange{{}, {"k00", "k01"}, {"k02", "k03"}, {"k04", "k06"}, {"k08", "k09"}, {"k10", ""}}

// subscribe keeps a copy as the manual says: it resumes from the last resolved timestamp, and starts afresh when that has expired.
func (w *chaos) subscribe(ctx context.Context, rng *rand.Rand, keys keyRange) {
	var s *stream
	harness.Every(ctx, 50*time.Millisecond, func() {
		if s == nil || s.expired || s.resolved() == 0 {
			call, c := w.now(), w.current.Load().Client
			now, err := c.Timestamp(ctx)
			if err != nil {
				return
			}
			s = w.newStream(keys, stamp{during: during{call: call}, at: now})
			s.givenBy = c
		}
		// Some sessions are short, so that it also resumes.
		batches := 20 << rng.IntN(8)
		err := w.follow(ctx, s, func(resolved region.Timestamp) bool {
			w.note(func() { w.resolved[keys] = max(w.resolved[keys], resolved) })
			batches--
			return batches > 0
		})
		w.note(func() { w.feedErrors[keys] = err })
	})
}

// replay reads one key's feed from any timestamp of the run until the latest, as a subscriber does that has been away.
func (w *chaos) replay(ctx context.Context, rng *rand.Rand) {
	var taken []stamp
	if w.note(func() { taken = w.stamps }); len(taken) > 0 {
		i := rng.IntN(chaosKeys)
		s := w.newStream(keyRange{chaosKey(i), chaosKey(i + 1)}, taken[rng.IntN(len(taken))])
		giver, _ := w.givers.Load(s.after)
		s.givenBy, _ = giver.(*client.Client)
		_ = w.follow(ctx, s, func(resolved region.Timestamp) bool { return resolved < taken[len(taken)-1].at })
	}
}

func (w *chaos) newStream(keys keyRange, from stamp) *stream {
	s := &stream{during: from.during, keys: keys, after: from.at}
	w.note(func() { w.streams = append(w.streams, s) })
	return s
}

// follow adds one subscription to a stream. It lasts while more says so, and no longer than its cluster.
func (w *chaos) follow(ctx context.Context, s *stream, more func(resolved region.Timestamp) bool) error {
	c := w.current.Load()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.life, cancel)()
	options := client.SubscribeOptions{Range: s.keys.bytes(), After: max(s.after, s.resolved()), Contents: s.resolved() == 0}
	// A timestamp goes with its cluster's ID. One from before a restore that kept the feeds goes without.
	if s.givenBy == c.Client {
		options.ClusterID = c.Client.ClusterID()
	}
	feed, err := c.Client.Subscribe(ctx, options)
	if err == nil {
		defer feed.Close()
	}
	for wanted := true; err == nil && wanted; {
		var batch client.Batch
		batch, err = feed.Next()
		for _, change := range batch.Changes {
			s.events = append(s.events, event{string(change.Key), string(change.Value), change.Timestamp})
		}
		if batch.Resolved != 0 {
			s.events = append(s.events, event{at: batch.Resolved})
			if batch.Resolved > options.After {
				s.givenBy = c.Client
			}
		}
		wanted = more(batch.Resolved)
	}
	s.ret, s.expired = w.now(), errors.Is(err, client.ErrExpired)
	return err
}

// unserved lists the keys that no store has served, and the feeds that have not passed a timestamp taken, since some time.
func (w *chaos) unserved(since time.Duration) (waiting []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range chaosKeys {
		if last := w.served[chaosKey(i)]; last.call < since {
			waiting = append(waiting, fmt.Sprint(chaosKey(i), " after ", last))
		}
	}
	first := slices.IndexFunc(w.stamps, func(s stamp) bool { return s.call > since })
	for _, keys := range watched {
		if first < 0 || w.resolved[keys] < w.stamps[first].at {
			waiting = append(waiting, fmt.Sprint("the feed of ", keys, ", whose last error was ", w.feedErrors[keys]))
		}
	}
	return waiting
}
