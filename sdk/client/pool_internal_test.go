package client

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/topology"
	"quarry.example/quarry/internal/transport/refusal"
)

// settledClient knows so many replicas, of which the first leads. They accept connections, and say nothing.
func settledClient(t *testing.T, replicas int) *Client {
	var endpoints []string
	for range replicas {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		endpoints = append(endpoints, listener.Addr().String())
	}
	c, err := New(Config{Endpoints: endpoints, Timeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	c.pool.use(time.Now())
	c.pool.step(func(now time.Time) {
		for i, address := range endpoints {
			status := &quarryv1.StatusResponse{ClusterId: 1, Id: uint64(i + 1), Leader: 1, Serving: true}
			c.pool.state.Answered(topology.Ask{Way: topology.Way{Address: address}}, status, nil, now)
		}
	})
	return c
}

func TestAGRPCCallIsOfTheWrongClusterOnlyIfEveryReplicaIs(t *testing.T) {
	for strangers, want := range map[int]error{2: nil, 3: ErrWrongCluster} {
		met := map[string]bool{}
		err := settledClient(t, 3).persist(t.Context(), anyReplica, nil, func(_ context.Context, conn *grpc.ClientConn) error {
			if !met[conn.Target()] && len(met) == strangers {
				return nil
			}
			met[conn.Target()] = true
			return refusal.WrongCluster.Because("another")
		})
		require.ErrorIs(t, err, want)
		require.Len(t, met, strangers)
	}
}
