package feeds

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

// account is a change with its previous value, in few bytes.
func account(c region.Change) string {
	return fmt.Sprintf("%q at %d: %t %.4x, before %t %.4x, contents %t",
		c.Key, c.Timestamp, c.Deleted, sha256.Sum256(c.Value), c.Before.Existed, sha256.Sum256(c.Before.Value), c.Before.Contents)
}

// owed returns the accounts of what a feed must give, from all that was ever written.
func owed(truth []region.Change, options client.SubscribeOptions) (accounts []string) {
	last := map[string]region.Change{}
	for i := 0; i <= len(truth); i++ {
		if options.Contents && (i == len(truth) || truth[i].Timestamp > options.After) {
			for _, c := range last {
				if c.Before = (&region.Before{Contents: true}); !c.Deleted {
					accounts = append(accounts, account(c))
				}
			}
			options.Contents = false
		}
		if i == len(truth) || options.Ranges != nil && !slices.ContainsFunc(options.Ranges, func(r region.Range) bool { return r.Contains(truth[i].Key) }) {
			continue
		}
		c := truth[i]
		earlier, written := last[string(c.Key)]
		if c.Before, last[string(c.Key)] = (&region.Before{Value: earlier.Value, Existed: written && !earlier.Deleted}), c; c.Timestamp > options.After {
			accounts = append(accounts, account(c))
		}
	}
	return slices.Sorted(slices.Values(accounts))
}

// collect reads until the feed has passed what end gives, and checks that nothing follows a resolved timestamp that passes it.
func collect(t *testing.T, next func() (client.Batch, error), end func() region.Timestamp) (accounts []string) {
	for resolved := region.Timestamp(0); end() == 0 || resolved < end(); {
		batch, err := next()
		if !assert.NoError(t, err) {
			break
		}
		for _, c := range batch.Changes {
			assert.Greater(t, c.Timestamp, resolved)
			accounts = append(accounts, account(c))
		}
		resolved = max(resolved, batch.Resolved)
	}
	slices.Sort(accounts)
	return slices.Compact(accounts)
}

func overGRPC(t *testing.T, at *localcluster.Process, options client.SubscribeOptions) func() (client.Batch, error) {
	conn, err := grpc.NewClient(at.Addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(17<<20)))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	request := &quarryv1.SubscribeRequest{Range: wire.RangeToProto(options.Range), After: uint64(options.After), Contents: options.Contents}
	subscribe := quarryv1.NewFeedServiceClient(conn).Subscribe
	if options.PreviousValues {
		subscribe = quarryv1.NewFeedServiceClient(conn).SubscribeWithPrevious
	}
	var stream quarryv1.FeedService_SubscribeWithPreviousClient
	return func() (batch client.Batch, err error) {
		var response *quarryv1.SubscribeResponse
		for ; response == nil && t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			if stream == nil {
				stream, err = subscribe(t.Context(), request)
			}
			if err == nil {
				response, err = stream.Recv()
			}
			if err != nil && !refusal.Retryable(err) {
				return batch, err
			} else if err != nil {
				stream = nil
			}
		}
		if response == nil {
			return batch, t.Context().Err()
		}
		for _, c := range response.GetChanges() {
			before := &region.Before{Value: c.GetBefore().GetValue(), Existed: c.GetBefore().GetExisted(), Contents: c.GetBefore().GetContents()}
			batch.Changes = append(batch.Changes, region.Change{Key: c.GetKey(), Value: c.GetValue(), Deleted: c.GetDeleted(), Timestamp: region.Timestamp(c.GetTimestamp()), Before: before})
		}
		if batch.Resolved = region.Timestamp(response.GetResolved()); batch.Resolved != 0 {
			request.After, request.Contents = response.GetResolved(), false
		}
		return batch, err
	}
}

func TestPreviousValuesAreRightWhateverHappensToTheFeed(t *testing.T) {
	t.Parallel()
	c, first, store := harness.StartFed(t, "", 1)
	second, err := c.StartFeed()
	require.NoError(t, err)
	stores, owners, rng := []*harness.Node{store, c.StartNode(2)}, [4]int{}, rand.New(rand.NewPCG(80, 3))
	var truth []region.Change
	write := func(part int, value []byte, deleted bool, keys ...[]byte) {
		commit := stores[owners[part]].Delete
		if !deleted {
			commit = func(keys ...[]byte) region.Timestamp { return stores[owners[part]].Put(value, keys...) }
		}
		ts := commit(keys...)
		for _, key := range keys {
			truth = append(truth, region.Change{Key: key, Value: value, Deleted: deleted, Timestamp: ts})
		}
	}
	writeSome := func() {
		for range 60 {
			part, n := rng.IntN(len(owners)), byte(rng.IntN(6))
			keys := [][]byte{{byte(part), n}, {byte(part), n, 0}, {byte(part)}}[:1+rng.IntN(3)]
			if rng.IntN(4) == 0 {
				write(part, nil, true, keys...)
			} else {
				write(part, bytes.Repeat(fmt.Append(nil, len(truth)), rng.IntN(3)*rng.IntN(3)*rng.IntN(3000)), false, keys...)
			}
		}
	}
	long := func(fill byte) { write(2, bytes.Repeat([]byte{fill}, region.MaxValueBytes), false, []byte{2, 'l'}) }
	writeSome()
	long(1)
	began := c.Timestamp()
	writeSome()

	var mu sync.Mutex
	var last region.Timestamp
	end := func() region.Timestamp { mu.Lock(); defer mu.Unlock(); return last }
	var reading sync.WaitGroup
	start := func(name string, options client.SubscribeOptions) {
		options.PreviousValues, options.After = true, cmp.Or(options.After, c.Timestamp())
		var next func() (client.Batch, error)
		if name == "gRPC" {
			next = overGRPC(t, first, options)
		} else {
			feed, err := c.Client.Subscribe(t.Context(), options)
			require.NoError(t, err)
			next = feed.Next
		}
		reading.Go(func() {
			got := collect(t, next, end)
			assert.Equal(t, owed(truth, options), got, name)
		})
	}
	apart := []region.Range{keymap.Prefix([]byte{2}), keymap.Prefix([]byte{0, 1}), keymap.Prefix([]byte{0, 3})}
	start("live", client.SubscribeOptions{})
	start("contents", client.SubscribeOptions{After: began, Contents: true, Deduplicate: true})
	start("ranges", client.SubscribeOptions{After: began, Contents: true, Ranges: apart, ResolvedEvery: time.Second})
	start("gRPC", client.SubscribeOptions{After: began, Contents: true})
	// What waits to be resolved does not fit in its memory.
	start("transactions", client.SubscribeOptions{After: began, Transactions: true, TransactionBytes: 200 << 10, Ranges: []region.Range{{End: []byte{2}}}})
	for round := range 8 {
		writeSome()
		part := rng.IntN(len(owners))
		stores[owners[part]].Move(keymap.Prefix([]byte{byte(part)}), stores[1-owners[part]], uint64(round+2))
		if owners[part] = 1 - owners[part]; round%4 == 1 {
			long(byte(round + 1))
			harness.RestartAfterACrash(t, []*localcluster.Process{first, second}[round/4])
		}
		time.Sleep(time.Duration(rng.IntN(150)) * time.Millisecond)
	}
	write(2, nil, true, []byte{2, 'l'})
	start("history", client.SubscribeOptions{After: began})
	mu.Lock()
	last = c.Timestamp()
	mu.Unlock()
	reading.Wait()
}

func TestAPreviousValueMayBeOlderThanTheRetentionPoint(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	require.NoError(t, c.Client.SetRetention(t.Context(), time.Second))
	store.Put([]byte("oldest"), []byte("k"))
	store.Put([]byte("old"), []byte("k"))
	c.Typed("subscription create held --diff")
	held, err := c.Client.Subscription(t.Context(), "held")
	require.NoError(t, err)
	changed := store.Put([]byte("new"), []byte("k"))
	store.DiscardThrough(held.Checkpoint - 1)
	require.Regexp(t, `^\{"key":"k","value":"new","before":"old","timestamp":"\d+","time":"[^"]+"\}\n$`, c.Typed(fmt.Sprint("watch --name held --changes-only --until ", changed)))

	// The feed server's log still has the change, but no store what it replaced.
	changed = store.Put([]byte("newest"), []byte("k"))
	store.Forget(changed, storefeed.ErrExpired)
	c.Refuses("no longer all kept", "watch", "--name", "held", "--until", fmt.Sprint(changed))
}

func TestAResolvedTimestampWaitsForPreviousValues(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	feed, err := c.Client.Subscribe(ctx, client.SubscribeOptions{PreviousValues: true})
	require.NoError(t, err)
	require.NoError(t, harness.ErrorOf(harness.ReadThrough(feed, c.Timestamp())))
	store.Reading.Lock()
	time.AfterFunc(1500*time.Millisecond, store.Reading.Unlock)
	changes, err := harness.ReadThrough(feed, store.Put(nil, []byte("a"), []byte("b")))
	require.NoError(t, err)
	require.Equal(t, 2, changes)
}

func TestSeveralPrefixesHaveOneCheckpoint(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	store.Put([]byte("1"), []byte("c,d/1"), []byte("b/1"), []byte("a/1"))
	c.Typed("subscription create out --contents --prefix c,d/ --prefix a/ --prefix a/1 --split-at c,d/")
	require.Regexp(t, `out +a/ \.\. a0, c,d/ \.\. c,d0 `, c.Typed("subscription list"))
	c.Refuses("in none of the subscription's ranges", "subscription", "create", "other", "--prefix=a/", "--prefix=c/", "--split-at=b")
	c.Refuses("--from and --prefix", "watch", "--from=a", "--prefix=a/", "--prefix=c/")

	// A write that stays open between the prefixes holds nothing up.
	require.NoError(t, store.Feed.Begin(7, []byte("b/open")))
	last := store.Put([]byte("2"), []byte("a/1"), []byte("b/1"), []byte("c,d/2"))
	truth := slices.DeleteFunc(slices.Clone(store.Versions), func(c region.Change) bool { return c.Key[0] == 'b' })
	watched := harness.ParseLines(t, []byte(c.Typed(fmt.Sprint("watch --name out --until ", last))))
	harness.Destination{Fenced: true}.Check(t, [][]harness.Arrival{watched}, truth)
	to := harness.ToFolder(t, "part-00", "part-01")
	c.StartSink(to)
	to.Check(t, to.AwaitMarkers(t, last), truth)
	require.Eventually(t, func() bool { return c.Checkpoint() >= last }, harness.Patience, 10*time.Millisecond)
}

func TestContentsOfSeveralRangesGoOnFromAKey(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	at := store.Put(nil, []byte("a1"), []byte("c1"), []byte("c2"), []byte("d"), []byte("e1"))
	ranges := []region.Range{keymap.Prefix([]byte("a")), keymap.Prefix([]byte("c")), keymap.Prefix([]byte("e"))}
	for from, left := range map[string]int{"": 4, "b": 3, "c2": 2, "z": 0} {
		feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{Ranges: ranges, After: at, Contents: true, ContentsFrom: []byte(from)})
		require.NoError(t, err)
		changes, err := harness.ReadThrough(feed, at)
		require.NoError(t, err)
		require.Equal(t, left, changes, from)
	}
}

func TestOnlyASubscriberThatHeedsItsRangesAndPreviousValuesResumesOne(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, harness.Alone)
	conn, err := grpc.NewClient(c.AwaitLeader().Addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	for name, flags := range map[string]string{"diff": "--diff", "ranges": "--prefix a --prefix c"} {
		c.Typed("subscription create " + name + " " + flags)
		_, err := quarryv1.NewFeedRegistryServiceClient(conn).SaveSubscription(t.Context(),
			&quarryv1.SaveSubscriptionRequest{Subscription: &quarryv1.Subscription{Name: name}, ResumeToken: 1})
		require.ErrorContains(t, err, "which this subscriber may not heed")
		require.NoError(t, harness.ErrorOf(c.Client.ResumeSubscription(t.Context(), name)))
	}
	var many []region.Range
	for i := range region.MaxRanges + 1 {
		many = append(many, keymap.Point([]byte{byte(i)}))
	}
	require.ErrorContains(t, harness.ErrorOf(c.Client.CreateSubscription(t.Context(), client.NamedSubscription{Name: "many", Ranges: many})), "at most 64")
}
