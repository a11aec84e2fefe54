//go:build known

package cases

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quarry.example/quarry/storefeed"
)

// E19: a feed server that cannot reach a store "gets that store's changes through a server that can".
func TestCA6_AServerThatCannotDialAStoreUsesAnother(t *testing.T) { behindFirewall(t, true) }

// The firewall ends the busy connection too, and then the server does go through the other.
func TestCA6_Control(t *testing.T) { behindFirewall(t, false) }

// watchedConn knows when the store last wrote to it.
type watchedConn struct {
	net.Conn
	wrote atomic.Int64
}

func (c *watchedConn) Write(data []byte) (int, error) {
	c.wrote.Store(time.Now().UnixNano())
	return c.Conn.Write(data)
}

// behindFirewall shuts one of two feed servers out of a store, as a stateful firewall does: it admits no
// new connection and forgets the idle ones, but may keep one that is in use. Then a region moves to the store.
func behindFirewall(t *testing.T, keepsBusy bool) {
	k := newCluster(t)
	var conns sync.Map
	var shutOut atomic.Pointer[process]
	listener := k.listen()
	defer listener.Close()
	from, to := k.startStore(1, keys("", "x")), k.startOn(&machine{address: listener.Addr().String()}, 2, keys("x", ""))
	k.place(2, keys("x", ""), 2)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_, err := io.ReadFull(conn, make([]byte, len(storefeed.Protocol)))
				if p := shutOut.Load(); err == nil && (p == nil || !dialled(p, conn)) {
					watched := &watchedConn{Conn: conn}
					conns.Store(watched, nil)
					defer conns.Delete(watched)
					to.server.ServeInsecure(k.ctx, watched)
				}
			}()
		}
	}()
	feeds := []*process{k.startFeed(), k.startFeed()}
	k.awaitShards(feeds...)
	time.Sleep(4 * time.Second)
	busy := func(c *watchedConn) bool { return time.Since(time.Unix(0, c.wrote.Load())) < time.Second }
	for c := range conns.Range {
		if c := c.(*watchedConn); busy(c) && dialled(feeds[1], c.Conn) {
			feeds[0], feeds[1] = feeds[1], feeds[0]
			break
		}
	}
	// feeds[0] is now the store's relay.
	moving, now := keys("m", "n"), k.now()
	here, elsewhere := k.subscribeAt(k.dial(feeds[0]), moving, now), k.subscribeAt(k.dial(feeds[1]), moving, now)
	here.expect("set-up", from.put("m1", "before"))

	shutOut.Store(feeds[0])
	for c := range conns.Range {
		if c := c.(*watchedConn); dialled(feeds[0], c.Conn) && !(keepsBusy && busy(c)) {
			_ = c.Close()
		}
	}
	from.move(10, moving, to)
	change := to.put("m1", "after")
	elsewhere.expect("at the other feed server", change)
	// Sending the subscriber away, to the other server, would do as well.
	if err := here.receive(change); err != nil && here.sentAway.Load() == 0 {
		t.Fatalf("at the feed server that cannot dial the store and does not give way: %v", err)
	}
}
