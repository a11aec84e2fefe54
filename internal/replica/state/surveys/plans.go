package surveys

import (
	"bytes"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/rules"
	"quarry.example/quarry/server/internal/replica/state/stores"
)

// parts has each store's encoded PlanPages. In them a grant's region ID counts from 0, over the whole plan.
type parts map[uint64][][]byte

// draft is the pieces of a plan that have been logged so far. A new leader's plan has another ID, and replaces it.
type draft struct {
	id, pieces uint64
	parts      parts
}

// committed is a plan that is in force. It is never changed. It stays until the next, for which every store has saved it.
type committed struct {
	generation, firstID uint64
	lostBefore          region.Timestamp
	hasClaims           bool
	roster              []uint64
	parts               parts
}

// SummaryPart stands for a store in AppendPage, if the page is the plan's PlanSummary.
const SummaryPart = 0

var errStale = refusal.NotFound.Because("the plan is out of date")

// NewPiece begins the payload of AddPiece, for the piece of a plan with this index.
func NewPiece(survey, plan uint64, index int) []byte {
	return wire.AppendUints(nil, survey, plan, uint64(index))
}

// AppendPage adds the next of a store's encoded pages to a piece.
func AppendPage(piece []byte, store uint64, page []byte) []byte {
	return wire.AppendBytes(wire.AppendUints(piece, store), page)
}

// AddPiece takes a plan's pieces in order. It only copies them.
func (t *Table) AddPiece(payload []byte) error {
	d := wire.Decode(bytes.Clone(payload))
	survey, plan, index := d.Uint(), d.Uint(), d.Uint()
	if err := t.check(survey); err != nil {
		return err
	}
	if index == 0 {
		t.draft = draft{id: plan, parts: parts{}}
	}
	if plan != t.draft.id || index != t.draft.pieces {
		return errStale
	}
	for t.draft.pieces++; d.More() && d.Err() == nil; {
		store := d.Uint()
		t.draft.parts[store] = append(t.draft.parts[store], d.Bytes())
	}
	return refusal.Invalid.If(d.Err())
}

// NewCommit returns the payload of Commit, for a plan that has so many pieces and grants, and was made from the answers of roster.
func NewCommit(survey, plan uint64, pieces, grants int, roster []stores.Member) []byte {
	return appendRoster(wire.AppendUints(nil, survey, plan, uint64(pieces), uint64(grants)), roster)
}

// appendRoster names each store's process too. Another may have another folder.
func appendRoster(buf []byte, roster []stores.Member) []byte {
	for _, member := range roster {
		buf = wire.AppendUints(buf, member.ID, member.Registration)
	}
	return buf
}

// Commit puts a plan in force, if the stores are still those that it was made from, and opens a closed cluster.
func (t *Table) Commit(at rules.Step, payload []byte) (err error) {
	d, roster := wire.Decode(payload), t.stores.Roster()
	survey, _, _, grants := d.Uint(), d.Uint(), d.Uint(), d.Uint()
	if err := t.check(survey); err != nil {
		return err
	}
	if len(roster) == 0 || t.draft.pieces == 0 || !bytes.Equal(payload, NewCommit(survey, t.draft.id, int(t.draft.pieces), int(grants), roster)) {
		return errStale
	}
	plan := committed{generation: survey, hasClaims: roster[0].KeepsClaims, roster: idsOf(roster), parts: t.draft.parts}
	if grants > 0 {
		if plan.firstID, err = t.counters.TakeIDs(at, grants); err != nil {
			return err
		}
		// A store that was given up may have resolved the last timestamp that was handed out.
		plan.lostBefore = region.Timestamp(rules.Add(uint64(t.counters.LastTimestamp), 1))
		t.counters.Pass(counters.Floors{Timestamp: plan.lostBefore})
		t.stores.NoteLostWitness(at)
	}
	if err := t.stores.Open(at); err != nil {
		return err
	}
	if plan.hasClaims {
		t.stores.AdoptClaims()
	}
	if grants > 0 {
		t.stores.NoteGrant(at)
	}
	t.adopt(plan)
	return nil
}

func idsOf(roster []stores.Member) []uint64 {
	ids := make([]uint64, len(roster))
	for i, member := range roster {
		ids[i] = member.ID
	}
	return ids
}

// ClaimFirst needs no answers, since in a cluster that began with claims, nobody has one before its first plan. Replicated
// stores that call it must likewise make no region by themselves.
func (t *Table) ClaimFirst(at rules.Step, request *quarryv1.ClaimFirstRequest) (*quarryv1.ClaimFirstResponse, error) {
	store, used := request.GetStore(), false
	if err := t.stores.CheckProcess(store, request.GetSession()); err != nil {
		return nil, err
	}
	t.regions.Read(func(r *regionmap.Reader) { used = r.HighestID() != 0 })
	if used || t.restored || t.plan.generation != 0 || !t.stores.HasClaims() && !t.stores.IsReplicated(store) {
		return &quarryv1.ClaimFirstResponse{}, nil
	}
	grant := &quarryv1.Grant{Region: &quarryv1.Region{Epoch: &quarryv1.Epoch{Version: 1, ConfVer: 1}}}
	page, err := proto.MarshalOptions{Deterministic: true}.Marshal(&quarryv1.PlanPage{Grants: []*quarryv1.Grant{grant}})
	if err != nil {
		return nil, err
	}
	id, err := t.counters.TakeIDs(at, 1)
	if err != nil {
		return nil, err
	}
	t.number++
	t.adopt(committed{generation: t.number, firstID: id, hasClaims: t.stores.HasClaims(), roster: idsOf(t.stores.Roster()), parts: parts{store: {page}}})
	return &quarryv1.ClaimFirstResponse{}, nil
}

// emptyPlan is the generation of ensurePlan's plan. A restored cluster's surveys have higher numbers.
const emptyPlan = 1

// ensurePlan gives a plan that changes nothing to a cluster without claims that has opened with none. Copies pass only between
// stores that have the same, and those that return would otherwise keep the lost cluster's.
func (t *Table) ensurePlan(at rules.Step) {
	if t.plan.generation != 0 || !t.restored || at.Version < rules.Version7 || t.stores.Closed() || t.running() != 0 {
		return
	}
	if roster := t.stores.Roster(); !slices.ContainsFunc(roster, func(m stores.Member) bool { return m.KeepsClaims }) {
		t.adopt(committed{generation: emptyPlan, roster: idsOf(roster)})
	}
}

// Summary returns the last plan's encoded PlanSummary, or nil if it has none.
func (t *Table) Summary() []byte { return slices.Concat(t.plan.parts[SummaryPart]...) }

// Page returns a function that gives a page of a store's part of the last plan, and may be called without the tables' lock.
func (t *Table) Page(store uint64, index int) func(cluster uint64) *quarryv1.GetPlanResponse {
	p := t.plan
	return func(cluster uint64) *quarryv1.GetPlanResponse {
		if p.generation == 0 {
			return &quarryv1.GetPlanResponse{}
		}
		pages, page := p.parts[store], new(quarryv1.PlanPage)
		if _, asked := slices.BinarySearch(p.roster, store); !asked && p.hasClaims {
			page.Outranked = []*quarryv1.KeyRange{{}}
		} else if asked && index < len(pages) {
			// A leader encoded it, and checksums have covered it since.
			_ = proto.Unmarshal(pages[index], page)
		}
		for _, grant := range page.GetGrants() {
			r := grant.GetRegion()
			r.Id, r.Leader, r.Peers, r.Term = p.firstID+r.GetId(), store, []uint64{store}, 1
		}
		name := &quarryv1.PlanName{Cluster: cluster, Generation: p.generation, Roster: p.roster}
		return &quarryv1.GetPlanResponse{Plan: name, Page: page, More: index+1 < len(pages), LostBefore: uint64(p.lostBefore)}
	}
}

func (p parts) write(e *rules.Encoder) {
	e.Uints(uint64(len(p)))
	for _, store := range slices.Sorted(maps.Keys(p)) {
		e.Uints(store, uint64(len(p[store])))
		for _, page := range p[store] {
			e.Bytes(page)
		}
	}
}

func loadParts(d *wire.Decoder) parts {
	p := parts{}
	rules.ReadEach(d, func() {
		store := d.Uint()
		rules.ReadEach(d, func() { p[store] = append(p[store], bytes.Clone(d.Bytes())) })
	})
	return p
}

func (f *draft) write(e *rules.Encoder) {
	e.Uints(f.id, f.pieces)
	f.parts.write(e)
}

func (f *draft) load(d *wire.Decoder) { f.id, f.pieces, f.parts = d.Uint(), d.Uint(), loadParts(d) }

func (c *committed) write(e *rules.Encoder) {
	e.Uints(c.generation, c.firstID, uint64(c.lostBefore), rules.Bit(c.hasClaims))
	e.Raw(appendIDs(nil, c.roster))
	c.parts.write(e)
}

func (c *committed) load(d *wire.Decoder) {
	c.generation, c.firstID, c.lostBefore, c.hasClaims = d.Uint(), d.Uint(), region.Timestamp(d.Uint()), d.Uint() != 0
	rules.ReadEach(d, func() { c.roster = append(c.roster, d.Uint()) })
	c.parts = loadParts(d)
}
