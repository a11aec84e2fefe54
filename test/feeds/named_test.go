package feeds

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
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

func waitForRetention(c *harness.Rig, past region.Timestamp) {
	c.T.Helper()
	require.Eventually(c.T, func() bool {
		point, _, _ := c.Client.Retention(c.T.Context())
		return point > past
	}, harness.Patience, 10*time.Millisecond)
}

// consume reads a named subscription through a timestamp, confirms that, and returns what it read.
func consume(c *harness.Rig, name string, through region.Timestamp, flags ...string) string {
	printed := c.Quarry(append([]string{"watch", "--consume", "--name", name, "--resolved-every=0s", fmt.Sprint("--until=", through)}, flags...)...)
	_, receipt, _ := strings.Cut(printed[strings.LastIndex(printed, `"receipt"`):], ":")
	c.Quarry("subscription", "confirm", name, strings.Trim(receipt, "}\n"))
	return printed
}

func TestNamedSubscribersAfterARestore(t *testing.T) {
	t.Parallel()
	old, oldFeed, oldStore := harness.StartFed(t, "", 1, harness.Inheriting)
	for _, name := range []string{"current", "behind"} {
		old.Quarry("subscription", "create", name, "--prefix=user/")
	}
	backup, dir := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	old.Quarry("backup", backup)
	old.Quarry("subscription", "drop", "behind")
	old.Quarry("subscription", "retention", "1s")
	oldStore.Put([]byte("first"), []byte("user/1"))
	discarded := oldStore.Put([]byte("second"), []byte("user/1"))
	consumed := oldStore.Timestamp()
	consume(old, "current", consumed)
	oldStore.DiscardThrough(discarded)
	oldStore.Put([]byte("unread"), []byte("user/2"))
	oldStore.Stop()
	oldFeed.Kill()
	old.Replicas[0].Kill()

	harness.Succeeds(t, "restore", backup, harness.Vouched(), "--keep-feeds", "--data", harness.FirstReplica(dir))
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Dir: dir})
	store := c.StartNode(2, harness.Inheriting)
	store.Versions, store.Discarded = oldStore.Versions, oldStore.Discarded
	store.Lead(storefeed.Handover{}, 2)
	_, err := c.StartFeed()
	require.NoError(t, err)
	require.Contains(t, c.Quarry("subscription", "retention"), "may have let stores discard")

	for _, name := range []string{"current", "behind", "behind"} {
		code, _, stderr := harness.Run(t, c.Aimed("watch", "--consume", "--name", name)...)
		require.NotZero(t, code)
		require.Regexp(t, `expired: changes to the keys from "user/" up to "user0" after timestamp \d+ .*resume after .*drop the subscription`, stderr)
	}
	require.Equal(t, "true true", c.Column("history_expired", "subscription", "list"))

	last := store.Put([]byte("new"), []byte("user/3"))
	printed := consume(c, "current", last, fmt.Sprint("--after=", consumed))
	require.Equal(t, 2, strings.Count(printed, `"key"`), printed)
	require.Equal(t, "true false", c.Column("history_expired", "subscription", "list"))
	c.Quarry("subscription", "retention", "1s")
	waitForRetention(c, last-1)
	require.NotContains(t, c.Quarry("subscription", "retention"), "restored")
}

func TestLookingRenewsNothing(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "retention", "1s")
	c.Quarry("subscription", "create", "audit", "--ttl=5s")
	watch := harness.Follow(t, harness.Command(t, "", "quarry", c.Aimed("watch", "--name=audit")...))
	watch("resolved")
	waitForRetention(c, store.Put([]byte("first"), []byte("k")))
	require.NotContains(t, c.Quarry("subscription", "list"), "audit")
	store.Put([]byte("second"), []byte("k"))
	watch("second")
}

func TestALateSaveBringsNothingBack(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	saved, err := c.Client.SaveSubscription(t.Context(), client.NamedSubscription{Name: "audit"})
	require.NoError(t, err)
	listed, err := c.Client.Subscription(t.Context(), "audit")
	require.NoError(t, err)
	_, listed.Checkpoint = c.HandOut()
	_, err = c.Client.SaveSubscription(t.Context(), listed)
	require.ErrorIs(t, err, client.ErrDenied)

	c.Quarry("subscription", "drop", "audit")
	_, err = c.Client.SaveSubscription(t.Context(), saved)
	require.ErrorIs(t, err, client.ErrNotFound)
	require.NotContains(t, c.Quarry("subscription", "list"), "audit")
}
