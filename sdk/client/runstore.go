package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/topology"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

// firstFollowUp is how soon a store reports again after a step. The wait then doubles, up to what the leader asks for.
const firstFollowUp = 20 * time.Millisecond

// StoreConfig is for RunStore.
type StoreConfig struct {
	// ID is a store that this client has registered.
	ID uint64
	// Capacity, if set, returns the size of the store's disk and the room left. While it fails, the store does not report.
	Capacity func() (total, available uint64, err error)
	// Regions lists the regions of which the store is a voting peer, each with its ID, epoch, voters, and the leader that the store
	// follows, if any. It is called while the store is cordoned, to check the map. Without it a cordon needs --trust-map.
	Regions func() ([]region.Region, error)
	// Meter, if set, gives the store's load, by which a planner cools hot spots and takes leaders off a slow store.
	Meter *Meter
	// OnDraining, if set, is called after each report with whether the store is being drained.
	OnDraining func(draining bool)
	// Vacant is called before each report, and says whether the store holds nothing. Without that word it can only be given up.
	// A store that has called RegisterFolder returns its saved mark too, at which it must have no claim, not even one that is
	// leaving, and be waiting for no survey's plan. Its word holds until the replicas are given a higher mark.
	Vacant func() (mark region.Mark, vacant bool)
	// Obey carries out an order's present step, and announces the result. If it is nil the store is given no orders.
	//
	// It must compare the guard with the region in the same atomic change that carries out the step, and
	// return ErrOutdated if they differ, which leaves it to the region's next report to end the order. Any other
	// error declines the order, and promises that the step has not happened and never will. ctx ends if the order
	// is cancelled or has ended, or the step is given again under a newer guard. Calls may overlap.
	Obey func(ctx context.Context, order Order) error
	// SwapsPeers says that Obey can carry out SwapPeer, which moves are then made of.
	SwapsPeers bool
	// Keys, if set, yields the live keys that the store has in a range, in order, up to yield's first error, which it returns.
	// Without it the store's regions are not split at tenants' borders.
	Keys func(ctx context.Context, keys region.Range, yield func(key []byte) error) error
	// Holder answers surveys and adopts their plans. If it is nil, no survey can end until the store has been removed.
	Holder Holder
	// OnWitnessed, if set, is called once another store has saved a mark of this process in its [Roll], or none that would is up.
	// A closed cluster must open first.
	// Confirm no write until then. In the first case, a restored cluster to which that other store returns refuses any copy of
	// the folder from before this process. In the second, nothing can tell such a copy until another store is up again.
	OnWitnessed func()
}

// stepName is one step of an order, under one guard.
type stepName struct{ order, serial uint64 }

// obedience is a call of Obey. err is set before done is closed.
type obedience struct {
	cancel context.CancelFunc
	done   chan struct{}
	err    error
}

type storeRun struct {
	StoreConfig
	steps   map[stepName]*obedience
	running sync.WaitGroup
	// finished is raised when a call of Obey returns.
	finished wake.Signal
	// warm says that the leader wants the warm regions, which are most of a report's bytes.
	warm bool
	// checkAfter starts a check of the map, and mapCheck is the latest that has ended. It stays nil without Regions.
	checkAfter chan uint64
	mapCheck   atomic.Pointer[quarryv1.MapCheck]
}

// RunStore tells the cluster that a store is alive and how full it is, and passes it its orders, each step
// once. It outlasts any outage, and returns when ctx ends, the client is closed, or the store has been replaced
// or removed, which is ErrFenced. It waits for its calls of Obey and of the Holder.
func (c *Client) RunStore(ctx context.Context, config StoreConfig) error {
	r := &storeRun{StoreConfig: config, steps: map[stepName]*obedience{}, finished: wake.NewSignal(), checkAfter: make(chan uint64)}
	if config.Obey != nil {
		r.Obey = func(ctx context.Context, order Order) error {
			c.awaitRoll(ctx, config.ID, config.Holder)
			if err := config.findBorders(ctx, &order); err != nil {
				return err
			}
			return config.Obey(ctx, order)
		}
	}
	defer r.running.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.life, func() { cancel(ErrClosed) })()
	var surveys atomic.Pointer[quarryv1.SurveyState]
	told := wake.NewSignal()
	if r.Holder != nil {
		r.running.Go(func() { (&respondent{client: c, store: r.ID, holder: r.Holder}).run(ctx, told, &surveys) })
	}
	if r.Regions != nil {
		r.mapCheck.Store(new(quarryv1.MapCheck))
		r.running.Go(func() { r.checkMap(ctx, c) })
	}
	var orders []*quarryv1.Order
	var reports reportMark
	for period, pause := time.Second, time.Second; ; pause = min(2*pause, period) {
		if request, ok := r.request(orders); ok {
			request.Session, request.KeptRoll = c.timestamps.session.Load(), c.roll.saved.Load()
			request.ReportsAfter = reports.advance(c)
			response, err := c.reportStore(ctx, request)
			switch {
			case err == nil:
				orders, period = response.GetOrders(), time.Duration(response.GetNextMillis())*time.Millisecond
				c.roll.wanted.Store(response.GetRollRevision())
				c.roll.period.Store(int64(period))
				if r.OnWitnessed != nil && !response.GetUnwitnessed() {
					r.OnWitnessed()
					r.OnWitnessed = nil
				}
				r.take(ctx, response)
				if request.GetLoad() != nil {
					r.warm = response.GetWantsWarm()
				}
				surveys.Store(response.GetSurveys())
				told.Raise()
				r.askForCheck(response.GetCheckMapAfter())
			case ctx.Err() == nil && !refusal.Retryable(err):
				return err
			}
		}
		select {
		case <-time.After(min(pause, period)):
		case <-r.finished:
			// The wait lets the announcement arrive first, and other steps share the report.
			pause = firstFollowUp
			time.Sleep(pause)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// reportStore uses the link to the leader, if there is one. Among many stores each reports so seldom that its gRPC connection
// would have been closed, and thousands would each make a new one every time.
func (c *Client) reportStore(ctx context.Context, request *quarryv1.ReportStoreRequest) (response *quarryv1.ReportStoreResponse, err error) {
	body, err := proto.Marshal(request)
	if err = cmp.Or(refusal.Invalid.If(err), checkRequestBytes(len(body))); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	overGRPC := func(ctx context.Context, conn *grpc.ClientConn) (err error) {
		var trailer metadata.MD
		if response, err = quarryv1.NewStoreServiceClient(conn).ReportStore(ctx, request, grpc.Trailer(&trailer)); err == nil {
			c.writes.hear(trailer)
		}
		return err
	}
	err = c.persistAt(ctx, leaderOnly, &pulse{patience: topology.StallAfter}, func(ctx context.Context, replica framed.Target) error {
		v := c.pool.look()
		l := v.links[wayOf(replica)]
		if l == nil || v.Leader.Direct != replica || v.Leader.NewestVersion < wire.ReportStoreVersion || len(body) > wire.BriefBytes {
			return c.callAt(ctx, replica, overGRPC)
		}
		answer, err := l.CallWithin(ctx, wire.OpReportStore, body)
		if err != nil && ctx.Err() != nil {
			return errNoAnswer
		} else if err != nil {
			return err
		}
		position, length := binary.Uvarint(answer)
		response = new(quarryv1.ReportStoreResponse)
		if length <= 0 || proto.Unmarshal(answer[length:], response) != nil {
			return refusal.Unavailable.If(wire.ErrMalformed)
		}
		c.writes.hearPosition(position)
		return nil
	})
	return response, err
}

func (r *storeRun) request(orders []*quarryv1.Order) (request *quarryv1.ReportStoreRequest, ok bool) {
	request = &quarryv1.ReportStoreRequest{Store: r.ID, TakesOrders: r.Obey != nil, SwapsPeers: r.SwapsPeers, FindsTenants: r.Keys != nil, MapCheck: r.mapCheck.Load()}
	if r.Holder != nil {
		standing := r.Holder.Standing()
		takers := slices.Compact(slices.Sorted(slices.Values(standing.Takers)))
		request.Surveys = &quarryv1.Respondent{Takers: takers[:min(len(takers), maxTakers)], Doubts: standing.Doubts, Refused: standing.Refused, Spares: standing.Spares}
	}
	if r.Capacity != nil {
		total, available, err := r.Capacity()
		if err != nil {
			return nil, false
		}
		request.CapacityBytes, request.AvailableBytes = total, min(available, total)
	}
	if r.Meter != nil {
		if request.Load = r.Meter.Report(); request.GetLoad() != nil && !r.warm {
			request.Load.Warm = nil
		}
	}
	if r.Vacant != nil {
		if mark, vacant := r.Vacant(); vacant {
			request.VacantAt = wire.MarkToProto(mark)
		}
	}
	for _, o := range orders {
		step := r.steps[stepName{o.GetId(), o.GetSerial()}]
		select {
		case <-step.done:
			// A store whose region is past the guard may have done the step itself, so the region's report decides.
			if step.err != nil && !errors.Is(step.err, ErrOutdated) {
				cause := step.err.Error()
				cause = strings.ToValidUTF8(cause[:min(len(cause), 200)], "")
				request.Declined = append(request.Declined, &quarryv1.Declined{Order: o.GetId(), Serial: o.GetSerial(), Cause: cause})
			}
		default:
		}
	}
	return request, true
}

// take starts the steps that are new, and stops those that are no longer wanted.
func (r *storeRun) take(ctx context.Context, response *quarryv1.ReportStoreResponse) {
	if r.OnDraining != nil {
		r.OnDraining(response.GetDraining())
	}
	serials := map[uint64]uint64{}
	for _, o := range response.GetOrders() {
		name := stepName{o.GetId(), o.GetSerial()}
		if serials[name.order] = name.serial; r.steps[name] == nil {
			r.steps[name] = r.start(ctx, orderFromProto(o))
		}
		if o.GetCancelled() {
			r.steps[name].cancel()
		}
	}
	for name, step := range r.steps {
		if serial, listed := serials[name.order]; listed && serial != name.serial || !listed && !response.GetCut() {
			step.cancel()
			delete(r.steps, name)
		}
	}
}

// start calls Obey even for an order that is cancelled, since only the store knows whether it has done the step before a restart.
func (r *storeRun) start(ctx context.Context, order Order) *obedience {
	ctx, cancel := context.WithCancel(ctx)
	if order.Cancelled {
		cancel()
	}
	step := &obedience{cancel: cancel, done: make(chan struct{})}
	r.running.Go(func() {
		step.err = r.Obey(ctx, order)
		close(step.done)
		r.finished.Raise()
	})
	return step
}
