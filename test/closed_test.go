package test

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
	"quarry.example/quarry/storefeed"
)

var alone = localcluster.Config{Replicas: 1, Unpinned: true}

func (c *cluster) backup() (path string) {
	path = filepath.Join(c.t.TempDir(), "backup")
	c.quarry("backup", path)
	return path
}

// restored founds a cluster on a backup. It is closed, unless the flags vouch for its floors.
func restored(t *testing.T, backup string, flags ...string) *cluster {
	config := alone
	config.Dir = t.TempDir()
	succeeds(t, append([]string{"restore", backup, "--data", firstReplica(config.Dir)}, flags...)...)
	return startCluster(t, config)
}

// vouched is the flag by which a restored cluster without claims opens at once, at the usual floor.
func vouched() string { return "--time-floor=" + time.Now().Add(time.Minute).Format(time.RFC3339) }

// open names the stores that are left, or one without bounds, and registers them.
func (c *cluster) open(stores ...client.Store) *cluster {
	if len(stores) == 0 {
		stores = []client.Store{{ID: 1, Address: "127.0.0.1:1"}}
	}
	var ids []string
	for _, s := range stores {
		require.NoError(c.t, c.newClient(c.Endpoints()...).RegisterStore(c.t.Context(), s))
		ids = append(ids, fmt.Sprint(s.ID))
	}
	require.Contains(c.t, c.quarry("survey", "--yes", "--stores", strings.Join(ids, ",")), "The cluster is open")
	return c
}

// requireClosed wants a call of a client that soon gives up to be refused by a closed cluster. Only a stalled machine makes it time out otherwise.
func (c *cluster) requireClosed(endpoint, what string, call func(context.Context, *client.Client) error) {
	c.t.Helper()
	hasty, err := client.New(client.Config{Endpoints: []string{endpoint}, Timeout: 200 * time.Millisecond})
	require.NoError(c.t, err)
	defer hasty.Close()
	for deadline := time.Now().Add(patience); !errors.Is(err, client.ErrClusterClosed); {
		require.True(c.t, time.Now().Before(deadline), "%s: %v", what, err)
		err = call(c.t.Context(), hasty)
		require.Error(c.t, err, what)
	}
}

func errorOf[T any](_ T, err error) error { return err }

func TestAClosedClusterWithClaimsRefusesOnEveryPath(t *testing.T) {
	t.Parallel()
	// The backup is from before the cluster had claims.
	old := startCluster(t, alone)
	announce(t, old.Client, regionOf(1, "", "", 1, 100))
	c := restored(t, old.backup())
	ctx, endpoint := t.Context(), c.Replicas[0].Addr
	require.Len(t, wholeMap(t, c.Client), 1)
	conn, err := dial.GRPC(endpoint, nil, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	service := quarryv1.NewMapServiceClient(conn)
	watch, err := service.Watch(ctx, new(quarryv1.WatchRequest))
	require.NoError(t, errors.Join(err, errorOf(watch.Recv())))
	gateway := c.startGateway()

	store := c.newClient(endpoint)
	registration, err := store.RegisterFolder(ctx, client.Store{ID: 1, Address: "127.0.0.1:1"}, client.Folder{ClusterID: old.Client.ClusterID()})
	require.NoError(t, err)
	mark := region.Mark{Registration: registration, Saves: 1}
	require.NoError(t, store.SaveMark(ctx, mark))
	require.ErrorIs(t, errorOf(store.TimestampAfter(ctx, mark)), client.ErrClusterClosed)
	require.NoError(t, c.Client.NameStores(ctx, []uint64{1}, false))

	// These go as frames, and through the gateway if it carries their kind.
	for what, call := range map[string]func(context.Context, *client.Client) error{
		"a lookup":    func(ctx context.Context, c *client.Client) error { return errorOf(c.Locate(ctx, nil)) },
		"a size":      func(ctx context.Context, c *client.Client) error { return errorOf(c.Size(ctx, region.Range{})) },
		"a timestamp": func(ctx context.Context, c *client.Client) error { return errorOf(c.Timestamp(ctx)) },
		"an ID":       func(ctx context.Context, c *client.Client) error { return errorOf(c.AllocateIDs(ctx, 1)) },
	} {
		c.requireClosed(endpoint, what, call)
	}
	c.awaitTraffic(gateway)

	lookup := &quarryv1.LookupRequest{Queries: []*quarryv1.Query{{By: &quarryv1.Query_Id{Id: 1}}}}
	lookups, lookupsErr := service.LookupStream(ctx)
	reports, err := service.Report(ctx)
	require.NoError(t, errors.Join(lookupsErr, err))
	heartbeat := &quarryv1.RegionReport{Region: &quarryv1.Region{Id: 1, Range: new(quarryv1.KeyRange), Epoch: &quarryv1.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}}}
	require.NoError(t, errors.Join(lookups.Send(lookup), reports.Send(&quarryv1.ReportRequest{Reports: []*quarryv1.Report{{Pieces: []*quarryv1.RegionReport{heartbeat}}}})))
	for err == nil {
		_, err = watch.Recv()
	}
	for what, err := range map[string]error{
		"a watch": err, "a stream of lookups": errorOf(lookups.Recv()), "a report": errorOf(reports.Recv()),
		"a lookup": errorOf(service.Lookup(ctx, lookup)), "a scan": errorOf(service.Scan(ctx, new(quarryv1.ScanRequest))),
		"a size": errorOf(service.Size(ctx, new(quarryv1.SizeRequest))), "a cut": errorOf(service.Cut(ctx, &quarryv1.CutRequest{Parts: 2})),
		"an ID":       errorOf(service.AllocateIds(ctx, &quarryv1.AllocateIdsRequest{Count: 1})),
		"a timestamp": errorOf(service.AllocateTimestamps(ctx, &quarryv1.AllocateTimestampsRequest{Count: 1})),
	} {
		require.Error(t, err, what)
		require.ErrorIs(t, refusal.From(err), client.ErrClusterClosed, what)
	}
	for _, path := range []string{"scan", "size", "cut?parts=2"} {
		status, body := get(t, nil, "http://"+c.Replicas[0].HTTPAddr+"/v1/"+path)
		require.Equal(t, http.StatusServiceUnavailable, status, path)
		require.Contains(t, body, "is closed", path)
	}
	c.awaitStatus("run `quarry survey")
	require.Contains(t, c.quarry("stores"), "127.0.0.1:1")
}

// advised runs the last command that the status names, once that has the words wanted.
func (c *cluster) advised(wanted string) {
	c.t.Helper()
	var status string
	require.Eventually(c.t, func() bool {
		_, status, _ = run(c.t, c.aimed("status")...)
		return strings.Contains(status, wanted)
	}, patience, 10*time.Millisecond)
	require.NotContains(c.t, status, "Healthy")
	quoted := strings.Split(status, "`")
	succeeds(c.t, strings.Fields(strings.ReplaceAll(quoted[len(quoted)-2], "'", ""))[1:]...)
}

// Whatever the lost members' clocks did, nothing is left of it but the store's bound.
func TestNoLostClockTakesAStoresTimestampsBack(t *testing.T) {
	t.Parallel()
	for _, fast := range []time.Duration{50 * time.Minute, 60 * 24 * time.Hour} {
		t.Run(fast.String(), func(t *testing.T) {
			t.Parallel()
			old, clock := startCluster(t, localcluster.Config{Unpinned: true}), clockshim.New(t, 1)[0]
			store := client.Store{ID: 1, Address: "store.invalid:1"}
			process := old.registered(store)
			for _, p := range old.Replicas[:2] {
				p.Stop()
				p.AddEnv(clock.Env...)
				require.NoError(t, p.Start())
				old.waitHealthy()
			}
			survivor := old.Replicas[2]
			survivor.Kill()
			clock.Step(fast)
			require.Eventually(t, func() bool {
				store.HighestTimestamp, _ = process.Timestamp(t.Context())
				return store.HighestTimestamp > region.TimestampAt(time.Now().Add(fast-5*time.Minute))
			}, patience, 10*time.Millisecond)
			old.Replicas[0].Kill()
			old.Replicas[1].Kill()

			config := alone
			config.Dir = t.TempDir()
			require.Regexp(t, `(?s)"quarry status".*--keep-feeds`, succeeds(t, "recover", survivor.DataDir, "--data", firstReplica(config.Dir)))
			c := startCluster(t, config)
			c.awaitStatus("`quarry survey --stores 1.*--keep-feeds")
			require.NoError(t, c.Client.NameStores(t.Context(), []uint64{1, 2}, false))
			c.requireClosed(c.Replicas[0].Addr, "a timestamp", func(ctx context.Context, c *client.Client) error { return errorOf(c.Timestamp(ctx)) })
			process, registered := c.newClient(c.Endpoints()...), make(chan error, 1)
			go func() { registered <- process.RegisterStore(t.Context(), store) }()
			if fast > time.Hour {
				c.advised("raise-floors")
			}
			require.NoError(t, <-registered)
			c.advised("store remove 2")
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
			old, oldFeed, oldStore := startFed(t, "", 1)
			old.quarry("subscription", "create", "copy")
			backup := old.backup()
			seen := oldStore.put([]byte("seen"), []byte("key"))
			oldStore.put([]byte("unseen"), []byte("key"))
			oldStore.stop()
			oldFeed.Kill()
			old.Replicas[0].Kill()

			// The feed server and the subscribers start first, and wait.
			c := restored(t, backup)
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
						changes, err = readThrough(feed, region.TimestampAt(time.Now()))
					}
					outcomes <- outcome{changes, err}
				}()
			}
			store := c.startNodeBehind(1, func(address string) string { return address }, func(n *node) {
				n.versions, n.inheritsExpiry = oldStore.versions, true
			})
			c.quarry("survey", "--stores=1", fmt.Sprint("--keep-feeds=", keep))
			store.lead(storefeed.Handover{}, 2)
			for range 2 {
				if got := <-outcomes; keep {
					require.Equal(t, outcome{changes: 1}, got)
				} else {
					require.ErrorIs(t, got.err, client.ErrExpired)
				}
			}
			if !keep {
				fails(t, "--keep-feeds", c.aimed("subscription", "retention", "--lost-point=1h")...)
			}
		})
	}
}
