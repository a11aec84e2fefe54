// Package client is the Go client of Quarry's metadata service, for stores, routers, rebalancers
// and subscribers.
//
// A Client finds the leader for writes, sends reads to a follower, uses the cluster's
// gateways if it has any, and retries what may succeed later, until the call's context or
// Config.Timeout ends. A write takes effect once, however many tries it takes. A Client is safe for concurrent use.
// Callbacks run on a goroutine that the process's clients share, and hold up later answers. They should be brief, and
// must not wait for another call to this client.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

// The kinds of error, to be tested with errors.Is. The error's text gives the cause.
var (
	// ErrInvalid means that the request can never succeed as it is.
	ErrInvalid error = refusal.Invalid
	// ErrUnavailable means that no replica with a majority could be reached. A write may or may
	// not have been saved.
	ErrUnavailable error = refusal.Unavailable
	// ErrNotReady means that the replicas are recovering, or building their size indexes.
	ErrNotReady error = refusal.NotReady
	// ErrOverloaded means that a queue, here or on the leader, is full. Nothing was saved.
	ErrOverloaded error = refusal.Overloaded
	// ErrWrongCluster means that every replica known belongs to another cluster, or that the endpoints of a
	// client without a ClusterID led to different clusters when it began.
	ErrWrongCluster error = refusal.WrongCluster
	// ErrDenied means that the client's certificate does not allow the call.
	ErrDenied error = refusal.Denied
	// ErrNotFound means that the region or subscription asked for does not exist.
	ErrNotFound error = refusal.NotFound
	// ErrExpired means that a timestamp is before the retention point, or that a watch of the map cannot catch up.
	ErrExpired error = refusal.Expired
	// ErrFenced means that another process has taken over the caller's subscription or store.
	ErrFenced error = refusal.Fenced
	// ErrOldFolder means that a store's data folder is an old copy, or another cluster's.
	ErrOldFolder error = refusal.OldFolder
	// ErrClusterClosed means that the cluster was founded by a restore or recovery, and has yet to hear from its stores.
	// It is an ErrNotReady too.
	ErrClusterClosed error = refusal.ErrClosed
	// ErrOutdated means that the map holds something newer than a report.
	ErrOutdated = errors.New("outdated")
	// ErrClosed means that the Client or Reporter was closed.
	ErrClosed = errors.New("the client is closed")
)

const (
	defaultTimeout = 10 * time.Second
	// largeWindow is how much of large lookups, or of scans, may be unanswered.
	largeWindow = 1 << 20
)

// Config says how to reach a cluster.
type Config struct {
	// Endpoints are the addresses of one or more replicas, as host:port.
	Endpoints []string
	// OnlyEndpoints stops the client from also using the other replicas, and the gateways, that it learns of.
	OnlyEndpoints bool
	// PartOfCluster is for a store, feed server or planner, whose reads must not wait behind routers'. They keep off the
	// gateways, as any client's do while it has a Reporter, and replicas keep a share for them. Under TLS the certificate decides that.
	PartOfCluster bool
	// ClusterID is the only cluster to talk to. If it is 0, that is the first cluster reached.
	ClusterID uint64
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// Timeout is how long a call retries before it returns its last error. The default is 10 s.
	// Reporters and watches retry until they are stopped. A scan's page or a large lookup that is arriving is waited for: bound that with the context.
	Timeout time.Duration
}

// Client is a handle on one cluster. It connects when it is first used, and keeps one connection
// while it is idle.
type Client struct {
	config Config
	life   context.Context
	stop   context.CancelCauseFunc
	pool   *pool
	grpc   grpcConns
	writes writeIDs

	lookups, ownLookups, sizes, largeLookups, scans *lane
	ids, timestamps                                 *allocator
	// reporters has those that are open, as its keys.
	reporters      sync.Map
	reporterPasses reporterPasses
	// reporter is the one that shares its connection with the allocators.
	reporter    atomic.Pointer[Reporter]
	feedServers feedServers
	given       given
	// fed has each open named feed, by its token. unambiguous is the cluster's ID, once that is known to repeat no lost one's timestamps.
	fed         sync.Map
	unambiguous atomic.Uint64
	roll        keptRoll
	revocations *revocationWatch
	// answered has the last survey that each store has answered through this client.
	answered sync.Map
}

// New returns a client, without waiting for the cluster.
func New(config Config) (*Client, error) {
	if err := dial.CheckEndpoints(config.Endpoints); err != nil {
		return nil, err
	}
	config.Timeout = cmp.Or(config.Timeout, defaultTimeout)
	if config.Timeout < time.Millisecond {
		return nil, refusal.Invalid.Because("no call can finish in a Timeout of %v: give a duration such as 10*time.Second", config.Timeout)
	}
	c := &Client{config: config, writes: writeIDs{client: rand.Text()}}
	c.life, c.stop = context.WithCancelCause(context.Background())
	c.pool = newPool(c.life, config, c.writes.highest.Load)
	c.revocations = newRevocationWatch(c)
	newLane := func(kind laneKind) *lane {
		kind.timeout = config.Timeout
		return c.pool.newLane(c.life, kind)
	}
	c.lookups = newLane(laneKind{gateways: true, window: wire.ReadWindow, short: true})
	direct := laneKind{window: wire.ReadWindow, short: true}
	c.ownLookups, c.sizes = newLane(direct), newLane(direct)
	large, writes := laneKind{apart: true, window: largeWindow}, laneKind{audience: leaderOnly, gateways: true, flush: c.rideOnReports}
	c.largeLookups, c.scans = newLane(large), newLane(large)
	c.ids, c.timestamps = newIDAllocator(newLane(writes)), newTimestampAllocator(newLane(writes))
	return c, nil
}

// Close ends every call, watch and Reporter of the client.
func (c *Client) Close() {
	c.stop(ErrClosed)
	c.revocations.removeGate()
	c.grpc.close()
}

// ClusterID returns the cluster that the client talks to, or 0 before it has reached one.
func (c *Client) ClusterID() uint64 {
	if v := c.pool.view.Load(); v != nil {
		return v.ClusterID
	}
	return c.config.ClusterID
}
