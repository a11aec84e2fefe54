package independent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// TestOrders holds orders to P13 while the replicas fail.
func TestOrders(t *testing.T) {
	t.Parallel()
	faults := slices.Concat(replicaFaults, cleanStopFaults)
	for i, f := range faults {
		faults[i].short = slices.Contains([]string{"kill the leader", "freeze the leader", "isolate the leader", "deafen the leader", "kill all", "wipe a minority"}, f.name)
	}
	for _, replicas := range clusterSizes() {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			t.Parallel()
			record := (&orderClients{cluster: startCluster(t, replicas, 0)}).record(faults)
			record.check().report(t)
			requireOrderCoverage(t, record)
		})
	}
}

// orderClients are the stores and administrators of a run.
type orderClients struct {
	*cluster
	estate     *estate
	requests   tape[orderRequest]
	deliveries tape[givenStep]
	listings   tape[listing]
	// saved counts the answered writes, and newestOrder is the last ID that was given.
	saved       atomic.Int64
	newestOrder atomic.Uint64
	// leader is the replica that last saved an order.
	leader atomic.Pointer[replica]
}

func (o *orderClients) target(rng *rand.Rand) *replica {
	return usually(rng, o.leader.Load(), o.members())
}

func (o *orderClients) record(faults []fault) orderRecord {
	o.acknowledged = func() int { return int(o.saved.Load()) }
	admins, stores := newCrowd(o.ctx, o.t), newCrowd(o.ctx, o.t)
	o.startStores(stores)
	for i := range 4 {
		rng := random(1300 + i)
		admins.repeat(2*pace(), func() { o.add(rng, o.draft(rng), i == 0) })
	}
	cancelling := random(1310)
	admins.repeat(100*time.Millisecond, func() { o.cancel(cancelling) })
	admins.repeat(60*time.Millisecond, o.estate.drift)
	for slot := range len(o.members()) + 1 {
		var after uint64
		stores.repeat(5*pace(), func() {
			if members := o.members(); slot < len(members) {
				after, _ = o.list(members[slot], after)
			}
		})
	}

	o.suffer(faults)
	admins.stop()
	// An addition that got no answer may still be in the log, but not behind a later write.
	_, err := o.client.Timestamp(o.ctx)
	require.NoError(o.t, err)
	o.await("every order has ended", func() bool {
		pending, err := o.client.Orders(o.ctx)
		return err == nil && len(pending) == 0
	})
	for _, r := range o.members() {
		o.await("a settled replica lists the orders", func() bool {
			_, answered := o.list(r, 0)
			return answered
		})
	}
	stores.stop()
	return orderRecord{o.requests.all(), o.deliveries.all(), o.listings.all(), o.estate.effects, o.minorities}
}

func (o *orderClients) startStores(stores *crowd) {
	for id := uint64(1); id <= obeyingStores; id++ {
		if id <= goStores {
			require.NoError(o.t, o.client.RegisterStore(o.ctx, client.Store{ID: id, Address: "127.0.0.1:1"}))
			continue
		}
		o.await("a store registers", func() bool {
			leader := o.settle()[0]
			return errorOf(leader.RegisterStore(o.ctx, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "127.0.0.1:1"}, Session: id})) == nil
		})
	}
	first, err := o.client.AllocateIDs(o.ctx, 1<<20)
	require.NoError(o.t, err)
	reporter := o.client.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) {
		for _, answer := range answers {
			assert.NotEqual(o.t, region.Invalid, answer.Verdict, "%+v", answer)
		}
		o.saved.Add(int64(len(answers)))
	}})
	o.t.Cleanup(func() {
		stores.stop()
		reporter.Close()
	})
	e := &estate{rng: random(1320), nextID: first, declined: map[orderStep]bool{}, announce: func(delay time.Duration, pieces ...region.Region) {
		var reports []region.Report
		for _, piece := range pieces {
			reports = append(reports, region.Report{Region: piece})
		}
		stores.Go(func() {
			if rest(stores.ctx, delay) {
				assert.NoError(o.t, reporter.Announce(reports, 0))
			}
		})
	}}
	for i := range firstRegions {
		e.nextID++
		r := region.Region{
			ID: e.nextID, Range: region.Range{Start: numberedKey(i * keySpace / firstRegions), End: numberedKey((i + 1) * keySpace / firstRegions)},
			Epoch: region.Epoch{Version: 1, ConfVer: 1}, Term: 1, Leader: uint64(i%obeyingStores + 1), Peers: []uint64{uint64(i%obeyingStores + 1)},
		}
		e.regions, e.effects = append(e.regions, r), append(e.effects, effect{after: r})
		e.announce(0, r)
	}
	o.estate = e
	for id := uint64(1); id <= obeyingStores; id++ {
		s := &grpcStore{id: id, rng: random(1320 + int(id))}
		if id <= goStores {
			stores.repeat(pace(), func() { o.runGoStore(stores.ctx, s.rng, id) })
		} else {
			stores.repeat(20*time.Millisecond, func() { s.report(o) })
		}
	}
}

// draft makes an order from the stores' own state, which the map may not have yet or may have passed by its arrival.
func (o *orderClients) draft(rng *rand.Rand) client.Order {
	regions := o.estate.all()
	at := rng.IntN(len(regions))
	order := client.Order{Region: regions[at]}
	switch key, kind := cutIn(rng, order.Region, 0), rng.IntN(3); {
	case kind == 0 && key != nil && len(regions) < 2*firstRegions:
		order.Steps = []client.Step{{Kind: client.Split, Keys: [][]byte{key}}}
	case kind == 1 && len(regions) > firstRegions/2:
		order.Other = regions[max(at-1, 1-at)]
		order.Steps = append(client.MoveSteps(&order.Region, order.Other.Peers, order.Other.Leader), client.Step{Kind: client.Merge})
	}
	for len(order.Steps) == 0 {
		var peers []uint64
		for _, i := range rng.Perm(obeyingStores)[:2] {
			peers = append(peers, uint64(i+1))
		}
		order.Steps = client.MoveSteps(&order.Region, peers, peers[0])
	}
	return order
}

func (o *orderClients) add(rng *rand.Rand, order client.Order, goClient bool) {
	ctx, cancel := context.WithTimeout(o.ctx, tryTimeout)
	defer cancel()
	request := orderRequest{order: order, sent: now()}
	if goClient {
		// It retries, so even a refusal may follow a try that was saved.
		request.order.ID, _ = o.client.AddOrder(ctx, order)
	} else {
		to := o.target(rng)
		response, err := to.stores.AddOrders(ctx, &quarryv1.AddOrdersRequest{Orders: []*quarryv1.Order{messageOf(order)}})
		if request.replica = to.id; err == nil {
			request.order.ID = response.GetAdded()[0].GetId()
			request.refused = request.order.ID == 0
			o.leader.Store(to)
		} else {
			o.leader.CompareAndSwap(to, nil)
		}
	}
	if request.back = now(); request.order.ID != 0 {
		o.saved.Add(1)
		o.newestOrder.Store(request.order.ID)
	}
	o.requests.add(request)
}

// cancel picks one of the last few orders.
func (o *orderClients) cancel(rng *rand.Rand) {
	ctx, cancel := context.WithTimeout(o.ctx, tryTimeout)
	defer cancel()
	to, id := o.target(rng), max(o.newestOrder.Load(), 8)-rng.Uint64N(8)
	request := orderRequest{cancels: id, sent: now(), replica: to.id}
	request.refused = errorOf(to.stores.CancelOrder(ctx, &quarryv1.CancelOrderRequest{Id: id})) != nil
	request.back = now()
	o.requests.add(request)
}

// list asks one replica for the pending orders and then for those that have ended, so that none can slip between.
func (o *orderClients) list(r *replica, after uint64) (last uint64, answered bool) {
	ctx, cancel := context.WithTimeout(o.ctx, time.Second)
	defer cancel()
	l := listing{replica: r.id, sent: now(), through: after}
	for _, request := range []*quarryv1.ListOrdersRequest{{}, {Ended: true, After: after}} {
		for more := true; more; {
			page, err := r.stores.ListOrders(ctx, request)
			if err != nil {
				return after, false
			}
			for _, order := range page.GetOrders() {
				l.orders, request.After = append(l.orders, orderOf(order)), order.GetId()
				if request.GetEnded() {
					request.After, l.through = order.GetEndNumber(), order.GetEndNumber()
				}
			}
			more = page.GetMore()
		}
	}
	l.back = now()
	o.listings.add(l)
	return l.through, true
}

// requireOrderCoverage fails a run that saw too little to prove anything.
func requireOrderCoverage(t *testing.T, r orderRecord) {
	seen := map[string]int{"delivery": len(r.deliveries), "listing": len(r.listings)}
	for _, order := range r.endings(findings{}) {
		if seen[order.Outcome.String()]++; order.Outcome == client.OrderDone {
			seen[order.Steps[len(order.Steps)-1].Kind.String()]++
		}
	}
	leaders := map[uint64]bool{}
	for _, request := range r.requests {
		if request.order.ID != 0 && request.replica != 0 {
			leaders[request.replica] = true
		}
		if r.inMinority(request.replica, request.sent, request.back) {
			seen["request to a minority"]++
		}
	}
	t.Logf("seen: %v; leaders: %d", seen, len(leaders))
	for what, least := range map[string]int{"done": 20, "outdated": 1, "cancelled": 1, "split": 1, "merge": 1, "listing": 50, "request to a minority": 1} {
		assert.GreaterOrEqual(t, seen[what], least, "too few of %q", what)
	}
	assert.GreaterOrEqual(t, len(leaders), 2, "too few replicas led")
}
