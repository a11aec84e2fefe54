package sink_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sink"
)

func checkFolder(t *testing.T, dir string, source sink.Source) (sink.Destination, error) {
	to, _, err := sink.Config{URL: dir}.Destination()
	require.NoError(t, err)
	return to, to.Check(t.Context(), source)
}

// markParts gives the first parts of a folder a marker each.
func markParts(t *testing.T, dir string, source sink.Source, markers ...region.Timestamp) {
	whole, err := checkFolder(t, dir, source)
	require.NoError(t, err)
	for i, marker := range markers {
		part, _ := whole.ForPart(i)
		require.NoError(t, errors.Join(part.Open(t.Context(), 1, owner), part.Mark(t.Context(), marker)))
	}
}

func TestNoSubscriptionSkipsAheadInAHalfMarkedFolder(t *testing.T) {
	cuts := [][]byte{[]byte("m")}
	for _, id := range []struct{ first, next uint64 }{{1, 1}, {1, 2}, {0, 0}} {
		dir := t.TempDir()
		markParts(t, dir, sink.Source{ID: id.first, Cuts: cuts}, 9)
		_, err := checkFolder(t, dir, sink.Source{ID: id.next, Cuts: cuts, After: 9})
		require.ErrorContains(t, err, "have no marker", id)
	}
}

func TestASuccessorLeavesNoGapAfterAFoldersLowestMarker(t *testing.T) {
	dir, cuts := t.TempDir(), [][]byte{[]byte("m")}
	markParts(t, dir, sink.Source{ID: 1, Cuts: cuts}, 9, 7)
	_, err := checkFolder(t, dir, sink.Source{ID: 2, Cuts: cuts, After: 8})
	require.ErrorContains(t, err, "lowest last marker")
	_, err = checkFolder(t, dir, sink.Source{ID: 2, Cuts: cuts, After: 7})
	require.NoError(t, err)
}

func TestATopicWithNoMarkerYetTakesNoOtherSubscription(t *testing.T) {
	b := startBrokers(t)
	b.ask(&kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "changes", Count: 5}}})
	neighbour, err := b.open("changes", sink.Config{Subscription: "other"})
	require.NoError(t, err)
	require.NoError(t, neighbour.Mark(t.Context(), 1))
	require.NoError(t, b.mustOpen(owner).Write(t.Context(), noise(1, 1)))
	for _, later := range []sink.Source{{ID: 2}, {ID: 2, After: 1}} {
		_, err = b.openFor(later, owner)
		require.ErrorContains(t, err, "is for another subscription")
	}
	b.mustOpen(owner)
}

func TestALaterSubscriptionKeepsToThePartitionsOfMarkersThatGiveNoNumber(t *testing.T) {
	b := startBrokers(t)
	b.markWithNoSource()
	b.ask(&kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "changes", Count: 5}}})
	later, err := b.open("changes", sink.Config{Subscription: "later"})
	require.NoError(t, err)
	require.NoError(t, later.Write(t.Context(), noise(20, 1)))
	for _, record := range b.records() {
		require.Zero(t, record.Partition)
	}
}

func TestAFolderThatNamesNoSourceIsJudgedByItsMarkers(t *testing.T) {
	cuts := [][]byte{[]byte("m")}
	adopt := func(source sink.Source, markers ...region.Timestamp) error {
		dir := t.TempDir()
		markParts(t, dir, sink.Source{ID: 1, Cuts: cuts}, markers...)
		require.NoError(t, os.RemoveAll(filepath.Join(dir, ".subscription")))
		_, err := checkFolder(t, dir, source)
		return err
	}
	require.ErrorContains(t, adopt(sink.Source{ID: 2, Cuts: cuts}, 9, 9), "give one of them --after")
	require.ErrorContains(t, adopt(sink.Source{ID: 2, Cuts: cuts, After: 7}, 9, 7), "which keys each part had")
	require.ErrorContains(t, adopt(sink.Source{ID: 2, Cuts: cuts, After: 7}, 7, 7, 9), "which keys each part had")
	require.ErrorContains(t, adopt(sink.Source{Cuts: cuts, After: 7}, 9, 7), "which keys each part had")
	require.NoError(t, adopt(sink.Source{ID: 2, Cuts: cuts, After: 9}, 9, 9))
	require.ErrorContains(t, adopt(sink.Source{Cuts: cuts, After: 5, Checkpoints: map[int]region.Timestamp{0: 5, 1: 5}}, 9, 7), "which keys each part had")
	own := sink.Source{Cuts: cuts, Checkpoints: map[int]region.Timestamp{0: 9, 1: 8}}
	require.ErrorContains(t, adopt(own, 9, 7), "give one of them --after")
	own.After = 8
	require.NoError(t, adopt(own, 9, 7))
	require.NoError(t, adopt(own, 9, 7, 3), "it once had a third part")
}

func TestAPartThatIsLeftOverHoldsNoSuccessorBack(t *testing.T) {
	dir, cuts := t.TempDir(), [][]byte{[]byte("m")}
	markParts(t, dir, sink.Source{ID: 1, Cuts: cuts}, 9, 7, 3)
	_, err := checkFolder(t, dir, sink.Source{ID: 2, Cuts: cuts, After: 7})
	require.NoError(t, err)
}

func TestATopicStaysASuccessorsThoughThatEndsBeforeItsFirstMarker(t *testing.T) {
	b := startBrokers(t)
	require.NoError(t, b.mustOpen(owner).Mark(t.Context(), 9))
	for _, successor := range []sink.Source{{ID: 2, After: 9}, {ID: 2}} {
		to, err := b.openFor(successor, owner)
		require.NoError(t, err)
		require.EqualValues(t, 9, to.Marked())
	}
}

func TestADestinationThatFellBehindIsRefusedWhoeverHadTheChanges(t *testing.T) {
	const anotherSink, noSink = 11, 2
	for _, marked := range []bool{true, false} {
		b, dir := startBrokers(t), t.TempDir()
		for _, open := range []func(sink.Source) (sink.Destination, error){
			func(source sink.Source) (sink.Destination, error) { return b.openFor(source, owner) },
			func(source sink.Source) (sink.Destination, error) {
				to, err := checkFolder(t, dir, source)
				if err == nil {
					err = to.Open(t.Context(), 1, owner)
					t.Cleanup(to.Close)
				}
				return to, err
			},
		} {
			to, err := open(sink.Source{ID: 1, After: 5, Destination: noSink})
			require.NoError(t, err, "a new destination gets what follows")
			require.NoError(t, errors.Join(to.Write(t.Context(), noise(1, 1)), to.Sync(t.Context(), 1)))
			if marked {
				require.NoError(t, to.Mark(t.Context(), 9))
				_, err = open(sink.Source{ID: 1, After: 9, Destination: noSink})
				require.NoError(t, err, "it has missed nothing")
			}
			for _, last := range []uint64{anotherSink, noSink} {
				_, err = open(sink.Source{ID: 1, After: 10, Destination: last})
				require.ErrorContains(t, err, "may lack what came", "marked: %v, last: %d", marked, last)
			}
			_, err = open(sink.Source{ID: 1, After: 10, Destination: to.ID()})
			require.NoError(t, err, "its own markers may trail the checkpoint")
		}
	}
}
