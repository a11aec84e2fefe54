package restore

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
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
	"quarry.example/quarry/server/internal/consensus"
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

// Door is the leader's checks on whatever may enter or open a restored cluster. In any other they cost nothing.
type Door struct {
	state  *state.Machine
	node   *consensus.Node
	writes *writing.Service
	tls    *tls.Config
	// turns orders a closed cluster's commands, since a registration can bring addresses that the next must ask at.
	// Registrations take one each, and the others all.
	turns *semaphore.Weighted

	mu sync.Mutex
	// round is the one that a new search joins, or nil.
	round *searchRound
}

// NewDoor returns a replica's. tls is nil for plain TCP.
func NewDoor(m *state.Machine, node *consensus.Node, writes *writing.Service, tls *tls.Config) *Door {
	return &Door{state: m, node: node, writes: writes, tls: tls, turns: semaphore.NewWeighted(allTurns)}
}

// searchRound is a run of searches that overlap, which the log knows by one ID.
type searchRound struct {
	id       uint64
	running  int
	sighting error
}

// checkStopped looks for old's replicas, and for more that the state does not know of yet.
func (d *Door) checkStopped(ctx context.Context, old state.Predecessors, more stores.Kin, unrelated []string) error {
	kin, excused := old.With(more), slices.Concat(old.Unrelated, unrelated)
	// The new cluster may have the old one's addresses, and a member of its own may hang.
	for _, member := range d.node.Status().Members {
		excused = append(excused, member.Address)
	}
	asking := search{Own: d.node.ClusterID(), Kin: kin.Clusters, Addresses: kin.Replicas, Excused: excused, TLS: d.tls}
	if !d.state.OpensByItself() {
		return asking.Check(ctx)
	}
	round := d.join()
	_, err := d.writes.Write(ctx, state.BeginSearch, wire.AppendUints(nil, round.id))
	var sighting error
	if err == nil {
		if err = asking.Check(ctx); isSighting(err) {
			sighting = err
		}
	}
	return cmp.Or(d.endSearch(ctx, round, sighting), err)
}

func (d *Door) join() *searchRound {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.round == nil || d.round.running == 0 || d.round.sighting != nil {
		d.round = &searchRound{id: max(rand.Uint64(), 1)}
	}
	d.round.running++
	return d.round
}

// endSearch logs the outcome of a round, if this search decides it, and returns what any search of the round has sighted.
func (d *Door) endSearch(ctx context.Context, round *searchRound, sighting error) error {
	// The caller may have given up. If a write fails, the next round finds this one unfinished.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	d.mu.Lock()
	defer d.mu.Unlock()
	round.running--
	switch {
	case round.sighting != nil:
	case sighting != nil:
		round.sighting = sighting
		_, _ = d.writes.Write(ctx, state.NoteSighting, nil)
	case round.running == 0:
		_, _ = d.writes.Write(ctx, state.EndSearch, wire.AppendUints(nil, round.id))
	}
	return round.sighting
}

// isSighting says that a search has found an old replica, or a server that may be one with other certificates.
func isSighting(err error) bool { return errors.Is(err, refusal.Invalid) }

// whileClosed runs check if the cluster is closed, with every earlier command applied. Unless that fails, the caller
// logs its own and then calls release.
func (d *Door) whileClosed(ctx context.Context, turns int64, check func(*quarryv1.Closure) error) (release func(), err error) {
	if d.state.Closure() == nil {
		return func() {}, nil
	}
	if err := d.turns.Acquire(ctx, turns); err != nil {
		return nil, refusal.Unavailable.If(err)
	}
	release = func() { d.turns.Release(turns) }
	err = d.writes.CatchUp(ctx)
	if closure := d.state.Closure(); err == nil && closure != nil {
		err = check(closure)
	}
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// GuardNaming checks a cluster with claims too, though only a plan opens that. Once its stores have answered a survey they
// cannot go back, and their answers would lack what the old cluster confirms on a copy.
func (d *Door) GuardNaming(ctx context.Context, request *quarryv1.NameStoresRequest) (release func(), err error) {
	return d.whileClosed(ctx, allTurns, func(*quarryv1.Closure) error {
		return d.checkStopped(ctx, d.state.Predecessors(), stores.Kin{Clusters: request.GetKin()}, request.GetUnrelated())
	})
}

// GuardRemoval is for the removal of a store, which may be the last that the cluster waits for.
func (d *Door) GuardRemoval(ctx context.Context) (release func(), err error) {
	return d.whileClosed(ctx, allTurns, func(closure *quarryv1.Closure) error {
		if closure.GetNamed() == 0 {
			return nil
		}
		return d.checkStopped(ctx, d.state.Predecessors(), stores.Kin{}, nil)
	})
}

// GuardPlan is for the end of a survey, which can give up stores that still serve elsewhere.
func (d *Door) GuardPlan(ctx context.Context, request *quarryv1.FinishSurveyRequest) error {
	if old := d.state.Predecessors(); old.Strays {
		return d.checkStopped(ctx, old, stores.Kin{}, request.GetUnrelated())
	}
	return nil
}

// Admit keeps out of a restored cluster the folders of those that share no ancestor with it, and what their rolls say.
// A folder without a roll cannot show whether it comes from another restore of the same backup, so the operator must accept its cluster.
func (d *Door) Admit(ctx context.Context, store uint64, folder *quarryv1.Folder) error {
	kin, lineage := d.state.Kin(), folder.GetRoll().GetClusters()
	isKin := func(id uint64) bool { return slices.Contains(kin, id) }
	if !slices.ContainsFunc(lineage, isKin) {
		folder.Roll = nil
	}
	if !folder.GetForeign() || len(d.state.Ancestors()) == 0 || slices.ContainsFunc(stores.KinOf(folder).Clusters, isKin) {
		return nil
	}
	if err := d.writes.Lead(ctx); err != nil {
		return err
	}
	var unless string
	if len(lineage) == 0 && d.state.Closure() != nil {
		unless = fmt.Sprintf(", or if you know that both were restored from the same cluster, add --accept-cluster %d when you name the stores, and start it again", folder.GetClusterId())
	} else if len(lineage) == 0 {
		unless = fmt.Sprintf(". If you know that both were restored from the same cluster, restore a new backup of this one with every store, and add --accept-cluster %d when you name them: "+
			"this one has opened without it, and may serve the same keys", folder.GetClusterId())
	}
	return refusal.OldFolder.Because("store %d's folder belongs to another cluster, %d: check the endpoints%s", store, folder.GetClusterId(), unless)
}

// GuardRegistration lets a store in if a later check must follow, so that the cluster learns the addresses in its roll.
func (d *Door) GuardRegistration(ctx context.Context, request *quarryv1.RegisterStoreRequest) (release func(), err error) {
	folder := request.GetFolder()
	keepsClaims := folder != nil && !folder.GetReplicated()
	check := func() error { return d.checkStopped(ctx, d.state.Predecessors(), stores.KinOf(folder), nil) }
	release, err = d.whileClosed(ctx, 1, func(closure *quarryv1.Closure) error {
		if closure.GetNamed() == 0 || closure.GetClaims() || keepsClaims {
			return nil
		}
		return check()
	})
	if err != nil || !d.state.IsLate(request.GetStore().GetId(), folder) {
		return release, err
	}
	// An old cluster that was silent at the opening may be back.
	if err := check(); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// OpenIfVouched opens a cluster that waits for no store. Once it has found an old replica, it leaves that to the operator,
// since a later silence may be only a restart.
func (d *Door) OpenIfVouched(ctx context.Context) {
	for wake.Sleep(ctx, vouchedPoll) {
		if !d.state.Closure().GetVouched() || !d.state.OpensByItself() {
			continue
		}
		release, err := d.whileClosed(ctx, allTurns, func(*quarryv1.Closure) error {
			return d.checkStopped(ctx, d.state.Predecessors(), stores.Kin{}, nil)
		})
		if err != nil {
			continue
		}
		// The search may have found an earlier leader's unfinished.
		if d.state.OpensByItself() {
			_, _ = writing.WriteMessage(ctx, d.writes, state.NameStores, new(quarryv1.NameStoresRequest), new(quarryv1.NameStoresResponse))
		}
		release()
	}
}

// AwaitVouchedOpening gives the leader time for one search, so that such a cluster is open when its founding returns.
func (d *Door) AwaitVouchedOpening(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	for d.state.Closure().GetVouched() {
		if !wake.Sleep(ctx, vouchedPoll/10) {
			return
		}
	}
}
