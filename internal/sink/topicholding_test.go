package sink

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"quarry.example/quarry/region"
)

// topicOfFour returns a function that opens a part of it, for a cluster of the given lineage.
func topicOfFour(t *testing.T) func(part int, lineage ...uint64) (*kafka, error) {
	brokers, err := kfake.NewCluster(kfake.SeedTopics(4, "changes"))
	require.NoError(t, err)
	t.Cleanup(brokers.Close)
	return func(part int, lineage ...uint64) (*kafka, error) {
		whole, _, err := Config{URL: "kafka://" + brokers.ListenAddrs()[0] + "/changes", Subscription: "out", MaxBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}.Destination()
		require.NoError(t, err)
		if err := whole.Check(t.Context(), Source{ID: 1, Lineage: lineage}); err != nil {
			return nil, err
		}
		to, _ := whole.ForPart(part)
		t.Cleanup(to.Close)
		return to.(*kafka), to.Open(t.Context(), 1, func() error { return nil })
	}
}

func TestOtherPartitionsDoNotMakeUpForOneThatHasLostItsEnd(t *testing.T) {
	for _, earlier := range []region.Timestamp{0, 7} {
		open := topicOfFour(t)
		to, err := open(0)
		require.NoError(t, err)
		if earlier == 0 {
			require.NoError(t, to.Write(t.Context(), []region.Change{{Key: []byte("k"), Timestamp: 1}}))
		} else {
			require.NoError(t, to.Mark(t.Context(), earlier))
		}
		require.NoError(t, to.Sync(t.Context(), 9))
		saved := to.left()
		lacks := func() bool {
			next, err := open(1)
			require.NoError(t, err)
			found, err := next.holds(t.Context(), saved)
			require.NoError(t, err)
			return found.lacks(saved)
		}
		require.False(t, lacks())
		require.NoError(t, to.commit(t.Context(), []kgo.Record{to.marker(1, 9), to.marker(2, 9), to.marker(3, 9)}))
		require.True(t, lacks())
		require.NoError(t, to.Mark(t.Context(), 9))
		require.False(t, lacks())
	}
}

func TestALivePartsChangesHideNoMarkerOfATrial(t *testing.T) {
	open := topicOfFour(t)
	marking, err := open(0, 1)
	require.NoError(t, err)
	require.NoError(t, marking.Mark(t.Context(), 5))
	busy, errBusy := open(1, 1)
	trial, errTrial := open(0, 1, 2)
	require.NoError(t, errors.Join(errBusy, errTrial))
	require.NoError(t, trial.Mark(t.Context(), 900))
	for key := range byte(50) {
		require.NoError(t, busy.Write(t.Context(), []region.Change{{Key: []byte{key}, Timestamp: 6}}))
	}
	require.ErrorContains(t, marking.Mark(t.Context(), 7), "last written by the restored cluster 2")
	_, err = open(0, 1)
	require.ErrorContains(t, err, "last written by the restored cluster 2")
}

func TestARecordInTheRunsOwnPlaceShowsALoss(t *testing.T) {
	for _, synced := range []bool{false, true} {
		open := topicOfFour(t)
		to, err := open(0)
		require.NoError(t, err)
		require.NoError(t, to.Write(t.Context(), []region.Change{{Key: []byte("k"), Timestamp: 1}}))
		if synced {
			require.NoError(t, to.Sync(t.Context(), 1))
		}
		to.Close()
		require.NoError(t, to.Write(t.Context(), []region.Change{{Key: []byte("k"), Timestamp: 2}}), "nothing was lost")

		// The topic is as long as the run has seen it, and has another record than the run wrote there.
		replaced := map[bool]map[int32]witness{false: to.witnesses.last, true: to.witnesses.synced}[synced]
		for partition, w := range replaced {
			replaced[partition] = witness{w.offset, []byte("lost"), w.timestamp}
		}
		to.Close()
		require.ErrorIs(t, to.Sync(t.Context(), 2), errLost)
		require.Equal(t, synced, to.gutted)
	}
}
