package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/replica/oldreplicas"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/state/stores"
)

// A restored cluster never opens while an old replica answers. Four commands can open one: a naming, a registration, a
// removal and a plan. The leader looks for such replicas before it logs each. It logs that it has found one, too,
// and only the operator can then open the cluster.

const (
	allTurns    = math.MaxInt32
	vouchedPoll = 500 * time.Millisecond
)

type opening struct {
	tls *tls.Config
	// turns orders a closed cluster's commands, since a registration can bring addresses that the next must ask at.
	// Registrations take one each, and the others all.
	turns *semaphore.Weighted
}

// checkStopped looks for old's replicas, and for more that the state does not know of yet.
func (s *Server) checkStopped(ctx context.Context, old state.Predecessors, more stores.Kin, unrelated []string) error {
	kin, excused := old.With(more), slices.Concat(old.Unrelated, unrelated)
	// The new cluster may have the old one's addresses, and a member of its own may hang.
	for _, member := range s.node.Status().Members {
		excused = append(excused, member.Address)
	}
	err := oldreplicas.Search{Own: s.node.ClusterID(), Kin: kin.Clusters, Addresses: kin.Replicas, Excused: excused, TLS: s.opening.tls}.Check(ctx)
	if isSighting(err) && s.state.OpensByItself() {
		// The caller may have given up during the search. If the write fails, its retry searches again.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), oldreplicas.Patience)
		defer cancel()
		_, _ = s.writes.Write(ctx, state.NoteSighting, nil)
	}
	return err
}

// isSighting says that a search has found an old replica, or a server that may be one with other certificates.
func isSighting(err error) bool { return errors.Is(err, refusal.Invalid) }

// whileClosed runs check if the cluster is closed, with every earlier command applied. Unless that fails, the caller
// logs its own and then calls release.
func (s *Server) whileClosed(ctx context.Context, turns int64, check func(*quarryv1.Closure) error) (release func(), err error) {
	if s.state.Closure() == nil {
		return func() {}, nil
	}
	if err := s.opening.turns.Acquire(ctx, turns); err != nil {
		return nil, refusal.Unavailable.If(err)
	}
	release = func() { s.opening.turns.Release(turns) }
	err = s.catchUp(ctx)
	if closure := s.state.Closure(); err == nil && closure != nil {
		err = check(closure)
	}
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// guardNaming checks a cluster with claims too, though only a plan opens that. Once its stores have answered a survey they
// cannot go back, and their answers would lack what the old cluster confirms on a copy.
func (s *Server) guardNaming(ctx context.Context, request *quarryv1.NameStoresRequest) (release func(), err error) {
	return s.whileClosed(ctx, allTurns, func(*quarryv1.Closure) error {
		return s.checkStopped(ctx, s.state.Predecessors(), stores.Kin{Clusters: request.GetKin()}, request.GetUnrelated())
	})
}

func (s *Server) guardRemoval(ctx context.Context) (release func(), err error) {
	return s.whileClosed(ctx, allTurns, func(closure *quarryv1.Closure) error {
		if closure.GetNamed() == 0 {
			return nil
		}
		return s.checkStopped(ctx, s.state.Predecessors(), stores.Kin{}, nil)
	})
}

// guardRegistration lets a store in if a later check must follow, so that the cluster learns the addresses in its roll.
func (s *Server) guardRegistration(ctx context.Context, request *quarryv1.RegisterStoreRequest) (release func(), err error) {
	folder := request.GetFolder()
	keepsClaims := folder != nil && !folder.GetReplicated()
	check := func() error { return s.checkStopped(ctx, s.state.Predecessors(), stores.KinOf(folder), nil) }
	release, err = s.whileClosed(ctx, 1, func(closure *quarryv1.Closure) error {
		if closure.GetNamed() == 0 || closure.GetClaims() || keepsClaims {
			return nil
		}
		return check()
	})
	if err != nil || !s.state.IsLate(request.GetStore().GetId(), folder) {
		return release, err
	}
	// An old cluster that was silent at the opening may be back. An open cluster can no longer be told that a server is unrelated.
	if err := check(); err != nil && !errors.Is(err, refusal.ErrUnidentified) {
		release()
		return nil, err
	}
	return release, nil
}

// openIfVouched opens a cluster that waits for no store. Once it has found an old replica, it leaves that to the operator,
// since a later silence may be only a restart.
func (s *Server) openIfVouched(ctx context.Context) {
	for wake.Sleep(ctx, vouchedPoll) {
		// A new leader may have yet to apply its predecessor's sighting.
		if !s.state.Closure().GetVouched() || s.catchUp(ctx) != nil || !s.state.OpensByItself() {
			continue
		}
		// A log of version 7 takes no sighting.
		if _, err := (repairService{s}).NameStores(ctx, new(quarryv1.NameStoresRequest)); isSighting(err) {
			return
		}
	}
}

// awaitVouchedOpening gives the leader time for one search, so that such a cluster is open when its founding returns.
func (s *Server) awaitVouchedOpening(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*oldreplicas.Patience)
	defer cancel()
	for s.state.Closure().GetVouched() {
		if !wake.Sleep(ctx, vouchedPoll/10) {
			return
		}
	}
}
