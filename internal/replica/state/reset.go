package state

import (
	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

func resetRange(s step, request *quarryv1.ResetRangeRequest) (*quarryv1.ResetRangeResponse, error) {
	if request.GetRange() == nil {
		return nil, refusal.Invalid.Because("no range is given: to reset every key, give an empty one")
	}
	keys := wire.RangeFromProto(request.GetRange())
	if err := keys.Validate(); err != nil {
		return nil, refusal.Invalid.If(err)
	}
	done := s.writer.Reset(keys)
	return &quarryv1.ResetRangeResponse{Range: wire.RangeToProto(done.Range), Regions: done.Regions, More: done.More}, nil
}
