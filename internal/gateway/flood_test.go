package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

// ownRegions returns one message of a store's regions, in both encodings.
func ownRegions(store uint64, count, keyBytes int) ([]byte, *quarryv1.ReportRequest) {
	var encoder wire.ReportEncoder
	request := new(quarryv1.ReportRequest)
	key := func(i int) []byte { return fmt.Appendf(nil, "%d%0*d", store, keyBytes, i) }
	for i := range count {
		r := region.Region{
			ID: store<<32 + uint64(i), Range: region.Range{Start: key(i), End: key(i + 1)}, Epoch: region.Epoch{Version: 1},
			Leader: store, Term: 1, Peers: []uint64{store},
		}
		encoder.Add(&region.Report{Seen: 1, Region: r}, false)
		piece := &quarryv1.RegionReport{Seen: 1, Region: wire.RegionToProto(&region.Span{Region: r})}
		request.Reports = append(request.Reports, &quarryv1.Report{Pieces: []*quarryv1.RegionReport{piece}})
	}
	return encoder.Buf, request
}

func TestAFloodOnManyConnectionsIsRefusedToItsStoreAlone(t *testing.T) {
	for _, way := range []string{"frames", "gateway", "grpc"} {
		for _, keyBytes := range []int{100, 500} {
			t.Run(fmt.Sprint(way, keyBytes), func(t *testing.T) { flood(t, way, keyBytes) })
		}
	}
}

// flood has a sick store flood a replica. A good store must have every report saved.
func flood(t *testing.T, way string, keyBytes int) {
	const connections, goodStore, sickStore = 40, 1, 2
	cluster := replicatest.Start(t, 1)
	c := cluster.Client()
	for _, id := range []uint64{goodStore, sickStore} {
		require.NoError(t, c.RegisterStore(t.Context(), client.Store{ID: id, Address: "store:1"}))
	}
	status, err := c.Status(t.Context(), cluster.Endpoints[0])
	require.NoError(t, err)
	target := framed.Target{Address: cluster.Endpoints[0], ID: status.GetId(), ClusterID: status.GetClusterId()}
	if way == "gateway" {
		server, _ := start(t, cluster, "")
		target.Gateway = server.Address()
	}

	var flooding sync.WaitGroup
	defer flooding.Wait()
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	var refusals atomic.Int64
	batch, request := ownRegions(sickStore, 500, keyBytes)
	for range connections {
		send := framedSender(ctx, target, batch)
		if way == "grpc" {
			send = grpcSender(ctx, t, target.Address, request)
		}
		flooding.Go(func() {
			for ctx.Err() == nil {
				if errors.Is(send(), refusal.Overloaded) {
					refusals.Add(1)
				}
			}
		})
	}

	heartbeat, _ := ownRegions(goodStore, 1, 10)
	send := framedSender(ctx, target, heartbeat)
	for sent := 0; sent < 20 || refusals.Load() < connections/2; sent++ {
		require.NoError(t, send())
		time.Sleep(time.Millisecond)
	}
}

func framedSender(ctx context.Context, to framed.Target, batch []byte) func() error {
	conn := framed.Dial(ctx, to, framed.Options{})
	return func() error {
		_, err := conn.Call(wire.OpReport, batch)
		return err
	}
}

func grpcSender(ctx context.Context, t *testing.T, address string, request *quarryv1.ReportRequest) func() error {
	conn, err := dial.GRPC(address, nil, security.Replica)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return func() error {
		stream, err := quarryv1.NewMapServiceClient(conn).Report(ctx)
		for err == nil {
			_ = stream.Send(request) // Recv has the cause of a failure.
			_, err = stream.Recv()
		}
		return refusal.From(err)
	}
}
