package storetest

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// Node is a running store.
type Node interface {
	// Write commits one change, and returns its timestamp. While the disk works and there is no election, its only error is NotLeader.
	Write(ctx context.Context, change region.Change) (region.Timestamp, error)
	// Obey is the function that the node gave to client.RunStore. The suite calls it with orders that are out of date.
	Obey(ctx context.Context, order client.Order) error
	// Stop returns once the node has let go of its data folder and its ports.
	Stop()
}

// Inspected is a Node that the suite can read. Without these methods, the checks that need them are left out.
type Inspected interface {
	Node
	// Read returns a key's value as a user would get it, or nil if it has none. Its errors are those of Write.
	Read(ctx context.Context, key []byte) ([]byte, error)
	// Keeps says whether the node's disk has a value of key, whether or not it serves that.
	Keeps(key []byte) bool
}

// Setting is what a node is started with.
type Setting struct {
	ID        uint64
	Endpoints []string
	// Dir is the same at each start of one store.
	Dir string
	// Address is a free port on loopback for it to register, and the same at each start too.
	Address string
	// First says to make a region of every key, with this store as its only peer, if the cluster is new.
	First bool
	// Disk must be called before each durable write, and with written after it. It may be slow. If it fails, so has the write.
	Disk func(written bool) error
	// Hear is for TestReplicatedNode, and must be called once a message from another store has arrived, before it is
	// heeded. It blocks while that way is cut.
	Hear func(from uint64)

	// The rest are for TestReplicatedNode too. A node that ignores one passes the check that needs it.

	// Link should wrap the listener at which the node hears other stores, beneath any TLS.
	Link func(net.Listener) net.Listener
	// Proposing should be called with each write that has its timestamp, before that is checked and added to a log. It may block.
	Proposing func()
	// LongLog asks for logs that keep thousands of entries. Otherwise they should keep under 50, so that peers need snapshots.
	LongLog bool
	// LongHistory asks the node not to look for history to discard once it has started.
	LongHistory bool
}

// Config says how to run the node under test.
type Config struct {
	// Quarry is the path of the quarry program.
	Quarry string
	// Start runs a node. It should look for history to discard several times a second.
	Start func(t *testing.T, s Setting) Node
	// Refusal is for a node that keeps claims. It starts one on a folder that is an old copy, and returns why that failed.
	Refusal func(t *testing.T, s Setting) error
	// NotLeader is the error of a write that was not made because the store does not lead its key now.
	NotLeader error
	// FixedRegions has TestReplicatedNode order no split or merge.
	FixedRegions bool
}

// TestNode runs three nodes on a cluster of their own. "traffic" has writes, orders, crashes and a fence, and checks the
// map and the feeds. "ownership" has a wrong report, an old folder, an outage, a restore and a fence, and checks who serves and keeps what.
// "files" starts a node on folders that lack a file.
func TestNode(t *testing.T, config Config) {
	t.Run("traffic", func(t *testing.T) {
		s := newSuite(t, config)
		s.addStores(3)
		traffic := s.startTraffic()
		s.reshape()
		s.crash()
		traffic.check()
		// No restore has put the timestamps ahead of the clock here, so a node that falls back on its own can write.
		s.fence(s.at(lastKey).Leader)
	})
	t.Run("ownership", func(t *testing.T) { newSuite(t, config).ownership() })
	t.Run("files", func(t *testing.T) { newSuite(t, config).addStores(1).missingFiles() })
}

func newSuite(t *testing.T, config Config) *suite {
	s := &suite{T: t, Config: config, cluster: startCluster(t, config.Quarry)}
	s.client = connect(t, s.endpoint)
	return s
}

func (s *suite) addStores(count int) *suite {
	for range count {
		id := uint64(len(s.stores) + 1)
		store := &store{Setting: Setting{ID: id, Endpoints: []string{s.endpoint}, Dir: s.TempDir(), Address: freeAddress(s.T), First: id == 1}}
		store.Hear = func(from uint64) { callIfSet(&store.pacing); s.hear(from, id) }
		store.Link = func(listener net.Listener) net.Listener { return link{listener, &store.narrow, &store.clogged} }
		store.Proposing = func() { callIfSet(&store.proposing) }
		store.LongLog, store.LongHistory = slices.Contains(s.longLogs, id), slices.Contains(s.longHistories, id)
		s.stores = append(s.stores, store)
		s.start(store)
		s.Cleanup(func() { store.process.Load().Stop() })
	}
	s.awaitStores()
	return s
}

func callIfSet(hook *atomic.Pointer[func()]) {
	if call := hook.Load(); call != nil {
		(*call)()
	}
}

type suite struct {
	*testing.T
	Config
	*cluster
	client *client.Client
	stores []*store
	// obeyed has the orders of one step that have been carried out.
	obeyed []client.Order
	// replicated says that regions elect their leaders. cuts has a context for each cut, which ends with it.
	replicated bool
	cuts       sync.Map
	// These name the stores that are to have those settings.
	longLogs, longHistories []uint64
}

type store struct {
	Setting
	process atomic.Pointer[process]
	// pacing is called before each message is heard, and proposing before each write is proposed.
	pacing, proposing atomic.Pointer[func()]
	narrow, clogged   atomic.Bool
}

// process is one run of a store.
type process struct {
	Node
	// failing, once it is set, is the argument with which disk fails.
	failing atomic.Pointer[bool]
	// stalls has, for each argument of disk, what it waits for.
	stalls sync.Map
	stop   sync.Once
}

// stall has disk wait, before or after each write, until resume is called.
func (p *process) stall(t *testing.T, written bool) (resume func()) {
	stalled, resume := context.WithCancel(t.Context())
	p.stalls.Store(written, stalled)
	return resume
}

func (p *process) Stop() { p.stop.Do(p.Node.Stop) }

// disk now and then outlasts a tick, which is when mistakes in the order of calls show.
func (p *process) disk(written bool) error {
	if stalled, some := p.stalls.Load(written); some {
		<-stalled.(context.Context).Done()
	}
	failing := p.failing.Load()
	fails := failing != nil && *failing == written
	// A disk that fails first hangs, so that every writer is caught by it.
	if fails || rand.IntN(100) == 0 {
		time.Sleep(2 * storefeed.TickInterval)
	}
	if fails {
		return errors.New("the suite has failed the disk")
	}
	return nil
}

func (s *suite) start(store *store) {
	p, setting := new(process), store.Setting
	setting.Disk = p.disk
	p.Node = s.Start(s.T, setting)
	store.process.Store(p)
}

func (s *suite) awaitStores() {
	await(s.T, "the stores take orders and the first has a region", func() bool {
		stores, err := s.client.Stores(s.Context())
		must(s.T, err)
		return len(stores) == len(s.stores) && !slices.ContainsFunc(stores, func(s client.Store) bool { return !s.TakesOrders || s.Unowned }) && s.at("").ID != 0
	})
}

func (s *suite) at(key string) region.Region {
	span, err := s.client.Locate(s.Context(), []byte(key))
	must(s.T, err)
	return span.Region
}

func (s *suite) add(order client.Order) (id uint64) {
	id, err := s.client.AddOrder(s.Context(), order)
	must(s.T, err)
	return id
}

func (s *suite) await(id uint64) client.Order {
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	defer cancel()
	ended, err := s.client.AwaitOrder(ctx, id)
	must(s.T, err)
	return ended
}

// order has steps carried out one by one on the region of a key, so that each one's guard is known.
func (s *suite) order(key string, other region.Region, steps ...client.Step) {
	for _, step := range steps {
		order := client.Order{Region: s.at(key), Other: other, Steps: []client.Step{step}}
		if ended := s.await(s.add(order)); ended.Outcome != client.OrderDone {
			s.Fatalf("an order to %s was %s: %s", step.Kind, ended.Outcome, ended.Detail)
		}
		s.obeyed = append(s.obeyed, order)
	}
}

func (s *suite) move(key string, to uint64) {
	s.order(key, region.Region{}, client.MoveSteps(new(s.at(key)), []uint64{to}, to)...)
}

// reshape gives every kind of order, and then each again.
func (s *suite) reshape() {
	s.order("", region.Region{}, client.Step{Kind: client.Split}, client.Step{Kind: client.Split, Keys: [][]byte{[]byte("a"), []byte("b")}})
	s.move(lastKey, 2)
	s.move(firstKey, 3)
	s.move(lastKey, 1)
	s.move(firstKey, 1)
	s.order("", s.at("a"), client.Step{Kind: client.Merge})
	s.order(lastKey, s.at(firstKey), client.Step{Kind: client.Merge})
	s.order(firstKey, region.Region{}, client.Step{Kind: client.Split})
	s.move(lastKey, 2)
	s.repeatOrders()
}

func (s *suite) repeatOrders() {
	for _, order := range s.obeyed {
		if err := s.stores[order.Region.Leader-1].process.Load().Obey(s.Context(), order); !errors.Is(err, client.ErrOutdated) {
			s.Fatalf("an order to %s came a second time, and its answer must be ErrOutdated, not %v", order.Step().Kind, err)
		}
	}
}

// restart fails a store's disk, before or after it has written, and then starts the store again.
func (s *suite) restart(victim *store, written bool) {
	p := victim.process.Load()
	p.failing.Store(&written)
	// A node that goes on ticking meanwhile must not resolve past a write that may be on its disk.
	time.Sleep(6 * storefeed.TickInterval)
	p.Stop()
	s.start(victim)
	s.awaitStores()
}

// awaitFeed waits until a feed of every key has been resolved past now.
func (s *suite) awaitFeed() {
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	defer cancel()
	feed, err := s.client.Subscribe(ctx, client.SubscribeOptions{})
	must(s.T, err)
	defer feed.Close()
	for batch := (client.Batch{}); batch.Resolved <= feed.After(); {
		if batch, err = feed.Next(); err != nil {
			s.Fatalf("a feed never resolved after a restart (obligations 3 and 5): %v", err)
		}
	}
}

// crash restarts a store that takes writes, and then each end of a move.
func (s *suite) crash() {
	for _, written := range []bool{false, true} {
		s.restart(s.stores[s.at(lastKey).Leader-1], written)
		// What it finishes of its old writes has time to show, once feeds have gone on.
		s.awaitFeed()
		time.Sleep(6 * storefeed.TickInterval)
	}
	for round := range 4 {
		r := s.at(lastKey)
		to := r.Leader%3 + 1
		victim := s.stores[[]uint64{r.Leader, to}[round/2]-1]
		id := s.add(client.Order{Region: r, Steps: client.MoveSteps(&r, []uint64{to}, to)})
		time.Sleep(rand.N(3 * storefeed.TickInterval))
		s.restart(victim, round%2 == 1)
		s.await(id)
		// An order ends at a leader's restart if that may have passed the leadership on, so a handover may still be under way.
		await(s.T, "the region is where the move was to take it", func() bool {
			r := s.at(lastKey)
			steps := client.MoveSteps(&r, []uint64{to}, to)
			if id, err := s.client.AddOrder(s.Context(), client.Order{Region: r, Steps: steps}); err == nil {
				s.await(id)
			}
			return len(steps) == 0
		})
		if victim.ID == r.Leader && s.at(lastKey).Term <= r.Term {
			s.Fatal("a region's term must rise with each new leader")
		}
	}
}
