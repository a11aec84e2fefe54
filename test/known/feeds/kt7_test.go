//go:build known

package cases

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

func TestKT7_ALossIsFoundThoughTheTrailHasNoRoom(t *testing.T) { loseAnOldRecord(t, true) }

// No long keys have taken the room.
func TestKT7_Control(t *testing.T) { loseAnOldRecord(t, false) }

func takeAllRoom(t *testing.T, c *harness.Rig) {
	for n, ranges := 0, 32; ranges > 0; n++ {
		long := client.NamedSubscription{Name: fmt.Sprint("long-", n)}
		for i := range ranges {
			key := append([]byte{byte(i)}, bytes.Repeat([]byte("k"), 400*ranges)...)
			long.Ranges = append(long.Ranges, region.Range{Start: key, End: append(slices.Clip(key), 1)})
		}
		if _, err := c.Client.CreateSubscription(t.Context(), long); err != nil {
			require.ErrorIs(t, err, client.ErrInvalid)
			ranges /= 2
		} else if n > 200 {
			return
		}
	}
}

// An open write holds the first part back, so no marker comes. The second writes to the first partition, and then to all the others.
func loseAnOldRecord(t *testing.T, cramped bool) {
	const partitions, openWrite = 400, 2
	c, _, store := harness.StartFed(t, "", 1)
	require.NoError(t, store.Feed.Begin(openWrite, []byte("a")))
	if c.Quarry("subscription", "create", "out", "--split-at=m"); cramped {
		takeAllRoom(t, c)
	}
	address, data, kept := harness.OwnLoopback()+":9092", t.TempDir(), filepath.Join(t.TempDir(), "kept")
	start := func() *kfake.Cluster {
		broker, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(partitions, "changes"), kfake.DataDir(data),
			kfake.ListenFn(func(string, string) (net.Listener, error) { return net.Listen("tcp", address) }))
		require.NoError(t, err)
		return broker
	}
	var keys [2][][]byte
	for i := range 10 * partitions {
		key := fmt.Append(nil, "z", i)
		group := min(kgo.StickyKeyPartitioner(nil).ForTopic("").Partition(&kgo.Record{Key: key}, partitions), 1)
		keys[group] = append(keys[group], key)
	}
	first := filepath.Join(data, "partitions", "changes-0")
	start().Close()
	require.NoError(t, os.CopyFS(kept, os.DirFS(first)))
	broker := start()
	running, _ := c.SinkLog("--to=kafka://" + address + "/changes")
	for _, group := range keys {
		written := store.Put([]byte("v"), group...)
		require.Eventually(t, func() bool {
			saved, err := c.Client.Subscription(t.Context(), "out")
			return err == nil && saved.Parts[1].Checkpoint >= written
		}, harness.Patience, 10*time.Millisecond)
	}
	require.NoError(t, running.Process.Kill())
	_ = running.Wait()
	broker.Close()
	require.NoError(t, os.RemoveAll(first))
	require.NoError(t, os.Rename(kept, first))
	defer start().Close()
	running, await := c.SinkLog("--to=kafka://" + address + "/changes")
	ended := make(chan struct{})
	go func() { _ = running.Wait(); close(ended) }()
	defer func() { _ = running.Process.Kill(); <-ended }()
	store.Feed.Abort(openWrite, []byte("a"))
	now := store.Timestamp()
	require.Eventually(t, func() bool {
		select {
		case <-ended:
			return true
		default:
			return c.Checkpoint() >= now
		}
	}, harness.Patience, 10*time.Millisecond)
	require.Less(t, c.Checkpoint(), now, "markers pass the change that the topic has lost")
	await("has lost changes")
}
