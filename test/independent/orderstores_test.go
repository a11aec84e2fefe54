package independent

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// The obeying stores share regions that are cut at keys of two bytes. The first two use the Go client, and the rest gRPC.
const obeyingStores, goStores, firstRegions, keySpace = 4, 2, 16, 1 << 15

func numberedKey(n int) []byte { return binary.BigEndian.AppendUint16(nil, uint16(n)) }

// cutIn returns an even or odd key inside a region, or nil if that is too narrow.
func cutIn(rng *rand.Rand, r region.Region, parity int) []byte {
	from, to := int(binary.BigEndian.Uint16(r.Range.Start)), int(binary.BigEndian.Uint16(r.Range.End))
	if to-from < 8 {
		return nil
	}
	return numberedKey((from+2+rng.IntN(to-from-4))&^1 + parity)
}

type orderStep struct {
	order uint64
	index int
}

// effect is one change to a region, by a step or, with order 0, of its store's own accord.
type effect struct {
	orderStep
	at            time.Duration
	before, after region.Region
}

// estate is the regions as their stores have them. It follows "Taking orders" in docs/store-rules.md, and
// remembers only what it has declined: nothing but a guard keeps it from doing a step twice.
type estate struct {
	announce func(delay time.Duration, pieces ...region.Region)

	mu       sync.Mutex
	rng      *rand.Rand
	regions  []region.Region
	nextID   uint64
	effects  []effect
	declined map[orderStep]bool
}

func sameGuard(a, b region.Region) bool {
	return a.ID == b.ID && a.Epoch == b.Epoch && a.Term == b.Term
}

func (e *estate) all() []region.Region {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Clone(e.regions)
}

// replace puts pieces in place of count regions, and announces them, now and then late.
func (e *estate) replace(by orderStep, at, count int, pieces ...region.Region) {
	for _, before := range e.regions[at:][:count] {
		e.effects = append(e.effects, effect{by, now(), before, pieces[0]})
	}
	for _, added := range pieces[1:] {
		e.effects = append(e.effects, effect{at: now(), after: added})
	}
	e.regions = slices.Replace(e.regions, at, at+count, pieces...)
	e.announce(time.Duration(oneOf(e.rng, []int{0, 0, 20, 400}))*time.Millisecond, pieces...)
}

func (e *estate) split(by orderStep, at int, key []byte) {
	left := e.regions[at]
	left.Epoch.Version++
	right := left
	e.nextID++
	left.Range.End, right.Range.Start, right.ID = key, key, e.nextID
	e.replace(by, at, 1, left, right)
}

// drift changes a region unasked: it elects a leader, perhaps the same, or splits at a key that no order names.
func (e *estate) drift() {
	e.mu.Lock()
	defer e.mu.Unlock()
	at := e.rng.IntN(len(e.regions))
	r := e.regions[at]
	if key := cutIn(e.rng, r, 1); key != nil && len(e.regions) < 2*firstRegions && e.rng.IntN(4) == 0 {
		e.split(orderStep{}, at, key)
		return
	}
	r.Leader, r.Term = oneOf(e.rng, r.Peers), r.Term+1
	e.replace(orderStep{}, at, 1, r)
}

var errUnwilling = errors.New("the store declines")

func (e *estate) obey(store uint64, o client.Order) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	find := func(guard region.Region) int {
		return slices.IndexFunc(e.regions, func(r region.Region) bool { return sameGuard(r, guard) && r.Leader == store })
	}
	by, step, at, other := orderStep{o.ID, o.Index}, o.Step(), find(o.Region), find(o.Other)
	if at < 0 || step.Kind == client.Merge && other < 0 {
		return client.ErrOutdated
	}
	if e.declined[by] || o.Cancelled || e.rng.IntN(25) == 0 {
		e.declined[by] = true
		return errUnwilling
	}
	r, count := e.regions[at], 1
	switch step.Kind {
	case client.Split:
		e.split(by, at, step.Keys[0])
		return nil
	case client.Merge:
		r.Epoch.Version = max(r.Epoch.Version, e.regions[other].Epoch.Version) + 1
		at, count = min(at, other), 2
		r.Range = region.Range{Start: e.regions[at].Range.Start, End: e.regions[at+1].Range.End}
	case client.TransferLeader:
		r.Leader, r.Term = step.Store, r.Term+1
	case client.AddPeer:
		r.Peers = append(slices.Clone(r.Peers), step.Store)
		r.Epoch.ConfVer++
	default:
		r.Peers = slices.DeleteFunc(slices.Clone(r.Peers), func(peer uint64) bool { return peer == step.Store })
		r.Epoch.ConfVer++
	}
	e.replace(by, at, count, r)
	return nil
}

// runGoStore runs one store for a while, as if its process then restarted.
func (o *orderClients) runGoStore(ctx context.Context, rng *rand.Rand, store uint64) {
	life, cancel := context.WithTimeout(ctx, time.Duration(300+rng.IntN(3000))*time.Millisecond)
	defer cancel()
	err := o.client.RunStore(life, client.StoreConfig{ID: store, Obey: func(_ context.Context, order client.Order) error {
		o.deliveries.add(givenStep{order: order, store: store, back: now()})
		rest(life, time.Duration(order.ID%4)*30*time.Millisecond)
		return o.estate.obey(store, order)
	}})
	if life.Err() == nil {
		o.t.Errorf("store %d ended: %v", store, err)
	}
}

// grpcStore asks any replica for its orders, and tries each again much later, as a delayed message would.
type grpcStore struct {
	id       uint64
	rng      *rand.Rand
	declined []*quarryv1.Declined
	old      []client.Order
}

func (s *grpcStore) report(o *orderClients) {
	ctx, cancel := context.WithTimeout(o.ctx, tryTimeout)
	defer cancel()
	response, err := o.target(s.rng).stores.ReportStore(ctx, &quarryv1.ReportStoreRequest{Store: s.id, Session: s.id, TakesOrders: true, Declined: s.declined})
	if err != nil {
		return
	}
	s.declined = nil
	for _, given := range response.GetOrders() {
		order := orderOf(given)
		o.deliveries.add(givenStep{order, s.id, given.GetSerial(), now()})
		if s.old = append(s.old, order); s.rng.IntN(2) == 0 && errors.Is(o.estate.obey(s.id, order), errUnwilling) {
			s.declined = append(s.declined, &quarryv1.Declined{Order: order.ID, Serial: given.GetSerial(), Cause: errUnwilling.Error()})
		}
	}
	if len(s.old) > 50 {
		_ = o.estate.obey(s.id, s.old[0]) // The record shows if it takes effect.
		s.old = s.old[1:]
	}
}

func orderOf(o *quarryv1.Order) client.Order {
	guard := func(r *quarryv1.Region) region.Region {
		return region.Region{ID: r.GetId(), Epoch: region.Epoch{Version: r.GetEpoch().GetVersion(), ConfVer: r.GetEpoch().GetConfVer()}, Term: r.GetTerm()}
	}
	order := client.Order{
		Region: guard(o.GetRegion()), Other: guard(o.GetOther()), ID: o.GetId(), Index: int(o.GetStep()), Store: o.GetStore(), Cancelled: o.GetCancelled(),
		Outcome: client.Outcome(o.GetOutcome()), Detail: o.GetDetail(), EndNumber: o.GetEndNumber(),
	}
	for _, step := range o.GetSteps() {
		order.Steps = append(order.Steps, client.Step{Kind: client.StepKind(step.GetKind()), Store: step.GetStore(), Keys: step.GetKeys()})
	}
	return order
}

func messageOf(o client.Order) *quarryv1.Order {
	guard := func(r region.Region) *quarryv1.Region {
		if r.ID == 0 {
			return nil
		}
		return &quarryv1.Region{Id: r.ID, Epoch: &quarryv1.Epoch{Version: r.Epoch.Version, ConfVer: r.Epoch.ConfVer}, Term: r.Term}
	}
	message := &quarryv1.Order{Region: guard(o.Region), Other: guard(o.Other)}
	for _, step := range o.Steps {
		message.Steps = append(message.Steps, &quarryv1.OrderStep{Kind: quarryv1.OrderStep_Kind(step.Kind), Store: step.Store, Keys: step.Keys})
	}
	return message
}
