//go:build known

package cases

import (
	"context"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "quarry.example/quarry/api/quarryv1"
)

// Store 2 keeps 256 Report streams open, and sends a message of 900 KiB on each over a link of 4 MiB a
// second. Store 1, on a good link, sends a message with 1,500 heartbeats every 100 ms.
func TestMA10_OneStoresSlowLinkDoesNotStopOthersHeartbeats(t *testing.T) { slowLink(t, 4*mib) }

// Store 2 sends the same over a link with no limit.
func TestMA10_Control(t *testing.T) { slowLink(t, 0) }

func slowLink(t *testing.T, bytesPerSecond int) {
	k := newCluster(t, 3, true)
	healthy, sick := k.newStore(1), k.newStore(2)
	message := func(s *store, regions int) *pb.ReportRequest {
		request := new(pb.ReportRequest)
		for i := range regions {
			key := func(i int) string { return fmt.Sprintf("store%d/%023d", s.id, i) }
			request.Reports = append(request.Reports, together(s.piece(s.id<<20+uint64(i), key(i), key(i+1), 1)))
		}
		return request
	}
	heartbeats, long := message(healthy, 1500), message(sick, 10000)
	healthy.save(heartbeats.GetReports()...)
	t.Logf("store 1's messages have %d KiB, and store 2's %d", proto.Size(heartbeats)>>10, proto.Size(long)>>10)

	ctx, stop := context.WithTimeout(k.ctx, 30*time.Second)
	defer stop()
	maps := pb.NewMapServiceClient(k.dial(&process{address: k.throttle(k.leader().address, bytesPerSecond)}, sick.tls))
	for range 256 {
		go func() {
			for ctx.Err() == nil {
				one, end := context.WithCancel(ctx)
				if stream, err := maps.Report(one); err == nil && stream.Send(long) == nil {
					_, _ = stream.Recv()
				}
				end()
				time.Sleep(time.Second)
			}
		}()
	}

	var longest time.Duration
	for count := 0; ctx.Err() == nil && longest < 10*time.Second; count++ {
		began := time.Now()
		healthy.save(heartbeats.GetReports()...)
		longest = max(longest, time.Since(began))
		time.Sleep(100 * time.Millisecond)
	}
	t.Logf("store 1's longest wait was %v", longest)
	if longest > 5*time.Second {
		t.Errorf("a healthy store's heartbeats waited %v", longest)
	}
}

// throttle returns the address of a proxy that passes so many bytes a second towards a server, or any number for 0.
func (k *cluster) throttle(server string, bytesPerSecond int) string {
	listener, err := net.Listen("tcp", k.host+":0")
	must(k.t, err)
	k.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer in.Close()
				out, err := net.Dial("tcp", server)
				if err != nil {
					return
				}
				defer out.Close()
				go io.Copy(in, out)
				for err == nil {
					if _, err = io.CopyN(out, in, 16<<10); bytesPerSecond > 0 {
						time.Sleep(16 << 10 * time.Second / time.Duration(bytesPerSecond))
					}
				}
			}()
		}
	}()
	return listener.Addr().String()
}
