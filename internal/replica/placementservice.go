package replica

import (
	"context"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/storelife"
	"quarry.example/quarry/server/internal/replica/writing"
)

func (s storeService) CordonStore(ctx context.Context, request *quarryv1.CordonStoreRequest) (*quarryv1.CordonStoreResponse, error) {
	return writing.WriteMessage(ctx, s.writes, state.CordonStore, request, new(quarryv1.CordonStoreResponse))
}

func (s storeService) SaveRule(ctx context.Context, request *quarryv1.SaveRuleRequest) (*quarryv1.SaveRuleResponse, error) {
	if err := s.beginCheck(ctx); err != nil {
		return nil, err
	}
	defer s.checking.Release(1)
	if err := storelife.CheckRule(s.state, request); err != nil {
		return nil, err
	}
	return writing.WriteMessage(ctx, s.writes, state.SaveRule, request, new(quarryv1.SaveRuleResponse))
}

func (s storeService) DropRule(ctx context.Context, request *quarryv1.DropRuleRequest) (*quarryv1.DropRuleResponse, error) {
	if err := s.beginCheck(ctx); err != nil {
		return nil, err
	}
	defer s.checking.Release(1)
	if err := storelife.CheckDrop(s.state, request.GetName()); err != nil {
		return nil, err
	}
	return writing.WriteMessage(ctx, s.writes, state.DropRule, request, new(quarryv1.DropRuleResponse))
}

func (s storeService) SavePlannerSettings(ctx context.Context, request *quarryv1.SavePlannerSettingsRequest) (*quarryv1.SavePlannerSettingsResponse, error) {
	return writing.WriteMessage(ctx, s.writes, state.SavePlannerSettings, request, new(quarryv1.SavePlannerSettingsResponse))
}

func (s storeService) RenewPlannerLease(ctx context.Context, request *quarryv1.RenewPlannerLeaseRequest) (*quarryv1.RenewPlannerLeaseResponse, error) {
	return writing.WriteMessage(ctx, s.writes, state.RenewPlannerLease, request, new(quarryv1.RenewPlannerLeaseResponse))
}

func (s storeService) GetPlacement(*quarryv1.GetPlacementRequest) *quarryv1.GetPlacementResponse {
	return s.state.Placement()
}

func (s storeService) ListPlanners(*quarryv1.ListPlannersRequest) *quarryv1.ListPlannersResponse {
	return s.state.Planners()
}
