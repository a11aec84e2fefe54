package replica

import (
	"bufio"
	"context"
	"crypto/x509"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/recall"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/replica/state/revocations"
)

// recallEvery is how often a replica that does not follow the log asks the others for revocations.
const recallEvery = time.Second

// gate keeps callers waiting while a replica that has started learns who is revoked. It needs no majority, and no other member.
type gate struct {
	// loaded is passed once it knows all that its folder has. Other replicas may then ask it, or each would wait for the others' answers.
	loaded latch
	// informed is passed once it has also asked the other members. A majority of them stands in for a folder that is slow to load.
	informed latch
	// saved is the position up to which the folder's log was known to be committed.
	saved uint64
	// While it belongs to no cluster it asks the one that it joins, or else its last. strangers reads those, whose numbers may not be its next one's.
	joins     []consensus.Member
	strangers security.RevocationReader
	// restored has those of the state that a cluster is to be founded on, if the folder had any at the start.
	restored *revocations.Table
	remove   func()
}

type latch struct {
	passed context.Context
	pass   context.CancelFunc
	// why is said to those who give up waiting.
	why string
}

func newLatch(why string) (l latch) {
	l.passed, l.pass = context.WithCancel(context.Background())
	l.why = why
	return l
}

func (l *latch) await(ctx context.Context) error {
	select {
	case <-l.passed.Done():
	case <-ctx.Done():
	}
	if l.passed.Err() == nil {
		return errors.New(l.why)
	}
	return nil
}

// shutGate precedes Run.
func (s *Server) shutGate(joins []string) {
	g, node := &s.gate, s.node.Status()
	g.loaded, g.informed, g.saved = newLatch("it is loading its data folder"), newLatch("it is asking the other replicas"), node.Commit
	g.strangers.TLS = s.tls
	for _, address := range joins {
		g.joins = append(g.joins, consensus.Member{Member: core.Member{ID: math.MaxUint64, Address: address, Learner: true}})
	}
	if s.tls == nil {
		g.loaded.pass()
		g.informed.pass()
	} else if node.Seeded {
		s.enforceSeed()
	}
	g.remove = security.SetGate(s.tls, func(ctx context.Context, chain []*x509.Certificate) error {
		if err := g.loaded.await(ctx); err != nil || security.IdentityIn(chain[0]).Role == security.Replica {
			return err
		}
		return g.informed.await(ctx)
	})
}

// enforceSeed reads the revocations in restored state, which is applied only once a cluster has been founded on it.
func (s *Server) enforceSeed() {
	err := s.node.ReadSeed(func(seed *bufio.Reader) (err error) {
		s.gate.restored, err = s.state.RevocationsIn(seed)
		return err
	})
	if err == nil {
		security.Enforce(s.tls, s.gate.restored.All())
	} else {
		s.logger.Error("cannot read the restored state, so no cluster can be founded on it: restore again into an empty folder", "error", err)
		s.gate.saved, s.gate.loaded.why = math.MaxUint64, "its restored state cannot be read: "+err.Error()
	}
}

// enforceRevocations closes the connections of revoked holders, away from applying, until ctx ends.
func (s *Server) enforceRevocations(ctx context.Context) {
	for alive := true; alive && s.node.Status().Applied < s.gate.saved; {
		alive = wake.Sleep(ctx, core.TickInterval)
	}
	for ctx.Err() == nil {
		s.enforceApplied()
		s.gate.loaded.pass()
		select {
		case <-ctx.Done():
		case <-s.state.Revoked:
		}
	}
}

func (s *Server) enforceApplied() {
	_ = s.revocations.CatchUp(s.state.LastRevocation(), func(request *quarryv1.ListRevocationsRequest) (*quarryv1.ListRevocationsResponse, error) {
		return s.state.Revocations(request), nil
	})
}

// keepRecalling asks the other members whenever this one's own state may be behind: it is loading, its folder is old, its
// disk hangs, or the leader cannot reach it.
func (s *Server) keepRecalling(ctx context.Context) {
	for g := &s.gate; g.informed.passed.Err() == nil && ctx.Err() == nil; {
		if loaded := s.recallRevocations(ctx); loaded {
			g.informed.pass()
		}
	}
	for s.tls != nil && wake.Sleep(ctx, recallEvery) {
		if !s.current.Load() {
			s.recallRevocations(ctx)
		}
	}
}

// recallRevocations waits briefly for each member, and for this one's folder, which it says has been loaded or not.
// It opens the gate as soon as a majority of the voters has been heard.
func (s *Server) recallRevocations(ctx context.Context) (loaded bool) {
	node, reader := s.node.Status(), &s.revocations
	if node.ClusterID == 0 && len(s.gate.joins) > 0 {
		node.Members, reader = slices.Concat(s.gate.joins, s.node.FormerMembers()), &s.gate.strangers
	} else if node.ClusterID == 0 {
		node.ClusterID, node.Members, reader = node.LastCluster, s.node.FormerMembers(), &s.gate.strangers
	}
	voters := slices.DeleteFunc(slices.Clone(node.Members), func(m consensus.Member) bool { return m.Learner })
	var heard atomic.Int64
	hear := func(id uint64) {
		if !slices.ContainsFunc(voters, func(m consensus.Member) bool { return m.ID == id }) {
			return
		}
		count := heard.Add(1)
		if int(2*count) > len(voters) {
			s.gate.loaded.pass()
			s.gate.informed.pass()
		}
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, m := range node.Members {
		if m.ID == node.ID || s.tls == nil {
			continue
		}
		asking.Go(func() {
			err := recall.From(ctx, s.detours.address(m.ID, m.Address, false), node.ClusterID, reader)
			if err == nil {
				hear(m.ID)
			}
		})
	}
	loading, cancel := context.WithTimeout(ctx, recallEvery)
	defer cancel()
	if loaded = s.gate.loaded.await(loading) == nil; loaded {
		hear(node.ID)
	}
	return loaded
}

// checkNotRevoked looks at a caller again, by all that this replica and the others know. The caller may have connected before it knew any of that.
func (s *Server) checkNotRevoked(ctx context.Context) error {
	s.enforceApplied()
	// The caller's connection is closed as soon as its revocation is known.
	s.recallRevocations(context.WithoutCancel(ctx))
	return s.revocations.Check(security.PeerOf(ctx))
}

// checkMayFoundOn judges the caller by the restored state at an address. That replica is told to found by this one, and never sees the caller.
func (s *Server) checkMayFoundOn(ctx context.Context, address string) error {
	if s.tls == nil {
		return nil
	}
	if err := recall.From(context.WithoutCancel(ctx), address, 0, &security.RevocationReader{TLS: s.tls}); err != nil {
		return refusal.Unavailable.Because("%s has not said which certificates its restored state revokes: %s", address, refusal.From(err).Cause)
	}
	return s.revocations.Check(security.PeerOf(ctx))
}
