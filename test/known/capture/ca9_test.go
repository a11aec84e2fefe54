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

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// P9: "a subscriber that reads slowly, or not at all, holds up no other".
func TestCA9_ASlowLinkHoldsUpNoOtherSubscriber(t *testing.T) { besideSlowLink(t, true) }

// The same subscribers, with no slow link.
func TestCA9_Control(t *testing.T) { besideSlowLink(t, false) }

// besideSlowLink has one subscriber take 16 values of 8 MiB at about 4 MB/s. Meanwhile another, on a
// connection and a store of its own, is due one value of 2 MiB.
func besideSlowLink(t *testing.T, slow bool) {
	k := newCluster(t)
	bulk, healthy := k.startStore(1, keys("", "x")), k.startStore(2, keys("x", ""))
	feed, listener := k.newProcess("feed", "--memory", "512MiB"), k.listen()
	defer listener.Close()
	var throttleNew atomic.Bool
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go forward(conn, feed.address, throttleNew.Load())
		}
	}()
	feed.gate = &gate{address: listener.Addr().String()}
	k.awaitShards(k.join(feed))
	fast := k.subscribe(client.SubscribeOptions{Range: keys("x", "y")})
	fast.expect("set-up", healthy.put("x1", strings.Repeat("v", 2<<20)))

	throttleNew.Store(slow)
	sub, err := k.connect().Subscribe(k.ctx, client.SubscribeOptions{Range: keys("a", "b")})
	must(t, err)
	throttleNew.Store(false)
	go func() {
		defer sub.Close()
		for err := error(nil); err == nil; _, err = sub.Next() {
		}
	}()
	value := make([]byte, region.MaxValueBytes)
	for i := range 16 {
		bulk.commit(bulk.stamp(region.Change{Key: fmt.Appendf(nil, "a%02d", i), Value: value}))
		time.Sleep(100 * time.Millisecond)
	}

	for range 3 {
		began := time.Now()
		fast.expect("beside a subscriber to other keys", healthy.put("x1", strings.Repeat("v", 2<<20)))
		t.Logf("the value took %v", time.Since(began))
	}
}

func forward(conn net.Conn, address string, throttled bool) {
	defer conn.Close()
	onward, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer onward.Close()
	go func() {
		defer onward.Close()
		_, _ = io.Copy(onward, conn)
	}()
	if !throttled {
		_, _ = io.Copy(conn, onward)
		return
	}
	_ = onward.(*net.TCPConn).SetReadBuffer(128 << 10)
	for err == nil {
		_, err = io.CopyN(conn, onward, 40<<10)
		time.Sleep(10 * time.Millisecond)
	}
}
