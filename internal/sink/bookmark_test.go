package sink

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"quarry.example/quarry/region"
)

func TestABookmarkThatLacksRoomKeepsTheNewestWitnesses(t *testing.T) {
	_, open := topicOfFour(t)
	to, err := open(0)
	require.NoError(t, err)
	for _, partition := range []int32{0, 3, 2, 1, 3} {
		require.NoError(t, to.commit(t.Context(), []kgo.Record{to.marker(partition, 1)}))
	}
	require.NoError(t, to.Sync(t.Context(), 2))
	held := to.left().or(holding{Through: 1, Began: 5})
	whole := held.trail()
	require.Equal(t, whole, holdingOf(held.bookmark(leastBookmarkRoom)).trail())

	room := len(held.bookmark(leastBookmarkRoom)) - 1
	short := held.bookmark(room)
	require.LessOrEqual(t, len(short), room)
	require.Equal(t, holding{Through: 1, Began: 5, Trails: []trail{{{}, whole[1], {}, whole[3]}}}, holdingOf(short))
	require.Equal(t, holdingOf(short), holdingOf(holdingOf(short).bookmark(room)), "the next run keeps them")
}

func TestWitnessesThatLieTogetherAreFetchedTogether(t *testing.T) {
	brokers, open := topicOfFour(t)
	to, err := open(0)
	require.NoError(t, err)
	var wanted holding
	for at := range region.Timestamp(region.MaxSubscriptionParts) {
		require.NoError(t, to.Write(t.Context(), []region.Change{{Key: []byte("k"), Timestamp: at + 1}}))
		wanted.Trails = append(wanted.Trails, to.written)
	}
	var fetches atomic.Int32
	brokers.ControlKey(kmsg.Fetch.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		fetches.Add(1)
		return nil, nil, false
	})
	found, err := to.holds(t.Context(), wanted)
	require.NoError(t, err)
	require.False(t, found.lacks(wanted))
	require.LessOrEqual(t, fetches.Load(), int32(2))

	wanted.Trails[40][to.partitionOf(&kgo.Record{Key: []byte("k")})].Print ^= 2
	found, err = to.holds(t.Context(), wanted)
	require.NoError(t, err)
	require.True(t, found.lacks(wanted))
}
