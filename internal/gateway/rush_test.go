package gateway_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/gateway"
	"quarry.example/quarry/server/internal/replica/replicatest"
	"quarry.example/quarry/server/internal/serving/port"
)

// interpose passes framed connections on from a listener. Each lookup of any key is given to divert instead, with a way to answer it and one to pass it on.
func interpose(t *testing.T, from net.Listener, to string, divert func(refuse func(error), pass func())) {
	t.Cleanup(func() { _ = from.Close() })
	serve := func(conn net.Conn) {
		defer conn.Close()
		onward, err := net.Dial("tcp", to)
		if err != nil {
			return
		}
		defer onward.Close()
		if _, err := io.CopyN(onward, conn, int64(len(wire.Protocol))); err != nil {
			return
		}
		go eachFrame(onward, func(_ wire.Frame, whole []byte) { _, _ = conn.Write(whole) })
		eachFrame(conn, func(frame wire.Frame, whole []byte) {
			pass := func() { _, _ = onward.Write(whole) }
			if frame.Op != wire.OpLookup || len(frame.Body) <= len(wire.AppendQueries(nil, nil)) {
				pass()
				return
			}
			divert(func(err error) { _, _ = conn.Write(wire.AppendRefusal(nil, frame.ID, err)) }, pass)
		})
	}
	go func() {
		for conn, err := from.Accept(); err == nil; conn, err = from.Accept() {
			go serve(conn)
		}
	}()
}

func eachFrame(from net.Conn, use func(frame wire.Frame, whole []byte)) {
	reader := wire.NewFrameReader(from)
	for frame, err := reader.One(); err == nil; frame, err = reader.One() {
		use(frame, wire.AppendFrame(nil, frame.ID, frame.Op, frame.Body))
	}
}

// behindGateways returns a cluster whose two gateways treat lookups as divert does.
func behindGateways(t *testing.T, divert func(refuse func(error), pass func())) *replicatest.Cluster {
	cluster := replicatest.Start(t, 1)
	for range 2 {
		front, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server, _ := start(t, cluster, front.Addr().String())
		interpose(t, front, server.Address(), divert)
	}
	return cluster
}

func connect(t *testing.T, config client.Config) *client.Client {
	config.Timeout = patience
	c, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

// lookUpMany requires an answer to each lookup of a few windows. It has one window open at a time, since a client refuses those that queue for long.
func lookUpMany(t *testing.T, c *client.Client, keyBytes int) {
	count := wire.ReadWindow / wire.ReadWeight(keyBytes+8)
	for range 3 {
		outcomes := make(chan error, count)
		for range count {
			c.LookupFunc(t.Context(), []region.Query{{By: region.ByKey, Key: make([]byte, keyBytes)}}, func(_ []region.Span, err error) { outcomes <- err })
		}
		for range count {
			require.NoError(t, <-outcomes)
		}
	}
}

func TestLookupsGoStraightToTheReplicaWhenEveryGatewayRefusesThem(t *testing.T) {
	t.Parallel()
	cluster := behindGateways(t, func(refuse func(error), _ func()) { refuse(refusal.Overloaded.Because("full")) })
	lookUpMany(t, connect(t, client.Config{Endpoints: cluster.Endpoints}), 10)
}

func TestLookupsGoStraightToTheReplicaWhenEveryGatewayHoldsThem(t *testing.T) {
	t.Parallel()
	cluster := behindGateways(t, func(func(error), func()) {})
	for _, keyBytes := range []int{10, 4 << 10} {
		lookUpMany(t, connect(t, client.Config{Endpoints: cluster.Endpoints}), keyBytes)
	}
}

func TestTheClustersOwnLookupsKeepOffTheGateways(t *testing.T) {
	t.Parallel()
	var carried atomic.Int64
	cluster := behindGateways(t, func(_ func(error), pass func()) {
		carried.Add(1)
		pass()
	})
	store := connect(t, client.Config{Endpoints: cluster.Endpoints})
	defer store.NewReporter(client.ReporterConfig{}).Close()
	for _, c := range []*client.Client{store, connect(t, client.Config{Endpoints: cluster.Endpoints, PartOfCluster: true})} {
		for range 100 {
			_, err := c.Locate(t.Context(), []byte("key"))
			require.NoError(t, err)
		}
	}
	require.Zero(t, carried.Load())
	router := connect(t, client.Config{Endpoints: cluster.Endpoints})
	require.Eventually(t, func() bool {
		_, err := router.Locate(t.Context(), []byte("key"))
		return err == nil && carried.Load() > 0
	}, patience, time.Millisecond)
}

// fakeReplica returns the way through a gateway to a replica that leaves each lookup to onLookup.
func fakeReplica(t *testing.T, onLookup func(answer func())) framed.Target {
	replica, err := port.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	status, err := proto.Marshal(&quarryv1.StatusResponse{ClusterId: 7, Id: 1, Members: []*quarryv1.Member{{Id: 1, Address: replica.Address()}}})
	require.NoError(t, err)
	replica.Handle(wire.Protocol, func(_ context.Context, conn net.Conn) {
		eachFrame(conn, func(frame wire.Frame, _ []byte) {
			answer := func() { _, _ = conn.Write(wire.AppendFrame(nil, frame.ID, wire.OpDone, status)) }
			if frame.Op == wire.OpLookup {
				onLookup(answer)
			} else {
				answer()
			}
		})
	})
	server, err := gateway.Listen(gateway.Config{Endpoints: []string{replica.Address()}, Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { replica.Serve(t.Context()) })
	running.Go(func() { _ = server.Run(t.Context()) })
	require.Eventually(t, func() bool { return server.Stats().Replicas == 1 }, patience, time.Millisecond)
	return framed.Target{ID: 1, ClusterID: 7, Gateway: server.Address()}
}

// The replica is so far away that it answers nothing until all have asked.
func TestAGatewayHasAsManyLookupsOnTheirWayAsItsClientsWould(t *testing.T) {
	t.Parallel()
	for _, keyBytes := range []int{10, 4 << 10} {
		t.Run(fmt.Sprint(keyBytes), func(t *testing.T) {
			const clients = 20
			each := wire.ReadWindow / 2 / wire.ReadWeight(keyBytes)
			var arrived atomic.Int64
			all := make(chan struct{})
			target := fakeReplica(t, func(answer func()) {
				if arrived.Add(1) == int64(clients*each) {
					close(all)
				}
				go func() {
					select {
					case <-all:
						answer()
					case <-t.Context().Done():
					}
				}()
			})
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			var asking sync.WaitGroup
			var answered atomic.Int64
			for range clients {
				conn := framed.Dial(ctx, target, framed.Options{})
				for range each {
					asking.Go(func() {
						if _, err := conn.CallWithin(ctx, wire.OpLookup, wire.AppendQuery(nil, region.Query{By: region.ByKey, Key: make([]byte, keyBytes)})); err == nil {
							answered.Add(1)
						}
					})
				}
			}
			asking.Wait()
			require.EqualValues(t, clients*each, answered.Load(), "%d reached the replica", arrived.Load())
		})
	}
}
