package sinks

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sink"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

// lossyBroker has the topic "changes" on a disk.
type lossyBroker struct {
	*kfake.Cluster
	t             *testing.T
	address, data string
	partitions    int32
}

func startLossyBroker(t *testing.T, partitions int32) *lossyBroker {
	b := &lossyBroker{t: t, address: harness.OwnLoopback() + ":9092", data: t.TempDir(), partitions: partitions}
	b.start(b.address)
	t.Cleanup(func() { b.Close() })
	return b
}

func (b *lossyBroker) start(address string) {
	var err error
	b.Cluster, err = kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(b.partitions, "changes"), kfake.DataDir(b.data), kfake.SyncWrites(),
		kfake.ListenFn(func(string, string) (net.Listener, error) { return net.Listen("tcp", address) }))
	require.NoError(b.t, err)
}

func (b *lossyBroker) url() string { return "kafka://" + b.address + "/changes" }

func (b *lossyBroker) check() sink.Destination {
	to, _, err := sink.Config{URL: b.url(), Subscription: "out", MaxBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}.Destination()
	require.NoError(b.t, err)
	b.t.Cleanup(to.Close)
	require.NoError(b.t, to.Check(b.t.Context(), sink.Source{ID: 1}))
	return to
}

func (b *lossyBroker) open() sink.Destination {
	to := b.check()
	require.NoError(b.t, to.Open(b.t.Context(), 1, func() error { return nil }))
	return to
}

// keep copies the first partition. Its result restarts the broker, with that copy if it loses. Before any sink is let back in,
// another producer then adds so many records to it.
func (b *lossyBroker) keep() (restart func(loses bool, added int)) {
	dir, kept := filepath.Join(b.data, "partitions", "changes-0"), filepath.Join(b.t.TempDir(), "kept")
	require.NoError(b.t, os.CopyFS(kept, os.DirFS(dir)))
	return func(loses bool, added int) {
		b.Close()
		if loses {
			require.NoError(b.t, os.RemoveAll(dir))
			require.NoError(b.t, os.Rename(kept, dir))
		}
		b.start(harness.OwnLoopback() + ":0")
		other, err := kgo.NewClient(kgo.SeedBrokers(b.ListenAddrs()...), kgo.RecordPartitioner(kgo.ManualPartitioner()))
		require.NoError(b.t, err)
		for range added {
			require.NoError(b.t, other.ProduceSync(b.t.Context(), &kgo.Record{Topic: "changes", Key: []byte("another's")}).FirstErr())
		}
		other.Close()
		b.Close()
		b.start(b.address)
	}
}

// headers returns the first of each of the sinks' records in the first partition, aborted or not.
func (b *lossyBroker) headers() (all []string) {
	reader, err := kgo.NewClient(kgo.SeedBrokers(b.address), kgo.KeepControlRecords(),
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{"changes": {0: kgo.NewOffset().AtStart()}}))
	require.NoError(b.t, err)
	defer reader.Close()
	for next, end := int64(0), b.PartitionInfo("changes", 0).HighWatermark; next < end; {
		for _, r := range reader.PollFetches(b.t.Context()).Records() {
			if next = r.Offset + 1; len(r.Headers) > 0 {
				all = append(all, fmt.Sprintf("%s=%s", r.Headers[0].Key, r.Headers[0].Value))
			}
		}
	}
	return all
}

func (b *lossyBroker) hasMarker() bool {
	return slices.ContainsFunc(b.headers(), func(h string) bool { return strings.HasPrefix(h, "quarry-resolved") })
}

// keyInFirst returns one that goes to the first partition.
func (b *lossyBroker) keyInFirst(prefix string) []byte {
	for i := 0; ; i++ {
		if key := fmt.Append(nil, prefix, i); kgo.StickyKeyPartitioner(nil).ForTopic("").Partition(&kgo.Record{Key: key}, int(b.partitions)) == 0 {
			return key
		}
	}
}

// eachLoss runs a trial with no loss, with one, and with one that other records have made up for.
func eachLoss(t *testing.T, trial func(t *testing.T, loses bool, added int)) {
	t.Run("none", func(t *testing.T) { trial(t, false, 5) })
	t.Run("shorter", func(t *testing.T) { trial(t, true, 0) })
	t.Run("as long", func(t *testing.T) { trial(t, true, 5) })
}

func TestNotEvenAnAbortedRecordFollowsWhatKafkaHasLost(t *testing.T) {
	t.Parallel()
	change := func(at region.Timestamp) []region.Change { return []region.Change{{Key: []byte("k"), Timestamp: at}} }
	eachLoss(t, func(t *testing.T, loses bool, added int) {
		for _, marks := range []bool{false, true} {
			b := startLossyBroker(t, 1)
			to := b.open()
			var err error
			require.NoError(t, to.Write(t.Context(), change(1)))
			restart := b.keep()
			require.NoError(t, to.Write(t.Context(), change(2)))
			if marks {
				require.NoError(t, to.Sync(t.Context(), 3))
				restart(loses, added)
				err = to.Mark(t.Context(), 3)
			} else {
				restart(loses, added)
				err = to.Write(t.Context(), change(3))
			}
			if loses {
				require.ErrorContains(t, err, "has lost changes")
				require.Equal(t, []string{"quarry-timestamp=1"}, b.headers())
			} else {
				require.NoError(t, err)
				require.Len(t, b.headers(), 3)
			}
		}
	})
}

// The sink continues the topic, and has no trail of its own yet.
func TestALossBetweenASinksFirstLookAndItsFirstRunIsFound(t *testing.T) {
	t.Parallel()
	eachLoss(t, func(t *testing.T, loses bool, added int) {
		b := startLossyBroker(t, 1)
		earlier := b.open()
		restart := b.keep()
		require.NoError(t, earlier.Write(t.Context(), []region.Change{{Key: []byte("k"), Timestamp: 1}}))
		require.NoError(t, earlier.Mark(t.Context(), 2))
		earlier.Close()
		next := b.check()
		restart(loses, added)
		if err := next.Open(t.Context(), 2, func() error { return nil }); loses {
			require.ErrorContains(t, err, "has lost changes")
			require.NoError(t, next.Open(t.Context(), 3, func() error { return nil }), "the next run must get as far as its refusal")
		} else {
			require.NoError(t, err)
		}
	})
}

func TestARecordWhoseCommitKafkaHasLostCountsAsLost(t *testing.T) {
	t.Parallel()
	eachLoss(t, func(t *testing.T, loses bool, added int) {
		b := startLossyBroker(t, 1)
		to := b.open()
		kept := make(chan func(bool, int), 1)
		b.ControlKey(kmsg.EndTxn.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
			b.DropControl()
			kept <- b.keep()
			return nil, nil, false
		})
		require.NoError(t, to.Write(t.Context(), []region.Change{{Key: []byte("k"), Timestamp: 1}}))
		(<-kept)(loses, added)
		if err := to.Sync(t.Context(), 2); loses {
			require.ErrorContains(t, err, "has lost changes")
		} else {
			require.NoError(t, err)
		}
	})
}

// Open writes hold each part's checkpoint back, so that the part which marks is the first to act after the loss.
func TestNoMarkerPassesWhatAnotherPartHasLost(t *testing.T) {
	t.Parallel()
	const open = 2
	for _, restarts := range []bool{false, true} {
		eachLoss(t, func(t *testing.T, loses bool, added int) {
			c, _, store := harness.StartFed(t, "", 1)
			b := startLossyBroker(t, 100) // A trail of so many is no usual bookmark.
			require.NoError(t, store.Feed.Begin(open, []byte("a")))
			c.Quarry("subscription", "create", "out", "--split-at=m")
			running, await := c.SinkLog("--to", b.url())
			await("part=0")
			await("part=1")
			restart := b.keep()
			lost := store.Put([]byte("v"), b.keyInFirst("z"))
			awaitCheckpoint(c, 1, lost)
			require.NoError(t, store.Feed.Begin(open, []byte("z")))
			time.Sleep(3 * storefeed.TickInterval)
			if restarts {
				require.NoError(t, running.Process.Kill())
				_ = running.Wait()
			}
			restart(loses, added)
			if restarts {
				_, await = c.SinkLog("--to", b.url())
			}
			store.Feed.Abort(open, []byte("a"))
			if loses {
				await("has lost changes that it had acknowledged, or is an older copy")
				require.False(t, b.hasMarker())
			} else {
				require.Eventually(t, b.hasMarker, harness.Patience, 50*time.Millisecond)
			}
		})
	}
}

func awaitCheckpoint(c *harness.Rig, part int, least region.Timestamp) {
	require.Eventually(c.T, func() bool {
		now, err := c.Client.Subscription(c.T.Context(), "out")
		return err == nil && now.Parts[part].Checkpoint >= least
	}, harness.Patience, 10*time.Millisecond)
}
