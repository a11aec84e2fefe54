package writing

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// addRoles gives the regions that outdated a response's reports their learners and lagging peers, unless they have changed
// again. The log's answers lack those, since they go as they are to framed clients, which have not asked for roles.
func (s *Service) addRoles(response *quarryv1.ReportResponse) {
	for _, answer := range response.GetAnswers() {
		held := answer.GetHeld().GetRegion()
		if held == nil {
			continue
		}
		s.state.Map.Read(func(r *regionmap.Reader) {
			var now region.Span
			if r.ByID(held.GetId(), &now) && now.CompareState(new(wire.RegionFromProto(held))) == 0 {
				held.Learners, held.Lagging = slices.Clone(now.Learners()), slices.Clone(now.Lagging())
			}
		})
	}
}
