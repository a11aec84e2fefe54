package test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// node is a storage node that knows only what it has discarded itself.
type node struct {
	t      *testing.T
	id     uint64
	client *client.Client
	feed   *storefeed.Store
	// stop closes the node's port, and ends its ticks.
	stop func()
	// reading, while locked, holds up reads that have already found themselves to be in time.
	reading sync.RWMutex

	mu        sync.Mutex
	versions  []region.Change // in commit order
	discarded region.Timestamp
	// inheritsExpiry is what it registers with.
	inheritsExpiry bool
}

// startNode registers a store that owns nothing yet.
func (c *cluster) startNode(id uint64) *node {
	return c.startNodeBehind(id, func(address string) string { return address })
}

// startNodeBehind registers the address that front gives for the node's own.
func (c *cluster) startNodeBehind(id uint64, front func(address string) string, prepare ...func(*node)) *node {
	n := &node{t: c.t, id: id, client: c.newClient(c.Endpoints()...)}
	n.feed = storefeed.New(id, n)
	for _, p := range prepare {
		p(n)
	}
	// Any call tells the client its cluster's ID.
	require.NoError(c.t, errorOf(n.client.Stores(c.t.Context())))
	server := storefeed.NewServer(n.client.ClusterID())
	server.Add(n.feed)
	ctx, cancel := context.WithCancel(c.t.Context())
	address, err := server.Listen(ctx, storefeed.ListenConfig{Address: "127.0.0.1:0"})
	require.NoError(c.t, err)
	require.NoError(c.t, n.client.TakeOverStore(ctx, client.Store{ID: id, Address: front(address), InheritsExpiry: n.inheritsExpiry}))
	var ticking sync.WaitGroup
	ticking.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(storefeed.TickInterval) {
			if now, err := n.client.Timestamp(ctx); err == nil {
				n.feed.Tick(now)
			} else if errors.Is(err, client.ErrFenced) {
				n.feed.Release(region.Range{})
			}
		}
	})
	n.stop = func() {
		cancel()
		ticking.Wait()
	}
	c.t.Cleanup(n.stop)
	return n
}

func (n *node) timestamp() region.Timestamp {
	now, err := n.client.Timestamp(n.t.Context())
	require.NoError(n.t, err)
	return now
}

// lead adopts keys, and reports them as a new region at a version.
func (n *node) lead(handover storefeed.Handover, version uint64) {
	require.NoError(n.t, n.feed.Adopt(handover))
	id, err := n.client.AllocateIDs(n.t.Context(), 1)
	require.NoError(n.t, err)
	answered := make(chan error, 1)
	reporter := n.client.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { answered <- answers[0].Err }})
	defer reporter.Close()
	led := region.Region{ID: id, Range: handover.Range, Epoch: region.Epoch{Version: version}, Leader: n.id, Term: 1, Peers: []uint64{n.id}}
	require.NoError(n.t, reporter.Announce([]region.Report{{Region: led}}, 0))
	require.NoError(n.t, <-answered)
}

// put commits a value to each key, in one transaction.
func (n *node) put(value []byte, keys ...[]byte) region.Timestamp {
	const txn = 1
	for _, key := range keys {
		require.NoError(n.t, n.feed.Begin(txn, key))
	}
	commit := n.timestamp()
	for _, key := range keys {
		change := region.Change{Key: key, Value: value, Timestamp: commit}
		require.NoError(n.t, n.feed.Stamp(txn, key, commit))
		n.mu.Lock()
		n.versions = append(n.versions, change)
		n.mu.Unlock()
		require.NoError(n.t, n.feed.Commit(txn, change))
	}
	return commit
}

// move hands keys over, with all that is left of their history.
func (n *node) move(keys region.Range, to *node, version uint64) {
	handover := n.feed.Release(keys)
	moved := n.between(keys, 0, n.timestamp())
	to.mu.Lock()
	to.versions = append(slices.DeleteFunc(to.versions, func(c region.Change) bool { return keys.Contains(c.Key) }), moved...)
	to.mu.Unlock()
	to.lead(handover, version)
}

// discardThrough waits for the retention point to pass a timestamp. Of the versions up to the point,
// it then keeps only each key's newest.
func (n *node) discardThrough(last region.Timestamp) {
	var point region.Timestamp
	require.Eventually(n.t, func() bool {
		point, _, _ = n.client.Retention(n.t.Context())
		return point > last
	}, patience, 10*time.Millisecond)
	n.mu.Lock()
	defer n.mu.Unlock()
	newest := map[string]region.Timestamp{}
	for _, c := range n.versions {
		if c.Timestamp <= point {
			newest[string(c.Key)] = c.Timestamp
		}
	}
	n.versions = slices.DeleteFunc(n.versions, func(c region.Change) bool { return c.Timestamp < newest[string(c.Key)] })
	n.discarded = point
}

func (n *node) between(keys region.Range, after, through region.Timestamp) []region.Change {
	n.mu.Lock()
	defer n.mu.Unlock()
	found := slices.DeleteFunc(slices.Clone(n.versions), func(c region.Change) bool {
		return !keys.Contains(c.Key) || c.Timestamp <= after || c.Timestamp > through
	})
	slices.SortStableFunc(found, func(a, b region.Change) int { return bytes.Compare(a.Key, b.Key) })
	return found
}

func (n *node) read(from region.Timestamp, find func() []region.Change, yield func(region.Change) error) error {
	n.mu.Lock()
	discarded := n.discarded
	n.mu.Unlock()
	if from < discarded {
		return storefeed.ErrExpired
	}
	n.reading.RLock()
	defer n.reading.RUnlock()
	for _, change := range find() {
		if err := yield(change); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) error {
	return n.read(after, func() []region.Change { return n.between(keys, after, through) }, yield)
}

func (n *node) Contents(keys region.Range, at region.Timestamp, yield func(region.Change) error) error {
	return n.read(at, func() (newest []region.Change) {
		all := n.between(keys, 0, at)
		for i, change := range all {
			if i+1 == len(all) || !bytes.Equal(all[i+1].Key, change.Key) {
				newest = append(newest, change)
			}
		}
		return newest
	}, yield)
}

// readThrough counts a subscription's changes until it is resolved through a timestamp, or fails.
func readThrough(feed *client.Subscription, last region.Timestamp) (changes int, err error) {
	for batch := (client.Batch{}); err == nil && batch.Resolved < last; changes += len(batch.Changes) {
		batch, err = feed.Next()
	}
	return changes, err
}
