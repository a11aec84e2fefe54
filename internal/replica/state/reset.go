package state

import (
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

func keysToReset(request *quarryv1.ResetRangeRequest) (region.Range, error) {
	if request.GetRange() == nil {
		return region.Range{}, refusal.Invalid.Because("no range is given: to reset every key, give an empty one")
	}
	keys := wire.RangeFromProto(request.GetRange())
	return keys, refusal.Invalid.If(keys.Validate())
}

// beforeReset does the tables' part of a reset, which cannot be done while the map changes.
func (m *Machine) beforeReset(_ rules.Step, payload []byte) {
	if isValidReset(payload) {
		m.registry.NoteReset()
		m.planning.NoteReset()
	}
}

func isValidReset(payload []byte) bool {
	request := new(quarryv1.ResetRangeRequest)
	if proto.Unmarshal(payload, request) != nil {
		return false
	}
	_, err := keysToReset(request)
	return err == nil
}

func (m *Machine) resetRange(_ rules.Step, request *quarryv1.ResetRangeRequest) (*quarryv1.ResetRangeResponse, error) {
	keys, err := keysToReset(request)
	if err != nil {
		return nil, err
	}
	done := m.writer.Reset(keys)
	return &quarryv1.ResetRangeResponse{Range: wire.RangeToProto(done.Range), Regions: done.Regions, More: done.More}, nil
}
