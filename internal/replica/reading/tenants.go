package reading

import (
	"cmp"
	"context"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/server/internal/transport/budget"
)

// Tenants is the Open of a page of tenants and their sizes.
func (s *Service) Tenants(_ Codec, body []byte) (Read, error) {
	request, err := Decode[quarryv1.ListTenantsRequest](body)
	keys := wire.RangeFromProto(request.GetRange())
	return Read{job: budget.Job{Large: true}, needs: needsSizes, routes: true, answer: func(out []byte) ([]byte, error) {
		var rules []placement.Rule
		for _, rule := range s.state.Placement().GetRules() {
			rules = append(rules, wire.RuleFromProto(rule))
		}
		page, err := s.state.Map.Tenants(context.Background(), keys, rules, request.GetOverQuota())
		if err != nil {
			return out, err
		}
		response := &quarryv1.ListTenantsResponse{Position: page.Position, UnassignedBytes: page.Unassigned, Next: page.Next}
		for i := range page.Tenants {
			response.Tenants = append(response.Tenants, wire.UsageToProto(&page.Tenants[i]))
		}
		return Append(out, response)
	}}, cmp.Or(err, refusal.Invalid.If(keys.Validate()))
}
