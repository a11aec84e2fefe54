package surveying

import (
	"context"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/plan"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/state/stores"
	"quarry.example/quarry/server/internal/replica/state/surveys"
)

// The memory for one store's list, and for all. A claim takes claimBytes and its keys.
const (
	maxListBytes, maxListsBytes = 512 << 20, 8 << 30
	claimBytes                  = int(unsafe.Sizeof(plan.Claim{}))
)

// list is what one process of a store has sent. Once it is complete or refused, it is never changed.
type list struct {
	registration uint64
	claims       []plan.Claim
	leaderless   map[uint64][]uint64
	swapping     map[uint64][]uint64
	plan         plan.Name
	bytes        int
	complete     bool
	refused      error
}

// Answer takes a page of a store's answer, and says how much of that the leader has.
func (s *Surveyor) Answer(ctx context.Context, request *quarryv1.AnswerSurveyRequest) (*quarryv1.AnswerSurveyResponse, error) {
	response, err := s.take(request)
	if err != nil || request.GetJoined() == 0 {
		return response, err
	}
	request.Page = nil
	payload, err := proto.Marshal(request)
	if err == nil {
		_, err = s.log.Write(ctx, state.RenumberSurvey, payload)
	}
	return &quarryv1.AnswerSurveyResponse{}, err
}

func (s *Surveyor) take(request *quarryv1.AnswerSurveyRequest) (*quarryv1.AnswerSurveyResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, member, err := s.state.Respondent(request.GetStore(), request.GetSession())
	if err != nil {
		return nil, err
	}
	if s.enter(now.GetSurvey()); s.survey == 0 || s.survey != request.GetSurvey() {
		return nil, surveys.ErrOver
	}
	page, l := request.GetPage(), s.listOf(member)
	if l == nil || page != nil && page.GetOffset() == 0 && !l.complete && l.refused == nil {
		l = s.restart(member)
	}
	if l.complete || l.refused != nil {
		return &quarryv1.AnswerSurveyResponse{Offset: uint64(len(l.claims)), Complete: l.complete}, l.refused
	}
	switch last := page.GetPlan(); {
	case request.GetJoined() > surveys.MaxJoined:
		err = refusal.Invalid.Because("it has joined survey %d, which no cluster has begun", request.GetJoined())
	case page == nil || page.GetOffset() != uint64(len(l.claims)):
	case page.GetLast() && now.GetGeneration() != 0 && (last.GetCluster() != s.log.ClusterID() || last.GetGeneration() != now.GetGeneration()):
		// The next plan would replace what the last one gave it.
		return nil, refusal.NotFound.Because("store %d must save the last plan before it answers", member.ID)
	default:
		err = s.add(l, page, member.KeepsClaims)
	}
	if err != nil {
		s.restart(member).refused = err
		return nil, err
	}
	return &quarryv1.AnswerSurveyResponse{Offset: uint64(len(l.claims)), Complete: l.complete}, nil
}

// restart gives a store an empty list. The caller holds mu.
func (s *Surveyor) restart(member stores.Member) *list {
	if old := s.lists[member.ID]; old != nil {
		s.bytes -= old.bytes
	}
	s.lists[member.ID] = &list{registration: member.Registration, leaderless: map[uint64][]uint64{}, swapping: map[uint64][]uint64{}}
	return s.lists[member.ID]
}

// add appends a page. The caller holds mu.
func (s *Surveyor) add(l *list, page *quarryv1.AnswerPage, keepsClaims bool) error {
	size := 8 * len(page.GetPlan().GetRoster())
	for _, given := range page.GetClaims() {
		r := wire.RegionFromProto(given.GetRegion())
		if err := r.Range.Validate(); err != nil {
			return refusal.Invalid.Because("its region %d is invalid: %v", r.ID, err)
		}
		if given.GetRegion().GetRange() == nil || r.ID == 0 && (keepsClaims || given.GetSpare()) {
			return refusal.Invalid.Because("a region that it lists has no range or no ID")
		}
		size += claimBytes + len(r.Range.Start) + len(r.Range.End)
		if given.GetDoubted() && !keepsClaims {
			l.leaderless[r.ID], size = r.Peers, size+claimBytes+8*len(r.Peers)
			if two := given.GetSwapping(); len(two) == 2 {
				l.swapping[r.ID] = two
			}
		}
		l.claims = append(l.claims, plan.Claim{
			Range: r.Range, ID: r.ID, Generation: given.GetGeneration(), Epoch: r.Epoch, Term: r.Term,
			Released: region.Timestamp(given.GetReleased()), Taker: given.GetTaker(), Spare: given.GetSpare(), Doubted: given.GetDoubted(),
			Rejoined: wire.MarkFromProto(given.GetRejoined()),
		})
	}
	if l.bytes, s.bytes = l.bytes+size, s.bytes+size; l.bytes > maxListBytes || s.bytes > maxListsBytes {
		return refusal.Invalid.Because("the leader holds at most %d MiB of one store's list, and %d GiB of all", maxListBytes>>20, maxListsBytes>>30)
	}
	if !page.GetLast() {
		return nil
	}
	last := page.GetPlan()
	l.complete, l.plan = true, plan.Name{Cluster: last.GetCluster(), Generation: last.GetGeneration(), Roster: slices.Sorted(slices.Values(last.GetRoster()))}
	for i := range l.claims {
		if c := &l.claims[i]; !c.Spare {
			// A plan that keeps one that is leaving does not show it to be the newest copy, so it keeps its rank.
			if c.Recent = c.Generation == last.GetGeneration(); c.Taker == 0 {
				c.Generation = last.GetGeneration()
			}
		}
	}
	s.changed.Raise()
	return nil
}
