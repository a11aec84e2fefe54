//go:build known

package cases

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"quarry.example/quarry/client"
)

// Feed servers that have good ways to a store are not held up by its relay's.
func TestTU3_ARelayWhoseWayToTheStoreIsSlowIsLeft(t *testing.T) { slowRelaysWay(t, 4<<10) }

// The values are long.
func TestTU3_Control(t *testing.T) { slowRelaysWay(t, 1<<20) }

// A store whose link is 30% used keeps its feeds up to date, though the link freezes now and then.
func TestTU4_LongValuesOnANarrowLinkOutlastAHiccup(t *testing.T) { narrowLinkWithHiccups(t, 8<<20) }

// As many bytes, in short values.
func TestTU4_Control(t *testing.T) { narrowLinkWithHiccups(t, 64<<10) }

// way leads to a store. Its connections share a limit on the bytes from there, and carry none while frozen is locked.
type way struct {
	address string
	limit   *rate.Limiter
	frozen  sync.RWMutex
	passed  atomic.Int64
}

func (k *cluster) newWay(to *store) *way {
	listener := k.listen()
	k.t.Cleanup(func() { _ = listener.Close() })
	w := &way{address: listener.Addr().String(), limit: rate.NewLimiter(rate.Inf, 64<<10)}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				if onward, err := net.Dial("tcp", to.machine.address); err == nil {
					go func() { defer onward.Close(); _, _ = io.Copy(onward, conn) }()
					w.carry(k.ctx, conn, onward)
				}
			}()
		}
	}()
	return w
}

func (w *way) carry(ctx context.Context, to, from net.Conn) {
	for buf := make([]byte, 4<<10); ; {
		n, err := from.Read(buf)
		if err != nil || w.limit.WaitN(ctx, n) != nil {
			return
		}
		w.frozen.RLock()
		w.passed.Add(int64(n))
		w.frozen.RUnlock()
		if _, err := to.Write(buf[:n]); err != nil {
			return
		}
	}
}

func slowRelaysWay(t *testing.T, valueBytes int) {
	k := newCluster(t)
	s := k.startStore(1, keys("", ""))
	var feeds []*process
	var ways []*way
	for i := range 3 {
		ways = append(ways, k.newWay(s))
		feeds = append(feeds, k.startFeed("--store-via", "1="+ways[i].address))
	}
	k.awaitShards(feeds...)
	subscriber := k.subscribe(client.SubscribeOptions{})
	// The relay's way is the only one that carries a value, once the servers have settled on it.
	var relays []*way
	eventually(t, "set-up: the store has one relay", func() bool {
		for _, w := range ways {
			w.passed.Store(0)
		}
		subscriber.expect("set-up", s.put("a", strings.Repeat("v", 4<<10)))
		time.Sleep(time.Second)
		relays = nil
		for _, w := range ways {
			if w.passed.Load() > 0 {
				relays = append(relays, w)
			}
		}
		return len(relays) == 1
	})
	relays[0].limit.SetLimit(50 << 10)
	writeAndFollow(s, subscriber, valueBytes, 300<<10, func() {})
}

func narrowLinkWithHiccups(t *testing.T, valueBytes int) {
	k := newCluster(t)
	s := k.startStore(1, keys("", ""))
	w := k.newWay(s)
	var feeds []*process
	for range 4 {
		feeds = append(feeds, k.startFeed("--store-via", "1="+w.address))
	}
	k.awaitShards(feeds...)
	subscriber := k.subscribe(client.SubscribeOptions{})
	subscriber.expect("set-up", s.put("a", "before"))
	w.limit.SetLimit(5000 << 10)
	written := 0
	writeAndFollow(s, subscriber, valueBytes, 1500<<10, func() {
		if written += valueBytes; written%(8<<20) == 0 {
			time.Sleep(300 * time.Millisecond)
			w.frozen.Lock()
			time.AfterFunc(time.Second, w.frozen.Unlock)
		}
	})
}

// writeAndFollow writes so many bytes a second, and fails once the feed is further behind than patience.
func writeAndFollow(s *store, subscriber *reader, valueBytes, perSecond int, afterEach func()) {
	value, written := strings.Repeat("v", valueBytes), 0
	for began := time.Now(); time.Since(began) < 3*patience; time.Sleep(2 * time.Millisecond) {
		for ; float64(written) <= time.Since(began).Seconds()*float64(perSecond); written += valueBytes {
			s.put(fmt.Sprint("k", written/valueBytes), value)
			afterEach()
		}
		resolved, err := subscriber.state()
		if must(s.k.t, err); time.Since(resolved.Time()) > patience {
			s.k.t.Fatalf("the feed has fallen over %v behind", patience)
		}
	}
}
