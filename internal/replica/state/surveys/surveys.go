// Package surveys is the replicated part of surveys: which one is under way, and the last plan. The stores' answers are not
// in the log. The leader holds them, makes the plan, logs it in pieces, and commits those with one short command.
//
// At most one survey runs, and their numbers only rise. A plan takes effect whole, and only if the stores and their processes
// are still those that answered. A plan that is in force is never changed.
package surveys

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/feeds"
	"quarry.example/quarry/server/internal/replica/state/rules"
	"quarry.example/quarry/server/internal/replica/state/stores"
)

const usualWait, longestWait = time.Minute, time.Hour

// MaxJoined is the highest number that a store can move a survey past, so that none can use the numbers up.
const MaxJoined = 1 << 48

// ErrOver refuses what belongs to a survey that has ended.
var ErrOver = refusal.NotFound.Because("that survey has ended")

// Table is the state of surveys.
type Table struct {
	// number is the last survey's. Unless it has ended, it runs until the uptime deadline, or while the cluster is closed.
	number   uint64
	ended    bool
	deadline int64
	// unable has the stores whose last report during it said that they answer none.
	unable map[uint64]bool
	// stranded has those whose last report showed a claim that only a plan can settle. givenUp is the last that was
	// given up since the last plan and may have had claims, or 0.
	stranded map[uint64]bool
	givenUp  uint64
	// lostBefore is the latest End of what the stores that were so given up had taken, or 0 if one had none.
	lostBefore region.Timestamp
	// lost has what each of them had taken.
	lost map[uint64]stores.Taken
	// refused has the stores whose last report said that the map keeps refusing a region that they serve.
	refused map[uint64]bool
	draft   draft
	plan    committed
	// restored says that keys may have had owners which no table shows.
	restored bool

	stores   *stores.Table
	counters *counters.Table
	feeds    *feeds.Table
	regions  *regionmap.Map
}

// New returns a table that has had no survey.
func New(s *stores.Table, c *counters.Table, f *feeds.Table, regions *regionmap.Map) *Table {
	return &Table{ended: true, unable: map[uint64]bool{}, stranded: map[uint64]bool{}, refused: map[uint64]bool{},
		lost: map[uint64]stores.Taken{}, stores: s, counters: c, feeds: f, regions: regions}
}

// Refound follows a restore. The last plan was another cluster's, so no store is to adopt it here.
func (t *Table) Refound() {
	t.adopt(committed{})
	t.restored = true
}

// EnterVersion forgets the lost stores of which nothing is known, which changes no plan. Replicas can differ in those, since
// the snapshots of version 6 leave them out.
func (t *Table) EnterVersion() {
	maps.DeleteFunc(t.lost, func(_ uint64, taken stores.Taken) bool { return taken.End() == 0 })
}

// State says which survey is under way, and which plan is the last.
func (t *Table) State() *quarryv1.SurveyState {
	return &quarryv1.SurveyState{Survey: t.running(), Generation: t.plan.generation}
}

// running returns 0 if no survey is. A cluster never closes again, so one that has passed its deadline stays over.
func (t *Table) running() uint64 {
	if t.ended || t.feeds.Uptime >= t.deadline && !t.stores.Closed() {
		return 0
	}
	return t.number
}

func (t *Table) check(survey uint64) error {
	if survey == 0 || survey != t.running() {
		return ErrOver
	}
	return nil
}

func (t *Table) end() {
	t.ended, t.draft = true, draft{}
	clear(t.unable)
}

func (t *Table) adopt(plan committed) {
	t.end()
	t.plan, t.givenUp, t.lostBefore = plan, 0, 0
	clear(t.stranded)
	clear(t.lost)
}

// Begin starts a survey unless one is under way, and sets its deadline.
func (t *Table) Begin(at rules.Step, request *quarryv1.BeginSurveyRequest) (*quarryv1.BeginSurveyResponse, error) {
	wait := cmp.Or(request.GetWaitMillis(), usualWait.Milliseconds())
	switch {
	case wait < 0 || wait > longestWait.Milliseconds():
		return nil, refusal.Invalid.Because("a survey waits for at most an hour")
	case len(t.stores.Roster()) > 0:
	case t.stores.Closed():
		return nil, refusal.Invalid.Because("the cluster is closed: name the stores that are left, with `quarry survey --stores`")
	default:
		return nil, refusal.Invalid.Because("there is no store to ask: start one")
	}
	if t.running() == 0 {
		if t.end(); at.Version >= rules.Version7 && t.restored {
			t.number = max(t.number, emptyPlan)
		}
		t.number, t.ended = t.number+1, false
	}
	t.deadline = t.feeds.Uptime + wait
	return &quarryv1.BeginSurveyResponse{Survey: t.number}, nil
}

// Renumber begins a survey again, above the number that a store has joined in another cluster.
func (t *Table) Renumber(_ rules.Step, request *quarryv1.AnswerSurveyRequest) (*quarryv1.AnswerSurveyResponse, error) {
	if err := t.check(request.GetSurvey()); err != nil {
		return nil, err
	}
	t.number, t.draft = max(t.number, min(request.GetJoined(), MaxJoined))+1, draft{}
	return &quarryv1.AnswerSurveyResponse{}, nil
}

// Abandon ends a survey with no plan, unless the cluster is closed, where no store would gain by that.
func (t *Table) Abandon(_ rules.Step, request *quarryv1.AbandonSurveyRequest) (*quarryv1.AbandonSurveyResponse, error) {
	if t.check(request.GetSurvey()) == nil && !t.stores.Closed() {
		t.end()
	}
	return &quarryv1.AbandonSurveyResponse{}, nil
}

// Tick frees what a survey that has passed its deadline has left.
func (t *Table) Tick() {
	if !t.ended && t.running() == 0 {
		t.end()
	}
}

// Hear adds to the answer to a store's report.
func (t *Table) Hear(at rules.Step, request *quarryv1.ReportStoreRequest, response *quarryv1.ReportStoreResponse) {
	respondent := request.GetSurveys()
	removed := func(id uint64) bool { return t.stores.Standing(id).Removed }
	mark(t.unable, request.GetStore(), respondent == nil && t.running() != 0)
	mark(t.stranded, request.GetStore(), respondent.GetDoubts() || slices.ContainsFunc(respondent.GetTakers(), removed))
	mark(t.refused, request.GetStore(), respondent.GetRefused())
	if respondent != nil {
		t.ensurePlan(at)
		response.Surveys = t.State()
	}
}

func mark(set map[uint64]bool, id uint64, in bool) {
	if in {
		set[id] = true
	} else {
		delete(set, id)
	}
}

// NoteRemoval follows the removal of a store.
func (t *Table) NoteRemoval(request *quarryv1.RemoveStoreRequest) {
	delete(t.refused, request.GetStore())
	if delete(t.stranded, request.GetStore()); request.GetGiveUpKeys() && t.stores.HasClaims() && !t.stores.HasNoClaim(request.GetStore()) {
		t.lost[request.GetStore()] = t.stores.Taken(request.GetStore())
		if from := t.lost[request.GetStore()].End(); from == 0 {
			t.lostBefore = 0
		} else if t.givenUp == 0 || t.lostBefore != 0 {
			t.lostBefore = max(t.lostBefore, from)
		}
		t.givenUp = request.GetStore()
	}
}

// Intact says that the cluster has a plan, and that no claim can have been lost since.
func (t *Table) Intact() bool { return t.plan.hasClaims && t.givenUp == 0 }

// IntactFrom returns a timestamp such that no claim which was released then or later, under the last plan, can have been lost.
func (t *Table) IntactFrom() region.Timestamp {
	if t.Intact() || t.plan.hasClaims && t.lostBefore != 0 {
		return t.lostBefore
	}
	return math.MaxUint64
}

// Lost returns what each store had taken that has been given up under this cluster's last plan.
func (t *Table) Lost() map[uint64]stores.Taken {
	if !t.plan.hasClaims {
		return nil
	}
	return maps.Clone(t.lost)
}

// CheckSpares says why a store's spares may be the last copies of their keys.
func (t *Table) CheckSpares(store uint64) error {
	if !t.stores.HasSpares(store) || t.stores.Closed() || t.Intact() && t.Due() == "" {
		return nil
	}
	return ErrLastSpare(store)
}

// ErrLastSpare refuses the plain removal of a store that has spares, while some keys may have no owner.
func ErrLastSpare(store uint64) error {
	return refusal.Invalid.Because("store %d has spares, which may be the last copies of keys that have no owner: first run `quarry survey`", store)
}

// Due says why a survey is needed, if the tables show that.
func (t *Table) Due() string {
	switch {
	case t.givenUp != 0:
		return fmt.Sprintf("store %d has been given up, so some keys may have no owner", t.givenUp)
	case len(t.stranded) > 0:
		return fmt.Sprintf("store %d has a region that nobody serves, which was leaving for a store that has been removed, or is outdated", slices.Min(slices.Collect(maps.Keys(t.stranded))))
	case !t.stores.HasClaims() && slices.ContainsFunc(t.stores.Roster(), func(m stores.Member) bool { return m.KeepsClaims }):
		return "stores that have been upgraded move no region until all have been, and have answered a first survey"
	default:
		return ""
	}
}

// Unable returns, in order, the stores that have said during this survey that they answer none.
func (t *Table) Unable() []uint64 { return slices.Sorted(maps.Keys(t.unable)) }

// Refused returns, in order, the stores that say that the map keeps refusing their regions. One that is down cannot say when that is over.
func (t *Table) Refused() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.refused)), func(id uint64) bool { return t.stores.Standing(id).Down })
}

// Sections are the table's part of a snapshot.
func (t *Table) Sections() []rules.Section {
	return []rules.Section{
		{Number: 150, Stream: t.capture, Last: true, Load: t.load},
		{Number: 157, Save: t.saveLosses, Load: t.loadLosses},
	}
}

func (t *Table) saveLosses() []byte {
	buf := wire.AppendUints(nil, uint64(t.lostBefore))
	for _, id := range slices.Sorted(maps.Keys(t.lost)) {
		buf = t.lost[id].AppendTo(wire.AppendUints(buf, id))
	}
	return buf
}

func (t *Table) loadLosses(d *wire.Decoder) {
	for t.lostBefore = region.Timestamp(d.Uint()); d.More(); {
		id := d.Uint()
		t.lost[id] = stores.ReadTaken(d)
	}
}

func (t *Table) capture() rules.Content {
	head := wire.AppendUints(nil, t.number, rules.Bit(t.ended), uint64(t.deadline), rules.Bit(t.restored), t.givenUp)
	head = appendIDs(appendIDs(head, t.Unable()), slices.Sorted(maps.Keys(t.stranded)))
	head = appendIDs(head, slices.Sorted(maps.Keys(t.refused)))
	// Pages are only ever added to the end of a list.
	draft, plan := t.draft, t.plan
	draft.parts = maps.Clone(draft.parts)
	return func(e *rules.Encoder) {
		e.Raw(head)
		draft.write(e)
		plan.write(e)
	}
}

func (t *Table) load(d *wire.Decoder) {
	t.number, t.ended, t.deadline, t.restored, t.givenUp = d.Uint(), d.Uint() != 0, int64(d.Uint()), d.Uint() != 0, d.Uint()
	rules.ReadEach(d, func() { t.unable[d.Uint()] = true })
	rules.ReadEach(d, func() { t.stranded[d.Uint()] = true })
	rules.ReadEach(d, func() { t.refused[d.Uint()] = true })
	t.draft.load(d)
	t.plan.load(d)
}

func appendIDs(buf []byte, ids []uint64) []byte {
	return wire.AppendUints(wire.AppendUints(buf, uint64(len(ids))), ids...)
}
