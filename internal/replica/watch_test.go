package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
)

func TestAWatchThatTakesManyResponsesIsUndisturbedByOthers(t *testing.T) {
	cluster := withLongKeys(t)
	ctx, service := t.Context(), mapService(t, cluster.Endpoints[0])
	position := func() uint64 {
		size, err := service.Size(ctx, &quarryv1.SizeRequest{})
		require.NoError(t, err)
		return size.GetPosition()
	}
	before := position()
	send(t, service, longestSplit(t, 2))
	between := position()
	for id := range uint64(100) {
		key := string([]byte{0xff, 0xff, byte(id)})
		send(t, service, &quarryv1.ReportRequest{Reports: []*quarryv1.Report{report(piece(10_000+id, key, key+"z", 3))}})
	}

	// With a fixed window the replica makes each response only once the last has been read.
	slow, err := defaultClient(t, cluster.Endpoints[0], grpc.WithStaticStreamWindowSize(64<<10)).Watch(ctx, &quarryv1.WatchRequest{After: before})
	require.NoError(t, err)
	seen := map[uint64]bool{}
	for reached, end := before, position(); reached < end; {
		response, err := slow.Recv()
		require.NoError(t, err)
		for _, r := range response.GetRegions() {
			seen[r.GetId()] = true
		}
		reached = response.GetPosition()
		for range 8 {
			other, err := service.Watch(ctx, &quarryv1.WatchRequest{After: between})
			require.NoError(t, err)
			require.NoError(t, failure(other.Recv()))
		}
	}
	require.Len(t, seen, longRegions+100)
}
