package planner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

const (
	// round is the time between two looks at the pending orders.
	round = 200 * time.Millisecond
	// maxPending leaves some of the cluster's orders to others, and ordersPerCall keeps each log entry short.
	maxPending, ordersPerCall = 3072, 128
	// lookAhead is how many moves a round may pass over because their stores are busy.
	lookAhead = 1 << 15
)

// Limits slow a plan down.
type Limits struct {
	// StoreBytes is the most that one store may be sending or receiving. A larger region goes alone.
	StoreBytes uint64
	// PerSecond is the most orders that are added in a second.
	PerSecond float64
}

// Outcome counts what has become of a plan's moves.
type Outcome struct {
	// MovedBytes counts each region once for each peer that it gained.
	Moved, MovedBytes uint64
	// Skipped counts the regions that changed before their move ended, and Declined the moves that were refused.
	Skipped, Declined uint64
	// Cause is that of the last one refused.
	Cause string
	// Left counts those that had not ended when a store came, went or was marked, or the rules or settings changed. The next plan allows for that.
	Left uint64
}

func (l Limits) newPace() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(l.PerSecond), int(min(l.PerSecond/2, maxPending))+1)
}

type applier struct {
	client *client.Client
	plan   *Plan
	// roster is as of the present round.
	roster roster
	limits Limits
	pace   *rate.Limiter
	queue  []*Move
	// ours has the move of each pending order of this plan. ended is the last end that has been seen.
	ours  map[uint64]*Move
	ended uint64
	// filled is when each store was last seen to have a copy on its way.
	filled map[uint64]time.Time
	pauses pauses
	// refused has, by region, the last few stores that it was not copied to for that reason, if this plan has added one.
	refused map[uint64][]uint64
	// outlasting is as ours, for earlier plans.
	outlasting map[uint64]Move
	Outcome
}

func newApplier(c *client.Client, plan *Plan, limits Limits, pace *rate.Limiter) *applier {
	a := &applier{client: c, plan: plan, limits: limits, pace: pace, ours: map[uint64]*Move{}, filled: map[uint64]time.Time{}, pauses: pauses{}}
	a.refused, a.outlasting = map[uint64][]uint64{}, map[uint64]Move{}
	maps.Copy(a.outlasting, plan.outlasting)
	if plan.layout != nil {
		maps.Copy(a.pauses, plan.layout.pauses)
	}
	for i := range plan.Moves {
		if m := &plan.Moves[i]; a.pauses.holds(m.Region, m.Purpose, m) {
			a.refused[m.Region] = plan.layout.refused[m.Region]
		} else {
			a.queue = append(a.queue, m)
		}
	}
	return a
}

// Apply carries a plan out, and calls progress after each round. The orders that it has added go on if it fails.
func Apply(ctx context.Context, c *client.Client, plan *Plan, limits Limits, progress func(Outcome)) (Outcome, error) {
	return newApplier(c, plan, limits, limits.newPace()).run(ctx, progress)
}

func (a *applier) run(ctx context.Context, progress func(Outcome)) (Outcome, error) {
	if err := a.cancel(ctx, a.plan.Stuck); err != nil {
		return a.Outcome, err
	}
	for rounds, first := time.Tick(round), true; len(a.queue)+len(a.ours) > 0; first = false {
		// The orders come first, so that the copy of one which ends meanwhile is not missed in both.
		pending, err := a.client.Orders(ctx)
		fits := false
		if err == nil {
			// A plan has one round whatever has become of the rules, or frequent changes would stop repairs.
			fits, err = a.look(ctx, !first)
		}
		if !fits {
			a.Left = uint64(len(a.queue) + len(a.ours))
			return a.Outcome, err
		}
		if err := a.step(ctx, plainOrders(pending)); err != nil {
			return a.Outcome, err
		}
		progress(a.Outcome)
		select {
		case <-rounds:
		case <-ctx.Done():
			return a.Outcome, context.Cause(ctx)
		}
	}
	return a.Outcome, nil
}

// look reads the stores, and says whether they, and if asked the rules and settings, are as they were when the plan was made.
func (a *applier) look(ctx context.Context, atRules bool) (fits bool, _ error) {
	stores, err := a.client.Stores(ctx)
	if err != nil {
		return false, err
	}
	if a.roster = newRoster(stores); !atRules {
		return a.plan.Fits(stores), nil
	}
	planners, err := a.client.Planners(ctx)
	return err == nil && planners.Revision == a.plan.basis.Revision && a.plan.Fits(stores), err
}

func (a *applier) cancel(ctx context.Context, orders []uint64) error {
	for _, id := range orders {
		if err := a.client.CancelPlannedOrder(ctx, a.plan.basis, id); err != nil && !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	return nil
}

// Fits says whether the stores are as they were when the plan was made.
func (p *Plan) Fits(stores []client.Store) bool {
	return slices.EqualFunc(p.Stores, stores, func(a Store, b client.Store) bool {
		return a.ID == b.ID && a.TakesOrders == b.TakesOrders && (a.Down == b.Down || !a.TakesOrders) &&
			a.Draining == b.Draining && a.Cordoned == b.Cordoned && maps.Equal(a.Labels, b.Labels)
	})
}

func (a *applier) step(ctx context.Context, pending []client.Order) error {
	if err := a.noteEnded(ctx, pending); err != nil {
		return err
	}
	if err := a.cancel(ctx, a.stuck(pending)); err != nil {
		return err
	}
	chosen := a.choose(pending)
	a.plan.layout.heat.touch(chosen, pending)
	for moves := range slices.Chunk(chosen, ordersPerCall) {
		if err := a.order(ctx, moves); err != nil {
			return err
		}
	}
	return nil
}

// stuck returns those of this plan's orders that should be cancelled, as the stores are now.
func (a *applier) stuck(pending []client.Order) (ids []uint64) {
	for i := range pending {
		if _, ours := a.ours[pending[i].ID]; ours && a.roster.isStuck(&pending[i]) {
			ids = append(ids, pending[i].ID)
		}
	}
	return ids
}

// noteEnded counts the orders that are no longer pending.
func (a *applier) noteEnded(ctx context.Context, pending []client.Order) error {
	ended, err := a.client.EndedOrders(ctx, a.ended)
	if err != nil {
		return err
	}
	for _, o := range ended {
		a.ended = o.EndNumber
		switch m, ours := a.ours[o.ID]; {
		case !ours:
		case m.interim && o.Outcome == client.OrderDeclined:
			a.pauses.begin(m)
		case m.interim:
		case o.Outcome == client.OrderDone:
			a.Moved, a.MovedBytes = a.Moved+1, a.MovedBytes+m.Bytes*uint64(len(m.joining))
		case o.Outcome == client.OrderDeclined:
			a.noteDeclined(m, o.Detail)
			a.noteRefused(&o)
		default:
			a.Skipped++
		}
		delete(a.ours, o.ID)
	}
	// The cluster keeps only so many that have ended.
	maps.DeleteFunc(a.ours, func(id uint64, m *Move) bool {
		found := isAmong(pending, id)
		if !found && !m.interim {
			a.Skipped++
		}
		return !found
	})
	return nil
}

func isAmong(pending []client.Order, id uint64) bool {
	_, found := slices.BinarySearchFunc(pending, id, func(o client.Order, id uint64) int { return cmp.Compare(o.ID, id) })
	return found
}

// settle comes before the next plan. A store may read a long history before it declines, so an order can outlast several.
func (a *applier) settle(ctx context.Context, pending []client.Order) error {
	for id, m := range a.ours {
		a.outlasting[id] = *m
	}
	clear(a.ours)
	if len(a.outlasting) == 0 {
		return nil
	}
	ended, err := a.client.EndedOrders(ctx, 0)
	if err != nil {
		return err
	}
	for _, o := range ended {
		m, found := a.outlasting[o.ID]
		if !found || o.Outcome != client.OrderDeclined || isAmong(pending, o.ID) {
			continue
		}
		a.pauses.begin(&m)
		if !m.interim {
			a.noteRefused(&o)
		}
	}
	maps.DeleteFunc(a.outlasting, func(id uint64, _ Move) bool { return !isAmong(pending, id) })
	for _, m := range a.outlasting {
		a.refused[m.Region] = a.plan.layout.refused[m.Region]
	}
	return nil
}

func (a *applier) noteDeclined(m *Move, cause string) {
	a.Declined, a.Cause = a.Declined+1, cause
	a.pauses.begin(m)
}

// noteRefused has the next plan try another store, since only a region's leader can tell that it does not fit.
func (a *applier) noteRefused(o *client.Order) {
	const remembered = 16
	if step := o.Step(); step.Store != 0 && step.Kind != client.RemovePeer {
		stores := append(slices.Clip(a.plan.layout.refused[o.Region.ID]), step.Store)
		a.refused[o.Region.ID] = stores[max(len(stores)-remembered, 0):]
	}
}

// traffic is the bytes that each store is sending or receiving.
type traffic map[uint64]uint64

func (t traffic) add(from, to, bytes uint64) {
	t[from] += bytes
	t[to] += bytes
}

// addOrder counts the copies that an order has yet to make. Some stores send the data only with the leadership.
func (t traffic) addOrder(o *client.Order) {
	for i, s := range o.Steps {
		toLead := func(later client.Step) bool { return later.Kind == client.TransferLeader && later.Store == s.Store }
		if s.Kind == client.AddPeer && (i >= o.Index || slices.ContainsFunc(o.Steps[o.Index:], toLead)) {
			t.add(o.Store, s.Store, o.Region.Bytes)
		}
	}
}

// choose takes the moves off the queue that the limits allow beside the pending orders. Nobody carries out those of a
// store that is down, so they use up nothing. A move waits while a store that it counts on is silent.
//
// One whose store has no room for it waits until that has reported on its last copy, which may be counted twice until
// then, and is then refused.
func (a *applier) choose(pending []client.Order) (chosen []*Move) {
	busy, arriving, most, now := traffic{}, arrivals(pending), maxPending, time.Now()
	for i := range pending {
		if o := &pending[i]; !a.roster.isDown(o.Store) {
			busy.addOrder(o)
			for store := range arrivals(pending[i : i+1]) {
				a.filled[store] = now
			}
			most--
		}
	}
	most = min(most, int(a.pace.Tokens()))
	ordered := a.orderedRegions(pending)
	var waiting []*Move
	// awaited has the purpose of the first move that waits for each store. Less urgent ones would otherwise keep a large region out.
	awaited := map[uint64]Purpose{}
	for len(a.queue) > 0 && len(chosen) < most && len(waiting) < lookAhead {
		m := a.queue[0]
		a.queue = a.queue[1:]
		if a.mayHandOver(m) {
			chosen, ordered[m.Region] = append(chosen, m.handOver), true
			m.sender, m.handedOverAmong, m.handOver = m.handOver.Leader, m.handOver.Peers, nil
		}
		full := func(store uint64) bool {
			lacks := busy[store] > 0 && busy[store]+m.Bytes > a.limits.StoreBytes
			if lacks && m.Purpose <= Drain {
				awaited[store] = cmp.Or(awaited[store], m.Purpose)
			}
			return lacks || cmp.Or(awaited[store], m.Purpose) < m.Purpose
		}
		if ordered[m.Region] || a.needsSilentStore(m) || len(m.joining) > 0 && (full(m.sender) || slices.ContainsFunc(m.joining, full)) {
			waiting = append(waiting, m)
			continue
		}
		lacksRoom := func(store uint64) bool { return roomOf(a.roster.byID[store])-arriving[store] < int64(m.room) }
		if at := slices.IndexFunc(m.joining, lacksRoom); at >= 0 && m.room > 0 {
			if store := m.joining[at]; now.Sub(a.filled[store]) <= a.roster.twoReports {
				waiting = append(waiting, m)
			} else {
				a.Declined, a.Cause = a.Declined+1, fmt.Sprintf("store %d no longer has room, so a new plan is needed", store)
			}
			continue
		}
		for _, store := range m.joining {
			busy.add(m.sender, store, m.Bytes)
			arriving[store], a.filled[store] = arriving[store]+int64(m.room), now
		}
		chosen = append(chosen, m)
	}
	a.queue = append(waiting, a.queue...)
	a.pace.AllowN(time.Now(), len(chosen))
	return chosen
}

// orderedRegions has those for which an order of this plan is pending.
func (a *applier) orderedRegions(pending []client.Order) map[uint64]bool {
	ordered := map[uint64]bool{}
	for i := range pending {
		if _, ours := a.ours[pending[i].ID]; ours {
			ordered[pending[i].Region.ID] = true
		}
	}
	return ordered
}

func (a *applier) mayHandOver(m *Move) bool {
	return m.handOver != nil && !a.roster.isSilent(m.handOver.Leader) && !a.pauses.holds(m.Region, m.Purpose, m.handOver)
}

// needsSilentStore says whether one of a move's peers has fallen silent since the plan was made.
func (a *applier) needsSilentStore(m *Move) bool {
	return slices.ContainsFunc(m.Peers, func(store uint64) bool { return a.roster.isSilent(store) && !slices.Contains(m.silent, store) })
}

// order adds the orders for moves whose regions are still as the plan saw them.
func (a *applier) order(ctx context.Context, moves []*Move) error {
	var queries []region.Query
	for _, m := range moves {
		queries = append(queries, region.Query{By: region.ByID, ID: m.Region}, region.Query{By: region.ByID, ID: cmp.Or(m.Other, m.Region)})
	}
	spans, err := a.client.Lookup(ctx, queries)
	if err != nil {
		return err
	}
	var orders []client.Order
	var ordered []*Move
	for i, m := range moves {
		if o := m.order(&spans[2*i].Region, &spans[2*i+1].Region, a.roster); m.isCurrent(&o) && len(o.Steps) > 0 {
			orders, ordered = append(orders, o), append(ordered, m)
		} else if !m.interim {
			a.Skipped++
		}
	}
	added, err := a.client.AddPlannedOrders(ctx, a.plan.basis, orders)
	for i, answer := range added {
		switch m := ordered[i]; {
		case answer.Err == nil:
			a.ours[answer.ID] = m
		case m.interim:
			a.pauses.begin(m)
		case errors.Is(answer.Err, client.ErrOverloaded):
			a.queue = append(a.queue, m)
		case errors.Is(answer.Err, client.ErrNotFound), m.Purpose == Merge:
			a.Skipped++
		default:
			a.noteDeclined(m, answer.Err.Error())
		}
	}
	return err
}

// isCurrent says whether an order's regions are still those that the move was planned for.
func (m *Move) isCurrent(o *client.Order) bool {
	// Only a repair or a drain cannot wait for a peer to catch up.
	healthy := len(o.Region.Lagging())+len(o.Other.Lagging()) == 0 || m.Purpose <= Drain && !slices.Contains(o.Region.Lagging(), m.Leader)
	// A store may raise the epoch as it hands over.
	onlyHandedOver := o.Region.Epoch.Version == m.epoch.Version && m.handedOverAmong != nil && samePeers(o.Region.Peers, m.handedOverAmong)
	return healthy && (o.Region.Epoch == m.epoch || onlyHandedOver) && (m.Purpose != Merge || o.Other.Epoch == m.otherEpoch && o.Region.Bytes+o.Other.Bytes < m.below)
}

func samePeers(a, b []uint64) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(peer uint64) bool { return !slices.Contains(b, peer) })
}
