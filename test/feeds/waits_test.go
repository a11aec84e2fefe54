package feeds

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/shelf"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/probe"
	"quarry.example/quarry/server/test/harness"
)

// requireAll reads a feed through last. It must give just what was written to its keys, each key's changes in order.
func requireAll(t assert.TestingT, next source, options client.SubscribeOptions, written []region.Change, last region.Timestamp) {
	describe := func(change region.Change, before []byte) string {
		if !options.PreviousValues {
			before = nil
		}
		return fmt.Sprintf("%d %.4x %.4x", change.Timestamp, sha256.Sum256(change.Value), sha256.Sum256(before))
	}
	want, values := map[string][]string{}, map[string][]byte{}
	for _, change := range written {
		key := string(change.Key)
		if change.Timestamp > options.After && change.Timestamp <= last && options.Range.Contains(change.Key) &&
			(options.Ranges == nil || change.Key[0] == options.Ranges[0].Start[0]) {
			want[key] = append(want[key], describe(change, values[key]))
		}
		values[key] = change.Value
	}
	got := map[string][]string{}
	for resolved := region.Timestamp(0); resolved < last; {
		batch, err := next()
		if !assert.NoError(t, err) {
			return
		}
		for _, change := range batch.Changes {
			assert.Greater(t, change.Timestamp, resolved)
			var before []byte
			if change.Before != nil {
				before = change.Before.Value
			}
			if told := describe(change, before); change.Timestamp <= last && !slices.Contains(got[string(change.Key)], told) {
				got[string(change.Key)] = append(got[string(change.Key)], told)
			}
		}
		resolved = max(resolved, batch.Resolved)
	}
	assert.True(t, assert.ObjectsAreEqual(want, got), "%d keys came, and %d were written, or their changes differ", len(got), len(want))
}

func (c *cramped) written() []region.Change {
	all := slices.Concat(c.stores[0].Versions, c.stores[1].Versions)
	slices.SortStableFunc(all, func(a, b region.Change) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	return all
}

// awaitCapture returns once the feed server's log has all that has been written.
func (c *cramped) awaitCapture() {
	ctx, cancel := context.WithCancel(c.T.Context())
	defer cancel()
	now, next := c.Timestamp(), c.inGoUntil(ctx, client.SubscribeOptions{})
	for batch, err := next(); batch.Resolved < now; batch, err = next() {
		require.NoError(c.T, err)
	}
}

// inTime runs some readers side by side, until they end or the harness's patience does.
func inTime(t *testing.T, what string, readers []func()) {
	var reading sync.WaitGroup
	t.Cleanup(reading.Wait)
	for _, read := range readers {
		reading.Go(read)
	}
	done := make(chan struct{})
	go func() { reading.Wait(); close(done) }()
	select {
	case <-done:
	case <-time.After(harness.Patience):
		require.FailNow(t, what+" stand still")
	}
}

func TestACrowdThatWaitsForAStoreHoldsUpNoSubscriberToOtherKeys(t *testing.T) {
	for name, fail := range map[string]func(*cramped) (mend func()){
		"it is dead": func(c *cramped) func() {
			c.stores[1].Stop()
			return func() { c.stores[1].Move(secondHalf, c.stores[0], 2) }
		},
		"its reads hang": func(c *cramped) func() {
			c.stores[1].Reading.Lock()
			mend := sync.OnceFunc(c.stores[1].Reading.Unlock)
			c.T.Cleanup(mend)
			return mend
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCramped(t)
			c.awaitCapture()
			began := c.Timestamp()
			// 250 questions about these keys take as much memory as all subscribers have.
			for i, letter := range []byte("az") {
				var keys [][]byte
				for n := range byte(region.MaxRanges) {
					keys = append(keys, append([]byte{letter, 2 * n}, bytes.Repeat([]byte("k"), 900)...))
				}
				c.stores[i].Put([]byte("short"), keys...)
				c.stores[i].Put(bytes.Repeat([]byte{letter}, 300<<10), []byte{letter, 0})
				c.stores[i].Put(bytes.Repeat([]byte{letter + 128}, 300<<10), []byte{letter, 0})
			}
			written, last := c.written(), c.Timestamp()
			c.awaitCapture()
			mend := fail(c)

			reader := func(start func() (source, client.SubscribeOptions)) func() {
				next, options := start()
				return func() { requireAll(t, next, options, written, last) }
			}
			kinds := c.kinds('z', began)
			var crowd sync.WaitGroup
			t.Cleanup(crowd.Wait)
			for _, start := range slices.Concat(kinds, kinds[1:3]) {
				crowd.Go(reader(start))
			}
			short := client.SubscribeOptions{Range: region.Range{Start: []byte{'z', 0, 0}}, After: began, PreviousValues: true}
			var resumed []source
			for range 300 {
				resumed = append(resumed, c.inGo(short))
			}
			time.Sleep(time.Second)
			for _, next := range resumed {
				crowd.Go(func() { requireAll(t, next, short, written, last) })
			}
			time.Sleep(2 * time.Second)
			var others []func()
			for _, start := range c.kinds('a', began) {
				others = append(others, reader(start))
			}
			inTime(t, "subscribers to the healthy store's keys", others)
			mend()
			inTime(t, "those that waited for the store", []func(){crowd.Wait})
			require.Zero(t, c.breaks.Load(), "consumers were cut off for others")
		})
	}
}

func TestAFeedWithPreviousValuesGoesOnBesideItsDeadStore(t *testing.T) {
	t.Parallel()
	c := startCramped(t)
	c.awaitCapture()
	options := client.SubscribeOptions{After: c.Timestamp(), PreviousValues: true}
	for _, length := range []int{1, 300 << 10, 2} {
		c.stores[1].Put(bytes.Repeat([]byte("v"), length), []byte("x"), []byte("y"))
		c.stores[0].Put(bytes.Repeat([]byte("v"), length), []byte("a"))
	}
	c.awaitCapture()
	c.stores[1].Stop()

	sources := []source{c.inGo(options), c.overHTTP(options), overGRPC(t, c.feed, options)}
	seen := make([][]client.Batch, len(sources))
	for range 2 {
		latest := c.stores[0].Put([]byte("later"), []byte("a"))
		var readers []func()
		for i, next := range sources {
			readers = append(readers, func() {
				for came := false; !came; {
					batch, err := next()
					if !assert.NoError(t, err) {
						return
					}
					kept := client.Batch{Resolved: batch.Resolved}
					for _, change := range batch.Changes {
						change.Key, change.Value, change.Before = bytes.Clone(change.Key), bytes.Clone(change.Value), &region.Before{Value: bytes.Clone(change.Before.Value)}
						kept.Changes, came = append(kept.Changes, change), came || change.Timestamp == latest
					}
					seen[i] = append(seen[i], kept)
				}
			})
		}
		inTime(t, "the healthy store's changes", readers)
	}

	written := c.written()
	c.stores[1].Move(secondHalf, c.stores[0], 2)
	last := c.stores[0].Put([]byte("back"), []byte("x"))
	written = append(written, region.Change{Key: []byte("x"), Value: []byte("back"), Timestamp: last})
	var readers []func()
	for i, next := range sources {
		readers = append(readers, func() {
			requireAll(t, func() (batch client.Batch, _ error) {
				if len(seen[i]) == 0 {
					return next()
				}
				batch, seen[i] = seen[i][0], seen[i][1:]
				return batch, nil
			}, options, written, last)
		})
	}
	inTime(t, "the feeds", readers)
}

func TestConsumersThatStallInALongValueKeepNobodyWaitingAndLoseNothing(t *testing.T) {
	t.Parallel()
	c := startCramped(t)
	c.stores[0].Put(bytes.Repeat([]byte{1, 2, 3}, 100<<10), []byte("k"))
	options := client.SubscribeOptions{After: c.Timestamp(), PreviousValues: true}
	// This is longer than the memory for long values, and than what a socket holds. Some characters straddle its pieces.
	last := c.stores[0].Put(bytes.Repeat([]byte(`é"€`), 1<<20), []byte("k"))
	var stalled []source
	for range 2 {
		stalled = append(stalled, c.overHTTP(options))
	}
	for _, turn := range [][]source{{c.overHTTP(options), overGRPC(t, c.feed, options)}, stalled} {
		var readers []func()
		for _, next := range turn {
			readers = append(readers, func() { requireAll(t, next, options, c.written(), last) })
		}
		inTime(t, "consumers", readers)
	}
	require.Zero(t, c.breaks.Load(), "consumers were cut off for others")
}

func TestWhatWaitsInAHostedStreamDoesNotGrowWithItsRanges(t *testing.T) {
	t.Parallel()
	c := startCramped(t)
	ranges, after := prefixes('a'), c.Timestamp()
	for _, keys := range ranges {
		for range 4 {
			c.stores[0].Put(make([]byte, 8<<10), keys.Start)
		}
	}
	hosted := shelf.With(t.Context(), shelf.New(t.TempDir(), semaphore.NewWeighted(0)))
	// Each range's changes would fit in the usual credit. A feed that is never read does not mend its connection, so each try has its own.
	require.EventuallyWithT(t, func(try *assert.CollectT) {
		feed, err := c.Client.Subscribe(hosted, client.SubscribeOptions{Ranges: ranges, After: after})
		require.NoError(try, err)
		defer feed.Close()
		time.Sleep(time.Second)
		lag := probe.Feeds(t.Context(), []string{c.feed.Addr}, nil, &quarryv1.LagRequest{Limit: region.MaxRanges})[0].Lag
		require.Len(try, lag.GetSubscribers(), len(ranges))
		for _, s := range lag.GetSubscribers() {
			require.Equal(try, "not reading fast enough", s.GetState())
		}
	}, harness.Patience, 50*time.Millisecond)
}

func TestStatusAndLagBlameTheStoreThatKeepsAFeedWaiting(t *testing.T) {
	t.Parallel()
	c := startCramped(t)
	c.awaitCapture()
	options := client.SubscribeOptions{After: c.Timestamp(), PreviousValues: true}
	next := c.inGo(options)
	c.stores[1].Reading.Lock()
	mend := sync.OnceFunc(c.stores[1].Reading.Unlock)
	defer mend()
	written, last := []region.Change{{Key: []byte("x")}}, c.stores[1].Put(nil, []byte("x"))
	written[0].Timestamp = last
	var reading sync.WaitGroup
	t.Cleanup(reading.Wait)
	reading.Go(func() { requireAll(t, next, options, written, last) })
	// The feed itself then runs out of credit.
	time.Sleep(time.Second)
	c.stores[0].Put(make([]byte, 5<<20), []byte("a"))

	said := func(command string) string {
		output, _ := harness.Command(t, "", "quarry", c.Aimed(command)...).CombinedOutput()
		return string(output)
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		lag := said("lag")
		require.Contains(t, lag, "waiting for a store to read its keys")
		require.NotContains(t, lag, "not reading fast enough")
		require.Contains(t, said("status"), "a store does not answer reads")
	}, harness.Patience, 500*time.Millisecond)
	mend()
	inTime(t, "the feeds", []func(){reading.Wait})
}

// Each range has more contents than credit, so a server cannot finish any before it is read.
func TestACrowdThatWantsTheContentsOfManyRangesIsAdmittedWhole(t *testing.T) {
	t.Parallel()
	c := startCramped(t)
	ranges := prefixes('a')
	for _, keys := range ranges {
		c.stores[0].Put(make([]byte, 100<<10), keys.Start)
	}
	// The memory for subscribers has room to read 3,700 ranges at once.
	var last source
	for range 70 {
		last = c.inGo(client.SubscribeOptions{Ranges: ranges, Contents: true})
	}
	changes := 0
	inTime(t, "the contents", []func(){func() {
		for batch, err := (client.Batch{}), error(nil); assert.NoError(t, err) && batch.Resolved == 0; changes += len(batch.Changes) {
			batch, err = last()
		}
	}})
	require.Equal(t, len(ranges), changes)
}

// It is that question for which the retention point waits.
func TestAQuestionStaysWithADeadStoreWhileOtherChangesAreLeftOut(t *testing.T) {
	t.Parallel()
	c := startCramped(t)
	c.awaitCapture()
	after := c.Timestamp()
	// This holds the feed's resolved timestamp, and may commit behind a feed that is not read.
	require.NoError(t, c.stores[0].Feed.Begin(2, []byte("b")))
	opened := c.Timestamp()
	c.Timestamp()
	captured, put := c.inGo(client.SubscribeOptions{Range: secondHalf, After: after}), c.stores[1].Put(nil, []byte("x"))
	for batch, err := captured(); batch.Resolved < put; batch, err = captured() {
		require.NoError(t, err)
	}
	c.stores[1].Stop()
	next := c.inGo(client.SubscribeOptions{After: after, PreviousValues: true})
	var reading sync.WaitGroup
	t.Cleanup(reading.Wait)
	reading.Go(func() {
		for err := error(nil); err == nil; {
			_, err = next()
		}
	})
	waitsLong := func(s *quarryv1.Subscriber) bool {
		return s.GetState() == feedwire.StateUnanswered && s.GetResolved() <= uint64(opened)
	}
	for n, began := 0, time.Now(); !slices.ContainsFunc(probe.Feeds(t.Context(), []string{c.feed.Addr}, nil, new(quarryv1.LagRequest))[0].Lag.GetSubscribers(), waitsLong); n++ {
		require.Less(t, time.Since(began), harness.Patience)
		// An earlier write to the same key stays open, so this change is left out too.
		key := fmt.Append(nil, "a", n)
		require.NoError(t, c.stores[0].Feed.Begin(2, key))
		c.Timestamp()
		c.stores[0].Put(nil, key)
		time.Sleep(500 * time.Millisecond)
	}
}

func TestRetentionWaitsForAllThatAFeedMayYetAskAbout(t *testing.T) {
	t.Parallel()
	c := startCramped(t)
	c.awaitCapture()
	after := c.Timestamp()
	// This may commit behind a feed that is not read, while that waits for the other store.
	require.NoError(t, c.stores[0].Feed.Begin(2, []byte("b")))
	opened := c.Timestamp()
	c.Timestamp()
	c.stores[1].Reading.Lock()
	defer c.stores[1].Reading.Unlock()
	c.stores[1].Put(nil, []byte("x"))
	next := c.inGo(client.SubscribeOptions{After: after, PreviousValues: true})
	var reading sync.WaitGroup
	t.Cleanup(reading.Wait)
	reading.Go(func() {
		for err := error(nil); err == nil; {
			_, err = next()
		}
	})
	var waiting []*quarryv1.Subscriber
	require.Eventually(t, func() bool {
		waiting = probe.Feeds(t.Context(), []string{c.feed.Addr}, nil, new(quarryv1.LagRequest))[0].Lag.GetSubscribers()
		return len(waiting) > 0 && waiting[0].GetState() == feedwire.StateUnanswered
	}, harness.Patience, 100*time.Millisecond)
	require.LessOrEqual(t, waiting[0].GetResolved(), uint64(opened))
}

func TestPreviousValuesGoOnBesideATransactionThatRetentionHasPassed(t *testing.T) {
	t.Parallel()
	c := startCramped(t)
	c.awaitCapture()
	c.stores[1].Put([]byte("first"), []byte("x"))
	feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{PreviousValues: true})
	require.NoError(t, err)
	require.NoError(t, c.stores[0].Feed.Begin(2, []byte("b")))
	require.NoError(t, c.Client.SetRetentionLimits(t.Context(), time.Second, 0))
	c.stores[1].DiscardThrough(c.Timestamp())
	require.NoError(t, c.Client.SetRetentionLimits(t.Context(), time.Hour, time.Hour))
	require.Eventually(t, func() bool {
		_, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{After: feed.After()})
		return errors.Is(err, client.ErrExpired)
	}, harness.Patience, 100*time.Millisecond, "the feed server hears of the point")

	c.stores[1].Put([]byte("second"), []byte("x"))
	var batch client.Batch
	for err == nil && len(batch.Changes) == 0 {
		batch, err = feed.Next()
	}
	if errors.Is(err, client.ErrExpired) && feed.Reconnects() > 0 {
		t.Skip("the machine stalled, and no feed can resume from before the point")
	}
	require.NoError(t, err)
	require.Equal(t, "first", string(batch.Changes[0].Before.Value))
}

func TestALongValueThatFindsNoDiskIsLoggedAndComesOnceThereIsOne(t *testing.T) {
	t.Parallel()
	c := startCramped(t)
	options := client.SubscribeOptions{After: c.Timestamp()}
	next, aside := c.overHTTP(options), c.feed.DataDir+"-aside"
	require.NoError(t, os.Rename(c.feed.DataDir, aside))
	last := c.stores[0].Put(bytes.Repeat([]byte("v"), 6<<20), []byte("k"))
	inTime(t, "the consumer and the log", []func(){
		func() { requireAll(t, next, options, c.written(), last) },
		func() {
			for log := []byte(nil); !bytes.Contains(log, []byte("its data folder does not keep it")) && wake.Sleep(t.Context(), 10*time.Millisecond); {
				log, _ = os.ReadFile(c.feed.LogPath)
			}
			assert.NoError(t, os.Rename(aside, c.feed.DataDir))
		},
	})
}
