//go:build known

package cases

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// P9: a feed server that reaches every store is not held up by its link to another server.
func TestKB16_ASlowRelayIsPassedOver(t *testing.T) { besideARelay(t, true) }

// The link is as fast as the others.
func TestKB16_Control(t *testing.T) { besideARelay(t, false) }

// throttled reads about 50 KB a second while slow is set.
type throttled struct {
	io.Reader
	slow *atomic.Bool
}

func (r throttled) Read(p []byte) (int, error) {
	if r.slow.Load() {
		time.Sleep(20 * time.Millisecond)
		p = p[:min(len(p), 1000)]
	}
	return r.Reader.Read(p)
}

func besideARelay(t *testing.T, slows bool) {
	k := newCluster(t)
	const count = 12
	var stores []*store
	for i := range count {
		owned := keys(fmt.Sprintf("%02d", i), fmt.Sprintf("%02d", i+1))
		if i == 0 {
			owned.Start = nil
		} else if i == count-1 {
			owned.End = nil
		}
		stores = append(stores, k.startStore(uint64(i+1), owned))
	}
	var slow atomic.Bool
	relay, listener := k.newProcess("feed"), k.listen()
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				if onward, err := net.Dial("tcp", relay.address); err == nil {
					go func() { defer onward.Close(); _, _ = io.Copy(onward, conn) }()
					_, _ = io.Copy(conn, throttled{onward, &slow})
				}
			}()
		}
	}()
	relay.gate = &gate{address: listener.Addr().String()}
	here := k.startFeed()
	k.awaitShards(here, k.join(relay))
	time.Sleep(4 * time.Second)
	subscriber := k.subscribeAt(k.dial(here), keys("", ""), k.now())
	subscriber.expect("set-up", stores[0].put("00", "before"))

	slow.Store(slows)
	for i, s := range stores {
		for j := range 32 {
			s.put(fmt.Sprintf("%02d/%d", i, j), strings.Repeat("v", 60<<10))
		}
	}
	if err := subscriber.reach(k.now()); err != nil && subscriber.sentAway.Load() == 0 {
		t.Fatalf("at the feed server whose link from the other is slow: %v", err)
	}
}
