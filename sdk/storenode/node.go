// Package storenode is the part of a storage node that is the same in every one that keeps a single copy of each region.
// It keeps the obligations of package storefeed in their order, reports the node's regions, carries out orders and answers
// surveys. The node supplies a durable [Engine], and a [Courier] that moves data between stores.
//
// The store's folder says which keys it owns, and the map only routes. No save is shown to a client, a feed or another
// store until the replicas have a mark that covers it, so an old copy of the folder cannot start,
// unless a restore has lost that mark or the copy is from before marks.
//
// A node whose regions can be taken over, as by an election, uses package storekit.
package storenode

import (
	"context"
	"errors"
	"hash/maphash"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/duty"
	"quarry.example/quarry/internal/holdings"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// Config sets up a Node.
type Config struct {
	// Client is for this store alone.
	Client *client.Client
	// Store is registered with the bounds filled in. If its Address is empty, that is the one listened on.
	Store  client.Store
	Listen storefeed.ListenConfig
	Engine Engine
	// Courier moves regions. If it is nil, orders to move one are declined.
	Courier Courier
	// First asks for every key, if the cluster is new and the folder has no data. Otherwise it does nothing.
	First bool
	// Rejoin lets the folder of a store that has been given up start under a new ID. Its data becomes spares, which a
	// survey can grant if their keys have no owner.
	Rejoin bool
	// Earlier is what the folder held before stores kept claims. It is used if the engine has had no Save, and the first
	// has all of it: that one should also make the folder unusable for earlier programs. Its keys are served only once a survey has granted them.
	Earlier *Earlier
	// Capacity is as for client.StoreConfig.
	Capacity func() (total, available uint64, err error)
	// HeartbeatEvery is 10 s, and DiscardEvery a minute, unless set.
	HeartbeatEvery, DiscardEvery time.Duration
	// Logger is the default one unless set.
	Logger *slog.Logger
}

// Node is one running store. It is safe for concurrent use.
type Node struct {
	meter   client.Meter
	config  Config
	process *duty.Process
	// life is the process's.
	life context.Context
	feed *storefeed.Store

	// view is replaced only by the holder of changing.
	view     atomic.Pointer[view]
	changing lock
	draining atomic.Bool
	// unwitnessed ends once a restored cluster could tell this folder from a copy that is older than the process.
	unwitnessed context.Context
	// beginPatience has that end after witnessPatience at the latest. It is called only once the cluster is open, and gives rolls.
	beginPatience func()

	// keyLocks keep the writes to one key in order, and saving has the timestamp of each that may not be shown yet.
	keyLocks [256]lock
	seed     maphash.Seed
	saving   sync.Map
	writes   atomic.Uint64

	// bound is on disk, and no timestamp above it has been used. bounding is held to raise it.
	bound    atomic.Uint64
	bounding sync.Mutex

	reports
}

// lock is a mutex that a caller can give up waiting for.
type lock chan struct{}

func (l lock) take(ctx context.Context) error {
	select {
	case l <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (l lock) free() { <-l }

// Wait returns once the node has stopped and no longer changes its engine, with the cause. ErrFenced means that
// the store has been replaced or removed.
func (n *Node) Wait() error {
	<-n.life.Done()
	// Whoever takes one of these locks later sees that the node has stopped.
	n.changing <- struct{}{}
	n.changing.free()
	n.awaitWrites()
	n.bounding.Lock()
	n.feed.Close()
	n.bounding.Unlock()
	n.process.Running.Wait()
	n.reporter.Close()
	return context.Cause(n.life)
}

// Done is closed when the node begins to stop.
func (n *Node) Done() <-chan struct{} { return n.life.Done() }

// fatal stops the node if err is set, and returns it.
func (n *Node) fatal(err error) error { return n.process.Fatal(err) }

func mustWait(err error) bool { return errors.Is(err, holdings.ErrWait) }

// Timestamp returns a new timestamp, which the saved bound covers.
func (n *Node) Timestamp(ctx context.Context) (region.Timestamp, error) {
	if !n.view.Load().Active() {
		return 0, ErrNotLeader
	}
	now, err := n.process.Timestamps(ctx, 1)
	if err != nil || uint64(now) <= n.bound.Load() {
		return now, err
	}
	n.bounding.Lock()
	defer n.bounding.Unlock()
	if err := context.Cause(n.life); err != nil || uint64(now) <= n.bound.Load() {
		return now, err
	}
	bound := now.Bound(time.Now())
	if _, err := n.config.Engine.Save(Batch{Records: map[string][]byte{boundRecord: encode(bound)}}); n.fatal(err) != nil {
		return 0, err
	}
	n.bound.Store(uint64(bound))
	return now, nil
}

func (n *Node) tick() {
	if now, err := n.Timestamp(n.life); err == nil {
		n.feed.Tick(now)
	}
}

// discard holds changing throughout, so that the engine judges no data by what has been cleared meanwhile.
func (n *Node) discard() {
	point, _, err := n.config.Client.Retention(n.life)
	if err != nil || n.changing.take(n.life) != nil {
		return
	}
	defer n.changing.free()
	if n.commit(n.view.Load().Discard(point), n.config.Engine.Save) == nil {
		// A read that passes over an open write needs the value before it.
		n.awaitWrites()
		_ = n.fatal(n.config.Engine.Discard(n.view.Load().Discarded))
	}
}
