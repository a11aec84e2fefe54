package sink_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"quarry.example/quarry/server/internal/sink"
)

func TestALaterSubscriptionLeavesKeysInTheirPartitions(t *testing.T) {
	b := startBrokers(t)
	require.NoError(t, b.mustOpen(owner).Mark(t.Context(), 1))
	b.ask(&kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "changes", Count: 3}}})
	later, err := b.open("changes", sink.Config{Subscription: "later"})
	require.NoError(t, err)
	require.Zero(t, later.Marked())
	require.NoError(t, later.Write(t.Context(), noise(20, 1)))
	for _, record := range b.records() {
		require.Zero(t, record.Partition)
	}
}

func TestASinkThatIsStoppedLeavesNoTransactionOpen(t *testing.T) {
	b := startBrokers(t)
	to := b.mustOpen(owner)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	b.ControlKey(kmsg.EndTxn.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		b.KeepControl()
		stop()
		return nil, errors.New("cut off"), true
	})
	require.Error(t, to.Write(ctx, noise(3, 1)))
	to.Close()
	partition := b.PartitionInfo("changes", 0)
	require.NotZero(t, partition.HighWatermark)
	require.Equal(t, partition.HighWatermark, partition.LastStableOffset)
}

func TestTheRightToTransactIsCheckedBeforeTakingOver(t *testing.T) {
	b := startBrokers(t)
	b.ControlKey(kmsg.FindCoordinator.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		b.KeepControl()
		response := request.ResponseKind().(*kmsg.FindCoordinatorResponse)
		response.Coordinators = []kmsg.FindCoordinatorResponseCoordinator{{
			Key: request.(*kmsg.FindCoordinatorRequest).CoordinatorKeys[0], ErrorCode: kerr.TransactionalIDAuthorizationFailed.Code,
		}}
		return response, nil, true
	})
	_, err := b.openFor(sink.Source{}, func() error { return errors.New("it has taken over") })
	require.ErrorIs(t, err, kerr.TransactionalIDAuthorizationFailed)
}

func TestAFolderThatNamesNoSourceNeedsTheOperatorsWord(t *testing.T) {
	check := func(source sink.Source) error {
		dir := t.TempDir()
		require.NoError(t, os.Mkdir(filepath.Join(dir, fmt.Sprintf(".subscription-%.8x", sha256.Sum256([]byte("a")))), 0o777))
		to, _, err := sink.Config{URL: dir, Subscription: "a"}.Destination()
		require.NoError(t, err)
		return to.Check(t.Context(), source)
	}
	for id := range uint64(2) {
		require.ErrorContains(t, check(sink.Source{ID: id}), "give one of them --after")
		require.NoError(t, check(sink.Source{ID: id, After: 9}))
	}
}

func TestEveryFileInAFolderIsForItsReaders(t *testing.T) {
	dir := t.TempDir()
	to, _, err := sink.Config{URL: dir}.Destination()
	require.NoError(t, err)
	require.NoError(t, errors.Join(to.Open(t.Context(), 1, owner), to.Mark(t.Context(), 9), to.Mark(t.Context(), 10)))
	require.NoError(t, filepath.WalkDir(dir, func(name string, entry os.DirEntry, err error) error {
		require.True(t, entry.IsDir() || filepath.Ext(name) == ".resolved", name)
		return err
	}))
	require.NoDirExists(t, filepath.Join(dir, ".marked", "9"))
}

func TestAMarkerIsFoundWhereverRetentionHasLeftOne(t *testing.T) {
	b := startBrokers(t)
	to := b.mustOpen(owner)
	b.ask(&kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "changes", Count: 3}}})
	require.NoError(t, to.Mark(t.Context(), 7))
	all := []kmsg.DeleteRecordsRequestTopicPartition{{Partition: 0, Offset: -1}, {Partition: 1, Offset: -1}}
	b.ask(&kmsg.DeleteRecordsRequest{Topics: []kmsg.DeleteRecordsRequestTopic{{Topic: "changes", Partitions: all}}})

	to, before := b.mustOpen(owner), b.PartitionInfo("changes", 2).HighWatermark
	require.EqualValues(t, 7, to.Marked())
	require.NoError(t, to.Write(t.Context(), noise(20, 1)))
	require.Equal(t, before, b.PartitionInfo("changes", 2).HighWatermark)
}
