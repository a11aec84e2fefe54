// Package replica is one metadata replica: it joins the replicated state to the consensus node, and
// serves both to clients, over gRPC and the framed protocol. operations.go lists what it serves, for
// every transport. Packages reading and writing do the work.
//
// Open binds the port and reads the disk. The caller must then call Run, once.
package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"strconv"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/metadata"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/replica/monitor"
	"quarry.example/quarry/server/internal/replica/reading"
	"quarry.example/quarry/server/internal/replica/restore"
	"quarry.example/quarry/server/internal/replica/shardplan"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/surveying"
	"quarry.example/quarry/server/internal/replica/timestamps"
	"quarry.example/quarry/server/internal/replica/writing"
	"quarry.example/quarry/server/internal/serving/budget"
	"quarry.example/quarry/server/internal/serving/framedserver"
	"quarry.example/quarry/server/internal/serving/port"
)

// peerProtocol opens a connection between two replicas.
const peerProtocol = "QMR1"

// Config sets up a replica.
type Config struct {
	// Dir is the data folder.
	Dir string
	// MemberFile, MemoDir and TrustDisk are as in consensus.Config.
	MemberFile, MemoDir string
	TrustDisk           bool
	// Listen is the host and port for clients and the other replicas.
	Listen string
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// PeerVia gives, by member ID, addresses to dial instead of the ones the cluster has on record.
	PeerVia map[uint64]string
	// Joins are addresses of the cluster that Join will be called for, if any.
	Joins  []string
	Logger *slog.Logger
}

// Server is one replica.
type Server struct {
	port     *port.Server
	tls      *tls.Config
	logger   *slog.Logger
	node     *consensus.Node
	state    *state.Machine
	reads    *reading.Service
	writes   *writing.Service
	topology topology
	gateways gateways
	planner  shardplan.Planner
	surveyor *surveying.Surveyor
	door     *restore.Door
	detours  detours
	loads    monitor.Loads
	censuses censuses
	// revocations are those that it has applied, or that other members have.
	revocations security.RevocationReader
	gate        gate
	consumers   loggedConsumers
	// current says that the last check of health found it to serve.
	current atomic.Bool
	// opened is node, for the connections that it dials while it is being opened.
	opened atomic.Pointer[consensus.Node]
	// newFeedServer is signalled when one that has yet to hear of any shards renews its lease.
	newFeedServer wake.Signal
	// mapRegions is at most a second old.
	mapRegions       atomic.Uint64
	lastBackupMillis atomic.Int64

	timestamps *timestamps.Service

	// operations go by their gRPC method, and framed by their op.
	operations map[string]*operation
	framed     [1 << 8]*operation
}

// Open prepares a replica. With an empty data folder it will wait to be made part of a cluster.
func Open(config Config) (*Server, error) {
	s := &Server{tls: config.TLS, logger: config.Logger, state: state.New(config.Logger), operations: map[string]*operation{}, detours: detours{via: maps.Clone(config.PeerVia)}}
	s.revocations.TLS = config.TLS
	s.topology.seen = map[*framedserver.Conn]uint64{}
	s.censuses.asked, s.newFeedServer = wake.NewSignal(), wake.NewSignal()
	s.writes = writing.New(s.state)
	var err error
	if s.port, err = port.Listen(config.Listen, config.TLS, grpcOptions...); err != nil {
		s.state.Map.Close()
		return nil, err
	}
	s.node, err = consensus.Open(consensus.Config{
		Dir: config.Dir, MemberFile: config.MemberFile, Dial: s.peerDialler(config.TLS), Logger: config.Logger, Seen: s.topology.highestSeen,
		MemoDir: config.MemoDir, TrustDisk: config.TrustDisk,
		MayFoundOn: s.checkMayFoundOn, OldestVersion: int(state.OldestLive), NewestVersion: int(state.Newest), NeverGrowsVersion: int(state.Version8),
	}, s.writes)
	if err != nil {
		s.state.Map.Close()
		return nil, errors.Join(err, s.port.Close())
	}
	s.opened.Store(s.node)
	s.shutGate(config.Joins)
	s.writes.Bind(s.node)
	s.state.Map.PostponeIndex(s.node.Replaying)
	s.state.Map.IsNews = s.node.IsNews
	s.surveyor = surveying.New(s.state, surveyService{s}, config.Dir)
	s.door = restore.NewDoor(s.state, s.node, s.writes, config.TLS)
	s.reads = reading.New(s.node, s.state)
	s.timestamps = timestamps.New(s.node, s.state, s.writes)
	s.topology.describe = s.routing
	for _, op := range s.listOperations() {
		op.storesRequest = storesRequest(op.method)
		op.audited = auditOf(&op)
		s.operations[op.method] = &op
		if op.frame != 0 {
			s.framed[op.frame] = &op
		}
	}
	s.registerGRPC()
	s.setHealth(false)

	s.port.Join = s.reads.Budget.Join
	s.port.Handle(wire.Protocol, s.serveFrames)
	s.port.Handle(peerProtocol, func(ctx context.Context, conn net.Conn) {
		caller := security.PeerOf(ctx)
		if err := security.LogIfDenied(ctx, security.OpRaft, caller.May(security.OpRaft)); err != nil {
			if errors.Is(err, refusal.ErrRevoked) {
				consensus.RefusePeer(ctx, conn, err)
			}
			return
		}
		if s.gate.informed.await(ctx) != nil || s.revocations.Check(caller) != nil {
			return
		}
		budget.ClientOf(ctx).Exempt()
		s.node.ServePeer(conn, consensus.Caller{
			PassesFor: func(id uint64, address string) bool {
				return caller.Covers(address) || caller.Covers(s.detours.address(id, address, false))
			},
			Audit: func(request string, err error) { s.auditJoining(caller, conn.RemoteAddr().String(), request, err) },
		})
	})
	return s, nil
}

func (s *Server) peerDialler(config *tls.Config) func(context.Context, uint64, string) (net.Conn, error) {
	return func(ctx context.Context, id uint64, address string) (net.Conn, error) {
		node := s.opened.Load()
		address = s.detours.address(id, address, node != nil && node.Phase() == consensus.Serving)
		return dial.Framed(ctx, address, config, security.Replica, peerProtocol)
	}
}

// routing is the role that framed clients are told. A hung disk holds up backups at once, and reads before long.
func (s *Server) routing() *quarryv1.StatusResponse {
	status := s.role(s.node.Status())
	status.Stuck = status.Stuck || s.node.DiskHangs()
	return status
}

// Address returns the host and port that the replica listens on.
func (s *Server) Address() string { return s.port.Address() }

// Join is consensus.Node.Join. It is called beside Run.
func (s *Server) Join(ctx context.Context, r consensus.Replacement) error { return s.node.Join(ctx, r) }

// Run serves until ctx ends or the replica cannot go on. A leader hands over before it stops.
// After consensus.ErrReopen the caller must open and run it again.
func (s *Server) Run(ctx context.Context) error {
	defer s.state.Map.Close()
	defer s.gate.remove()
	var running sync.WaitGroup
	defer running.Wait()
	// The port outlives ctx, because the handover needs it.
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	running.Go(func() { s.port.Serve(serving) })
	running.Go(func() { s.state.Map.Run(serving) })
	running.Go(func() { s.reads.Run(serving) })
	running.Go(func() { s.topology.run(serving) })
	running.Go(func() { s.publishHealth(serving) })
	running.Go(func() { s.gateways.expire(serving) })
	running.Go(func() { s.countUptime(serving) })
	running.Go(func() { s.placeFeedShards(serving) })
	running.Go(func() { s.keepGuides(serving) })
	running.Go(func() { s.keepHeat(serving) })
	running.Go(func() { s.takeCensuses(serving) })
	running.Go(func() { s.surveyor.Run(serving) })
	running.Go(func() { s.door.OpenIfVouched(serving) })
	running.Go(func() { s.enforceRevocations(serving) })
	running.Go(func() { s.keepRecalling(serving) })
	running.Go(func() { s.spaceCollections(serving) })
	return s.node.Run(ctx)
}

// checkCaller refuses a call that names another cluster.
func (s *Server) checkCaller(ctx context.Context) error {
	for _, named := range metadata.ValueFromIncomingContext(ctx, wire.ClusterHeader) {
		id, err := strconv.ParseUint(named, 10, 64)
		if err != nil {
			return refusal.Invalid.Because("%s must be a decimal number, not %.64q", wire.ClusterHeader, named)
		}
		if err := s.checkCluster(id); err != nil {
			return err
		}
	}
	return nil
}

// checkCluster refuses a client of another cluster. A replica with an empty disk belongs to none
// yet, and has no answers to give.
func (s *Server) checkCluster(wanted uint64) error {
	if own := s.node.ClusterID(); wanted != 0 && own != 0 && own != wanted {
		return refusal.WrongCluster.Because("this replica belongs to cluster %d, not %d", own, wanted)
	}
	return nil
}
