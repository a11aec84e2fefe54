//go:build known

package cases

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
)

// slowConn reads at about 1.5 MB/s.
type slowConn struct{ net.Conn }

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	time.Sleep(time.Duration(n) * time.Second / 1500_000)
	return n, err
}

// besideSlowStreams has two gRPC subscribers each take a value of 8 MiB at 1.5 MB/s. It requires that another,
// on a fast link and another range, meanwhile gets a value of 2 MiB.
func besideSlowStreams(t *testing.T, memory string) {
	k := newCluster(t, 1)
	s := k.startStore(1, region.Range{})
	feed := k.startFeed("--memory", memory)
	follow := func(prefix string, options ...grpc.DialOption) *atomic.Int64 {
		stream, err := quarryv1.NewFeedServiceClient(k.dial(feed.address, options...)).Subscribe(k.ctx,
			&quarryv1.SubscribeRequest{Range: &quarryv1.KeyRange{Start: []byte(prefix + "/"), End: []byte(prefix + "0")}})
		must(t, err)
		_, err = stream.Recv()
		must(t, err)
		changes := new(atomic.Int64)
		go func() {
			for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
				changes.Add(int64(len(response.GetChanges())))
			}
		}()
		return changes
	}
	fast := follow("fast")
	slowly := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return slowConn{conn}, err
	})
	// One fills the memory for live streams, and the other that for streams which have fallen behind.
	for _, prefix := range []string{"slow1", "slow2"} {
		follow(prefix, slowly, grpc.WithStaticStreamWindowSize(64<<10))
		time.Sleep(500 * time.Millisecond)
		s.put(prefix+"/key", 8<<20)
	}
	time.Sleep(time.Second)
	began := time.Now()
	s.put("fast/key", 2<<20)
	within(time.Minute, func() bool { return fast.Load() > 0 })
	if waited := time.Since(began); waited > 2*time.Second {
		t.Errorf("a subscriber on a fast link waited %v for slow subscribers to other keys", waited)
	}
}

func TestSU1_SlowGRPCSubscribersDelayNoOther(t *testing.T) { besideSlowStreams(t, "512MiB") }

// The same subscribers, on a server with more memory for long values than they can take.
func TestSU1_Control(t *testing.T) { besideSlowStreams(t, "3GiB") }
