package sink

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"quarry.example/quarry/region"
)

// topicOfFour returns a function that opens a part of it, for a cluster of the given lineage.
func topicOfFour(t *testing.T) (*kfake.Cluster, func(part int, lineage ...uint64) (*kafka, error)) {
	brokers, err := kfake.NewCluster(kfake.SeedTopics(4, "changes"))
	require.NoError(t, err)
	t.Cleanup(brokers.Close)
	return brokers, func(part int, lineage ...uint64) (*kafka, error) {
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
		_, open := topicOfFour(t)
		to, err := open(0)
		require.NoError(t, err)
		if earlier == 0 {
			require.NoError(t, to.Write(t.Context(), []region.Change{{Key: []byte("k"), Timestamp: 1}}))
		} else {
			require.NoError(t, to.Mark(t.Context(), earlier))
		}
		require.NoError(t, to.Sync(t.Context(), 9))
		saved := holdingOf(to.left().bookmark())
		lacks := func() bool {
			next, err := open(1)
			require.NoError(t, err)
			found, err := next.holds(t.Context(), saved)
			require.NoError(t, err)
			return found.lacks(saved)
		}
		require.False(t, lacks())
		// The first partition had been longer.
		saved.Trails[0][0] = witness{End: saved.Trails[0][0].End + 2, Print: 1}
		require.NoError(t, to.commit(t.Context(), []kgo.Record{to.marker(1, 9), to.marker(2, 9), to.marker(3, 9)}))
		require.True(t, lacks())
		require.NoError(t, to.Mark(t.Context(), 9))
		require.True(t, lacks())
	}
}

func TestALivePartsChangesHideNoMarkerOfATrial(t *testing.T) {
	_, open := topicOfFour(t)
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
		_, open := topicOfFour(t)
		to, err := open(0)
		require.NoError(t, err)
		require.NoError(t, to.Write(t.Context(), []region.Change{{Key: []byte("k"), Timestamp: 1}}))
		if synced {
			require.NoError(t, to.Sync(t.Context(), 1))
		}
		to.Close()
		require.NoError(t, to.Write(t.Context(), []region.Change{{Key: []byte("k"), Timestamp: 2}}), "nothing was lost")

		// The topic is as long as the run has seen it, and has another record than the run wrote there.
		if to.written = forged(to.written); synced {
			to.synced = forged(to.synced)
		}
		to.Close()
		require.ErrorIs(t, to.Sync(t.Context(), 2), errLost)
		require.Equal(t, synced, to.gutted)
	}
}

// forged returns a trail whose records are not those that the topic has.
func forged(t trail) (other trail) {
	for _, w := range t {
		other = append(other, witness{w.End, w.Print * 3})
	}
	return other
}

// The producer has a connection to the new leader already, as another partition's.
func TestNothingGoesToANewLeaderUntilItHasShownTheTrail(t *testing.T) {
	for _, lost := range []bool{false, true} {
		brokers, open := topicOfFour(t)
		for partition := range int32(4) {
			require.NoError(t, brokers.MoveTopicPartition("changes", partition, partition%3))
		}
		to, err := open(0)
		require.NoError(t, err)
		write := func(at region.Timestamp) error {
			return to.Write(t.Context(), []region.Change{{Key: []byte("k"), Timestamp: at}})
		}
		require.NoError(t, errors.Join(write(1), to.Sync(t.Context(), 1), to.Sync(t.Context(), 1), write(2)))
		partition := to.partitionOf(&kgo.Record{Key: []byte("k")})
		require.NoError(t, brokers.MoveTopicPartition("changes", partition, (partition+1)%3))
		if !lost {
			require.NoError(t, write(3))
			continue
		}
		to.written = forged(to.written)
		end := brokers.PartitionInfo("changes", partition).HighWatermark
		require.ErrorIs(t, write(3), errLost)
		after, _, err := partitionAt(t, to, partition).fetch(t.Context(), end, 1<<20)
		require.NoError(t, err)
		require.False(t, slices.ContainsFunc(after, func(r *kgo.Record) bool { return !r.Attrs.IsControl() }))
	}
}

func partitionAt(t *testing.T, to *kafka, number int32) partition {
	reader, err := to.newClient()
	require.NoError(t, err)
	t.Cleanup(reader.Close)
	all, err := to.describeAll(t.Context(), reader)
	require.NoError(t, err)
	return partition{&to.topic, number, reader.Broker(int(all[number].Leader))}
}

// The other part synced each of these before the loss, and its saves were slow to be seen.
func TestAMarkerReadsBackEachTrailThatMayBeFromBeforeItsProof(t *testing.T) {
	for sound := range trailsInDoubt {
		_, open := topicOfFour(t)
		other, errOther := open(1)
		marking, errMarking := open(0)
		require.NoError(t, errors.Join(errOther, errMarking))
		for at := range region.Timestamp(sound + 1) {
			require.NoError(t, other.Write(t.Context(), []region.Change{{Key: []byte("k"), Timestamp: at + 1}}))
			if marking.others = []trail{other.written}; int(at) < sound {
				require.NoError(t, marking.Mark(t.Context(), at+1))
			}
		}
		marking.others = []trail{forged(other.written)}
		require.ErrorIs(t, marking.Mark(t.Context(), 9), errLost)
		require.True(t, marking.left().Gutted)
	}
}
