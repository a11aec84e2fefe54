package client

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

// orderBytesPerCall ends a request, which with one valid order more is still within the replicas' limit.
const orderBytesPerCall = 512 << 10

// StepKind says what a step of an order does.
type StepKind uint8

// The kinds of step. Split and Merge can only be an order's last.
const (
	// Split cuts the region at Keys, or with none in the middle. It raises the version.
	Split = StepKind(quarryv1.OrderStep_KIND_SPLIT)
	// Merge joins the region and the order's Other, which has the same peers and leader. It raises the version.
	Merge = StepKind(quarryv1.OrderStep_KIND_MERGE)
	// TransferLeader makes Store, which is a healthy peer, the leader. It raises the term.
	TransferLeader = StepKind(quarryv1.OrderStep_KIND_TRANSFER_LEADER)
	// AddPeer makes Store a peer, and raises conf_ver. It is done once Store is among the peers and not lagging.
	// If Store first becomes a learner at a new conf_ver, the step is given again under that.
	// Where stores keep claims, it only names the other end of a move, which gets the data with TransferLeader.
	AddPeer = StepKind(quarryv1.OrderStep_KIND_ADD_PEER)
	// RemovePeer drops Store, which is a learner or a peer other than the leader. For a peer it raises conf_ver.
	RemovePeer = StepKind(quarryv1.OrderStep_KIND_REMOVE_PEER)
	// SwapPeer is AddPeer for Store and RemovePeer for Leaving at once, as by joint consensus. Only stores that say they can are given it.
	SwapPeer = StepKind(quarryv1.OrderStep_KIND_SWAP_PEER)
)

func (k StepKind) String() string { return enumWords(quarryv1.OrderStep_Kind(k).String()) }

// Outcome says how an order ended.
type Outcome uint8

// The outcomes.
const (
	OrderPending = Outcome(quarryv1.Order_OUTCOME_UNSPECIFIED)
	OrderDone    = Outcome(quarryv1.Order_OUTCOME_DONE)
	// OrderOutdated means that the region changed in another way.
	OrderOutdated = Outcome(quarryv1.Order_OUTCOME_OUTDATED)
	// OrderDeclined means that the store declined a step, or that the next had become impossible.
	OrderDeclined  = Outcome(quarryv1.Order_OUTCOME_DECLINED)
	OrderCancelled = Outcome(quarryv1.Order_OUTCOME_CANCELLED)
)

func (o Outcome) String() string {
	if o == OrderPending {
		return "pending"
	}
	return enumWords(quarryv1.Order_Outcome(o).String())
}

func enumWords(name string) string {
	return strings.ToLower(strings.ReplaceAll(name[strings.IndexByte(name, '_')+1:], "_", "-"))
}

// Step is one change to a region.
type Step struct {
	Kind  StepKind
	Store uint64
	Keys  [][]byte
	// Leaving is the peer whose place Store takes in a swap. It is not the leader.
	Leaving uint64
	// Tenants, in a split with no Keys, has the store pick them at the borders of the tenants that it finds in the region.
	// RunStore does that before it calls Obey.
	Tenants placement.Tenants
}

// Order is steps for one region, which are given to its leader one at a time.
type Order struct {
	// Region is the guard: the present step may be carried out only at its epoch and term. To add an
	// order, give the region as a lookup returned it.
	Region region.Region
	// Other is the neighbour in a merge, and a guard too.
	Other region.Region
	Steps []Step
	// Purpose says what it is for, in at most 64 bytes.
	Purpose string

	// The rest is set in answers.
	ID uint64
	// Index is that of the present step, and Store is to carry it out.
	Index     int
	Store     uint64
	Added     time.Time
	Cancelled bool
	// Delivered says that Store has been told of the present step.
	Delivered bool
	Outcome   Outcome
	// Detail says, in lists, what the order waits for or why it ended.
	Detail string
	// EndNumber rises with each order that ends.
	EndNumber uint64
}

// Step returns the present step.
func (o *Order) Step() Step { return o.Steps[o.Index] }

func orderFromProto(o *quarryv1.Order) Order {
	order := Order{
		Region: wire.RegionFromProto(o.GetRegion()), Other: wire.RegionFromProto(o.GetOther()), ID: o.GetId(), Index: int(o.GetStep()), Store: o.GetStore(),
		Added: time.UnixMilli(o.GetAddedMillis()), Cancelled: o.GetCancelled(), Outcome: Outcome(o.GetOutcome()), Detail: o.GetDetail(), EndNumber: o.GetEndNumber(),
		Delivered: o.GetDelivered(), Purpose: o.GetPurpose(),
	}
	for _, s := range o.GetSteps() {
		tenants := placement.Tenants{Prefix: s.GetTenants().GetPrefix(), Separator: s.GetTenants().GetSeparator()}
		order.Steps = append(order.Steps, Step{StepKind(s.GetKind()), s.GetStore(), s.GetKeys(), s.GetLeaving(), tenants})
	}
	return order
}

func (o *Order) toProto() *quarryv1.Order {
	guard := func(r *region.Region) *quarryv1.Region {
		return &quarryv1.Region{Id: r.ID, Epoch: &quarryv1.Epoch{Version: r.Epoch.Version, ConfVer: r.Epoch.ConfVer}, Term: r.Term}
	}
	order := &quarryv1.Order{Region: guard(&o.Region), Purpose: o.Purpose}
	if o.Other.ID != 0 {
		order.Other = guard(&o.Other)
	}
	for _, s := range o.Steps {
		step := &quarryv1.OrderStep{Kind: quarryv1.OrderStep_Kind(s.Kind), Store: s.Store, Keys: s.Keys, Leaving: s.Leaving}
		if len(s.Tenants.Separator) > 0 {
			step.Tenants = &quarryv1.Tenants{Prefix: s.Tenants.Prefix, Separator: s.Tenants.Separator}
		}
		order.Steps = append(order.Steps, step)
	}
	return order
}

// AddedOrder is the answer for one order: its ID, or why it was refused. That is ErrNotFound if its region has
// changed, ErrOverloaded if too many are pending, and otherwise ErrInvalid.
type AddedOrder struct {
	ID  uint64
	Err error
}

// AddOrders saves up to 1,024 orders on a majority of the replicas, and answers for each. A region has one order at a time,
// not counting a cancelled one that would later have merged with it.
// Orders with many keys go in several requests: with an error, the answers are for those that went before it.
func (c *Client) AddOrders(ctx context.Context, orders []Order) ([]AddedOrder, error) {
	return c.addInParts(ctx, nil, orders)
}

func (c *Client) addInParts(ctx context.Context, plan *quarryv1.PlanBasis, orders []Order) ([]AddedOrder, error) {
	var added []AddedOrder
	request, size := &quarryv1.AddOrdersRequest{Plan: plan}, 0
	for i := range orders {
		order := orders[i].toProto()
		request.Orders, size = append(request.Orders, order), size+proto.Size(order)
		if size > orderBytesPerCall && i < len(orders)-1 {
			part, err := c.addOrders(ctx, request)
			if added = append(added, part...); err != nil {
				return added, err
			}
			request, size = &quarryv1.AddOrdersRequest{Plan: plan}, 0
		}
	}
	part, err := c.addOrders(ctx, request)
	return append(added, part...), err
}

func (c *Client) addOrders(ctx context.Context, request *quarryv1.AddOrdersRequest) ([]AddedOrder, error) {
	response, err := unary(ctx, c, leaderOnly, quarryv1.NewStoreServiceClient, quarryv1.StoreServiceClient.AddOrders, request)
	added := make([]AddedOrder, len(response.GetAdded()))
	for i, a := range response.GetAdded() {
		if added[i].ID = a.GetId(); a.GetId() == 0 {
			added[i].Err = refusal.Reason(a.GetReason()).Because("%s", a.GetCause())
		}
	}
	return added, err
}

// AddOrder is AddOrders for one.
func (c *Client) AddOrder(ctx context.Context, order Order) (id uint64, err error) {
	added, err := c.AddOrders(ctx, []Order{order})
	if err != nil {
		return 0, err
	}
	return added[0].ID, added[0].Err
}

// CancelOrder drops an order's later steps. If its store has been told of the present one, the order stays
// pending until the store declines that or the region changes.
func (c *Client) CancelOrder(ctx context.Context, id uint64) error {
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewStoreServiceClient, quarryv1.StoreServiceClient.CancelOrder, &quarryv1.CancelOrderRequest{Id: id})
	return err
}

// Orders returns the pending orders, oldest first.
func (c *Client) Orders(ctx context.Context) ([]Order, error) {
	return c.listOrders(ctx, &quarryv1.ListOrdersRequest{})
}

// EndedOrders returns those of the last 4,096 orders to end whose EndNumber is above after. They have no keys or guards.
func (c *Client) EndedOrders(ctx context.Context, after uint64) ([]Order, error) {
	return c.listOrders(ctx, &quarryv1.ListOrdersRequest{After: after, Ended: true})
}

func (c *Client) listOrders(ctx context.Context, request *quarryv1.ListOrdersRequest) (orders []Order, err error) {
	for {
		page, err := unary(ctx, c, anyReplica, quarryv1.NewStoreServiceClient, quarryv1.StoreServiceClient.ListOrders, request)
		if err != nil {
			return nil, err
		}
		for _, o := range page.GetOrders() {
			if orders, request.After = append(orders, orderFromProto(o)), o.GetId(); request.GetEnded() {
				request.After = o.GetEndNumber()
			}
		}
		if !page.GetMore() {
			return orders, nil
		}
	}
}

// AwaitOrder waits for an order to end, and returns it. It is ErrNotFound if that was too long ago.
func (c *Client) AwaitOrder(ctx context.Context, id uint64) (Order, error) {
	const pause = 50 * time.Millisecond
	for {
		request := &quarryv1.ListOrdersRequest{After: id - 1}
		page, err := unary(ctx, c, anyReplica, quarryv1.NewStoreServiceClient, quarryv1.StoreServiceClient.ListOrders, request)
		if err != nil {
			return Order{}, err
		}
		if len(page.GetOrders()) == 0 || page.GetOrders()[0].GetId() != id {
			break
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return Order{}, refusal.Unavailable.Because("order %d still waits for %s", id, page.GetOrders()[0].GetDetail())
		}
	}
	ended, err := c.EndedOrders(ctx, 0)
	if at := slices.IndexFunc(ended, func(o Order) bool { return o.ID == id }); at >= 0 {
		return ended[at], nil
	} else if err == nil {
		return Order{}, refusal.NotFound.Because("there is no order %d, or it ended long ago", id)
	}
	return Order{}, err
}
