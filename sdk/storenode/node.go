// Package storenode is the part of a storage node that is the same in every one. It keeps the obligations of
// package storefeed in their order, reports the node's regions, checks the guards of orders and works out their
// epochs. The node supplies a durable [Engine], and moves data between stores by its own means.
//
// The map decides who owns keys. A region is served only once the map has saved this store as its leader, and only
// until the map holds something newer. Its data is deleted only once the map shows that another store has it.
//
// It is for a node whose regions change hands only when it releases them. One whose regions can be taken
// over, as by an election, must confirm them before each tick, and uses client and storefeed directly.
package storenode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// Engine is a node's durable data. Its methods are called from several goroutines, and what they change is on
// disk when they return. An error from one that changes anything stops the node, which recovers from its disk.
type Engine interface {
	storefeed.Storage
	// Save writes changes that share a timestamp, all or none.
	Save(changes []region.Change) error
	// Discard may drop the history up to point, except each key's value as of then.
	Discard(point region.Timestamp) error
	// Measure returns the size of some keys, and a key near the middle of their bytes, or nil if there is just one.
	Measure(keys region.Range) (bytes, count uint64, middle []byte, err error)
	// Load returns the regions that the store leads, and its bounds. It is called again once the store's last process
	// has been fenced. If that one can have the engine open too, none of its changes may take effect from then on.
	Load() ([]region.Region, Bounds, error)
	// SaveRegions replaces old by next, all or none. Both cover the same keys.
	SaveRegions(old, next []region.Region) error
	SaveBounds(Bounds) error
}

// Bounds are at least the highest timestamp and region ID that the store has used.
type Bounds struct {
	Timestamp region.Timestamp
	RegionID  uint64
	// Outdated says that the store has a region which the map has called so. An Engine that drops it loses that warning in a restore.
	Outdated bool
	// Rivals has the IDs of the stores that were then said to have its keys, with spaces between. An Engine that drops it
	// does not wait for one that a restore has lost.
	Rivals string
	// Doubted likewise has the IDs of the regions that were then in doubt, unless they are too many. If it is empty, each may be the one.
	Doubted string
	// Served is a roll call since which the store has served each of its regions. An Engine that drops it has feeds expire
	// needlessly in a cluster that was ever restored.
	Served uint64
	// Checked is a roll call since which the map has refused each region that the store has not served. An Engine
	// that drops it has feeds expire needlessly once a store has been given up.
	Checked uint64
	// Cluster is the ID of the cluster that numbered those roll calls.
	Cluster uint64
	// Lost is set only without a Courier: writes from before it may be missing, so feeds that need them expire.
	Lost region.Timestamp
}

// Config sets up a Node.
type Config struct {
	Client *client.Client
	// Store is registered with the bounds filled in. If its Address is empty, that is the one listened on.
	Store  client.Store
	Listen storefeed.ListenConfig
	Engine Engine
	// Capacity is as for client.StoreConfig.
	Capacity func() (total, available uint64, err error)
	// Move carries out the steps that need another store, or new data: AddPeer, TransferLeader and Recreate.
	// It is as client.StoreConfig's Obey, and ends by calling Reshape, Release or Take. If it is nil they are declined.
	Move func(ctx context.Context, n *Node, order client.Order) error
	// Courier is needed by a node that calls Take. With it, the Node sees each region that it releases to its next leader.
	Courier Courier
	// HeartbeatEvery is 10 s, and DiscardEvery a minute, unless set.
	HeartbeatEvery, DiscardEvery time.Duration
	// Logger is the default one unless set.
	Logger *slog.Logger
}

// Node is one running store. It is safe for concurrent use.
type Node struct {
	config   Config
	life     context.Context
	stop     context.CancelCauseFunc
	running  sync.WaitGroup
	feed     *storefeed.Store
	history  history
	reporter *client.Reporter
	// reporting keeps a report with an old size from getting a later counter.
	reporting sync.Mutex
	// firstCounter is where each region's counter starts.
	firstCounter uint64
	// unanswered has, by tag, each message that waits for its verdicts.
	unanswered   sync.Map
	tags, writes atomic.Uint64
	// overturned has the regions whose verdict has changed, until followVerdicts has acted on that.
	overturned sync.Map
	judged     wake.Signal
	// judging is held to change whether a region is allowed. resaved is raised when the map saves one that is in doubt.
	judging sync.Mutex
	resaved wake.Signal
	// recovery is the client's, as of which regions are allowed.
	recovery atomic.Uint64
	// called is the number of the last roll call that the store knows to have begun.
	called atomic.Uint64

	// arriving is held from before a region is saved until it is in regions.
	arriving sync.Mutex
	// mu guards regions, which is in key order, and leaving. Each write holds it for reading, so none is open while they change.
	mu      sync.RWMutex
	regions []*led
	leaving []*region.Region
	// keyLocks keep the writes to one key in order, and saving has the timestamp of each that may not be durable yet.
	keyLocks [256]sync.Mutex
	saving   sync.Map
	seed     maphash.Seed

	boundsMu sync.Mutex
	bounds   Bounds
}

// Start fences the store's last process, takes up its regions and serves them until ctx ends or the node fails.
// It waits for no verdict, so each region's keys are ErrNotLeader for a moment longer.
// It fails, and fences nobody, if the engine is empty and the store has run before: a lost disk takes its ID with it.
func Start(ctx context.Context, config Config) (*Node, error) {
	config.HeartbeatEvery, config.DiscardEvery = cmp.Or(config.HeartbeatEvery, 10*time.Second), cmp.Or(config.DiscardEvery, time.Minute)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	n := &Node{config: config, history: history{Storage: config.Engine}, seed: maphash.MakeSeed(), judged: wake.NewSignal(), resaved: wake.NewSignal()}
	n.feed = storefeed.New(config.Store.ID, &n.history)
	n.life, n.stop = context.WithCancelCause(ctx)
	n.reporter = config.Client.NewReporter(client.ReporterConfig{OnAnswers: n.onAnswers})
	if err := n.start(); err != nil {
		n.stop(err)
		return nil, n.Wait()
	}
	return n, nil
}

func (n *Node) start() error {
	c, engine, store := n.config.Client, n.config.Engine, n.config.Store
	regions, bounds, err := engine.Load()
	if err == nil && len(regions) == 0 && bounds.Timestamp == 0 {
		err = n.checkNeverRan()
	}
	if err != nil {
		return err
	}
	// Any call tells the client its cluster's ID.
	if _, _, err := c.Retention(n.life); err != nil {
		return err
	}
	server := storefeed.NewServer(c.ClusterID())
	address, err := server.Listen(n.life, n.config.Listen)
	if err != nil {
		return err
	}
	store.Address, store.HighestTimestamp, store.HighestRegionID = cmp.Or(store.Address, address), bounds.Timestamp, bounds.RegionID
	if err := c.RegisterStore(n.life, store); err != nil {
		return err
	}
	// This fences the last process, which could change the engine until now.
	fence, err := c.Timestamp(n.life)
	if err != nil {
		return err
	}
	if err := n.resume(fence); err != nil {
		return err
	}
	// From its first report on, the store is known to have run, so its engine must not look empty.
	if err := n.cover(Bounds{Timestamp: fence}); err != nil {
		return err
	}
	server.Add(n.feed)
	n.running.Go(func() {
		for {
			select {
			case <-n.judged:
				n.followVerdicts()
				n.saveDoubts()
			case <-n.life.Done():
				return
			}
		}
	})
	n.running.Go(func() {
		if n.reinstate() != nil {
			n.resaved.Raise()
		}
		n.running.Go(n.heartbeat)
		n.reinstateAll()
	})
	n.every(storefeed.TickInterval, n.tick)
	n.every(n.config.HeartbeatEvery, n.heartbeat)
	n.every(n.config.DiscardEvery, n.discard)
	n.running.Go(func() {
		n.stop(c.RunStore(n.life, client.StoreConfig{ID: store.ID, Capacity: n.config.Capacity, Obey: n.Obey, RollCall: n.rollCall}))
	})
	return nil
}

// checkNeverRan is for an empty engine. Its answer to a roll call would be taken for the lost one's, and clear the way for older
// copies of that one's keys with no feed expired. The map cannot always say which keys those were, or that there were none.
func (n *Node) checkNeverRan() error {
	id := n.config.Store.ID
	// Before cluster version 5 a failed start can clear all that a store has said of itself, which leaves its regions to show it.
	totals, _, err := n.config.Client.StoreTotals(n.life)
	if err != nil {
		return err
	}
	leads := slices.ContainsFunc(totals, func(t region.StoreTotal) bool { return t.Store == id && t.LeaderRegions > 0 })
	stores, err := n.config.Client.AllStores(n.life)
	if slices.ContainsFunc(stores, func(s client.Store) bool {
		led := slices.ContainsFunc(s.Displaced, func(r region.Region) bool { return r.Term > 0 })
		return s.ID == id && !s.Removed && (s.AnswersRollCalls || s.TakesOrders || s.Capacity > 0 || leads || led)
	}) {
		return fmt.Errorf("store %d has run before, and this disk has none of its data: start it on its own disk, "+
			"or if that is lost, run `quarry store remove %[1]d` and start this node with a new ID", id)
	}
	return err
}

// Wait returns once the node has stopped and no longer changes its engine, with the cause. ErrFenced means that
// the store has been replaced or removed.
func (n *Node) Wait() error {
	<-n.life.Done()
	// Whoever takes these locks later sees that the node has stopped.
	n.arriving.Lock()
	n.mu.Lock()
	n.feed.Close()
	n.mu.Unlock()
	n.arriving.Unlock()
	n.running.Wait()
	n.reporter.Close()
	return context.Cause(n.life)
}

// Done is closed when the node begins to stop.
func (n *Node) Done() <-chan struct{} { return n.life.Done() }

// fatal stops the node if err is set, and returns it.
func (n *Node) fatal(err error) error {
	if err != nil {
		n.stop(err)
	}
	return err
}

func (n *Node) every(period time.Duration, do func()) {
	n.running.Go(func() {
		for ticks := time.Tick(period); ; do() {
			select {
			case <-ticks:
			case <-n.life.Done():
				return
			}
		}
	})
}

// Timestamp returns a new timestamp, which the saved bounds cover.
func (n *Node) Timestamp(ctx context.Context) (region.Timestamp, error) {
	now, err := n.unfenced(ctx)
	if err != nil {
		return 0, err
	}
	return now, n.cover(Bounds{Timestamp: now})
}

// unfenced returns a new timestamp, which proves that this process still had the store when it was called.
func (n *Node) unfenced(ctx context.Context) (region.Timestamp, error) {
	now, err := n.config.Client.Timestamp(ctx)
	if errors.Is(err, client.ErrFenced) {
		return 0, n.fatal(err)
	}
	return now, err
}

func (n *Node) cover(used Bounds) error {
	return n.changeBounds(func(next *Bounds) {
		if next.RegionID = max(next.RegionID, used.RegionID); used.Timestamp > next.Timestamp {
			next.Timestamp = roundUp(used.Timestamp, time.Now())
		}
	})
}

func (n *Node) changeBounds(change func(next *Bounds)) error {
	n.boundsMu.Lock()
	defer n.boundsMu.Unlock()
	next := n.bounds
	if change(&next); next == n.bounds {
		return nil
	}
	if err := n.fatal(n.config.Engine.SaveBounds(next)); err != nil {
		return err
	}
	n.bounds = next
	return nil
}

func (n *Node) tick() {
	if now, err := n.Timestamp(n.life); err == nil && n.checkRecovery() == nil {
		n.feed.Tick(now)
	}
}

func (n *Node) discard() {
	if point, _, err := n.config.Client.Retention(n.life); err == nil {
		_ = n.fatal(n.config.Engine.Discard(point))
	}
}
