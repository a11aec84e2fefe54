package replica

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/replica/oldreplicas"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/state/stores"
	"quarry.example/quarry/server/internal/replica/writing"
)

// A restored cluster never opens while an old replica answers. Four commands can open one: a naming, a registration, a
// removal and a plan. The leader looks for such replicas before it logs each. Once it has found one, only the operator
// can open the cluster. A leader may die with what it has found, so while the cluster can open by itself, a search is
// logged before it begins, and counts as a sighting unless its end is logged too.

const (
	allTurns    = math.MaxInt32
	vouchedPoll = 500 * time.Millisecond
)

type opening struct {
	tls *tls.Config
	// turns orders a closed cluster's commands, since a registration can bring addresses that the next must ask at.
	// Registrations take one each, and the others all.
	turns *semaphore.Weighted

	mu sync.Mutex
	// round is the one that a new search joins, or nil.
	round *searchRound
}

// searchRound is a run of searches that overlap, which the log knows by one ID.
type searchRound struct {
	id       uint64
	running  int
	sighting error
}

// checkStopped looks for old's replicas, and for more that the state does not know of yet.
func (s *Server) checkStopped(ctx context.Context, old state.Predecessors, more stores.Kin, unrelated []string) error {
	kin, excused := old.With(more), slices.Concat(old.Unrelated, unrelated)
	// The new cluster may have the old one's addresses, and a member of its own may hang.
	for _, member := range s.node.Status().Members {
		excused = append(excused, member.Address)
	}
	search := oldreplicas.Search{Own: s.node.ClusterID(), Kin: kin.Clusters, Addresses: kin.Replicas, Excused: excused, TLS: s.opening.tls}
	if !s.state.OpensByItself() {
		return search.Check(ctx)
	}
	// A log of version 7 cannot take this, so such a cluster opens only once its upgrade is over.
	round := s.opening.join()
	_, err := s.writes.Write(ctx, state.BeginSearch, wire.AppendUints(nil, round.id))
	var sighting error
	if err == nil {
		if err = search.Check(ctx); isSighting(err) {
			sighting = err
		}
	}
	return cmp.Or(s.endSearch(ctx, round, sighting), err)
}

func (o *opening) join() *searchRound {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.round == nil || o.round.running == 0 || o.round.sighting != nil {
		o.round = &searchRound{id: max(rand.Uint64(), 1)}
	}
	o.round.running++
	return o.round
}

// endSearch logs the outcome of a round, if this search decides it, and returns what any search of the round has sighted.
func (s *Server) endSearch(ctx context.Context, round *searchRound, sighting error) error {
	// The caller may have given up. If a write fails, the next round finds this one unfinished.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), oldreplicas.Patience)
	defer cancel()
	s.opening.mu.Lock()
	defer s.opening.mu.Unlock()
	round.running--
	switch {
	case round.sighting != nil:
	case sighting != nil:
		round.sighting = sighting
		_, _ = s.writes.Write(ctx, state.NoteSighting, nil)
	case round.running == 0:
		_, _ = s.writes.Write(ctx, state.EndSearch, wire.AppendUints(nil, round.id))
	}
	return round.sighting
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
		if !s.state.Closure().GetVouched() || !s.state.OpensByItself() {
			continue
		}
		release, err := s.whileClosed(ctx, allTurns, func(*quarryv1.Closure) error {
			return s.checkStopped(ctx, s.state.Predecessors(), stores.Kin{}, nil)
		})
		if err != nil {
			continue
		}
		// The search may have found an earlier leader's unfinished.
		if s.state.OpensByItself() {
			_, _ = writing.WriteMessage(ctx, s.writes, state.NameStores, new(quarryv1.NameStoresRequest), new(quarryv1.NameStoresResponse))
		}
		release()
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
