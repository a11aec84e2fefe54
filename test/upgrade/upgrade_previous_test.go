//go:build upgrade

package upgrade

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

func TestUpgradeFindsTheSeventhReleaseGivingNoWrongPreviousValue(t *testing.T) {
	t.Parallel()
	released := seventhRelease.build(t)
	current, err := os.Executable()
	require.NoError(t, err)
	c := harness.StartCluster(t, localcluster.Config{Binary: released, Replicas: 1})
	feed, err := c.StartFeed()
	require.NoError(t, err)
	store := c.StartNode(1)
	store.Lead(storefeed.Handover{}, 1)
	// What that server would send in place of answers is nothing for the first change, and the right key for the second.
	began, first := c.Timestamp(), store.Put([]byte("one"), []byte("k"))
	second := store.Put([]byte("two"), []byte("k"))
	for _, after := range []any{began, first} {
		c.Refuses("cannot give previous values", "watch", "--diff", fmt.Sprint("--after=", after), fmt.Sprint("--until=", second))
	}
	c.Refuses("upgrade the replicas first", "subscription", "create", "diff", "--diff")
	c.Refuses("upgrade the replicas first", "subscription", "create", "two", "--prefix=a", "--prefix=k")
	c.Refuses("upgrade the replicas first", "rule", "set", "tenants", "--prefix=t/", "--split-after=/")
	require.Contains(t, c.Typed(fmt.Sprint("watch --prefix a --prefix k --after ", began, " --until ", second)), `"two"`)

	feed.Stop()
	feed.SetBinary(current)
	require.NoError(t, feed.Start())
	require.Contains(t, c.Typed(fmt.Sprint("watch --diff --after ", first, " --until ", second)), `"value":"two","before":"one"`)

	switchTo(c, current, c.Replicas...)
	awaitVersion(c, state.Newest)
	c.Typed("subscription create diff --diff")
	said, err := harness.Command(t, "", released, c.Aimed("sink", "diff", "--to", t.TempDir())...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(said), "upgrade it")
}
