package test

import (
	"context"
	"errors"
	"flag"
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
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
)

// Each folder in testdata/formats has a replica's data and a backup, as one version wrote them. Those of a release are never
// rewritten. After a change of format, write today's anew: go test ./test -run Formats -add-format v7
var addFormat = flag.String("add-format", "", "first write a sample of today's formats under this name")

const formatsDir = "testdata/formats"

// The backup holds the first two regions. The data folder's log has the third as well.
var sampleRegions = []region.Region{regionOf(1, "", "b", 1, 100), regionOf(2, "b", "\xff\x00", 2, 200), regionOf(3, "\xff\x01", "", 1, 300)}

const (
	sampleIDs    = 1000
	removedStore = 8
	// Before each of the sample's regions, its keys belonged to one with an ID that is higher by
	// departedOffset. That one left the map at departedVersion.
	departedOffset, departedVersion = 50, 5
)

var sampleStore = client.Store{ID: 7, Address: "127.0.0.1:7", Labels: map[string]string{"zone": "a"}}

var (
	sampleRule     = placement.Rule{Name: "fast", Peers: 5, Require: placement.Selector{"disk": {"ssd"}}, Spread: []string{}, NoMerge: true}
	sampleSettings = placement.Settings{Silence: new(time.Hour), MergeBelow: new(uint64(0))}
)

// writeSample fills a cluster whose only member is its first replica. more is called before the backup, and last before the replica is killed.
func writeSample(c *cluster, dir string, more, last func()) {
	t := c.t
	require.NoError(t, errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o755)))
	require.NoError(t, c.newClient(c.Endpoints()...).RegisterStore(t.Context(), sampleStore))
	_, err := c.StartFeed()
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		directory, err := c.Client.FeedDirectory(t.Context())
		return err == nil && len(directory.GetShards().GetShards()) > 0
	}, patience, 10*time.Millisecond)
	for i, regions := range [][]region.Region{sampleRegions[:2], sampleRegions[2:]} {
		c.issue()
		for _, r := range regions {
			departed := r
			departed.ID, departed.Epoch.Version, r.Epoch.Version = r.ID+departedOffset, departedVersion, departedVersion+1
			announce(t, c.Client, departed, r)
		}
		require.NoError(t, c.Client.SetRetention(t.Context(), time.Hour))
		for _, name := range []string{fmt.Sprint("kept-", i), "dropped"} {
			_, err := c.Client.SaveSubscription(t.Context(), client.NamedSubscription{Name: name, Range: regions[0].Range})
			require.NoError(t, err)
		}
		require.NoError(t, c.Client.DropSubscription(t.Context(), "dropped"))
		if i == 0 {
			writePlacement(t, c)
			more()
			c.quarry("backup", filepath.Join(dir, "backup"))
		}
	}
	last()
	c.Replicas[0].Kill()
	copyReplica(t, filepath.Join(dir, "data"), c.Replicas[0].DataDir)
}

// copyReplica copies a data folder, and the member file that lies beside it from format 7 on.
func copyReplica(t *testing.T, to, from string) {
	require.NoError(t, os.CopyFS(to, os.DirFS(from)))
	member, err := os.ReadFile(from + consensus.MemberFileSuffix)
	if !errors.Is(err, os.ErrNotExist) {
		require.NoError(t, errors.Join(err, os.WriteFile(to+consensus.MemberFileSuffix, member, 0o600)))
	}
}

// writeParts leaves a subscription whose second part is ahead of its first.
func writeParts(t *testing.T, c *cluster) {
	c.quarry("subscription", "create", "shared", "--split-at=m")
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

// writePlacement leaves store 2 draining, a store given up, and an order ended and one pending for the first region.
func writePlacement(t *testing.T, c *cluster) {
	c.registered(client.Store{ID: removedStore, Address: "127.0.0.1:8"})
	require.NoError(t, c.Client.DrainStore(t.Context(), removedStore))
	// During a roll call it must first be down.
	require.Eventually(t, func() bool { return c.Client.GiveUpStore(t.Context(), removedStore) == nil }, patience, 4*time.Second)
	running, stop := context.WithCancel(t.Context())
	defer stop()
	for _, id := range []uint64{1, 2} {
		go func() {
			_ = c.Client.RunStore(running, client.StoreConfig{ID: id, Obey: func(context.Context, client.Order) error { return client.ErrOutdated }})
		}()
	}
	require.Eventually(t, func() bool { return c.Client.DrainStore(t.Context(), 2) == nil }, patience, 10*time.Millisecond)
	first, err := c.Client.RegionByID(t.Context(), 1)
	require.NoError(t, err)
	split := client.Order{Region: first.Region, Steps: []client.Step{{Kind: client.Split, Keys: [][]byte{[]byte("a")}}}}
	id, err := c.Client.AddOrder(t.Context(), split)
	require.NoError(t, errors.Join(err, c.Client.CancelOrder(t.Context(), id)))
	_, err = c.Client.AwaitOrder(t.Context(), id)
	require.NoError(t, err)
	_, err = c.Client.AddOrder(t.Context(), split)
	require.NoError(t, err)
}

// requirePlacement checks what the samples hold from cluster version 4 on. A restore ends the orders.
func requirePlacement(t *testing.T, c *client.Client, restored bool) {
	stores, err := c.Stores(t.Context())
	require.NoError(t, err)
	require.True(t, stores[1].Draining)
	require.ErrorContains(t, c.RegisterStore(t.Context(), client.Store{ID: removedStore, Address: "127.0.0.1:8"}), "has been removed")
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

// requireSample starts a replica on the data in dir. It is asked at its new address only, since
// the one on record may be anyone's by now.
func requireSample(t *testing.T, dir string, found bool, want []region.Region) *client.Client {
	started, err := localcluster.New(t.Context(), localcluster.Config{Dir: dir})
	require.NoError(t, err)
	t.Cleanup(started.Close)
	replica, err := started.StartSpareReplica()
	require.NoError(t, err)
	c := (&cluster{Cluster: started, t: t}).newClient(replica.Addr)
	if found {
		succeeds(t, "init", replica.Addr)
	}
	var got []region.Region
	for _, span := range wholeMap(t, c) {
		if !span.IsGap() {
			got = append(got, regionOf(span.ID, string(span.Range.Start), string(span.Range.End), span.Leader, span.Bytes))
		}
	}
	require.Equal(t, want, got)
	id, err := c.AllocateIDs(t.Context(), 1)
	require.NoError(t, err)
	require.Greater(t, id, uint64(sampleIDs))
	_, window, err := c.Retention(t.Context())
	require.NoError(t, err)
	require.Equal(t, time.Hour, window)
	return c
}

// requireTables checks what the samples hold from cluster version 2 on.
func requireTables(t *testing.T, c *client.Client, regions []region.Region) {
	directory, err := c.FeedDirectory(t.Context())
	require.NoError(t, err)
	require.Len(t, directory.GetShards().GetShards(), 1)

	stores, err := c.Stores(t.Context())
	require.NoError(t, err)
	require.Len(t, stores, 3)
	require.Equal(t, sampleStore, client.Store{ID: stores[2].ID, Address: stores[2].Address, Labels: stores[2].Labels})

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
		late := regionOf(r.ID+departedOffset, "\xff\x00", "\xff\x01", 1, 1)
		late.Epoch.Version = departedVersion
		require.ErrorIs(t, holder{Client: c}.report(late), client.ErrOutdated)
	}
}

func TestEarlierFormatsAreRead(t *testing.T) {
	if *addFormat != "" {
		require.Equal(t, fmt.Sprint("v", state.Newest), *addFormat)
		c := startCluster(t, localcluster.Config{Replicas: 1})
		writeParts(t, c)
		writeSample(c, filepath.Join(formatsDir, *addFormat), func() {
			_, err := c.Client.RenewPlannerLease(t.Context(), 1, "sample", client.MoveSummary{})
			require.NoError(t, errors.Join(err, c.Client.SaveUnmetRule(t.Context(), sampleRule), c.Client.SetPlannerSettings(t.Context(), sampleSettings)))
		}, func() {})
	}
	samples, err := filepath.Glob(filepath.Join(formatsDir, "*"))
	require.NoError(t, err)
	require.NotEmpty(t, samples)
	for _, sample := range samples {
		check := func(t *testing.T, dir string, found bool, want []region.Region) {
			c := requireSample(t, dir, found, want)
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
			if filepath.Base(sample) >= "v5" {
				stores, err := c.AllStores(t.Context())
				require.NoError(t, err)
				require.True(t, stores[3].GivenUp)
				require.Equal(t, found || strings.HasSuffix(sample, "v5-30a1359"), stores[3].Restored)
			}
		}
		t.Run(filepath.Base(sample)+"/data", func(t *testing.T) {
			dir := t.TempDir()
			copyReplica(t, firstReplica(dir), filepath.Join(sample, "data"))
			check(t, dir, false, sampleRegions)
		})
		t.Run(filepath.Base(sample)+"/backup", func(t *testing.T) {
			dir := t.TempDir()
			succeeds(t, "restore", filepath.Join(sample, "backup"), vouched(), "--data", firstReplica(dir))
			check(t, dir, true, sampleRegions[:2])
		})
	}
}

func TestANewerFormatIsRefusedAndLeftAlone(t *testing.T) {
	// Every file starts with eight bytes of magic, and then its version.
	const versionOffset = 8
	dir := t.TempDir()
	newer := map[string][]byte{}
	require.NoError(t, os.CopyFS(dir, os.DirFS(filepath.Join(formatsDir, "v1"))))
	for _, pattern := range []string{"backup", "data/identity", "data/snapshot-*", "data/log-*"} {
		paths, err := filepath.Glob(filepath.Join(dir, pattern))
		require.NoError(t, err)
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		content[versionOffset] = 99
		require.NoError(t, os.WriteFile(paths[0], content, 0o600))
		newer[paths[0]] = content
	}

	fails(t, "newer format", "meta", "--listen=127.0.0.1:0", "--data", filepath.Join(dir, "data"))
	fails(t, "newer format", "recover", filepath.Join(dir, "data"), "--yes", "--data", t.TempDir())
	fails(t, "newer format", "restore", filepath.Join(dir, "backup"), "--yes", "--data", t.TempDir())
	for path, want := range newer {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, want, content, path)
	}
}
