package test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/storefeed"
)

// startFed starts a replica, a feed server, and a store that leads every key.
func startFed(t *testing.T, dir string, version uint64) (*cluster, *localcluster.Process, *node) {
	c := startCluster(t, localcluster.Config{Replicas: 1, Dir: dir})
	feed, err := c.StartFeed()
	require.NoError(t, err)
	store := c.startNode(version)
	store.lead(storefeed.Handover{}, version)
	return c, feed, store
}

func (c *cluster) waitForRetention(past region.Timestamp) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		point, _, _ := c.Client.Retention(c.t.Context())
		return point > past
	}, patience, 10*time.Millisecond)
}

// consume reads a named subscription through a timestamp, confirms that, and returns what it read.
func (c *cluster) consume(name string, through region.Timestamp, flags ...string) string {
	printed := c.quarry(append([]string{"watch", "--consume", "--name", name, "--resolved-every=0s", fmt.Sprint("--until=", through)}, flags...)...)
	_, receipt, _ := strings.Cut(printed[strings.LastIndex(printed, `"receipt"`):], ":")
	c.quarry("subscription", "confirm", name, strings.Trim(receipt, "}\n"))
	return printed
}

func TestNamedSubscribersAfterARestore(t *testing.T) {
	t.Parallel()
	old, oldFeed, oldStore := startFed(t, "", 1)
	for _, name := range []string{"current", "behind"} {
		old.quarry("subscription", "create", name, "--prefix=user/")
	}
	backup, dir := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	old.quarry("backup", backup)
	old.quarry("subscription", "drop", "behind")
	old.quarry("subscription", "retention", "1s")
	oldStore.put([]byte("first"), []byte("user/1"))
	discarded := oldStore.put([]byte("second"), []byte("user/1"))
	consumed := oldStore.timestamp()
	old.consume("current", consumed)
	oldStore.discardThrough(discarded)
	oldStore.put([]byte("unread"), []byte("user/2"))
	oldStore.stop()
	oldFeed.Kill()
	old.Replicas[0].Kill()

	succeeds(t, "restore", backup, vouched(), "--keep-feeds", "--data", firstReplica(dir))
	c := startCluster(t, localcluster.Config{Replicas: 1, Dir: dir})
	store := c.startNode(2)
	store.versions, store.discarded = oldStore.versions, oldStore.discarded
	store.lead(storefeed.Handover{}, 2)
	_, err := c.StartFeed()
	require.NoError(t, err)
	require.Contains(t, c.quarry("subscription", "retention"), "may have let stores discard")

	for _, name := range []string{"current", "behind", "behind"} {
		code, _, stderr := run(t, c.aimed("watch", "--consume", "--name", name)...)
		require.NotZero(t, code)
		require.Regexp(t, `expired: changes to the keys from "user/" up to "user0" after timestamp \d+ .*resume after .*drop the subscription`, stderr)
	}
	require.Equal(t, "true true", c.column("history_expired", "subscription", "list"))

	last := store.put([]byte("new"), []byte("user/3"))
	fails(t, "--lost-point", c.aimed("watch", fmt.Sprint("--after=", consumed))...)
	c.quarry("subscription", "retention", fmt.Sprint("--lost-point=", consumed))
	printed := c.consume("current", last, fmt.Sprint("--after=", consumed))
	require.Equal(t, 2, strings.Count(printed, `"key"`), printed)
	require.Equal(t, "true false", c.column("history_expired", "subscription", "list"))
	c.quarry("subscription", "retention", "1s")
	c.waitForRetention(last - 1)
	require.NotContains(t, c.quarry("subscription", "retention"), "restored")
}

func TestLookingRenewsNothing(t *testing.T) {
	t.Parallel()
	c, _, store := startFed(t, "", 1)
	c.quarry("subscription", "retention", "1s")
	c.quarry("subscription", "create", "audit", "--ttl=5s")
	watch := follow(t, command(t, "", "quarry", c.aimed("watch", "--name=audit")...))
	watch("resolved")
	c.waitForRetention(store.put([]byte("first"), []byte("k")))
	require.NotContains(t, c.quarry("subscription", "list"), "audit")
	store.put([]byte("second"), []byte("k"))
	watch("second")
}

func TestALateSaveBringsNothingBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1})
	saved, err := c.Client.SaveSubscription(t.Context(), client.NamedSubscription{Name: "audit"})
	require.NoError(t, err)
	listed, err := c.Client.Subscription(t.Context(), "audit")
	require.NoError(t, err)
	_, listed.Checkpoint = c.issue()
	_, err = c.Client.SaveSubscription(t.Context(), listed)
	require.ErrorIs(t, err, client.ErrDenied)

	c.quarry("subscription", "drop", "audit")
	_, err = c.Client.SaveSubscription(t.Context(), saved)
	require.ErrorIs(t, err, client.ErrNotFound)
	require.NotContains(t, c.quarry("subscription", "list"), "audit")
}
