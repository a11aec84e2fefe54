package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

// staleAfter is the age of a status that was taken before the replica was frozen.
const staleAfter = 10 * core.TickInterval

// topology tells framed clients who leads, and where to send what. A client that names the topology
// it has is answered when that changes, so nobody polls.
type topology struct {
	// describe returns the topology as it is now.
	describe func() *quarryv1.StatusResponse
	// guides is nil until they have been chosen.
	guides atomic.Pointer[[]string]

	mu sync.Mutex
	// taken is when status was last found true.
	taken    time.Time
	digest   uint64
	status   []byte
	self     uint64
	watchers map[*framedserver.Conn]framedserver.Ticket
	// seen is the highest log position that each client had been told of when it last asked.
	seen map[*framedserver.Conn]uint64
}

// role returns the part of the replica's status that clients route by: cheap, and needing no lock that
// applying takes. Its Serving says only that the replica has caught up since it started: clients go by
// Behind and Stuck as well.
func (s *Server) role(node consensus.Status) *quarryv1.StatusResponse {
	// A read on a distant follower crosses the distance twice. Unlike stalls, that does not move with the readers.
	distant := node.Slowness != nil && node.Slowness.Distant
	status := &quarryv1.StatusResponse{
		ClusterId: node.ClusterID, Id: node.ID, Leader: node.Leader, Term: node.Term,
		Serving: node.Phase == consensus.Serving, Phase: node.Phase.String(), Reason: node.Reason,
		Behind: s.reads.Behind() || distant, Stuck: s.reads.Stuck(), Gateways: s.gateways.list(),
		ClusterVersion: uint32(s.state.Version()), NewestVersion: uint32(state.Newest), LastRevocation: s.state.LastRevocation(),
	}
	if guides := s.topology.guides.Load(); guides != nil {
		status.Guides = *guides
	}
	for _, m := range node.Members {
		status.Members = append(status.Members, &quarryv1.Member{Id: m.ID, Address: m.Address, Learner: m.Learner, Joining: m.Joining})
	}
	return status
}

// run looks for changes until ctx ends.
func (t *topology) run(ctx context.Context) {
	for wake.Sleep(ctx, core.TickInterval) {
		t.refresh()
	}
}

func (t *topology) refresh() {
	taken, status := time.Now(), t.describe()
	encoded, _ := proto.Marshal(status) // It fails only for text that is not UTF-8, which then tells clients nothing.
	status.Topology = xxhash.Sum64(encoded)
	t.mu.Lock()
	defer t.mu.Unlock()
	if taken.Before(t.taken) {
		return
	}
	t.taken = taken
	if status.Topology == t.digest {
		return
	}
	t.status, _ = proto.Marshal(status)
	t.digest, t.self = status.Topology, status.GetId()
	var told []framedserver.Replier
	for conn, ticket := range t.watchers {
		conn.Reply(ticket, t.status, nil)
		told = append(told, conn)
	}
	t.watchers = map[*framedserver.Conn]framedserver.Ticket{}
	go framedserver.FlushAll(told)
}

// ask takes an OpStatus. It is outside the budget, since a client takes a slow answer for a failed
// replica. A connection has one watch, and the next ends it.
func (t *topology) ask(conn *framedserver.Conn, ticket framedserver.Ticket, body []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.taken) > staleAfter {
		t.mu.Unlock()
		t.refresh()
		t.mu.Lock()
	}
	d := wire.Decode(body)
	unchanged := d.More() && d.Uint() == t.digest
	// A position can keep the cluster from serving, so it takes the right to report.
	if d.More() && conn.Allow(wire.OpReport) == nil {
		t.seen[conn] = d.Uint()
	}
	if unchanged {
		earlier, watching := t.watchers[conn]
		t.watchers[conn], ticket = ticket, earlier
		if !watching {
			return
		}
	}
	conn.Reply(ticket, t.status, nil)
}

// namesSelf reports whether answers have the replica's ID, which they lack until it has joined a cluster.
func (t *topology) namesSelf() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.self != 0
}

func (t *topology) leave(conn *framedserver.Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.watchers, conn)
	delete(t.seen, conn)
}

// highestSeen lets clients that wait for this replica show that a disk has lost writes.
func (t *topology) highestSeen() (highest consensus.Seen) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for conn, position := range t.seen {
		if position > highest.Position {
			highest = consensus.Seen{Position: position, Client: conn.From}
		}
	}
	return highest
}
