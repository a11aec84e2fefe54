package orders

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// aroundVersion5 is for rules that seeded logs are too short to reach.
func aroundVersion5(t *testing.T, test func(s *scene, before bool)) {
	test(newScene(t, rules.Version4), true)
	test(newScene(t, rules.Version5), false)
}

func TestAnOrderThatIsOverReservesItsRegionOnlyBeforeVersion5(t *testing.T) {
	aroundVersion5(t, func(s *scene, before bool) {
		require.Empty(t, s.order(stepOf(add, 4)))
		s.report([]uint64{1, 2, 3, 4}, nil, nil)
		require.Equal(t, before, s.order(stepOf(add, 5)) != "")
	})
}

func TestAnOutdatedOrderIsDeliveredOnlyBeforeVersion5(t *testing.T) {
	aroundVersion5(t, func(s *scene, before bool) {
		require.Empty(t, s.order(stepOf(add, 4)))
		s.report([]uint64{1, 2}, nil, nil)
		told, _ := s.Deliver(s.at, s.r.Leader)
		require.Equal(t, before, len(told) > 0)
	})
}

func TestAMergeThatWillNeverBeSentReservesTheNeighbourOnlyBeforeVersion5(t *testing.T) {
	aroundVersion5(t, func(s *scene, before bool) {
		s.r.Range.End, s.r.Epoch.Version = []byte("m"), 2
		s.report([]uint64{1, 2, 3}, nil, nil)
		merge := &quarryv1.Order{Region: wire.RegionToProto(&region.Span{Region: s.r.Region}), Steps: []*quarryv1.OrderStep{stepOf(add, 4), {Kind: quarryv1.OrderStep_KIND_MERGE}}}
		s.r.ID, s.r.Range = 2, region.Range{Start: []byte("m")}
		s.report([]uint64{1, 2, 3, 4}, nil, nil)
		merge.Other = wire.RegionToProto(&region.Span{Region: s.r.Region})
		id, err := s.addOrder(s.at, nil, merge)
		require.NoError(t, err)
		require.Len(t, s.told(), 1)
		_, err = s.Cancel(s.at, &quarryv1.CancelOrderRequest{Id: id})
		require.NoError(t, err)
		require.Equal(t, before, s.order(stepOf(add, 5)) != "")
	})
}
