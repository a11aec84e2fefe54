// Package server is the feed server. It fills one shared log of changes, and serves subscribers
// from it over gRPC and over the Go client's framed protocol.
//
// The oldest running server captures from the stores, and the others relay from it, so adding
// servers adds no work for the stores. No election decides this: two servers capturing at once cost
// time, never a right answer. A server keeps nothing that the stores cannot give again, so it may be
// killed at any moment, and a subscriber may resume on any other.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/transport/port"
)

// DefaultDiskBytes is the default limit on the log's files.
const DefaultDiskBytes = 4 << 30

const (
	// sealEvery is how long a change may wait for others to share its block.
	sealEvery = 10 * time.Millisecond
	// refreshEvery is how often the list of peers and the retention point are read.
	refreshEvery  = time.Second
	registerEvery = 5 * time.Second
	// warmStart is how far in the past the log begins, so that after a restart the subscribers that
	// resume need nothing from the stores' history.
	warmStart = 20 * time.Second
)

// Cluster is what a feed server needs of the metadata service. A *client.Client has it.
type Cluster interface {
	ClusterID() uint64
	Timestamp(ctx context.Context) (region.Timestamp, error)
	Retention(ctx context.Context) (point region.Timestamp, window time.Duration, err error)
	RegisterFeedServer(ctx context.Context, address string) error
	FeedServers(ctx context.Context) ([]string, error)
}

// Config sets up a Server.
type Config struct {
	Cluster Cluster
	Stores  Stores
	// Listen is the address to listen on. Advertise is where others reach it, if that differs.
	Listen, Advertise string
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// Dir takes the part of the log that does not fit in memory.
	Dir string
	// MemoryBytes is the limit for the whole process, and Limits bounds the log. Zero is the default.
	MemoryBytes int64
	Limits      changelog.Limits
	Logger      *slog.Logger
}

// Server is one feed server.
type Server struct {
	quarryv1.UnimplementedFeedServiceServer

	config  Config
	cluster Cluster
	stores  Stores
	port    *port.Server
	started region.Timestamp
	// after is where the log began, or where skipAhead last took it. Only fill uses it.
	after region.Timestamp

	log    *changelog.Log
	spans  *spans
	past   *past
	pins   *pins
	memory memory

	retention          atomic.Uint64
	changes, sentBytes atomic.Uint64

	subscribers                  sync.Map // of *subscriber
	subscriberCount, senderCount atomic.Int64
	// grpcStreams counts the subscribers on each gRPC connection, by its address.
	grpcMu      sync.Mutex
	grpcStreams map[string]int

	mu    sync.Mutex
	peers []string
	// relays are signalled each time that the source has sealed the log and raised the spans.
	relays map[chan struct{}]struct{}
	// One of these is set, except between sources.
	capture  Capture
	upstream string
}

// Listen opens a server's port. The caller must then Run it.
func Listen(config Config) (*Server, error) {
	budget, err := NewBudget(config.MemoryBytes, config.Limits.MemoryBytes)
	if err != nil {
		return nil, err
	}
	config.MemoryBytes, config.Limits.MemoryBytes = budget.Total, budget.Log
	config.Limits.DiskBytes = cmp.Or(config.Limits.DiskBytes, DefaultDiskBytes)
	if err := os.MkdirAll(config.Dir, 0o750); err != nil {
		return nil, err
	}
	listening, err := port.Listen(config.Listen, config.TLS, grpcOptions()...)
	if err != nil {
		return nil, err
	}
	config.Advertise = cmp.Or(config.Advertise, listening.Address())
	s := newServer(config)
	s.port = listening
	quarryv1.RegisterFeedServiceServer(listening.GRPC, s)
	listening.Handle(feedwire.Protocol, s.serveFramed)
	listening.Handle(earlierProtocol, refuseEarlierProtocol)
	return s, nil
}

func newServer(config Config) *Server {
	s := &Server{
		config: config, cluster: config.Cluster, stores: config.Stores,
		spans: newSpans(), grpcStreams: map[string]int{},
		relays: map[chan struct{}]struct{}{},
		memory: newMemory(Budget{Total: config.MemoryBytes, Log: config.Limits.MemoryBytes}),
	}
	s.past, s.pins = newPast(config.Stores, &s.memory), newPins(s.memory.large)
	return s
}

// Address returns where subscribers reach the server.
func (s *Server) Address() string { return s.config.Advertise }

// Run serves until ctx ends. It waits for a metadata service that is not there yet, and fails only
// if that refuses it for good.
func (s *Server) Run(ctx context.Context) error {
	if err := s.join(ctx); err != nil {
		_ = s.port.Close()
		if ctx.Err() != nil {
			return nil
		}
		return fmt.Errorf("joining the cluster: %w", err)
	}
	s.after = max(region.TimestampAt(s.started.Time().Add(-warmStart)), region.Timestamp(s.retention.Load()), 1)
	s.log = changelog.New(s.config.Dir, s.after, s.config.Limits)
	defer s.log.Close()
	defer s.past.running.Wait()

	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { s.fill(ctx) })
	running.Go(func() { s.repeat(ctx, 0, "spilling the log to disk", s.trim) })
	running.Go(func() { s.repeat(ctx, refreshEvery, "reading the feed registry", s.refresh) })
	running.Go(func() { s.repeat(ctx, registerEvery, "registering", s.register) })
	s.config.Logger.Info("serving feeds", "address", s.Address())
	s.port.Serve(ctx)
	return nil
}

func (s *Server) join(ctx context.Context) error {
	for {
		var err error
		if s.started, err = s.cluster.Timestamp(ctx); err == nil {
			err = s.refresh(ctx)
		}
		if err == nil {
			err = s.register(ctx)
		}
		if err == nil || ctx.Err() != nil || !refusal.Retryable(err) {
			return err
		}
		s.config.Logger.Warn("waiting for the metadata service", "error", err)
		sleep(ctx, retryPause)
	}
}

func (s *Server) trim(ctx context.Context) error {
	select {
	case <-s.log.Full():
		return s.log.Trim()
	case <-ctx.Done():
		return nil
	}
}

func (s *Server) register(ctx context.Context) error {
	return s.cluster.RegisterFeedServer(ctx, s.Address())
}

func (s *Server) refresh(ctx context.Context) error {
	point, _, err := s.cluster.Retention(ctx)
	if err != nil {
		return err
	}
	s.retention.Store(uint64(point))
	peers, err := s.cluster.FeedServers(ctx)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.peers = peers
	return nil
}

// repeat does a chore until ctx ends, and logs the first of each run of failures.
func (s *Server) repeat(ctx context.Context, every time.Duration, chore string, do func(context.Context) error) {
	var lastFailure time.Time
	for sleep(ctx, every) {
		if err := do(ctx); err != nil && ctx.Err() == nil {
			if time.Since(lastFailure) > time.Minute {
				s.config.Logger.Warn(chore+" failed", "error", err)
			}
			lastFailure = time.Now()
		}
	}
}

func (s *Server) append(changes []region.Change) {
	s.log.Append(changes)
	s.changes.Add(uint64(len(changes)))
}

// sleep reports whether ctx is still alive after d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
