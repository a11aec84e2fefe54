//go:build known

package cases

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// Slow subscribers do not stall one that reads other keys.
func TestTJ3_AFirstReadOfALongValueWaitsForNoCrowd(t *testing.T) { readBesideACrowd(t, 2<<20) }

// The value is short.
func TestTJ3_Control(t *testing.T) { readBesideACrowd(t, 100<<10) }

// slowLink takes about 1 MB a second.
type slowLink struct{ io.Writer }

func (l slowLink) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * time.Microsecond)
	return l.Writer.Write(p)
}

// startFeedBehindLinks starts a feed server. Connections to it that are made while slow is set are slow.
func (k *cluster) startFeedBehindLinks(slow *atomic.Bool) {
	feed, listener := k.newProcess("feed", "--memory", "512MiB"), k.listen()
	k.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			back := io.Writer(conn)
			if slow.Load() {
				back = slowLink{conn}
			}
			go func() {
				defer conn.Close()
				if onward, err := net.Dial("tcp", feed.address); err == nil {
					go func() { defer onward.Close(); _, _ = io.Copy(onward, conn) }()
					_, _ = io.Copy(back, onward)
				}
			}()
		}
	}()
	feed.gate = &gate{address: listener.Addr().String()}
	k.awaitShards(k.join(feed))
}

// readBesideACrowd reads one value on a fast link, just after 100 subscribers on slow ones have each asked for one of 8 MiB.
func readBesideACrowd(t *testing.T, length int) {
	const crowd, longestWait = 100, 3 * time.Second
	k := newCluster(t)
	s := k.startStore(1, keys("", ""))
	noise := make([]byte, region.MaxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for i := range crowd {
		s.commit(s.stamp(region.Change{Key: fmt.Appendf(nil, "a%03d", i), Value: noise}))
	}
	s.commit(s.stamp(region.Change{Key: []byte("y"), Value: noise[:length]}))
	var slow atomic.Bool
	k.startFeedBehindLinks(&slow)
	k.subscribe(client.SubscribeOptions{Range: keys("z", "")}).expect("set-up", s.put("z", "v"))

	slow.Store(true)
	var asking sync.WaitGroup
	for i := range crowd {
		key := fmt.Sprintf("a%03d", i)
		c := k.connect()
		asking.Add(1)
		go func() {
			feed, err := c.Subscribe(k.ctx, client.SubscribeOptions{Range: keys(key, key+"0"), Contents: true})
			if asking.Done(); err != nil {
				return
			}
			defer feed.Close()
			for err := error(nil); err == nil; _, err = feed.Next() {
			}
		}()
	}
	asking.Wait()
	slow.Store(false)
	subscriber := k.subscribe(client.SubscribeOptions{Range: keys("y", "z"), Contents: true})
	if !within(longestWait, func() bool { resolved, err := subscriber.state(); must(t, err); return resolved != 0 }) {
		t.Errorf("the contents of one key, of %d KiB, take over %v", length>>10, longestWait)
	}
}
