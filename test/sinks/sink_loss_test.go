package sinks

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sink"
	"quarry.example/quarry/server/test/harness"
)

func TestASinkGoesBackToItsCheckpointWhenKafkaReportsAGap(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	// Each is too long to share a transaction, and no checkpoint falls among contents.
	for _, key := range []string{"a", "b"} {
		store.Put(make([]byte, 1024), []byte(key))
	}
	c.Quarry("subscription", "create", "out", "--contents")
	brokers, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "changes"))
	require.NoError(t, err)
	defer brokers.Close()
	var requests atomic.Int32
	brokers.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		response, topic := request.ResponseKind().(*kmsg.ProduceResponse), request.(*kmsg.ProduceRequest).Topics[0]
		response.Topics = []kmsg.ProduceResponseTopic{{
			Topic: topic.Topic, TopicID: topic.TopicID, Partitions: []kmsg.ProduceResponseTopicPartition{{ErrorCode: kerr.OutOfOrderSequenceNumber.Code}},
		}}
		return response, nil, requests.Add(1) == 2
	})
	c.StartSink(harness.Destination{Flags: []string{"--to=kafka://" + brokers.ListenAddrs()[0] + "/changes", "--max-bytes=1024"}})
	reader, err := kgo.NewClient(kgo.SeedBrokers(brokers.ListenAddrs()...), kgo.ConsumeTopics("changes"), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	require.NoError(t, err)
	defer reader.Close()
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	var keys string
	for !strings.Contains(keys, "\xff") {
		require.NoError(t, ctx.Err())
		for _, record := range reader.PollFetches(ctx).Records() {
			keys += string(record.Key)
		}
	}
	beforeMarker, _, _ := strings.Cut(keys, "\xff")
	require.Equal(t, "aab", beforeMarker)
}

// failingOnce is a destination whose first run ends with an error that can pass.
type failingOnce struct {
	witness
	before func()
	failed bool
}

func (f *failingOnce) Open(context.Context, region.Timestamp, func() error) error {
	if f.failed {
		return nil
	}
	f.failed = true
	f.before()
	return client.ErrUnavailable
}

// onEachLine is a log.
type onEachLine func(line []byte)

func (call onEachLine) Write(line []byte) (int, error) {
	call(line)
	return len(line), nil
}

func TestASinkThatBeginsAgainOutlastsTheFeedServers(t *testing.T) {
	t.Parallel()
	c, feed, _ := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	hasty, err := client.New(client.Config{Endpoints: c.Endpoints(), Timeout: 3 * time.Second})
	require.NoError(t, err)
	defer hasty.Close()
	ctx, stop := context.WithTimeout(t.Context(), harness.Patience)
	defer stop()
	to := &failingOnce{witness: witness{Rig: c, marked: func(int) { stop() }}, before: feed.Kill}
	retries := 0
	log := onEachLine(func(line []byte) {
		if bytes.Contains(line, []byte(`msg="trying again"`)) && to.failed {
			if retries++; retries == 2 {
				assert.NoError(t, feed.Start())
			}
		}
	})
	require.ErrorIs(t, (&sink.Sink{Client: hasty, Name: "out", To: to, Logger: slog.New(slog.NewTextHandler(log, nil))}).Run(ctx), context.Canceled)
}

// doorkeeper is a destination that only notes who has come.
type doorkeeper struct {
	witness
	source sink.Source
}

func (d *doorkeeper) Check(_ context.Context, source sink.Source) error {
	d.source = source
	return io.EOF
}

func TestASinksSourceOutlastsARestore(t *testing.T) {
	t.Parallel()
	withoutID := func(c *harness.Rig) string {
		var to doorkeeper
		require.ErrorIs(t, (&sink.Sink{Client: c.Client, Name: "out", To: &to, Logger: slog.New(slog.DiscardHandler)}).Run(t.Context()), io.EOF)
		to.source.ID = 0
		return to.source.String()
	}
	old, backup, dir := harness.StartCluster(t, localcluster.Config{Replicas: 1}), filepath.Join(t.TempDir(), "backup"), t.TempDir()
	old.Quarry("subscription", "create", "out")
	old.Quarry("backup", backup)
	before := withoutID(old)
	old.Lose()
	harness.Succeeds(t, "restore", backup, harness.Vouched(), "--keep-feeds", "--data", harness.FirstReplica(dir))
	require.Equal(t, before, withoutID(harness.StartCluster(t, localcluster.Config{Replicas: 1, Dir: dir})))
}

// A restore has put the checkpoints back to before the contents, of which the folder has only the first part's.
func TestAHalfSeededFolderGetsTheRestOfItsContents(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	store.Put([]byte("v"), []byte("x"))
	c.Quarry("subscription", "create", "out", "--contents", "--split-at=m")
	var first doorkeeper
	require.ErrorIs(t, (&sink.Sink{Client: c.Client, Name: "out", To: &first, Logger: slog.New(slog.DiscardHandler)}).Run(t.Context()), io.EOF)
	to, marker := harness.ToFolder(t, "part-00", "part-01"), store.Timestamp()
	folder, _, err := sink.Config{URL: to.Flags[1], Subscription: "out"}.Destination()
	require.NoError(t, err)
	require.NoError(t, folder.Check(t.Context(), first.source))
	part, _ := folder.ForPart(0)
	require.NoError(t, part.Open(t.Context(), 1, func() error { return nil }))
	require.NoError(t, part.Mark(t.Context(), marker))

	_, await := c.SinkLog(to.Flags[0], to.Flags[1], fmt.Sprint("--after=", marker))
	await("leave --after out")
	c.StartSink(to)
	require.Equal(t, "x", string(to.AwaitMarkers(t, store.Timestamp())[1][0].Key))
}
