package sink

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"quarry.example/quarry/region"
)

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
