package wire_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

func TestAWatchIsDecodedAsTheGeneratedCodeWould(t *testing.T) {
	want := []region.Region{
		{ID: 1, Range: region.Range{End: []byte("b")}, Epoch: region.Epoch{Version: 2, ConfVer: 3}, Leader: 4, Term: 5, Peers: []uint64{4, 6, 7}, Bytes: 8, Keys: 9},
		{ID: 2, Range: region.Range{Start: []byte("b")}, Peers: []uint64{1, 2, 3}, Roles: &region.Roles{Learners: []uint64{2}, Lagging: []uint64{3}}},
		{ID: 3},
	}
	response := &quarryv1.WatchResponse{Position: 7, Clear: true, Removed: []uint64{5, 6}, Recovery: 2, Stores: []*quarryv1.Store{{Id: 4}}}
	for _, r := range want {
		response.Regions = append(response.Regions, wire.RegionToProto(&region.Span{Region: r}))
	}
	message, err := proto.Marshal(response)
	require.NoError(t, err)
	var rest quarryv1.WatchResponse
	_, err = wire.DecodeWatch(message[:len(message)-1], &rest)
	require.Error(t, err)

	got, err := wire.DecodeWatch(message, &rest)
	require.NoError(t, err)
	clear(message)
	require.Equal(t, want, got)
	response.Regions = nil
	require.True(t, proto.Equal(response, &rest))
}

func BenchmarkDecodeWatch(b *testing.B) {
	var response quarryv1.WatchResponse
	for i := range uint64(1000) {
		keys := region.Range{Start: fmt.Appendf(nil, "%032d", i), End: fmt.Appendf(nil, "%032d", i+1)}
		r := region.Region{ID: 1e6 + i, Range: keys, Epoch: region.Epoch{Version: 3, ConfVer: 2}, Term: 2, Leader: 200, Peers: []uint64{200, 300, 400}}
		response.Regions = append(response.Regions, wire.RegionToProto(&region.Span{Region: r}))
	}
	message, err := proto.Marshal(&response)
	require.NoError(b, err)
	for b.Loop() {
		_, err = wire.DecodeWatch(message, new(quarryv1.WatchResponse))
	}
	require.NoError(b, err)
}
