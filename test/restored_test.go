package test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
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
)

// backupAt takes a backup for a caller whose clock shows the given time, and dates its file otherwise.
func (c *cluster) backupAt(clockMillis int64, fileDate time.Time) (path string) {
	conn, err := dial.GRPC(c.Endpoints()[0], nil, security.Replica)
	require.NoError(c.t, err)
	defer conn.Close()
	stream, err := quarryv1.NewClusterServiceClient(conn).Backup(c.t.Context(), &quarryv1.BackupRequest{ClockMillis: clockMillis})
	var backup []byte
	for err == nil {
		var response *quarryv1.BackupResponse
		response, err = stream.Recv()
		backup = append(backup, response.GetChunk()...)
	}
	require.ErrorIs(c.t, err, io.EOF)
	path = filepath.Join(c.t.TempDir(), "backup")
	require.NoError(c.t, errors.Join(os.WriteFile(path, backup, 0o600), os.Chtimes(path, fileDate, fileDate)))
	return path
}

func restored(t *testing.T, backup string) *cluster {
	dir := t.TempDir()
	succeeds(t, "restore", backup, "--yes", "--data", firstReplica(dir))
	return startCluster(t, localcluster.Config{Dir: dir, Replicas: 1, Unpinned: true})
}

func TestRestoringAllowsForALeaderThatWasFast(t *testing.T) {
	t.Parallel()
	old := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	now, hourAgo := time.Now(), time.Now().Add(-time.Hour)
	old.issue()
	for name, backup := range map[string]string{
		"in a copy with a new date":              old.backupAt(hourAgo.UnixMilli(), now),
		"by its date, if it records no clock":    old.backupAt(0, hourAgo),
		"by its date, if the caller was as fast": old.backupAt(now.UnixMilli(), hourAgo),
	} {
		_, timestamp := restored(t, backup).issue()
		require.Greater(t, timestamp, region.TimestampAt(now.Add(time.Hour)), name)
	}

	backup := filepath.Join(t.TempDir(), "backup")
	old.quarry("backup", backup)
	require.NoError(t, os.Chtimes(backup, now, now.AddDate(-1, 0, 0)))
	_, timestamp := restored(t, backup).issue()
	require.Less(t, timestamp, region.TimestampAt(now.Add(time.Hour)), "a made-up date shows nothing")
}

func TestARestoredClusterPassesWhatAStoreHasUsed(t *testing.T) {
	t.Parallel()
	backup, _ := sampleCopy(t)
	require.NoError(t, os.Chtimes(backup, time.Now(), time.Now()))
	c := restored(t, backup)
	id, timestamp := c.issue()
	store := client.Store{ID: 7, Address: "store.invalid:1", HighestRegionID: id + 1<<32, HighestTimestamp: timestamp + 1<<36}
	c.registered(store)
	id, timestamp = c.issue()
	require.Greater(t, id, store.HighestRegionID)
	require.Greater(t, timestamp, store.HighestTimestamp)

	store.HighestTimestamp = region.Timestamp(time.Now().UnixNano())
	require.ErrorContains(t, c.Client.RegisterStore(t.Context(), store), "was never handed out")
}

func TestAFeedCannotStartInTheFuture(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	server, err := c.StartFeed()
	require.NoError(t, err)
	_, now := c.issue()
	for _, after := range []region.Timestamp{now, region.TimestampAt(time.Now().Add(time.Second))} {
		feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{After: after})
		require.NoError(t, err, "a clock may be a little ahead")
		require.NoError(t, feed.Close())
	}
	conn, err := dial.GRPC(server.Addr, nil, security.Feed)
	require.NoError(t, err)
	defer conn.Close()

	for _, after := range []region.Timestamp{region.TimestampAt(time.Now().Add(2 * patience)), region.Timestamp(time.Now().UnixNano())} {
		for _, contents := range []bool{false, true} {
			_, err = c.Client.Subscribe(t.Context(), client.SubscribeOptions{After: after, Contents: contents})
			require.ErrorIs(t, err, client.ErrInvalid)
			require.ErrorContains(t, err, "is in the future")
		}
		stream, err := quarryv1.NewFeedServiceClient(conn).Subscribe(t.Context(), &quarryv1.SubscribeRequest{After: uint64(after)})
		require.NoError(t, err)
		_, err = stream.Recv()
		require.ErrorIs(t, refusal.From(err), client.ErrInvalid)
	}
	for _, after := range []time.Time{time.Now().AddDate(3, 0, 0), time.Date(4229, 1, 1, 0, 0, 0, 0, time.UTC)} {
		fails(t, "is in the future", c.aimed("watch", "--after", after.Format(time.RFC3339))...)
	}
}
