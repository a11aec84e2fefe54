package server_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/relay"
	"quarry.example/quarry/server/internal/feed/server"
)

// trickle carries 20 bytes a second while slow is set, which is less than a relay's pings.
type trickle struct {
	io.Reader
	slow *atomic.Bool
}

func (r trickle) Read(p []byte) (int, error) {
	if r.slow.Load() {
		time.Sleep(50 * time.Millisecond)
		p = p[:1]
	}
	return r.Reader.Read(p)
}

// linkedServer is a feed server that the others reach by a link that can be slowed.
type linkedServer struct {
	*feedServer
	capture *fakeCapture
	slow    atomic.Bool
}

func (w *world) serveBehindALink(sparesRelays bool) *linkedServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(w.t, err)
	// The link holds this port on another address, so no other link's server takes it.
	s, behind := &linkedServer{}, fmt.Sprintf("127.32.0.2:%d", listener.Addr().(*net.TCPAddr).Port)
	w.t.Cleanup(func() {
		s.slow.Store(false)
		_ = listener.Close()
	})
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				asked, slow := bufio.NewReader(conn), &s.slow
				if protocol, _ := asked.Peek(len(relay.Protocol)); sparesRelays && string(protocol) == relay.Protocol {
					slow = new(atomic.Bool)
				}
				if onward, err := net.Dial("tcp", behind); err == nil {
					go func() { defer onward.Close(); _, _ = io.Copy(onward, asked) }()
					_, _ = io.Copy(conn, trickle{onward, slow})
				}
			}()
		}
	}()
	s.feedServer = w.serveWith(server.Config{Cluster: stoppedClock{w.client, w}, Stores: w, Listen: behind, Advertise: listener.Addr().String()})
	s.capture = w.newest
	return s
}

func TestAProxyLeavesAServerWhoseLinkIsSlow(t *testing.T) {
	t.Parallel()
	importBesideSlowLinks(t, 3, false, false)
}

func TestAProxyLeavesASlowConnectionThoughTheRelaysKeepsUp(t *testing.T) {
	t.Parallel()
	importBesideSlowLinks(t, 3, false, true)
}

func TestKeysAreCapturedIfTheLinksFromBothTheirServersAreSlow(t *testing.T) {
	t.Parallel()
	importBesideSlowLinks(t, 4, true, false)
}

func importBesideSlowLinks(t *testing.T, count int, standbyIsSlow, sparesRelays bool) {
	w := newWorld(t)
	var servers []*linkedServer
	for range count {
		servers = append(servers, w.serveBehindALink(sparesRelays))
	}
	var holder, standby, importer int
	w.await("settling", func() bool {
		w.begin(key(9999), 1)()
		directory := w.directory()
		shards := directory.GetShards().GetShards()
		if len(shards) != len(servers) || slices.ContainsFunc(directory.GetServers(), func(s *quarryv1.FeedServer) bool { return !s.GetCaughtUp() }) {
			return false
		}
		held := slices.IndexFunc(shards, func(s *quarryv1.FeedShard) bool { return region.Range{End: s.GetRange().GetEnd()}.Contains(key(0)) })
		holder = slices.IndexFunc(servers, func(s *linkedServer) bool { return s.address == shards[held].GetServer() })
		standby = slices.IndexFunc(servers, func(s *linkedServer) bool { return s.address == shards[(held+count-1)%count].GetServer() })
		w.mu.Lock()
		defer w.mu.Unlock()
		importer = slices.IndexFunc(servers, func(s *linkedServer) bool { return s.capture.after.At(key(0)) == 0 })
		return importer >= 0 && importer != holder && importer != standby
	})
	f, at := w.anywhere(keys(0, 1), w.last()), servers[importer].feedServer
	// Another subscriber keeps the import while f is between calls.
	_, err := at.Subscribe(w.ctx, &quarryv1.SubscribeRequest{Range: &quarryv1.KeyRange{Start: key(0), End: key(1)}})
	require.NoError(t, err)
	f.expectAt(at, w.write(1, 1, 10))
	servers[holder].slow.Store(true)
	servers[standby].slow.Store(standbyIsSlow)
	f.expectAt(at, w.write(100, 1, 1000))
}
