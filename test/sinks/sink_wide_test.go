package sinks

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

// Each part's trail is longer than its share of the room for bookmarks.
func TestTheMostPartsGoToATopicOfManyPartitions(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	create := []string{"subscription", "create", "out"}
	for part := 1; part < region.MaxSubscriptionParts; part++ {
		create = append(create, fmt.Sprintf("--split-at=%02d", part))
	}
	c.Quarry(create...)
	brokers, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(1400, "changes"))
	require.NoError(t, err)
	defer brokers.Close()
	// The checkpoint stands still, since marking so many partitions would only be slow.
	require.NoError(t, store.Feed.Begin(openWrite, []byte("00")))
	running := harness.Command(t, "", "quarry", c.Aimed("sink", "out", "--resolved-every=1m", "--to=kafka://"+brokers.ListenAddrs()[0]+"/changes")...)
	running.Stderr = t.Output()
	require.NoError(t, running.Start())
	require.Eventually(t, func() bool {
		saved, err := c.Client.Subscription(t.Context(), "out")
		return err == nil && !slices.ContainsFunc(saved.Parts, func(p client.SubscriptionPart) bool { return len(p.Bookmark) == 0 })
	}, harness.Patience, 200*time.Millisecond)
	require.NoError(t, running.Process.Signal(os.Interrupt))
	require.NoError(t, running.Wait())
}
