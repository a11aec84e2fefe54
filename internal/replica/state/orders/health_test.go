package orders

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/regiontree"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

const (
	add, drop  = quarryv1.OrderStep_KIND_ADD_PEER, quarryv1.OrderStep_KIND_REMOVE_PEER
	swap, lead = quarryv1.OrderStep_KIND_SWAP_PEER, quarryv1.OrderStep_KIND_TRANSFER_LEADER
)

// stepOf takes a swap's two stores in the order new, old.
func stepOf(kind quarryv1.OrderStep_Kind, stores ...uint64) *quarryv1.OrderStep {
	return &quarryv1.OrderStep{Kind: kind, Store: stores[0], Leaving: append(stores, 0)[1]}
}

// scene is a table, and one region on the stores 1 to 3, of nine that take orders and can swap.
type scene struct {
	*testing.T
	*Table
	at       rules.Step
	standing map[uint64]*Standing
	r        region.Report
}

func newScene(t *testing.T, version rules.Version) *scene {
	regions := regionmap.New(slog.New(slog.DiscardHandler))
	t.Cleanup(regions.Close)
	s := &scene{T: t, Table: New(version, regions), at: rules.Step{Version: version, Now: 1}, standing: map[uint64]*Standing{}}
	for id := range uint64(9) {
		s.standing[id+1] = &Standing{Known: true, TakesOrders: true, SwapsPeers: true}
	}
	s.Stores, s.r.Region = s, region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1}
	s.report([]uint64{1, 2, 3}, nil, nil)
	return s
}

func (s *scene) Standing(id uint64) Standing {
	if known := s.standing[id]; known != nil {
		return *known
	}
	return Standing{}
}

func (*scene) TakeRoom(_, _ uint64) {}

// report raises conf_ver only if the peers change.
func (s *scene) report(peers, learners, lagging []uint64) {
	if !slices.Equal(peers, s.r.Peers) {
		s.r.Epoch.ConfVer++
	}
	s.r.Counter, s.r.Peers, s.r.Roles = s.r.Counter+1, peers, &region.Roles{Learners: learners, Lagging: lagging}
	require.NoError(s, s.r.Validate())
	s.at.Position++
	s.regions.Apply(s.at.Position, s.at.Now, func(w *regionmap.Writer) {
		verdicts := make([]region.Verdict, 1)
		w.Upgrade(regiontree.Rules(s.at.Version))
		w.Pieces([]region.Report{s.r}, []uint32{0}, verdicts)
		require.Equal(s, region.Saved, verdicts[0])
	})
}

// order returns the cause of a refusal.
func (s *scene) order(steps ...*quarryv1.OrderStep) string {
	o := &quarryv1.Order{Region: wire.RegionToProto(&region.Span{Region: s.r.Region}), Steps: steps}
	response, err := s.Add(s.at, &quarryv1.AddOrdersRequest{Orders: []*quarryv1.Order{o}})
	require.NoError(s, err)
	return response.GetAdded()[0].GetCause()
}

// told returns what the leader is told in answer to its report.
func (s *scene) told() []*quarryv1.Order {
	s.SettleAll()
	orders, _ := s.Deliver(s.at, s.r.Leader)
	return orders
}

func (s *scene) requireHeld(detail string) {
	s.Helper()
	require.Empty(s, s.told())
	pending, _ := s.Page(0, 1)()
	require.Len(s, pending, 1)
	require.Contains(s, pending[0].GetDetail(), detail)
}

func (s *scene) requireEnded(outcome quarryv1.Order_Outcome) {
	s.Helper()
	require.Empty(s, s.told())
	ended, _ := s.Ended(s.EndCount-1, 1)()
	require.Zero(s, s.Count())
	require.Equal(s, outcome, ended[0].GetOutcome())
}

func TestAddingAPeerEndsOnlyWithAVoterThatHasCaughtUp(t *testing.T) {
	for _, raises := range []uint64{0, 1} {
		s := newScene(t, rules.Version6)
		require.Empty(t, s.order(stepOf(add, 4), stepOf(drop, 3)))
		first := s.told()[0]
		s.r.Epoch.ConfVer += raises
		s.report([]uint64{1, 2, 3}, []uint64{4}, []uint64{4})
		again := s.told()[0]
		require.Zero(t, again.GetStep())
		require.Equal(t, first.GetSerial()+raises, again.GetSerial(), "a store is told anew only of a new guard")
		require.Equal(t, s.r.Epoch.ConfVer, again.GetRegion().GetEpoch().GetConfVer())

		s.report([]uint64{1, 2, 3, 4}, nil, []uint64{4})
		s.requireHeld("store 4 to catch up")
		s.report([]uint64{1, 2, 3, 4}, nil, nil)
		require.EqualValues(t, 1, s.told()[0].GetStep())

		s.report([]uint64{1, 2, 4}, []uint64{3}, nil)
		require.EqualValues(t, 1, s.told()[0].GetStep(), "a peer that has been demoted is still there")
		s.report([]uint64{1, 2, 4}, nil, nil)
		s.requireEnded(quarryv1.Order_OUTCOME_DONE)
	}
}

func TestASwapGoesThroughAJointConfiguration(t *testing.T) {
	s := newScene(t, rules.Version6)
	require.Empty(t, s.order(stepOf(swap, 4, 3)))
	s.report([]uint64{1, 2, 3, 4}, nil, nil)
	s.r.Leader, s.r.Term = 2, 1
	s.report([]uint64{1, 2, 3, 4}, nil, nil)
	require.Len(t, s.told(), 1)
	s.report([]uint64{1, 2, 4}, nil, []uint64{4})
	s.requireHeld("store 4 to catch up")
	s.report([]uint64{1, 2, 4}, nil, nil)
	s.requireEnded(quarryv1.Order_OUTCOME_DONE)

	require.Empty(t, s.order(stepOf(swap, 5, 4)))
	s.report([]uint64{2, 4}, []uint64{5}, nil)
	s.requireEnded(quarryv1.Order_OUTCOME_OUTDATED)
	require.Empty(t, s.order(stepOf(swap, 5, 4)))
	s.r.Leader, s.r.Term = 4, 2
	s.report([]uint64{2, 4}, []uint64{5}, nil)
	s.requireEnded(quarryv1.Order_OUTCOME_DECLINED)
}

func TestOrdersThatEndangerARegionAreRefused(t *testing.T) {
	s := newScene(t, rules.Version6)
	s.standing[9].Down = true
	s.report([]uint64{1, 2, 3}, []uint64{4}, []uint64{3})
	for cause, steps := range map[string][]*quarryv1.OrderStep{
		"store 3 is lagging, so only 1 of":   {stepOf(drop, 2)},
		"is no majority":                     {stepOf(add, 5), stepOf(drop, 2), stepOf(drop, 5)},
		"store 9 is down, so only 2 of":      {stepOf(add, 9)},
		"store 9 is down, so only 1 of":      {stepOf(swap, 9, 2)},
		"store 3 is lagging, so it cannot":   {stepOf(lead, 3)},
		"store 4 must be a peer":             {stepOf(lead, 4)},
		"store 1 must be a peer of region 1": {stepOf(swap, 5, 1)},
		"a swap names":                       {stepOf(swap, 5)},
		"no other step does":                 {stepOf(add, 5, 2)},
		"no kind of step numbered 6":         {stepOf(quarryv1.OrderStep_KIND_RECREATE, 5)},
	} {
		require.Contains(t, s.order(steps...), cause)
	}
	s.standing[1].SwapsPeers = false
	require.Contains(t, s.order(stepOf(swap, 5, 3)), "has not said that it can swap")

	// Without a majority, the way back is still open.
	s.report([]uint64{1, 2, 3, 9}, []uint64{4}, []uint64{2, 3})
	require.Empty(t, s.order(stepOf(drop, 9), stepOf(add, 4), stepOf(drop, 2), stepOf(lead, 4)))
}

func TestAStepWaitsWhileItWouldEndangerItsRegion(t *testing.T) {
	s := newScene(t, rules.Version6)
	require.Empty(t, s.order(stepOf(lead, 2), stepOf(drop, 1)))
	s.report([]uint64{1, 2, 3}, nil, []uint64{2})
	s.requireHeld("store 2 is lagging")
	s.report([]uint64{1, 2, 3}, nil, nil)
	require.Len(t, s.told(), 1)

	// The new leader has yet to hear from anybody.
	s.r.Leader, s.r.Term = 2, 1
	s.report([]uint64{1, 2, 3}, nil, []uint64{3})
	s.requireHeld("store 3 is lagging")
	s.standing[3].Down = true
	s.report([]uint64{1, 2, 3}, nil, nil)
	s.requireHeld("store 3 is down")
	s.standing[3].Down = false
	require.Len(t, s.told(), 1)
}

func TestAnOrderHeldForAStoreThatIsRemovedEnds(t *testing.T) {
	s := newScene(t, rules.Version6)
	require.Empty(t, s.order(stepOf(add, 4)))
	s.report([]uint64{1, 2, 3, 4}, nil, []uint64{4})
	s.requireHeld("store 4 to catch up")
	s.standing[4].Removed = true
	s.requireEnded(quarryv1.Order_OUTCOME_DECLINED)
}

func TestOrdersThatAreHeldHideNoOthers(t *testing.T) {
	s := newScene(t, rules.Version6)
	for id := range uint64(PerAnswer + 1) {
		s.r.ID, s.r.Epoch.Version = id+2, 2
		s.r.Range = region.Range{Start: []byte{byte(id >> 8), byte(id)}, End: []byte{byte(id >> 8), byte(id), 0}}
		s.report([]uint64{1, 2, 3}, nil, nil)
		require.Empty(t, s.order(stepOf(lead, 2+id/PerAnswer)))
	}
	s.standing[2].Down = true
	require.Len(t, s.told(), 1)
}

func TestVersion5KnowsNoHealthAndNoSwap(t *testing.T) {
	s := newScene(t, rules.Version5)
	s.standing[3].Down = true
	require.Contains(t, s.order(stepOf(swap, 4, 3)), "no kind of step numbered 7")
	require.Empty(t, s.order(stepOf(drop, 2)))
	require.Len(t, s.told(), 1)
}

// The store is a model that takes one stage of a step at a time, while peers lag and stores go down at random.
func TestNoStepThatIsDeliveredCostsARegionItsHealthyMajority(t *testing.T) {
	t.Parallel()
	removals := 0
	for seed := range uint64(100) {
		s, rng := newScene(t, rules.Version6), rand.New(rand.NewPCG(seed, 0))
		healthy := func(peer uint64) bool { return s.r.CaughtUp(peer) && !s.standing[peer].Down }
		without := func(stores []uint64, store uint64) []uint64 {
			return slices.DeleteFunc(slices.Clone(stores), func(other uint64) bool { return other == store })
		}
		var serial [2]uint64
		for range 300 {
			a, b := 1+rng.Uint64N(6), 1+rng.Uint64N(6)
			s.standing[a].Down = a != s.r.Leader && rng.IntN(8) == 0
			s.report(s.r.Peers, s.r.Learners(), slices.DeleteFunc(without(s.r.Peers, s.r.Leader), func(uint64) bool { return rng.IntN(4) > 0 }))
			s.order([][]*quarryv1.OrderStep{{stepOf(add, a), stepOf(drop, b)}, {stepOf(add, a)}, {stepOf(drop, a)}, {stepOf(swap, a, b)}, {stepOf(lead, a), stepOf(drop, b)}}[rng.IntN(5)]...)
			for _, o := range s.told() {
				step, fresh := PresentStep(o), serial != [2]uint64{o.GetId(), o.GetSerial()}
				serial = [2]uint64{o.GetId(), o.GetSerial()}
				switch store := step.GetStore(); {
				case step.GetKind() == lead:
					require.True(t, healthy(store), "seed %d", seed)
					s.r.Leader, s.r.Term = store, s.r.Term+1
					s.report(s.r.Peers, s.r.Learners(), without(s.r.Peers, store))
				case step.GetKind() == drop:
					left := without(s.r.Peers, store)
					ailing := slices.DeleteFunc(slices.Clone(left), healthy)
					require.True(t, fresh && (!healthy(store) || 2*len(ailing) < len(left)), "seed %d", seed)
					s.report(left, without(s.r.Learners(), store), nil)
					removals++
				case !s.r.Names(store):
					s.r.Epoch.ConfVer += seed % 2
					s.report(s.r.Peers, append(s.r.Learners(), store), nil)
				default:
					s.report(append(without(s.r.Peers, step.GetLeaving()), store), without(s.r.Learners(), store), []uint64{store}[:rng.IntN(2)])
				}
			}
		}
	}
	require.Greater(t, removals, 1000)
}

func TestOrdersBeyondOneAnswerAreJudgedByPresentRoles(t *testing.T) {
	s := newScene(t, rules.Version6)
	var all []region.Report
	s.r.Epoch.Version++
	for i := range uint64(PerAnswer + 1) {
		s.r.ID, s.r.Range = i+2, region.Range{Start: fmt.Appendf(nil, "%04d", i), End: fmt.Appendf(nil, "%04d", i+1)}
		s.report([]uint64{1, 2, 3}, nil, nil)
		require.Empty(t, s.order(stepOf(drop, 3)))
		all = append(all, s.r)
	}
	for _, s.r = range all {
		s.report([]uint64{1, 2, 3}, nil, []uint64{2})
	}
	s.SettleOf(s.at, 1, nil)
	told, _ := s.Deliver(s.at, 1)
	require.Empty(t, told)
}
