// Package calls times each call of the Go client, of gRPC and of HTTP/JSON, and each command, feed and
// sink, one at a time on an otherwise idle cluster of three replicas. Every answer is checked.
//
//	go test ./bench/calls -run '^$' -benchtime 100ms -bench . -seed 7
//	go test ./bench/calls -run '^$' -benchtime 100ms -bench 'Calls/20000000/quarry/scan' -regions 20000000
package calls

import (
	"flag"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/cli"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/ops/probe"
	"quarry.example/quarry/server/internal/serving/port"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/storehost"
	"quarry.example/quarry/server/internal/sim/workload"
)

// Given a command in place of flags, the test binary stands in for quarry.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Main(os.Args[1:]))
	}
	os.Exit(m.Run())
}

const patience = 2 * time.Minute

type shape struct{ regions, stores, subscriptions, changes int }

var (
	small   = shape{1000, 10, 10, 100}
	regions = flag.Int("regions", 2_000_000, "the large cluster's regions")
	changes = flag.Int("changes", 200_000, "the changes that its feeds and sinks read")
	seed    = flag.Uint64("seed", 1, "decides the keys, sizes and values")
)

func BenchmarkCalls(b *testing.B) {
	for _, s := range []shape{small, {*regions, max(*regions*3/10_000, small.stores), 10_000, *changes}} {
		b.Run(strconv.Itoa(s.regions), func(b *testing.B) {
			for _, c := range start(b, s).calls() {
				b.Run(c.name, func(b *testing.B) {
					for b.Loop() {
						if c.prepare != nil {
							b.StopTimer()
							require.NoError(b, c.prepare())
							b.StartTimer()
						}
						require.NoError(b, c.run())
					}
				})
			}
		})
	}
}

// notNow matches what the status and a handover rightly say during an election or a slow sync.
var notNow = regexp.MustCompile(`no replica (leads|answers)|no other voter is answering`)

func TestEveryCallAnswersRightly(t *testing.T) {
	for _, c := range start(t, small).calls() {
		if c.prepare != nil {
			require.NoError(t, c.prepare(), c.name)
		}
		err := c.run()
		for began := time.Now(); err != nil && notNow.MatchString(err.Error()) && time.Since(began) < patience; {
			err = c.run()
		}
		require.NoError(t, err, c.name)
	}
}

// call is one thing to time. If it has a prepare, that comes before each run and is not timed.
type call struct {
	name         string
	prepare, run func() error
}

func timed(name string, run func() error) call { return call{name: name, run: run} }

// same returns err, or an error if an answer is not the one wanted.
func same[T comparable](got, want T, err error) error {
	if err == nil && got != want {
		return fmt.Errorf("got %v, want %v", got, want)
	}
	return err
}

// fixture is a cluster whose simulated stores have reported their regions once, and are then quiet.
type fixture struct {
	shape
	*localcluster.Cluster
	tb   testing.TB
	keys *keyspace.Map
	// leader is asked over gRPC and HTTP.
	leader, feed *localcluster.Process
	// bytes is the size of the whole map, and held how many regions store 1 has a copy of.
	bytes uint64
	held  int
	conns map[*localcluster.Process]*grpc.ClientConn
}

func start(tb testing.TB, s shape) *fixture {
	ctx := tb.Context()
	cluster, err := localcluster.Start(ctx, localcluster.Config{Binary: os.Args[0], Dir: tb.TempDir(), Unpinned: true})
	require.NoError(tb, err)
	tb.Cleanup(cluster.Close)
	f := &fixture{shape: s, Cluster: cluster, tb: tb, conns: map[*localcluster.Process]*grpc.ClientConn{}}

	w, err := workload.Open("map")
	require.NoError(tb, err)
	w.Cluster.Regions, w.Cluster.Stores, w.Cluster.StoreHosts, w.Load, w.Delivery = s.regions, s.stores, 1, nil, workload.Default().Delivery
	w.Seed = *seed
	firstID, err := f.Client.AllocateIDs(ctx, uint64(s.regions))
	require.NoError(tb, err)
	f.keys = keyspace.New(w, firstID)
	listener, err := port.Listen("127.0.0.1:0", nil)
	require.NoError(tb, err)
	host, err := storehost.Open(ctx, storehost.Config{
		Dir: tb.TempDir(), Port: listener, Client: f.Client, Workload: w, Keys: f.keys, Feeds: true, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, host.Close()) })

	var loading errgroup.Group
	loading.SetLimit(64)
	loading.Go(func() error { return host.ReportAll(ctx) })
	for i := range s.subscriptions {
		loading.Go(func() error {
			_, err := f.Client.SaveSubscription(ctx, client.NamedSubscription{Name: fmt.Sprint("standing-", i)})
			return err
		})
	}
	for slot := range s.regions {
		f.bytes += f.keys.Bytes(slot)
		if slices.Contains(f.keys.AppendPeers(nil, slot), 1) {
			f.held++
		}
	}
	require.NoError(tb, loading.Wait())

	f.feed, err = f.StartFeed()
	require.NoError(tb, err)
	require.NoError(tb, f.subscribe(region.Range{}))
	_, err = f.WaitUntil(probe.Replicas.Healthy)
	require.NoError(tb, err)
	f.leader, err = f.Leader()
	require.NoError(tb, err)
	return f
}

// calls lists last what changes the map or the members.
func (f *fixture) calls() []call {
	return slices.Concat(f.clientReads(), f.protoCalls(), f.commands(), f.feeds(), f.clientWrites(), f.imports(), f.memberCommands())
}

// spread returns the slot of the ith of some lookups, which jump about the map. It is never 0.
func (f *fixture) spread(i int) int {
	return 1 + int(workload.Mix(*seed<<32+uint64(i))%uint64(f.regions-1))
}

func (f *fixture) key(slot int) []byte { return f.keys.AppendStart(nil, slot) }
