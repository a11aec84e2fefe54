package replica

import (
	"context"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/replica/reading"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/storelife"
	"quarry.example/quarry/server/internal/replica/writing"
)

const ordersPerPage = 1024

// storeService holds the operations on registered stores and their orders.
type storeService struct {
	*Server
	// checking lets one drain or removal be checked at a time, since each changes whether the next is possible.
	checking *semaphore.Weighted
}

func newStoreService(s *Server) storeService { return storeService{s, semaphore.NewWeighted(1)} }

func (s storeService) SetStoreLabels(ctx context.Context, request *quarryv1.SetStoreLabelsRequest) (*quarryv1.SetStoreLabelsResponse, error) {
	return writing.WriteMessage(ctx, s.writes, state.SetStoreLabels, request, new(quarryv1.SetStoreLabelsResponse))
}

func (s storeService) ReportStore(ctx context.Context, request *quarryv1.ReportStoreRequest) (*quarryv1.ReportStoreResponse, error) {
	return writing.WriteMessage(ctx, s.writes, state.ReportStore, request, new(quarryv1.ReportStoreResponse))
}

func (s storeService) DrainStore(ctx context.Context, request *quarryv1.DrainStoreRequest) (*quarryv1.DrainStoreResponse, error) {
	if err := s.beginCheck(ctx); err != nil {
		return nil, err
	}
	defer s.checking.Release(1)
	if !request.GetCancel() {
		if err := storelife.CheckDrain(ctx, s.state, request.GetStore()); err != nil {
			return nil, err
		}
	}
	return writing.WriteMessage(ctx, s.writes, state.DrainStore, request, new(quarryv1.DrainStoreResponse))
}

func (s storeService) RemoveStore(ctx context.Context, request *quarryv1.RemoveStoreRequest) (*quarryv1.RemoveStoreResponse, error) {
	if err := s.beginCheck(ctx); err != nil {
		return nil, err
	}
	defer s.checking.Release(1)
	down, err := storelife.CheckRemoval(ctx, s.state, request.GetStore(), request.GetGiveUpKeys())
	if err != nil {
		return nil, err
	}
	release, err := s.door.GuardRemoval(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	request.OnlyIfDown = request.GetOnlyIfDown() || down
	return writing.WriteMessage(ctx, s.writes, state.RemoveStore, request, new(quarryv1.RemoveStoreResponse))
}

// beginCheck takes checking, which the caller must release unless this fails, and catches up.
func (s storeService) beginCheck(ctx context.Context) error {
	if err := s.checking.Acquire(ctx, 1); err != nil {
		return refusal.Unavailable.If(err)
	}
	err := s.writes.CatchUp(ctx)
	if err != nil {
		s.checking.Release(1)
	}
	return err
}

func (s storeService) AddOrders(ctx context.Context, request *quarryv1.AddOrdersRequest) (*quarryv1.AddOrdersResponse, error) {
	return writing.WriteMessage(ctx, s.writes, state.AddOrders, request, new(quarryv1.AddOrdersResponse))
}

func (s storeService) CancelOrder(ctx context.Context, request *quarryv1.CancelOrderRequest) (*quarryv1.CancelOrderResponse, error) {
	return writing.WriteMessage(ctx, s.writes, state.CancelOrder, request, new(quarryv1.CancelOrderResponse))
}

func (s storeService) ReserveRoom(ctx context.Context, request *quarryv1.ReserveRoomRequest) (*quarryv1.ReserveRoomResponse, error) {
	return writing.WriteMessage(ctx, s.writes, state.ReserveRoom, request, new(quarryv1.ReserveRoomResponse))
}

func (s storeService) ListOrders(request *quarryv1.ListOrdersRequest) *quarryv1.ListOrdersResponse {
	list := s.state.Orders
	if request.GetEnded() {
		list = s.state.EndedOrders
	}
	page, more := reading.TrimPage(list(request.GetAfter(), ordersPerPage))
	return &quarryv1.ListOrdersResponse{Orders: page, More: more}
}
