//go:build upgrade

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
)

func TestUpgradeKeepsAReleasedStoreAndGRPCSubscriberWorking(t *testing.T) {
	dir := t.TempDir()
	// The store is recompiled against today's packages, and the subscriber keeps the released stubs.
	output(t, command(t, "", "go", "build", "-o", filepath.Join(dir, "store"), "./testdata/programs/released-store"))
	released := checkOutRelease(t, state.Version2)
	require.NoError(t, os.CopyFS(filepath.Join(released, "subscriber"), os.DirFS("testdata/programs/released-subscriber")))
	output(t, command(t, released, "go", "build", "-trimpath", "-o", dir, "./subscriber"))

	c := startCluster(t, localcluster.Config{Replicas: 1})
	var feeds []*localcluster.Process
	for range 2 {
		feed, err := c.StartFeed()
		require.NoError(t, err)
		feeds = append(feeds, feed)
	}
	store := command(t, dir, "./store", "-endpoints", c.Replicas[0].Addr)
	store.Stderr = t.Output()
	input, err := store.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, store.Start())

	watch := follow(t, command(t, "", "quarry", c.aimed("watch")...))
	watch("resolved")
	fmt.Fprint(input, "user/1 replaced\nuser/1 contents\nother outside\n")
	watch("outside")
	c.quarry("subscription", "create", "audit", "--prefix", "user/")
	fmt.Fprintln(input, "user/2 history")
	watch("history")
	created, err := c.Client.Subscription(t.Context(), "audit")
	require.NoError(t, err)

	next := follow(t, command(t, dir, "./subscriber", c.Replicas[0].Addr, "audit"))
	require.Equal(t, "user/1=contents", next(""))
	require.Equal(t, "user/2=history", next(""))
	for _, feed := range feeds {
		feed.Pause()
		fmt.Fprintln(input, "user/frozen", feed.Name)
		require.Equal(t, "user/frozen="+feed.Name, next(""))
		feed.Kill()
		fmt.Fprintln(input, "user/killed", feed.Name)
		require.Equal(t, "user/killed="+feed.Name, next(""))
		require.NoError(t, feed.Start())
	}
	saved, err := c.Client.Subscription(t.Context(), "audit")
	require.NoError(t, err)
	require.Greater(t, saved.Checkpoint, created.Checkpoint)
}
