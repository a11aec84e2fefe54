package replica_test

import (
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
