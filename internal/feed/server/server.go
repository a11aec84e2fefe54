// Package server is the feed server: it divides the memory, opens the port, and runs these parts, each on the one before.
//
//   - Package source fills one shared log with the changes to this server's shards.
//   - Package history reads from the stores what the log lacks.
//   - Package session makes a subscriber's messages from those two.
//   - Package proxy merges sessions here and on other servers.
//   - Package delivery sends the messages.
//
// A server keeps nothing that the stores cannot give again, so it may be killed at any moment, and a subscriber may resume
// on any other.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedconn"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/internal/transport/accept"
	"quarry.example/quarry/internal/transport/guide"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/capture"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/delivery"
	"quarry.example/quarry/server/internal/feed/history"
	"quarry.example/quarry/server/internal/feed/hosted"
	"quarry.example/quarry/server/internal/feed/relay"
	"quarry.example/quarry/server/internal/feed/session"
	"quarry.example/quarry/server/internal/feed/source"
	"quarry.example/quarry/server/internal/feed/timeouts"
	"quarry.example/quarry/server/internal/serving/port"
)

// DefaultDiskBytes is the default limit on the log's files: the default retention window, at 100 MiB a second.
const DefaultDiskBytes = 64 << 30

const (
	// refreshEvery is how often the time, the feed servers and the retention point are read.
	refreshEvery  = time.Second
	registerEvery = 5 * time.Second
	retryPause    = 50 * time.Millisecond
)

// Cluster is what a feed server needs of the metadata service. A *client.Client has it.
type Cluster interface {
	capture.Cluster
	source.Cluster
	RegisterFeedServer(ctx context.Context, address string) error
	Replicas() []string
	SuggestReplicas(addresses []string)
}

// Config sets up a Server.
type Config struct {
	Cluster Cluster
	// Stores is nil for those that the cluster lists.
	Stores Stores
	// Host runs the subscriptions with previous values over gRPC. With nil there are none.
	Host *hosted.Host
	// Listen is the address to listen on. Advertise is where others reach it, if that differs.
	Listen, Advertise string
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// Dir takes the log's files.
	Dir string
	// MemoryBytes is the limit for the whole process, and Limits bounds the log. Zero is the default.
	MemoryBytes int64
	Limits      changelog.Limits
	// Timeouts is timeouts.Default if it is zero.
	Timeouts timeouts.Set
	Logger   *slog.Logger
}

// Server is one feed server.
type Server struct {
	*delivery.Service

	config  Config
	cluster Cluster
	port    *port.Server
	started region.Timestamp

	direct   *capture.Direct
	mesh     *relay.Mesh
	log      *changelog.Log
	source   *source.Source
	sessions *session.Registry
	named    namedKeys
	// hangUp ends the proxies' connections.
	hangUp context.CancelFunc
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
	listening, err := port.Listen(config.Listen, config.TLS, delivery.GrpcOptions()...)
	if err != nil {
		return nil, err
	}
	config.Advertise = cmp.Or(config.Advertise, listening.Address())
	s := newServer(config)
	s.port = listening
	// Each store is followed and scanned, and each peer relays and serves proxies.
	listening.KeepBack = func() int { return 2 * (s.direct.Known() + len(s.source.View().Directory.GetServers())) }
	// Contents go on from a key of a store's, which can be longer than a region's.
	listening.GRPC.Allow(quarryv1.FeedService_Subscribe_FullMethodName, port.Allowance{RequestBytes: region.MaxMessageBytes, OwnAccount: true})
	listening.GRPC.Allow(quarryv1.FeedService_SubscribeWithPrevious_FullMethodName, port.Allowance{OwnAccount: true})
	// Only feed servers call it, and each bounds its own scans.
	listening.GRPC.Allow(quarryv1.FeedRelayService_RelayScan_FullMethodName, port.Allowance{RequestBytes: 4 * storewire.MaxKeyBytes, OwnAccount: true})
	quarryv1.RegisterFeedServiceServer(listening.GRPC, s)
	quarryv1.RegisterFeedRelayServiceServer(listening.GRPC, s.mesh)
	listening.Handle(relay.Protocol, func(ctx context.Context, conn net.Conn) {
		// Other feed servers do not queue behind subscribers.
		if security.PeerOf(ctx).May(security.OpCapture) == nil {
			accept.AccountOf(ctx).Admit()
		}
		delivery.Favour(conn)
		s.mesh.Serve(ctx, conn)
	})
	listening.Handle(feedwire.Protocol, s.ServeFramed)
	listening.Handle(guide.Protocol, func(ctx context.Context, conn net.Conn) { guide.Serve(ctx, conn, s.exchangeReplicas) })
	return s, nil
}

func (s *Server) exchangeReplicas(told guide.Replicas) []string {
	if told.ClusterID != s.cluster.ClusterID() {
		return nil
	}
	s.cluster.SuggestReplicas(told.Addresses)
	return s.cluster.Replicas()
}

func newServer(config Config) *Server {
	config.Timeouts = cmp.Or(config.Timeouts, timeouts.Default)
	s := &Server{
		config: config, cluster: config.Cluster,
		direct: capture.NewDirect(config.Cluster, config.TLS), log: changelog.New(config.Dir, changelog.Never, config.Limits),
	}
	budget, writes := Budget{Total: config.MemoryBytes, Log: config.Limits.MemoryBytes}, new(source.WriteSample)
	memory := fairshare.NewPool(3 * budget.share())
	s.direct.Timeouts = config.Timeouts
	s.mesh = relay.New(relay.Config{
		Stores: s.direct, Address: config.Advertise, ClusterID: s.cluster.ClusterID, TLS: config.TLS, Timeouts: config.Timeouts, Logger: config.Logger,
		Witness: writes.Add,
	})
	if config.Stores == nil {
		regions := budget.regions(memory.Of(0), config.Logger)
		config.Stores = &realStores{config: capture.Config{Cluster: s.cluster, Routes: routes{s.mesh, s.direct}, Logger: config.Logger, Regions: regions, Unheard: config.Timeouts.Unheard}}
	}
	var life context.Context
	life, s.hangUp = context.WithCancel(context.Background())
	s.source = source.New(source.Config{
		Address: config.Advertise, Cluster: s.cluster, Timeouts: config.Timeouts, Logger: config.Logger,
		Log: s.log, Mesh: s.mesh, Writes: writes, NewCapture: config.Stores.NewCapture,
	})
	s.sessions = &session.Registry{
		Source: s.source, Past: history.New(config.Stores, budget.share()), Pins: session.NewPins(budget.share()),
		Memory: memory, Questions: fairshare.NewPool(budget.questions()),
	}
	s.Service = delivery.New(s.sessions, feedconn.NewPool(life, config.TLS), config.Host, budget.share())
	return s
}

// Address returns where subscribers reach the server.
func (s *Server) Address() string { return s.config.Advertise }

// ListenAddress returns where the server listens.
func (s *Server) ListenAddress() string { return s.port.Address() }

// Run serves until ctx ends. It waits for a metadata service that is not there yet, and fails only
// if that refuses it for good.
func (s *Server) Run(ctx context.Context) error {
	defer s.log.Close()
	defer s.direct.Close()
	defer s.hangUp()
	if err := s.join(ctx); err != nil {
		_ = s.port.Close()
		if ctx.Err() != nil {
			return nil
		}
		return fmt.Errorf("joining the cluster: %w", err)
	}
	defer s.mesh.Wait()
	defer s.sessions.Past.Wait()

	running, alive := errgroup.WithContext(ctx)
	s.source.Hurry()
	running.Go(func() error { s.meetPeers(alive); return s.source.Capture.Run(alive) })
	running.Go(func() error { return s.source.Advance(alive) })
	for _, run := range []func(context.Context){
		s.mesh.Run, s.port.Serve, s.Service.Run,
		s.repeat(0, "saving the log to disk", s.saveLog),
		s.repeatAfter(s.source.Every(refreshEvery), "reading the feed registry", s.source.Refresh),
		s.repeat(registerEvery, "registering", s.register),
		s.repeatAfter(s.source.Every(source.RenewEvery), "measuring progress", s.source.Measure),
		s.repeatAfter(s.source.Every(source.RenewEvery), "renewing the lease", s.source.Renew),
		s.repeat(refreshEvery, "checking who is in reach", s.source.CheckReach),
		s.repeat(s.config.Timeouts.Stranded, "reviewing the hosted streams", s.reviewHosted),
		s.repeat(source.ReviewEvery, "reviewing the shards", s.source.Review),
	} {
		running.Go(func() error {
			run(alive)
			return nil
		})
	}
	s.config.Logger.Info("serving feeds", "address", s.Address())
	if err := running.Wait(); ctx.Err() == nil {
		return fmt.Errorf("capturing: %w", err)
	}
	return nil
}

func (s *Server) join(ctx context.Context) error {
	for {
		var err error
		if s.started, err = s.cluster.Timestamp(ctx); err == nil {
			err = s.source.Refresh(ctx)
		}
		if err == nil {
			err = s.register(ctx)
		}
		if err == nil || ctx.Err() != nil || !refusal.Retryable(err) {
			return err
		}
		s.config.Logger.Warn("waiting for the metadata service", "error", err)
		wake.Sleep(ctx, retryPause)
	}
}

func (s *Server) saveLog(ctx context.Context) error {
	select {
	case <-s.log.Unsaved():
		return s.log.Save()
	case <-ctx.Done():
		return nil
	}
}

// reviewHosted does for hosted streams what the others do for themselves.
func (s *Server) reviewHosted(context.Context) error {
	switch host := s.config.Host; {
	case host == nil:
	case !s.source.Healthy():
		host.Review(source.ErrGivingWay)
	case s.source.CutOff():
		host.Review(session.ErrStranded)
	default:
		host.Review(nil)
	}
	return nil
}

func (s *Server) register(ctx context.Context) error {
	return s.cluster.RegisterFeedServer(ctx, s.Address())
}

// repeat returns a loop that does a chore until its context ends, and logs the first of each run of failures.
func (s *Server) repeat(every time.Duration, chore string, do func(context.Context) error) func(context.Context) {
	return s.repeatAfter(func() time.Duration { return every }, chore, do)
}

func (s *Server) repeatAfter(pause func() time.Duration, chore string, do func(context.Context) error) func(context.Context) {
	return func(ctx context.Context) {
		var lastFailure time.Time
		for alive := true; alive; alive = wake.Sleep(ctx, pause()) {
			if err := do(ctx); err != nil && ctx.Err() == nil {
				if time.Since(lastFailure) > time.Minute {
					s.config.Logger.Warn(chore+" failed", "error", err)
				}
				lastFailure = time.Now()
			}
		}
	}
}
