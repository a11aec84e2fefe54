// Package relay gives every feed server the events of every store, while each store sends them once.
//
// Each store is connected to one server, its relay, chosen by rendezvous hashing. The relay leaves out
// the writes that a server does not capture, and forwards the rest, many stores to a write. It keeps no
// frontier and no history. A server whose relay is silent or slow, or hears nothing of a store, turns to the next relay in order, and
// resumes at its own position, so servers need not agree on anything.
//
// Run the Mesh, tell it of the other servers, and serve Protocol and FeedRelayService on its address.
package relay

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/beat"
	"quarry.example/quarry/server/internal/feed/timeouts"
)

// Stores is the direct way to the stores, as capture.Direct describes it.
type Stores interface {
	Stream(ctx context.Context, store uint64, from storewire.Cursor, received *atomic.Uint64, deliver func(lent context.Context, batch *storewire.Batch, last bool) error) error
	Scan(ctx context.Context, store uint64, request []byte, receive storewire.Receive) ([]byte, error)
	TryScan(ctx context.Context, store uint64, request []byte, receive storewire.Receive) ([]byte, error)
}

// detourTime is the longest that scans go through relays, once one has got through only that way.
const detourTime = time.Minute

// Config sets up a Mesh.
type Config struct {
	Stores Stores
	// Address is this server's, as the others know it.
	Address   string
	ClusterID func() uint64
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// Timeouts is timeouts.Default if it is zero.
	Timeouts timeouts.Set
	Logger   *slog.Logger
	// Witness, if set, is lent the live events of the stores that try this relay first, whether or not other servers keep up with them.
	Witness func(events []byte)
}

// Mesh is one server's relay, and its way to the stores through all relays. It implements
// capture.Routes, and is safe for concurrent use.
type Mesh struct {
	quarryv1.UnimplementedFeedRelayServiceServer

	// Clock is what peers and stores are judged by. Run keeps it going.
	Clock beat.Clock

	config  Config
	hub     hub
	servers chan []string
	members atomic.Pointer[members]
	// peers counts the servers that are connected to this relay.
	peers atomic.Int64
	// heard is the clock at the last word from any store or other server. It is 0 until a store is followed.
	heard atomic.Int64
	// detourUntil is the clock at which scans go straight to the stores again, and detouredFor the store that did not answer so.
	detourUntil atomic.Int64
	detouredFor atomic.Uint64

	mu sync.Mutex
	// want is the last opWant frame.
	want   []byte
	lapsed []string
	paths  map[uint64]*path
}

// members is the links that are up. It is replaced, never changed.
type members struct {
	links []*link
	// slow are the links that are passed over.
	slow    []*link
	lapsed  []string
	changed chan struct{}
}

// ranked returns the links in the order in which a store tries them.
func (m *members) ranked(store uint64) []*link {
	rank := func(l *link) uint64 {
		switch {
		case slices.Contains(m.slow, l):
			return l.score(store) >> 48
		case slices.Contains(m.lapsed, l.address):
			return l.score(store) >> 32
		default:
			return l.score(store)
		}
	}
	return slices.SortedFunc(slices.Values(m.links), func(a, b *link) int { return cmp.Compare(rank(b), rank(a)) })
}

// New returns a mesh that has yet to Run.
func New(config Config) *Mesh {
	config.Timeouts = cmp.Or(config.Timeouts, timeouts.Default)
	m := &Mesh{config: config, servers: make(chan []string, 1), paths: map[uint64]*path{}}
	m.hub = hub{stores: config.Stores, timeouts: config.Timeouts, witness: m.witness, sources: map[uint64]*source{}}
	m.members.Store(&members{changed: make(chan struct{})})
	return m
}

// witness ignores which links are slow. Servers disagree on that, and would then count a store twice.
func (m *Mesh) witness(store uint64, events []byte) {
	links := m.members.Load().links
	byScore := func(a, b *link) int { return cmp.Compare(a.score(store), b.score(store)) }
	if m.config.Witness != nil && len(links) > 0 && slices.MaxFunc(links, byScore).address == m.config.Address {
		m.config.Witness(events)
	}
}

func (m *Mesh) hear(now time.Duration) {
	// Every link's reader calls it for each batch, so most calls only read.
	if last := time.Duration(m.heard.Load()); last != 0 && now-last >= time.Millisecond {
		m.heard.Store(int64(now))
	}
}

// SetServers says which feed servers there are. Those whose leases have lapsed are the last to be relays:
// they may be cut off from the replicas, and go on following a store's last process. Calls must not overlap.
func (m *Mesh) SetServers(addresses []string, lapsed ...string) {
	m.mu.Lock()
	if !slices.Equal(lapsed, m.lapsed) {
		m.lapsed = lapsed
		m.setLinks(m.members.Load().links)
	}
	m.mu.Unlock()
	select {
	case <-m.servers:
	default:
	}
	m.servers <- addresses
}

// Run keeps a link to each server until ctx ends.
func (m *Mesh) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { m.Clock.Run(ctx) })
	running.Go(func() { m.endDetours(ctx) })
	running.Go(func() { m.connect(ctx, m.config.Address) })
	stops := map[string]context.CancelFunc{}
	for {
		var addresses []string
		select {
		case addresses = <-m.servers:
		case <-ctx.Done():
			return
		}
		for address, stop := range stops {
			if !slices.Contains(addresses, address) {
				stop()
				delete(stops, address)
			}
		}
		for _, address := range addresses {
			if stops[address] == nil && address != m.config.Address {
				ctx, stop := context.WithCancel(ctx)
				stops[address] = stop
				running.Go(func() { m.connect(ctx, address) })
			}
		}
	}
}

// Wait waits for the connections to stores to close, once Run and every Serve have returned.
func (m *Mesh) Wait() { m.hub.running.Wait() }

func (m *Mesh) linkUp(l *link) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.want != nil {
		l.want(m.want)
	}
	m.setLinks(append(slices.Clone(m.members.Load().links), l))
}

func (m *Mesh) linkDown(l *link) {
	m.mu.Lock()
	defer m.mu.Unlock()
	links := m.members.Load().links
	if at := slices.Index(links, l); at >= 0 {
		m.setLinks(slices.Delete(slices.Clone(links), at, at+1))
	}
}

// mark changes what is known of a link.
func (m *Mesh) mark(state *atomic.Bool, to bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	state.Store(to)
	m.setLinks(m.members.Load().links)
}

// setLinks has every route look at the links again.
func (m *Mesh) setLinks(links []*link) {
	close(m.members.Swap(&members{links: links, slow: passedOver(links), lapsed: m.lapsed, changed: make(chan struct{})}).changed)
}

// Want tells every relay which keys this server captures.
func (m *Mesh) Want(version uint64, keys []region.Range) {
	frame := wire.EndFrame(appendFilter(wire.BeginFrame(nil, 0, opWant), version, keys), 0)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.want = frame
	for _, l := range m.members.Load().links {
		l.want(frame)
	}
}

// Status is what a mesh is doing.
type Status struct {
	// RelayedStores is how many stores this server is the relay of.
	RelayedStores int
	// Peers is how many other servers it has a link to.
	Peers int
}

// Status returns the present figures.
func (m *Mesh) Status() Status {
	return Status{RelayedStores: m.hub.relayed(), Peers: max(len(m.members.Load().links)-1, 0)}
}

// Reaches reports whether a server has been heard lately, on a link that is not passed over.
func (m *Mesh) Reaches(address string) bool {
	return !m.PassesOver(address) && slices.ContainsFunc(m.members.Load().links, func(l *link) bool { return l.address == address && !l.quiet.Load() })
}

// PassesOver reports whether the link from a server is slow, and the others are to be preferred.
func (m *Mesh) PassesOver(address string) bool {
	return slices.ContainsFunc(m.members.Load().slow, func(l *link) bool { return l.address == address })
}

// Isolated reports whether stores are followed, and yet neither they nor any other server has been
// heard for d.
func (m *Mesh) Isolated(d time.Duration) bool {
	heard := m.heard.Load()
	return heard != 0 && m.Clock.Now()-time.Duration(heard) > d
}
