package planning

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

const (
	// leaseTime is how much uptime a renewal lasts.
	leaseTime   = 4 * rules.TickMillis
	maxPlanners = 64
	maxCounts   = 32
)

type lease struct {
	// planners are those whose last renewal still holds.
	planners []planner
	// holder is the session of the one that has the lease, or 0, and number is that of the last lease given.
	holder, number uint64
	// plan is the holder's last, or nil. It is replaced, never changed.
	plan *quarryv1.MoveSummary
}

type planner struct {
	session uint64
	name    string
	until   int64
}

// ValidateRenewal refuses a request that is past its limits.
func ValidateRenewal(request *quarryv1.RenewPlannerLeaseRequest) error {
	moves, heldUp := request.GetPlan().GetMoves(), request.GetPlan().GetHeldUp()
	if request.GetSession() == 0 || len(request.GetName()) > rules.MaxTextBytes || max(len(moves), len(heldUp)) > maxCounts ||
		slices.ContainsFunc(slices.Concat(moves, heldUp), func(c *quarryv1.MoveSummary_Count) bool { return len(c.GetWhy()) > rules.MaxTextBytes }) {
		return refusal.Invalid.Because("a planner gives a session, texts of at most %d bytes, and at most %d counts of each kind", rules.MaxTextBytes, maxCounts)
	}
	return nil
}

// Renew notes that a planner is alive, and gives it the lease unless another has that.
func (t *Table) Renew(_ rules.Step, request *quarryv1.RenewPlannerLeaseRequest) (*quarryv1.RenewPlannerLeaseResponse, error) {
	if err := ValidateRenewal(request); err != nil {
		return nil, err
	}
	caller, response := planner{request.GetSession(), request.GetName(), t.clock.Uptime + leaseTime}, &quarryv1.RenewPlannerLeaseResponse{}
	isCaller := func(p planner) bool { return p.session == caller.session }
	switch at := slices.IndexFunc(t.planners, isCaller); {
	case request.GetRelease():
		t.forget(isCaller)
		return response, nil
	case at >= 0:
		t.planners[at] = caller
	case len(t.planners) == maxPlanners:
		return nil, refusal.Invalid.Because("the cluster already has its limit of %d planners", maxPlanners)
	default:
		t.planners = append(t.planners, caller)
	}
	if t.holder == 0 {
		t.holder, t.number = caller.session, max(t.number, t.revision)+1
	}
	if t.holder == caller.session {
		t.plan, response.Lease = request.GetPlan(), t.number
	}
	return response, nil
}

func (l *lease) forget(gone func(planner) bool) {
	l.planners = slices.DeleteFunc(l.planners, gone)
	if !slices.ContainsFunc(l.planners, func(p planner) bool { return p.session == l.holder }) {
		l.holder, l.plan = 0, nil
	}
}

// Refound ends the lease at a restore. Planners may know later revisions and leases, so both go on from unused.
func (t *Table) Refound(unused uint64) {
	t.revision, t.lease = max(t.revision, unused), lease{number: t.number}
}

// CheckLease refuses the holder of a lease that has ended. 0 is no lease, and needs none.
func (t *Table) CheckLease(number uint64) error {
	if number != 0 && (number != t.number || t.holder == 0) {
		return refusal.Fenced.Because("this planner's lease has ended")
	}
	return nil
}

// Revision returns a number that rises whenever the rules or settings change.
func (t *Table) Revision() uint64 { return t.revision }

// Planners lists those that are alive. The plan must not be changed.
func (t *Table) Planners() *quarryv1.ListPlannersResponse {
	answer := &quarryv1.ListPlannersResponse{Plan: t.plan, Revision: t.revision, Leases: t.number}
	for _, p := range t.planners {
		answer.Planners = append(answer.Planners, &quarryv1.ListPlannersResponse_Planner{Name: p.name, Active: p.session == t.holder})
	}
	return answer
}

func (l *lease) saveLease() []byte {
	buf := wire.AppendUints(nil, l.holder, l.number, uint64(len(l.planners)))
	for _, p := range l.planners {
		buf = wire.AppendBytes(wire.AppendUints(buf, p.session, uint64(p.until)), []byte(p.name))
	}
	// Its text was decoded from the log.
	buf, _ = rules.AppendRecords(buf, []*quarryv1.MoveSummary{l.plan}[:rules.Bit(l.plan != nil)])
	return buf
}

func (l *lease) loadLease(d *wire.Decoder) {
	l.holder, l.number = d.Uint(), d.Uint()
	rules.ReadEach(d, func() {
		l.planners = append(l.planners, planner{session: d.Uint(), until: int64(d.Uint()), name: string(d.Bytes())})
	})
	rules.ReadRecords(d, func(plan *quarryv1.MoveSummary) { l.plan = plan })
}
