//go:build known

package cases

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// P9: trouble outside a subscriber's range does not hold it up. E19: a server that can import from neither holder nor
// standby for 1 s captures the shard itself.
func TestRE3_AnOpenWriteElsewhereHoldsNoImportThroughARestart(t *testing.T) {
	restartBesideAWrite(t, true)
}

// The same restart with no open write.
func TestRE3_Control(t *testing.T) { restartBesideAWrite(t, false) }

// empty is the Storage of a store that has committed nothing.
type empty struct{}

func (empty) History(region.Range, region.Timestamp, region.Timestamp, func(region.Change) error) error {
	return nil
}

func (empty) Contents(region.Range, region.Timestamp, func(region.Change) error) error { return nil }

// tickingStore runs store 1, which owns every key in 100 regions.
func (k *cluster) tickingStore() *storefeed.Store {
	c, store := k.connect(), storefeed.New(1, empty{})
	server := storefeed.NewServer(k.ClusterID())
	address, err := server.Listen(k.ctx, storefeed.ListenConfig{Address: k.freeAddress()})
	must(k.t, err)
	must(k.t, c.RegisterStore(k.ctx, client.Store{ID: 1, Address: address}))
	must(k.t, store.Adopt(storefeed.Handover{}))
	server.Add(store)
	var all []region.Region
	for i := range 100 {
		r := region.Region{ID: uint64(i + 1), Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1, Peers: []uint64{1}, Bytes: 1000}
		if i > 0 {
			r.Range.Start = fmt.Appendf(nil, "%02d", i)
		}
		if i < 99 {
			r.Range.End = fmt.Appendf(nil, "%02d", i+1)
		}
		all = append(all, r)
	}
	must(k.t, announce(k.ctx, c, all...))
	go func() {
		for ; k.ctx.Err() == nil; time.Sleep(storefeed.TickInterval) {
			if now, err := c.Timestamp(k.ctx); err == nil {
				store.Tick(now)
			}
		}
	}()
	return store
}

// settledShards waits until n servers have held the same shards, caught up, for six seconds.
func (k *cluster) settledShards(n int) (shards []*quarryv1.FeedShard) {
	var generation uint64
	since := time.Now()
	eventually(k.t, "the shards settle", func() bool {
		directory, _ := k.FeedDirectory(k.ctx)
		shards = directory.GetShards().GetShards()
		if len(shards) != n || directory.GetShards().GetGeneration() != generation ||
			slices.ContainsFunc(directory.GetServers(), func(s *quarryv1.FeedServer) bool { return !s.GetCaughtUp() }) {
			generation, since = directory.GetShards().GetGeneration(), time.Now()
		}
		return time.Since(since) > 6*time.Second
	})
	return shards
}

func restartBesideAWrite(t *testing.T, open bool) {
	k := newCluster(t, 3)
	store := k.tickingStore()
	feeds := map[string]*process{}
	for range 3 {
		p := k.newProcess("feed", "--endpoints", strings.Join(k.endpoints(), ",")).start()
		feeds[p.address] = p
	}
	// The second shard's standby is the holder of the first. The third server imports it.
	shards := k.settledShards(3)
	standby, holder, importer := feeds[shards[0].GetServer()], feeds[shards[1].GetServer()], feeds[shards[2].GetServer()]
	first := string(shards[1].GetRange().GetStart())

	conn, err := grpc.NewClient(importer.address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	ctx, cancel := context.WithCancel(k.ctx)
	defer cancel()
	var advanced atomic.Int64
	go func() {
		for after := uint64(0); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			stream, err := quarryv1.NewFeedServiceClient(conn).Subscribe(ctx, &quarryv1.SubscribeRequest{
				Range: &quarryv1.KeyRange{Start: []byte(first + "/a"), End: []byte(first + "/b")}, After: after})
			for err == nil {
				var response *quarryv1.SubscribeResponse
				if response, err = stream.Recv(); response.GetResolved() > after {
					advanced.Store(time.Now().UnixNano())
				}
				after = max(after, response.GetResolved(), response.GetAfter())
			}
		}
	}()
	if open {
		must(t, store.Begin(1, []byte(first+"/z"))) // in the shard, and outside the subscriber's range
	}
	standstill := func(over time.Duration) (longest time.Duration) {
		for end := time.Now().Add(over); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			longest = max(longest, time.Since(time.Unix(0, advanced.Load())))
		}
		return longest.Round(10 * time.Millisecond)
	}
	eventually(t, "the subscriber is served", func() bool { return advanced.Load() != 0 })
	t.Logf("before the restart, its resolved timestamp stood still for at most %v", standstill(2*time.Second))

	for _, p := range []*process{holder, standby} {
		p.kill()
		p.start()
	}
	longest := standstill(14 * time.Second)
	t.Logf("after it, for %v", longest)
	if longest > 5500*time.Millisecond {
		t.Errorf("a subscriber on a server that did not fail got no resolved timestamp for %v, though nothing held any key of its range", longest)
	}
}
