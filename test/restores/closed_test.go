package restores

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/clockshim"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

func backup(c *harness.Rig) (path string) {
	path = filepath.Join(c.T.TempDir(), "backup")
	c.Quarry("backup", path)
	return path
}

// replace loses a cluster, and restores its last backup.
func replace(old *harness.Rig, flags ...string) *harness.Rig {
	backup := backup(old)
	old.Lose()
	return harness.Restored(old.T, backup, flags...)
}

// requireClosed wants a call of a client that soon gives up to be refused by a closed cluster. Only a stalled machine makes it time out otherwise.
func requireClosed(c *harness.Rig, endpoint, what string, call func(context.Context, *client.Client) error) {
	c.T.Helper()
	hasty, err := client.New(client.Config{Endpoints: []string{endpoint}, Timeout: 200 * time.Millisecond})
	require.NoError(c.T, err)
	defer hasty.Close()
	for deadline := time.Now().Add(harness.Patience); !errors.Is(err, client.ErrClusterClosed); {
		require.True(c.T, time.Now().Before(deadline), "%s: %v", what, err)
		err = call(c.T.Context(), hasty)
		require.Error(c.T, err, what)
	}
}

func TestAClosedClusterWithClaimsRefusesOnEveryPath(t *testing.T) {
	t.Parallel()
	// The backup is from before the cluster had claims.
	old := harness.StartCluster(t, harness.Alone)
	harness.Announce(t, old.Client, harness.RegionOf(1, "", "", 1, 100))
	c := replace(old)
	ctx, endpoint := t.Context(), c.Replicas[0].Addr
	require.Len(t, harness.WholeMap(t, c.Client), 1)
	conn, err := dial.GRPC(endpoint, nil, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	service := quarryv1.NewMapServiceClient(conn)
	watch, err := service.Watch(ctx, new(quarryv1.WatchRequest))
	require.NoError(t, errors.Join(err, harness.ErrorOf(watch.Recv())))
	gateway := c.AddGateway()

	store := c.NewClient(endpoint)
	registration, err := store.RegisterFolder(ctx, client.Store{ID: 1, Address: "127.0.0.1:1"}, client.Folder{ClusterID: old.Client.ClusterID()})
	require.NoError(t, err)
	mark := region.Mark{Registration: registration, Saves: 1}
	require.NoError(t, store.SaveMark(ctx, mark))
	require.ErrorIs(t, harness.ErrorOf(store.TimestampAfter(ctx, mark)), client.ErrClusterClosed)
	require.NoError(t, c.Client.NameStores(ctx, []uint64{1}, false))

	// These go as frames, and through the gateway if it carries their kind.
	for what, call := range map[string]func(context.Context, *client.Client) error{
		"a lookup":    func(ctx context.Context, c *client.Client) error { return harness.ErrorOf(c.Locate(ctx, nil)) },
		"a size":      func(ctx context.Context, c *client.Client) error { return harness.ErrorOf(c.Size(ctx, region.Range{})) },
		"a timestamp": func(ctx context.Context, c *client.Client) error { return harness.ErrorOf(c.Timestamp(ctx)) },
		"an ID":       func(ctx context.Context, c *client.Client) error { return harness.ErrorOf(c.AllocateIDs(ctx, 1)) },
	} {
		requireClosed(c, endpoint, what, call)
	}
	c.AwaitTraffic(gateway)

	lookup := &quarryv1.LookupRequest{Queries: []*quarryv1.Query{{By: &quarryv1.Query_Id{Id: 1}}}}
	lookups, lookupsErr := service.LookupStream(ctx)
	reports, err := service.Report(ctx)
	require.NoError(t, errors.Join(lookupsErr, err))
	heartbeat := &quarryv1.RegionReport{Seen: 1, Region: &quarryv1.Region{Id: 1, Range: new(quarryv1.KeyRange), Epoch: &quarryv1.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}}}
	require.NoError(t, errors.Join(lookups.Send(lookup), reports.Send(&quarryv1.ReportRequest{Reports: []*quarryv1.Report{{Pieces: []*quarryv1.RegionReport{heartbeat}}}})))
	for err == nil {
		_, err = watch.Recv()
	}
	for what, err := range map[string]error{
		"a watch": err, "a stream of lookups": harness.ErrorOf(lookups.Recv()), "a report": harness.ErrorOf(reports.Recv()),
		"a lookup": harness.ErrorOf(service.Lookup(ctx, lookup)), "a scan": harness.ErrorOf(service.Scan(ctx, new(quarryv1.ScanRequest))),
		"a size": harness.ErrorOf(service.Size(ctx, new(quarryv1.SizeRequest))), "a cut": harness.ErrorOf(service.Cut(ctx, &quarryv1.CutRequest{Parts: 2})),
		"an ID":       harness.ErrorOf(service.AllocateIds(ctx, &quarryv1.AllocateIdsRequest{Count: 1})),
		"a timestamp": harness.ErrorOf(service.AllocateTimestamps(ctx, &quarryv1.AllocateTimestampsRequest{Count: 1})),
	} {
		require.Error(t, err, what)
		require.ErrorIs(t, refusal.From(err), client.ErrClusterClosed, what)
	}
	for _, path := range []string{"scan", "size", "cut?parts=2"} {
		status, body := harness.Get(t, nil, "http://"+c.Replicas[0].HTTPAddr+"/v1/"+path)
		require.Equal(t, http.StatusServiceUnavailable, status, path)
		require.Contains(t, body, "is closed", path)
	}
	c.AwaitStatus("run `quarry survey")
	require.Contains(t, c.Quarry("stores"), "127.0.0.1:1")
}

// advised runs the last command that the status names, once that has the words wanted.
func advised(c *harness.Rig, wanted string) {
	c.T.Helper()
	var status string
	require.Eventually(c.T, func() bool {
		_, status, _ = harness.Run(c.T, c.Aimed("status")...)
		return strings.Contains(status, wanted)
	}, harness.Patience, 10*time.Millisecond)
	require.NotContains(c.T, status, "Healthy")
	quoted := strings.Split(status, "`")
	harness.Succeeds(c.T, strings.Fields(strings.ReplaceAll(quoted[len(quoted)-2], "'", ""))[1:]...)
}

// Whatever the lost members' clocks did, nothing is left of it but the store's bound.
func TestNoLostClockTakesAStoresTimestampsBack(t *testing.T) {
	t.Parallel()
	for _, fast := range []time.Duration{50 * time.Minute, 60 * 24 * time.Hour} {
		t.Run(fast.String(), func(t *testing.T) {
			t.Parallel()
			old, clock := harness.StartCluster(t, localcluster.Config{Unpinned: true}), clockshim.New(t, 1)[0]
			store := client.Store{ID: 1, Address: "store.invalid:1"}
			process := old.Registered(store)
			for _, p := range old.Replicas[:2] {
				p.Stop()
				p.AddEnv(clock.Env...)
				require.NoError(t, p.Start())
				old.WaitHealthy()
			}
			survivor := old.Replicas[2]
			survivor.Kill()
			clock.Step(fast)
			require.Eventually(t, func() bool {
				store.HighestTimestamp, _ = process.Timestamp(t.Context())
				return store.HighestTimestamp > region.TimestampAt(time.Now().Add(fast-5*time.Minute))
			}, harness.Patience, 10*time.Millisecond)
			old.Replicas[0].Kill()
			old.Replicas[1].Kill()

			config := harness.Alone
			config.Dir = t.TempDir()
			require.Regexp(t, `(?s)"quarry status".*--keep-feeds`, harness.Succeeds(t, "recover", survivor.DataDir, "--may-be-behind", "--data", harness.FirstReplica(config.Dir)))
			c := harness.StartCluster(t, config)
			c.AwaitStatus("`quarry survey --stores 1.*--keep-feeds")
			require.NoError(t, c.Client.NameStores(t.Context(), []uint64{1, 2}, false))
			requireClosed(c, c.Replicas[0].Addr, "a timestamp", func(ctx context.Context, c *client.Client) error { return harness.ErrorOf(c.Timestamp(ctx)) })
			process, registered := c.NewClient(c.Endpoints()...), make(chan error, 1)
			go func() { registered <- process.RegisterStore(t.Context(), store) }()
			advised(c, "raise-floors")
			require.NoError(t, <-registered)
			advised(c, "store remove 2")
			now, err := process.Timestamp(t.Context())
			require.NoError(t, err)
			require.Greater(t, now, store.HighestTimestamp)
		})
	}
}

func TestFeedsGoOnAfterARestoreOnlyIfTheyAreKept(t *testing.T) {
	t.Parallel()
	for name, keep := range map[string]bool{"kept": true, "not kept": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, oldFeed, oldStore := harness.StartFed(t, "", 1, harness.Inheriting)
			old.Quarry("subscription", "create", "copy")
			backup := backup(old)
			seen := oldStore.Put([]byte("seen"), []byte("key"))
			oldStore.Put([]byte("unseen"), []byte("key"))
			oldStore.Stop()
			oldFeed.Kill()
			old.Replicas[0].Kill()

			// The feed server and the subscribers start first, and wait.
			c := harness.Restored(t, backup)
			_, err := c.StartFeed()
			require.NoError(t, err)
			type outcome struct {
				changes int
				err     error
			}
			outcomes := make(chan outcome)
			for _, options := range []client.SubscribeOptions{{After: seen}, {After: seen, Name: "copy"}} {
				go func() {
					options.Deduplicate = true
					feed, err := c.Client.Subscribe(t.Context(), options)
					changes := 0
					if err == nil {
						defer feed.Close()
						changes, err = harness.ReadThrough(feed, region.TimestampAt(time.Now()))
					}
					outcomes <- outcome{changes, err}
				}()
			}
			store := c.StartNodeBehind(1, func(address string) string { return address }, func(n *harness.Node) {
				n.Versions, n.InheritsExpiry = oldStore.Versions, true
			})
			c.Quarry("survey", "--stores=1", fmt.Sprint("--keep-feeds=", keep))
			store.Lead(storefeed.Handover{}, 2)
			for range 2 {
				if got := <-outcomes; keep {
					require.Equal(t, outcome{changes: 1}, got)
				} else {
					require.ErrorIs(t, got.err, client.ErrExpired)
				}
			}
		})
	}
}
