//go:build known

package cases

import (
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"
)

func forward(conn net.Conn, address string, rate int64) {
	defer conn.Close()
	onward, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer onward.Close()
	go func() { defer onward.Close(); _, _ = io.Copy(onward, conn) }()
	if rate == 0 {
		_, _ = io.Copy(conn, onward)
		return
	}
	_ = onward.(*net.TCPConn).SetReadBuffer(128 << 10)
	for err == nil {
		_, err = io.CopyN(conn, onward, rate/50)
		time.Sleep(20 * time.Millisecond)
	}
}

func slowFeed(k *cluster, rate *atomic.Int64, flags ...string) *process {
	feed, listener := k.newProcess("feed", flags...), k.listen()
	k.t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go forward(conn, feed.address, rate.Load())
		}
	}()
	feed.gate = &gate{address: listener.Addr().String()}
	k.awaitShards(k.join(feed))
	return feed
}

var noise = func() []byte { b := make([]byte, 9<<20); rand.NewChaCha8([32]byte{}).Read(b); return b }()
