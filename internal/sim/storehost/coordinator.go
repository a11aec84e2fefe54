package storehost

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/simpb"
)

// A transaction of several keys is coordinated by the host of its first. It opens a write at each
// key's host, takes one timestamp, and sends that to each of these participants, which then commit
// by themselves. A write that cannot be opened aborts the rest, so there are no deadlocks. Only a
// host that fails between those steps can leave a transaction partly committed.

const (
	// stampTimeout is how long a group's open writes wait for their timestamps.
	stampTimeout = time.Second
	// maxGroupKeys and maxGroupBytes bound a transaction and a group, so that their messages stay within their limits.
	maxGroupKeys  = region.MaxBatch
	maxGroupBytes = region.MaxMessageBytes / 2
	// maxKeysInFlight is how many keys a coordinator takes through the steps at once, unless one transaction
	// has more. Other groups wait their turn before their time starts, so a backlog makes none time out.
	maxKeysInFlight = 4096
	// maxWaitingBytes bounds the groups that wait. Further transactions are left undone, which voids the run.
	maxWaitingBytes = 256 << 20
)

// coordinator runs transactions of several keys. Only submit and isFull are called with the lock.
type coordinator struct {
	run    *runner
	client *client.Client
	peers  *peers
	keys   *keyspace.Map

	// filling is the group that has yet to begin.
	filling *txnGroup
	// room is for keys in flight, and bytes counts the groups that have not ended.
	room  *semaphore.Weighted
	bytes int
}

// txnGroup is the transactions that go through the steps together, with one message to each participant.
type txnGroup struct {
	transactions []*transaction
	keys, bytes  int
}

// openTimeout is longer for a large transaction, which a busy host would otherwise begin again and again.
func (g *txnGroup) openTimeout() time.Duration {
	if slices.ContainsFunc(g.transactions, func(txn *transaction) bool { return len(txn.writes) > itemsPerStep }) {
		return slowCallTimeout
	}
	return quickCallTimeout
}

type transaction struct {
	writes []*simpb.SimOpenWrite
	bytes  int
	// onEnd is called under the lock, once the fields below are final.
	onEnd func()

	failed    bool
	timestamp region.Timestamp
	// leaders are its keys' stores, and opened the keys after the first whose writes were opened.
	leaders []uint64
	opened  [][]byte
}

// hostWrites is the part of a group that goes to one participant. Its slices are parallel.
type hostWrites struct {
	// store is any store of that host.
	store        uint64
	writes       []*simpb.SimOpenWrite
	transactions []*transaction
	tickets      []uint64
}

func (c *coordinator) isFull() bool { return c.bytes > maxWaitingBytes }

// submit adds a transaction to the next group.
func (c *coordinator) submit(txn *transaction) {
	g := c.filling
	if g == nil || g.keys+len(txn.writes) > maxKeysInFlight/4 || g.bytes+txn.bytes > maxGroupBytes {
		g = &txnGroup{}
		c.filling = g
		c.run.background(func() { c.commit(g) })
	}
	g.transactions, g.keys, g.bytes = append(g.transactions, txn), g.keys+len(txn.writes), g.bytes+txn.bytes
	c.bytes += txn.bytes
}

// commit lets a group fill, and then takes it through the steps.
func (c *coordinator) commit(g *txnGroup) {
	c.run.sleep(minTimestampInterval)
	c.run.locked(func() {
		if c.filling == g {
			c.filling = nil
		}
	})
	keys := int64(min(g.keys, maxKeysInFlight))
	if c.room.Acquire(c.run.ctx, keys) != nil {
		return
	}
	defer c.room.Release(keys)
	// No write is open yet, so the lookup can take its time. Giving it up would only queue another behind it.
	hosts := c.route(g)
	timeout := g.openTimeout()
	inParallel(hosts, func(host *hostWrites) { c.openWrites(host, timeout) })
	ctx, cancel := context.WithTimeout(c.run.ctx, stampTimeout)
	defer cancel()
	for _, host := range hosts {
		for i, txn := range host.transactions {
			if i >= len(host.tickets) || host.tickets[i] == 0 {
				txn.failed = true
			} else if host.writes[i] != txn.writes[0] {
				txn.opened = append(txn.opened, host.writes[i].GetVersion().GetKey())
			}
		}
	}
	first, err := c.client.Timestamps(ctx, uint64(len(g.transactions)))
	for i, txn := range g.transactions {
		txn.failed = txn.failed || err != nil
		if !txn.failed {
			txn.timestamp = first + region.Timestamp(i)
		}
	}
	inParallel(hosts, c.stampWrites)
	c.run.locked(func() {
		c.bytes -= g.bytes
		for _, txn := range g.transactions {
			txn.onEnd()
		}
	})
}

// route looks up each key's leader, and sorts the writes by host. A transaction with a key in a gap fails.
func (c *coordinator) route(g *txnGroup) map[int]*hostWrites {
	var queries []region.Query
	for _, txn := range g.transactions {
		for _, w := range txn.writes {
			queries = append(queries, region.Query{Key: w.GetVersion().GetKey()})
		}
	}
	spans, err := c.client.Lookup(c.run.ctx, queries)
	hosts := map[int]*hostWrites{}
	for _, txn := range g.transactions {
		if err != nil {
			txn.failed = true
			continue
		}
		own := spans[:len(txn.writes)]
		spans = spans[len(own):]
		if slices.ContainsFunc(own, func(s region.Span) bool { return s.IsGap() }) {
			txn.failed = true
			continue
		}
		for i, w := range txn.writes {
			txn.leaders = append(txn.leaders, own[i].Leader)
			index := c.keys.HostOf(own[i].Leader)
			if hosts[index] == nil {
				hosts[index] = &hostWrites{store: own[i].Leader}
			}
			host := hosts[index]
			host.writes, host.transactions = append(host.writes, w), append(host.transactions, txn)
		}
	}
	return hosts
}

func inParallel(hosts map[int]*hostWrites, do func(*hostWrites)) {
	var calls sync.WaitGroup
	for _, host := range hosts {
		calls.Go(func() { do(host) })
	}
	calls.Wait()
}

func (c *coordinator) openWrites(host *hostWrites, timeout time.Duration) {
	// A failure leaves the writes without tickets.
	response, _ := call(c.peers, host.store, timeout, simpb.SimHostServiceClient.OpenWrites, &simpb.OpenWritesRequest{Writes: host.writes})
	host.tickets = response.GetTickets()
}

func (c *coordinator) stampWrites(host *hostWrites) {
	if len(host.tickets) != len(host.transactions) {
		return
	}
	request := &simpb.StampWritesRequest{Tickets: host.tickets}
	for _, txn := range host.transactions {
		request.Timestamps = append(request.Timestamps, uint64(txn.timestamp))
	}
	// If the call fails, the participant aborts the writes when their tickets expire.
	_, _ = call(c.peers, host.store, slowCallTimeout, simpb.SimHostServiceClient.StampWrites, request)
}
