package backups

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
)

var (
	sampleRule     = placement.Rule{Name: "fast", Peers: 5, Require: placement.Selector{"disk": {"ssd"}}, Spread: []string{}, NoMerge: true}
	sampleSettings = placement.Settings{Silence: new(time.Hour), MergeBelow: new(uint64(0))}

	sampleRevocation = client.Revocation{Name: "leaked", Before: time.UnixMilli(1_700_000_000_000)}
)

const sampleMaxHold = 100 * time.Hour

// writeParts leaves a subscription whose second part is ahead of its first.
func writeParts(t *testing.T, c *harness.Rig) {
	c.Quarry("subscription", "create", "shared", "--split-at=m")
	require.NoError(t, c.Client.Work(t.Context(), "shared", "sample", func(ctx context.Context, part *client.SubscriptionPart) error {
		if part.Index == 0 {
			<-ctx.Done()
			return nil
		}
		now, err := c.Client.Timestamps(ctx, 2)
		if err == nil {
			_, err = c.Client.RenewSubscription(ctx, client.NamedSubscription{Name: "shared", Checkpoint: now + 1, FencingToken: part.FencingToken})
		}
		return err
	}))
}

// requirePlacement checks what the samples hold from cluster version 4 on. A restore ends the orders.
func requirePlacement(t *testing.T, c *client.Client, restored bool) {
	stores, err := c.Stores(t.Context())
	require.NoError(t, err)
	require.True(t, stores[1].Draining)
	require.ErrorContains(t, c.RegisterStore(t.Context(), client.Store{ID: harness.RemovedStore, Address: "127.0.0.1:8"}), "has been removed")
	pending, pendingErr := c.Orders(t.Context())
	ended, err := c.EndedOrders(t.Context(), 0)
	require.NoError(t, errors.Join(pendingErr, err))
	require.Equal(t, client.OrderCancelled, ended[0].Outcome)
	if restored {
		require.Empty(t, pending)
		require.Len(t, ended, 2)
		require.Equal(t, client.OrderOutdated, ended[1].Outcome)
		return
	}
	require.Len(t, pending, 1)
	require.Equal(t, "a", string(pending[0].Step().Keys[0]))
}

// requireTables checks what the samples hold from cluster version 2 on.
func requireTables(t *testing.T, c *client.Client, regions []region.Region) {
	directory, err := c.FeedDirectory(t.Context())
	require.NoError(t, err)
	require.Len(t, directory.GetShards().GetShards(), 1)

	stores, err := c.Stores(t.Context())
	require.NoError(t, err)
	require.Len(t, stores, 3)
	require.Equal(t, harness.SampleStore, client.Store{ID: stores[2].ID, Address: stores[2].Address, Labels: stores[2].Labels})

	subscriptions, err := c.Subscriptions(t.Context())
	require.NoError(t, err)
	subscriptions = slices.DeleteFunc(subscriptions, func(s client.NamedSubscription) bool { return s.Name == "shared" })
	require.Len(t, subscriptions, len(regions)-1)
	for i, s := range subscriptions {
		require.Equal(t, fmt.Sprint("kept-", i), s.Name)
		require.True(t, s.Range.Equal(regions[2*i].Range))
		require.NotZero(t, s.Checkpoint)
	}

	// These keys were never reported, so only a tombstone can stand against a report of them.
	for _, r := range regions {
		late := harness.RegionOf(r.ID+harness.DepartedOffset, "\xff\x00", "\xff\x01", 1, 1)
		late.Epoch.Version = harness.DepartedVersion
		require.ErrorIs(t, harness.Holder{Client: c}.Report(late), client.ErrOutdated)
	}
}

func TestEarlierFormatsAreRead(t *testing.T) {
	if *harness.AddFormat != "" {
		require.Equal(t, fmt.Sprint("v", state.Newest), *harness.AddFormat)
		// No other test listens on this host, where a restored sample will look for its old cluster.
		c := harness.StartCluster(t, localcluster.Config{Replicas: 1, TLS: true, Host: "127.45.0.1"})
		writeParts(t, c)
		harness.WriteSample(c, filepath.Join(harness.FormatsDir, *harness.AddFormat), func() {
			_, err := c.Client.RenewPlannerLease(t.Context(), 1, "sample", client.MoveSummary{})
			require.NoError(t, errors.Join(err, c.Client.SaveUnmetRule(t.Context(), sampleRule), c.Client.SetPlannerSettings(t.Context(), sampleSettings)))
			require.NoError(t, c.Client.SetMaxHold(t.Context(), sampleMaxHold, false))
			require.NoError(t, harness.ErrorOf(c.Client.Revoke(t.Context(), sampleRevocation)))
		}, func() {})
	}
	samples, err := filepath.Glob(filepath.Join(harness.FormatsDir, "*"))
	require.NoError(t, err)
	require.NotEmpty(t, samples)
	for _, sample := range samples {
		check := func(t *testing.T, dir string, found bool, want []region.Region) {
			c := harness.RequireSample(t, dir, found, want)
			if !strings.HasPrefix(filepath.Base(sample), "v1") {
				requireTables(t, c, want)
			}
			if filepath.Base(sample) >= "v4" {
				requirePlacement(t, c, found)
			}
			if filepath.Base(sample) >= "v6" {
				saved, err := c.Placement(t.Context())
				require.NoError(t, err)
				revision := uint64(2)
				if found {
					revision = max(saved.Revision, revision+1) // A restore must raise it.
				}
				require.Equal(t, client.Placement{Rules: []placement.Rule{sampleRule}, Settings: sampleSettings, Revision: revision}, saved)
				shared, err := c.Subscription(t.Context(), "shared")
				require.NoError(t, err)
				require.Equal(t, filepath.Base(sample) >= "v7", shared.ID != 0)
				require.Equal(t, "m", string(shared.Parts[1].Range.Start))
				require.Equal(t, shared.Checkpoint, shared.Parts[0].Checkpoint)
				require.Less(t, shared.Checkpoint, shared.Parts[1].Checkpoint)
			}
			if filepath.Base(sample) >= "v8" {
				revoked, err := c.Revocations(t.Context())
				require.NoError(t, err)
				require.Equal(t, []client.Revocation{sampleRevocation}, revoked)
				limits, err := c.RetentionLimits(t.Context())
				require.NoError(t, err)
				require.Equal(t, sampleMaxHold, limits.MaxHold)
			}
			if filepath.Base(sample) >= "v5" {
				stores, err := c.AllStores(t.Context())
				require.NoError(t, err)
				require.True(t, stores[3].GivenUp)
				require.Equal(t, found || strings.HasSuffix(sample, "v5-30a1359"), stores[3].Restored)
			}
		}
		t.Run(filepath.Base(sample)+"/data", func(t *testing.T) {
			dir := t.TempDir()
			harness.CopyReplica(t, harness.FirstReplica(dir), filepath.Join(sample, "data"))
			check(t, dir, false, harness.SampleRegions)
		})
		t.Run(filepath.Base(sample)+"/backup", func(t *testing.T) {
			dir := t.TempDir()
			harness.Succeeds(t, "restore", filepath.Join(sample, "backup"), harness.Vouched(), "--data", harness.FirstReplica(dir))
			check(t, dir, true, harness.SampleRegions[:2])
		})
	}
}

func TestANewerFormatIsRefusedAndLeftAlone(t *testing.T) {
	// Every file starts with eight bytes of magic, and then its version.
	const versionOffset = 8
	dir := t.TempDir()
	newer := map[string][]byte{}
	require.NoError(t, os.CopyFS(dir, os.DirFS(filepath.Join(harness.FormatsDir, "v1"))))
	for _, pattern := range []string{"backup", "data/identity", "data/snapshot-*", "data/log-*"} {
		paths, err := filepath.Glob(filepath.Join(dir, pattern))
		require.NoError(t, err)
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		content[versionOffset] = 99
		require.NoError(t, os.WriteFile(paths[0], content, 0o600))
		newer[paths[0]] = content
	}

	harness.Fails(t, "newer format", "meta", "--listen=127.0.0.1:0", "--data", filepath.Join(dir, "data"))
	harness.Fails(t, "newer format", "recover", filepath.Join(dir, "data"), "--yes", "--data", t.TempDir())
	harness.Fails(t, "newer format", "restore", filepath.Join(dir, "backup"), "--yes", "--data", t.TempDir())
	for path, want := range newer {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, want, content, path)
	}
}
