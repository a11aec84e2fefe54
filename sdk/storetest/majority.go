package storetest

import (
	"cmp"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
)

// missedMove leaves a peer that knows nothing of the newcomer, which needs its vote.
func (s *suite) missedMove() {
	s.stop(3)
	await(s.T, "a peer that is down is reported as lagging", func() bool { return slices.Contains(new(s.at(lastKey)).Lagging(), 3) })
	s.moveCopies(lastKey, 1, 4, 3)
	s.commitOn("a majority commits a write", values{lastKey: committed}, 1, 4)
	s.stop(1)
	s.start(s.stores[2])
	s.commitOn("two of three peers commit a write, though one has missed a move (storekit's rule 5)", values{lastKey: committed}, 3, 4)
}

// hungDisk leaves a leader running that can save nothing.
func (s *suite) hungDisk() {
	resume := s.stores[0].process.Load().stall(s.T, false)
	defer resume()
	go s.try(s.Context(), lastKey, uncommitted, []uint64{1})
	s.commitOn("the other peers take over from a leader whose disk hangs (storekit's rule 5)", values{lastKey: committed}, 2, 3)
}

// silentFollower counts the messages that pile up for one during reads. Each would keep a connection open.
func (s *suite) silentFollower() {
	s.needsReads()
	const reads, atFirst, eachSecond = 1000, 100, 20
	var sent atomic.Int64
	defer s.cut(way{to: 3})()
	s.stores[2].pacing.Store(new(func() { sent.Add(1) }))
	began := time.Now()
	for range reads {
		await(s.T, "a majority answers a read", func() bool {
			return slices.ContainsFunc([]uint64{1, 2}, func(id uint64) bool { _, served := s.read(s.Context(), id, lastKey); return served })
		})
	}
	if count := sent.Load(); count > atFirst+int64(eachSecond*time.Since(began).Seconds()) {
		s.Fatalf("during %d reads, a follower that answered nothing was sent %d messages that did not wait for each other (storekit's rule 5)", reads, count)
	}
}

// narrowLink has a follower that a majority needs catch up on long values, which takes it several seconds.
func (s *suite) narrowLink() {
	s.stop(3)
	s.commitOn("a majority commits long values", someValues("long", 16, strings.Repeat("v", 512<<10)), 1, 2)
	s.stores[2].narrow.Store(true)
	s.start(s.stores[2])
	s.stop(2)
	s.commitOn("a peer has caught up on long values over a narrow link (storekit's rule 5)", values{lastKey: committed}, 1, 3)
}

// learnersAnswer leaves a leader only a learner to hear. That stays one, since no long value gets through to it.
func (s *suite) learnersAnswer() {
	s.needsReads()
	s.moveCopies(lastKey, 1, 2)
	s.commitOn("two peers commit long values", someValues("long", 4, strings.Repeat("v", 4*cloggedBytes)), 1, 2)
	s.stop(3)
	s.stores[2].clogged.Store(true)
	s.start(s.stores[2])
	await(s.T, "a region has a third peer", func() bool {
		r := s.at(lastKey)
		if !r.Names(3) {
			_, _ = s.client.AddOrder(s.Context(), client.Order{Region: r, Steps: []client.Step{{Kind: client.AddPeer, Store: 3}}})
		}
		return r.Names(3)
	})
	// A leader that has stepped down meanwhile shows nothing.
	for range 3 {
		leader := uint64(1)
		await(s.T, "a read is answered", func() bool {
			leader = 3 - leader
			_, served := s.read(s.Context(), leader, lastKey)
			return served
		})
		heal := s.cutOff(3 - leader)
		served := s.servesWithin(moment, leader)
		if heal(); !served {
			continue
		}
		if time.Sleep(electionTime); slices.Contains(s.at(lastKey).Peers, 3) {
			s.Skip("the node has made a voter of a peer that lacks some writes")
		}
		s.Fatal("a leader answered a read, and had heard from no other voter (obligation 3)")
	}
}

// link is a store's listener. While it is narrow, each connection brings narrowBytes a second, and while it is clogged, only its first cloggedBytes.
type link struct {
	net.Listener
	narrow, clogged *atomic.Bool
}

const cloggedBytes = 256 << 10

// cloggedConn goes on taking bytes, and loses them.
type cloggedConn struct {
	net.Conn
	passed int
}

func (c *cloggedConn) Read(p []byte) (int, error) {
	if c.passed >= cloggedBytes {
		_, err := io.Copy(io.Discard, c.Conn)
		return 0, cmp.Or(err, io.EOF)
	}
	n, err := c.Conn.Read(p[:min(len(p), cloggedBytes)])
	c.passed += n
	return n, err
}

const narrowBytes, narrowBuffer = 2 << 20, 64 << 10

func (l link) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil && l.clogged.Load() {
		return &cloggedConn{Conn: conn}, nil
	}
	if socket, is := conn.(*net.TCPConn); is && l.narrow.Load() {
		_ = socket.SetReadBuffer(narrowBuffer) // A larger one only lets the sender get further ahead.
		return &narrowConn{Conn: conn}, nil
	}
	return conn, err
}

type narrowConn struct {
	net.Conn
	// unpaid has been read since the last pause. Pauses are few, since each may last longer on a busy machine.
	unpaid int
}

func (c *narrowConn) Read(p []byte) (int, error) {
	if c.unpaid >= narrowBuffer {
		time.Sleep(time.Duration(c.unpaid) * time.Second / narrowBytes)
		c.unpaid = 0
	}
	n, err := c.Conn.Read(p[:min(len(p), narrowBuffer)])
	c.unpaid += n
	return n, err
}
