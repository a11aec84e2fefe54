package harness

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// Node is a storage node that knows only what it has discarded itself.
type Node struct {
	t      *testing.T
	ID     uint64
	Client *client.Client
	Feed   *storefeed.Store
	// Stop closes the node's port, and ends its ticks.
	Stop func()
	// Reading, while locked, holds up reads that have already found themselves to be in time.
	Reading sync.RWMutex

	mu        sync.Mutex
	Versions  []region.Change // in commit order
	Discarded region.Timestamp
	// expiry, if set, is its error for a read from before that.
	expiry error
	// InheritsExpiry is what it registers with.
	InheritsExpiry bool
}

// StartNode registers a store that owns nothing yet.
func (c *Rig) StartNode(id uint64, prepare ...func(*Node)) *Node {
	return c.StartNodeBehind(id, func(address string) string { return address }, prepare...)
}

// Inheriting prepares a node to register with InheritsExpiry.
func Inheriting(n *Node) { n.InheritsExpiry = true }

// StartNodeBehind registers the address that front gives for the node's own.
func (c *Rig) StartNodeBehind(id uint64, front func(address string) string, prepare ...func(*Node)) *Node {
	n := &Node{t: c.T, ID: id, Client: c.NewClient(c.Endpoints()...)}
	n.Feed = storefeed.New(id, n)
	for _, p := range prepare {
		p(n)
	}
	// Any call tells the client its cluster's ID.
	require.NoError(c.T, ErrorOf(n.Client.Stores(c.T.Context())))
	server := storefeed.NewServer(n.Client.ClusterID())
	server.Add(n.Feed)
	ctx, cancel := context.WithCancel(c.T.Context())
	listen := storefeed.ListenConfig{Address: "127.0.0.1:0"}
	if c.TLS != nil {
		listen.TLS = c.Named(fmt.Sprint("node-", id), security.Identity{Role: security.Store, Stores: security.Stores{First: id, Last: id}}).TLS
	}
	address, err := server.Listen(ctx, listen)
	require.NoError(c.T, err)
	require.NoError(c.T, n.Client.TakeOverStore(ctx, client.Store{ID: id, Address: front(address), InheritsExpiry: n.InheritsExpiry}))
	var ticking sync.WaitGroup
	ticking.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(storefeed.TickInterval) {
			if now, err := n.Client.Timestamp(ctx); err == nil {
				n.Feed.Tick(now)
			} else if errors.Is(err, client.ErrFenced) {
				n.Feed.Release(region.Range{})
			}
		}
	})
	n.Stop = func() {
		cancel()
		ticking.Wait()
	}
	c.T.Cleanup(n.Stop)
	return n
}

func (n *Node) Timestamp() region.Timestamp {
	now, err := n.Client.Timestamp(n.t.Context())
	require.NoError(n.t, err)
	return now
}

// Lead adopts keys, and reports them as a new region at a version.
func (n *Node) Lead(handover storefeed.Handover, version uint64) {
	require.NoError(n.t, n.Feed.Adopt(handover))
	id, err := n.Client.AllocateIDs(n.t.Context(), 1)
	require.NoError(n.t, err)
	answered := make(chan error, 1)
	reporter := n.Client.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { answered <- answers[0].Err }})
	defer reporter.Close()
	led := region.Region{ID: id, Range: handover.Range, Epoch: region.Epoch{Version: version}, Leader: n.ID, Term: 1, Peers: []uint64{n.ID}}
	require.NoError(n.t, reporter.Announce([]region.Report{{Region: led}}, 0))
	require.NoError(n.t, <-answered)
}

// Put commits a value to each key, in one transaction.
func (n *Node) Put(value []byte, keys ...[]byte) region.Timestamp {
	return n.commit(region.Change{Value: value}, keys)
}

// Delete is Put for deletes.
func (n *Node) Delete(keys ...[]byte) region.Timestamp {
	return n.commit(region.Change{Deleted: true}, keys)
}

func (n *Node) commit(change region.Change, keys [][]byte) region.Timestamp {
	const txn = 1
	for _, key := range keys {
		require.NoError(n.t, n.Feed.Begin(txn, key))
	}
	commit := n.Timestamp()
	for _, key := range keys {
		change.Key, change.Timestamp = key, commit
		require.NoError(n.t, n.Feed.Stamp(txn, key, commit))
		n.mu.Lock()
		n.Versions = append(n.Versions, change)
		n.mu.Unlock()
		require.NoError(n.t, n.Feed.Commit(txn, change))
	}
	return commit
}

// Move hands keys over, with all that is left of their history.
func (n *Node) Move(keys region.Range, to *Node, version uint64) {
	handover := n.Feed.Release(keys)
	moved := n.between(keys, 0, n.Timestamp())
	to.mu.Lock()
	to.Versions = append(slices.DeleteFunc(to.Versions, func(c region.Change) bool { return keys.Contains(c.Key) }), moved...)
	to.mu.Unlock()
	to.Lead(handover, version)
}

// DiscardThrough waits for the retention point to pass a timestamp. Of the versions up to the point,
// it then keeps only each key's newest.
func (n *Node) DiscardThrough(last region.Timestamp) {
	var point region.Timestamp
	require.Eventually(n.t, func() bool {
		point, _, _ = n.Client.Retention(n.t.Context())
		return point > last
	}, Patience, 10*time.Millisecond)
	n.mu.Lock()
	defer n.mu.Unlock()
	newest := map[string]region.Timestamp{}
	for _, c := range n.Versions {
		if c.Timestamp <= point {
			newest[string(c.Key)] = c.Timestamp
		}
	}
	n.Versions = slices.DeleteFunc(n.Versions, func(c region.Change) bool { return c.Timestamp < newest[string(c.Key)] })
	n.Discarded = point
}

// Forget refuses reads from before a timestamp with err, whatever the retention point is.
func (n *Node) Forget(through region.Timestamp, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.Discarded, n.expiry = through, err
}

func (n *Node) between(keys region.Range, after, through region.Timestamp) []region.Change {
	n.mu.Lock()
	defer n.mu.Unlock()
	found := slices.DeleteFunc(slices.Clone(n.Versions), func(c region.Change) bool {
		return !keys.Contains(c.Key) || c.Timestamp <= after || c.Timestamp > through
	})
	slices.SortStableFunc(found, func(a, b region.Change) int { return bytes.Compare(a.Key, b.Key) })
	return found
}

func (n *Node) read(from region.Timestamp, find func() []region.Change, yield func(region.Change) error) error {
	n.mu.Lock()
	discarded, expiry := n.Discarded, n.expiry
	n.mu.Unlock()
	if from < discarded {
		return cmp.Or[error](expiry, storefeed.ErrExpired)
	}
	n.Reading.RLock()
	defer n.Reading.RUnlock()
	for _, change := range find() {
		if err := yield(change); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) error {
	return n.read(after, func() []region.Change { return n.between(keys, after, through) }, yield)
}

func (n *Node) Contents(keys region.Range, at region.Timestamp, yield func(region.Change) error) error {
	return n.read(at, func() (newest []region.Change) {
		all := n.between(keys, 0, at)
		for i, change := range all {
			if !change.Deleted && (i+1 == len(all) || !bytes.Equal(all[i+1].Key, change.Key)) {
				newest = append(newest, change)
			}
		}
		return newest
	}, yield)
}

// ReadThrough counts a feed's changes until it has passed a timestamp. A repeat counts once, since any feed may give one.
func ReadThrough(feed *client.Subscription, last region.Timestamp) (changes int, err error) {
	type name struct {
		key    string
		commit region.Timestamp
	}
	seen := map[name]bool{}
	for batch := (client.Batch{}); err == nil && batch.Resolved < last; {
		batch, err = feed.Next()
		for _, change := range batch.Changes {
			seen[name{string(change.Key), change.Timestamp}] = true
		}
	}
	return len(seen), err
}
