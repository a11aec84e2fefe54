package reading

import (
	"context"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/placement"
)

// Tenants is the Open of a page of tenants and their sizes.
func (s *Service) Tenants(c Codec, body []byte) (Read, error) {
	read, err := Try(s.listTenants)(c, body)
	read.needs, read.routes = needsSizes, true
	return read, err
}

func (s *Service) listTenants(request *quarryv1.ListTenantsRequest) (*quarryv1.ListTenantsResponse, error) {
	keys := wire.RangeFromProto(request.GetRange())
	if err := keys.Validate(); err != nil {
		return nil, refusal.Invalid.If(err)
	}
	var rules []placement.Rule
	for _, rule := range s.state.Placement().GetRules() {
		rules = append(rules, wire.RuleFromProto(rule))
	}
	page, err := s.state.Map.Tenants(context.Background(), keys, rules, request.GetOverQuota())
	if err != nil {
		return nil, err
	}
	response := &quarryv1.ListTenantsResponse{Position: page.Position, UnassignedBytes: page.Unassigned, Next: page.Next}
	for i := range page.Tenants {
		response.Tenants = append(response.Tenants, wire.UsageToProto(&page.Tenants[i]))
	}
	return response, nil
}
