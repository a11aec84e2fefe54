package replica_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestAGatewayIsListedOnlyOnceItHasBeenToldWhoTheReplicaIs(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 1)
	link := framed.Dial(t.Context(), framed.Target{Address: cluster.Endpoints[0]}, framed.Options{})
	for told := false; ; {
		body, err := link.Call(wire.OpGateway, []byte("gateway:1"))
		require.NoError(t, err)
		status, err := cluster.Client().Status(t.Context(), cluster.Endpoints[0])
		require.NoError(t, err)
		if len(status.GetGateways()) > 0 {
			require.True(t, told)
			return
		}
		answer := new(quarryv1.StatusResponse)
		require.NoError(t, proto.Unmarshal(body, answer))
		told = answer.GetId() != 0
	}
}

func TestOnlyAGatewayThatIsClearlySlowerThanMostIsNamed(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 1)
	for i, micros := range []int{0, 0, 0, 0, 100, 8000, 9000, 20_000, 30_000} {
		link := framed.Dial(t.Context(), framed.Target{Address: cluster.Endpoints[0]}, framed.Options{})
		_, err := link.Call(wire.OpGateway, fmt.Appendf(nil, wire.GatewayAnnouncement, fmt.Sprint("gateway:", i+1), micros))
		require.NoError(t, err)
	}
	status, err := cluster.Client().Status(t.Context(), cluster.Endpoints[0])
	require.NoError(t, err)
	require.Equal(t, []string{"gateway:9"}, slices.Collect(maps.Keys(status.GetSlowGateways())))
}
