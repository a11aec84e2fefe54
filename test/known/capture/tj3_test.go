//go:build known

package cases

import (
	"errors"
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

// slowLink takes about 1 MB a second. It adds itself to begun once it carries a value.
type slowLink struct {
	io.Writer
	passed int
	begun  *atomic.Int64
}

func (l *slowLink) Write(p []byte) (int, error) {
	const valueSign = 16 << 10
	if l.passed += len(p); l.passed >= valueSign && l.passed-len(p) < valueSign {
		l.begun.Add(1)
	}
	time.Sleep(time.Duration(len(p)) * time.Microsecond)
	return l.Writer.Write(p)
}

// startFeedBehindLinks starts a feed server. Connections to it that are made while slow is set are slow.
func (k *cluster) startFeedBehindLinks(slow *atomic.Bool, begun *atomic.Int64) {
	feed, listener := k.newProcess("feed", "--memory", "512MiB"), k.listen()
	k.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			back := io.Writer(conn)
			if slow.Load() {
				back = &slowLink{Writer: conn, begun: begun}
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
	feed.front = listener.Addr().String()
	k.awaitShards(k.join(feed))
}

// readBesideACrowd reads one value on a fast link, just after 150 subscribers on slow ones have each asked for one of 8 MiB.
// It counts those that are served meanwhile, so that the machine's speed does not count.
func readBesideACrowd(t *testing.T, length int) {
	const crowd = 150
	k := newCluster(t)
	s := k.startStore(1, keys("", ""))
	noise := make([]byte, region.MaxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for i := range crowd {
		s.commit(s.stamp(region.Change{Key: fmt.Appendf(nil, "a%03d", i), Value: noise}))
	}
	s.commit(s.stamp(region.Change{Key: []byte("y"), Value: noise[:length]}))
	var slow atomic.Bool
	var begun, asked atomic.Int64
	k.startFeedBehindLinks(&slow, &begun)
	k.subscribe(client.SubscribeOptions{Range: keys("z", "")}).expect("set-up", s.put("z", "v"))

	slow.Store(true)
	var seen sync.Map
	s.beforeReads(func(keys region.Range) error {
		if _, again := seen.LoadOrStore(string(keys.Start), nil); !again {
			asked.Add(1)
		}
		return nil
	})
	for i := range crowd {
		key := fmt.Sprintf("a%03d", i)
		c := k.connect()
		go func() {
			options := client.SubscribeOptions{Range: keys(key, key+"0"), Contents: true}
			feed, err := c.Subscribe(k.ctx, options)
			for errors.Is(err, client.ErrUnavailable) && k.ctx.Err() == nil {
				feed, err = c.Subscribe(k.ctx, options)
			}
			if err != nil {
				return
			}
			defer feed.Close()
			for err := error(nil); err == nil; _, err = feed.Next() {
			}
		}()
	}
	if !within(longPatience, func() bool { return asked.Load() >= crowd }) {
		t.Fatal("set-up: the store is not asked for the crowd's values")
	}
	slow.Store(false)
	before, subscriber := begun.Load(), k.subscribe(client.SubscribeOptions{Range: keys("y", "z"), Contents: true})
	overtaken := func() bool { return begun.Load()-before > crowd/3 }
	if !within(longPatience, func() bool { return subscriber.passed(1) || overtaken() }) || overtaken() {
		t.Errorf("the contents of one key, of %d KiB, wait for those of %d slow readers", length>>10, begun.Load()-before)
	}
}
