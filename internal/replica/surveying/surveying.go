// Package surveying is the leader's part in a survey. It holds the stores' answers on its disk, makes the plan once it has
// them all, and logs that when the operator says so. A new leader has no answers, so the stores give them again.
//
// Nothing here need be up to date, or even on the leader: the command that commits a plan checks what it was made from.
// The caller must call Run.
package surveying

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/replica/plan"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/state/stores"
)

// Log is the replica's consensus node.
type Log interface {
	// Write runs a command, and waits for its result.
	Write(ctx context.Context, kind state.Kind, payload []byte) ([]byte, error)
	ClusterID() uint64
	Leads() bool
}

// Surveyor is one replica's. It is safe for concurrent use.
type Surveyor struct {
	state   *state.Machine
	log     Log
	changed wake.Signal

	// mu guards the rest, which belongs to survey.
	mu     sync.Mutex
	survey uint64
	lists  map[uint64]*list
	// bytes is what all lists count as, and spool has their claims.
	bytes int
	spool *spool
	// trouble says what went wrong when that was last used.
	trouble string
	draft   *draft
	// preferred are the copies that the operator has last picked.
	preferred []plan.Pick
}

// New returns a Surveyor that has no answers. It keeps them in a folder of its own in dir, and deletes any that were left there.
func New(machine *state.Machine, log Log, dir string) *Surveyor {
	return &Surveyor{state: machine, log: log, changed: wake.NewSignal(), lists: map[uint64]*list{}, spool: newSpool(dir)}
}

// enter drops what belongs to any other survey. The caller holds mu.
func (s *Surveyor) enter(survey uint64) {
	if survey != s.survey {
		s.dropAnswers()
		s.survey, s.trouble, s.preferred = survey, "", nil
	}
}

// dropAnswers has the stores give them again. The caller holds mu.
func (s *Surveyor) dropAnswers() {
	s.lists, s.bytes, s.draft = map[uint64]*list{}, 0, nil
	s.spool.clear()
}

// view reads the state, and drops the draft if that no longer fits. The caller holds mu.
func (s *Surveyor) view() state.SurveyView {
	view := s.state.Survey()
	s.enter(view.GetSurvey())
	sameProcess := func(a, b stores.Member) bool { return a.ID == b.ID && a.Registration == b.Registration }
	if s.draft != nil && (!slices.EqualFunc(s.draft.roster, view.Roster, sameProcess) || !slices.Equal(s.draft.gone, view.Gone)) {
		s.draft = nil
	}
	return view
}

// listOf returns what a store's present process has sent, or nil. The caller holds mu.
func (s *Surveyor) listOf(member stores.Member) *list {
	if l := s.lists[member.ID]; l != nil && l.registration == member.Registration {
		return l
	}
	return nil
}

// Status says who has yet to answer, or what the plan would do.
func (s *Surveyor) Status() *quarryv1.GetSurveyResponse {
	s.mu.Lock()
	defer s.mu.Unlock()
	view := s.view()
	status := &quarryv1.GetSurveyResponse{State: view.SurveyState, HasClaims: view.HasClaims, Stores: uint32(len(view.Roster)), Due: s.state.SurveyDue()}
	if len(view.Summary) > 0 {
		// A leader encoded it, and checksums have covered it since.
		status.LastPlan = new(quarryv1.PlanSummary)
		_ = proto.Unmarshal(view.Summary, status.GetLastPlan())
	}
	status.Refused, status.Obstacle = s.state.RefusedStores(), s.trouble
	for _, member := range view.Roster {
		l := s.listOf(member)
		if l != nil && l.refused != nil {
			status.Obstacle = fmt.Sprintf("the answer of store %d is refused, since %s: mend the store and restart it, or give it up", member.ID, refusal.From(l.refused).Cause)
		}
		if l == nil || !l.complete {
			status.Awaited = append(status.Awaited, member.ID)
			if _, unable := slices.BinarySearch(view.Unable, member.ID); unable && !member.Down {
				status.Unable = append(status.Unable, member.ID)
			}
		}
	}
	if s.draft != nil {
		status.Plan, status.Obstacle = s.draft.summary, s.draft.obstacle
		if s.draft.oldFolder != "" && !view.AcceptsOld {
			status.Plan, status.Obstacle = nil, s.draft.oldFolder
		}
	}
	if len(view.Omitted) > 0 {
		status.Plan, status.Obstacle = nil, fmt.Sprintf("store %d has not been named: `quarry status` says what to do", view.Omitted[0])
	}
	return status
}

// Finish has the plan committed in the background. The caller has made sure that no cluster from before a restore stands against it.
func (s *Surveyor) Finish(request *quarryv1.FinishSurveyRequest) error {
	var preferred []plan.Pick
	for _, given := range request.GetPreferred() {
		preferred = append(preferred, plan.Pick{Store: given.GetStore(), Region: given.GetRegion()})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.view()
	switch {
	case s.draft == nil || s.draft.summary == nil || s.draft.summary.GetId() != request.GetPlan():
		return refusal.NotFound.Because("the leader no longer has that plan")
	case s.draft.summary.GetLost() > 0 && !request.GetGiveUpKeys():
		return refusal.Invalid.Because("some keys have no owner, and the plan needs consent to give them up")
	case s.draft.approved:
	case s.draft.summary.GetLost() > 0 && !slices.Equal(s.draft.preferred, preferred):
		s.draft, s.preferred = nil, preferred
		s.changed.Raise()
		return refusal.NotFound.Because("the leader is making another plan, with the copies that are preferred")
	case s.draft.summary.GetChoice() != "":
		return refusal.Invalid.Because("%s", s.draft.summary.GetChoice())
	}
	s.draft.approved = true
	s.changed.Raise()
	return nil
}

// Run makes and commits plans until ctx ends. It also notices the end of a survey, and a change of roster.
func (s *Surveyor) Run(ctx context.Context) {
	for s.changed.Wait(ctx, time.Second) {
		s.Step(ctx)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.enter(0)
}

// Step does what is due.
func (s *Surveyor) Step(ctx context.Context) {
	s.mu.Lock()
	view := s.view()
	if !s.log.Leads() {
		s.enter(0)
	}
	lists, d, preferred := s.answers(view), s.draft, s.preferred
	approved := d != nil && d.approved
	s.mu.Unlock()
	var err error
	switch {
	case approved:
		// Whatever the outcome, this plan is done with. If the survey goes on, the operator is shown the next.
		_ = d.commit(ctx, s.log)
		d = nil
	case d == nil && lists != nil:
		d, err = s.makeDraft(ctx, view, lists, preferred)
	default:
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.survey != view.GetSurvey():
	case err == nil:
		s.draft = d
	case slices.Equal(lists, s.answers(view)):
		// Otherwise a store's new process has only replaced its file.
		s.dropAnswers()
		s.trouble = diskError{err}.Error()
	}
}

// answers returns the list of each store on the roster, or nil unless every one has given it. The caller holds mu.
func (s *Surveyor) answers(view state.SurveyView) (lists []*list) {
	for _, member := range view.Roster {
		l := s.listOf(member)
		if l == nil || !l.complete {
			return nil
		}
		lists = append(lists, l)
	}
	return lists
}
