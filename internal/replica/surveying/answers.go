package surveying

import (
	"context"
	"errors"
	"slices"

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

// The limits on one store's list, and on all. A claim counts as claimBytes, its keys and its peers.
const (
	maxListBytes, maxListsBytes = 512 << 20, 8 << 30
	claimBytes                  = 110
)

// list is what one process of a store has sent. Once it is complete or refused, it is never changed.
type list struct {
	registration uint64
	// file has its claims, if it has any. leaderless says that one of them has Peers.
	file       listFile
	leaderless bool
	plan       plan.Name
	bytes      int
	complete   bool
	refused    error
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
		return &quarryv1.AnswerSurveyResponse{Offset: uint64(l.file.claims), Complete: l.complete}, l.refused
	}
	switch last := page.GetPlan(); {
	case request.GetJoined() > surveys.MaxJoined:
		err = refusal.Invalid.Because("it has joined survey %d, which no cluster has begun", request.GetJoined())
	case page == nil || page.GetOffset() != uint64(l.file.claims):
	case page.GetLast() && now.GetGeneration() != 0 && (last.GetCluster() != s.log.ClusterID() || last.GetGeneration() != now.GetGeneration()):
		// The next plan would replace what the last one gave it.
		return nil, refusal.NotFound.Because("store %d must save the last plan before it answers", member.ID)
	default:
		err = s.add(l, page, member.KeepsClaims)
	}
	if errors.As(err, new(diskError)) {
		// It is not the store's fault, so it may begin again.
		s.restart(member)
		s.trouble = err.Error()
		return nil, refusal.Unavailable.If(err)
	} else if err != nil {
		s.restart(member).refused = err
		return nil, err
	}
	return &quarryv1.AnswerSurveyResponse{Offset: uint64(l.file.claims), Complete: l.complete}, nil
}

// restart gives a store an empty list. The caller holds mu.
func (s *Surveyor) restart(member stores.Member) *list {
	if old := s.lists[member.ID]; old != nil {
		s.bytes -= old.bytes
		s.spool.remove(old.file)
	}
	s.lists[member.ID] = &list{registration: member.Registration}
	return s.lists[member.ID]
}

// add appends a page. The caller holds mu.
func (s *Surveyor) add(l *list, page *quarryv1.AnswerPage, keepsClaims bool) error {
	size := 8 * len(page.GetPlan().GetRoster())
	for _, given := range page.GetClaims() {
		c := claimOf(given, keepsClaims)
		if err := c.Range.Validate(); err != nil {
			return refusal.Invalid.Because("its region %d is invalid: %v", c.ID, err)
		}
		if given.GetRegion().GetRange() == nil || c.ID == 0 && (keepsClaims || c.Spare) {
			return refusal.Invalid.Because("a region that it lists has no range or no ID")
		}
		size += claimBytes + len(c.Range.Start) + len(c.Range.End) + 8*len(c.Peers)
		l.leaderless = l.leaderless || len(c.Peers) > 0
	}
	if l.bytes, s.bytes = l.bytes+size, s.bytes+size; l.bytes > maxListBytes || s.bytes > maxListsBytes {
		return refusal.Invalid.Because("the leader holds at most %d MiB of one store's list, and %d GiB of all", maxListBytes>>20, maxListsBytes>>30)
	}
	claims := page.GetClaims()
	if err := s.spool.add(&l.file, len(claims), func(i int) plan.Claim { return claimOf(claims[i], keepsClaims) }); err != nil {
		return diskError{err}
	}
	if s.trouble = ""; page.GetLast() {
		last := page.GetPlan()
		l.complete, l.plan = true, plan.Name{Cluster: last.GetCluster(), Generation: last.GetGeneration(), Roster: slices.Sorted(slices.Values(last.GetRoster()))}
		s.changed.Raise()
	}
	return nil
}

func claimOf(given *quarryv1.Claim, keepsClaims bool) plan.Claim {
	r := wire.RegionFromProto(given.GetRegion())
	c := plan.Claim{
		Range: r.Range, ID: r.ID, Generation: given.GetGeneration(), Epoch: r.Epoch, Term: r.Term,
		Released: region.Timestamp(given.GetReleased()), Taker: given.GetTaker(), Spare: given.GetSpare(), Doubted: given.GetDoubted(),
		Rejoined: wire.MarkFromProto(given.GetRejoined()),
	}
	if c.Doubted && !keepsClaims {
		if c.Peers = r.Peers; len(given.GetSwapping()) == 2 {
			c.Swapping = given.GetSwapping()
		}
	}
	return c
}

// date gives a claim the generation of its store's last plan, which only the list's last page tells.
func (l *list) date(c *plan.Claim) {
	if c.Spare {
		return
	}
	// A plan that keeps one that is leaving does not show it to be the newest copy, so it keeps its rank.
	if c.Recent = c.Generation == l.plan.Generation; c.Taker == 0 {
		c.Generation = l.plan.Generation
	}
}
