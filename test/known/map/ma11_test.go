//go:build known

package cases

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quarry.example/quarry/region"
)

// The map has long keys. Eight routers use the Go client through a gateway, and stop taking its answers, as
// frozen ones do, while they have lookups under way.
func TestMA11_FrozenRoutersCannotExhaustAGatewaysMemory(t *testing.T) { frozenRouters(t, true) }

// They take their answers.
func TestMA11_Control(t *testing.T) { frozenRouters(t, false) }

func frozenRouters(t *testing.T, freeze bool) {
	k := newCluster(t, 1, false)
	s := k.newStore(1)
	s.save(together(s.piece(1, strings.Repeat("a", 16000), strings.Repeat("b", 16000), 1)))

	// The routers reach the gateway through a proxy. When frozen it reads no answers, and closes nothing.
	var frozen atomic.Bool
	listener, err := net.Listen("tcp", k.host+":0")
	must(t, err)
	defer listener.Close()
	gateway := k.awaitGateway(k.newProcess("gateway", "gateway", "--advertise", listener.Addr().String()).start())
	var passed atomic.Int64
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			out, err := net.Dial("tcp", gateway.address)
			if err != nil {
				return
			}
			context.AfterFunc(k.ctx, func() { in.Close(); out.Close() })
			go io.Copy(out, in)
			go func() {
				for buffer := make([]byte, 64<<10); !frozen.Load(); {
					n, err := out.Read(buffer)
					if passed.Add(int64(n)); err != nil {
						return
					}
					_, _ = in.Write(buffer[:n])
				}
			}()
		}
	}()

	queries := make([]region.Query, 128)
	for i := range queries {
		queries[i] = region.Query{By: region.ByID, ID: 1}
	}
	before, routers := gateway.residentMiB(), 0
	for ; routers < 8 && gateway.residentMiB() < machineMiB+200; routers++ {
		frozen.Store(false)
		router := k.connect(nil)
		eventually(t, fmt.Sprint("router ", routers, " uses the gateway"), func() bool {
			was := passed.Load()
			_, err := router.Lookup(k.ctx, queries[:8])
			return err == nil && passed.Load()-was > 200_000
		})
		frozen.Store(freeze)
		for range 200 {
			router.LookupFunc(k.ctx, queries, func([]region.Span, error) {})
		}
		time.Sleep(4 * time.Second)
		router.Close()
	}
	t.Logf("with %d routers the gateway went from %d MiB to a peak of %d; the replica's peak is %d", routers, before, gateway.peakMiB(), k.replicas[0].peakMiB())
	if peak := gateway.peakMiB(); peak > machineMiB {
		t.Errorf("the gateway took %d MiB", peak)
	}
}
