package surveying

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/plan"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/state/stores"
	"quarry.example/quarry/server/internal/replica/state/surveys"
)

const (
	// A page of a plan, and a piece of pages, ends once it has pieceBytes.
	pieceBytes, maxPlanBytes = 64 << 10, 512 << 20
	// A summary lists lost ranges up to either of these.
	mostLost, mostLostBytes = 100, 64 << 10
	resetsAtOnce            = 16
)

// draft is a plan that has yet to be committed. It has a summary or an obstacle.
type draft struct {
	survey    uint64
	roster    []stores.Member
	gone      []uint64
	preferred []plan.Pick
	summary   *quarryv1.PlanSummary
	obstacle  string
	pieces    [][]byte
	// oldFolder is an obstacle unless the operator accepts old folders.
	oldFolder string
	// resets are the keys whose routes no owner may confirm.
	resets []region.Range
	// approved is guarded by the Surveyor's mu.
	approved bool
}

// makeDraft takes a list for each store on the roster. It fails only if their claims cannot be read, or ctx ends.
func (s *Surveyor) makeDraft(ctx context.Context, view state.SurveyView, lists []*list, preferred []plan.Pick) (*draft, error) {
	var answers []plan.Answer
	sorted := s.spool.newSorter(ctx)
	defer sorted.close()
	for i, member := range view.Roster {
		l := lists[i]
		_, gone := slices.BinarySearch(view.Gone, member.ID)
		answers = append(answers, plan.Answer{Store: member.ID, KeepsClaims: member.KeepsClaims, Draining: member.Draining || member.Cordoned, Gone: gone, Plan: l.plan, Listed: l.file.claims})
		sorted.add(l.file, member.ID, func(c *plan.Claim) {
			l.date(c)
			// It never reached a taker that has been given up.
			c.Missed = view.Lost[c.Taker].Lacks(c.Released)
		})
	}
	claims := sorted.finish()
	if slices.ContainsFunc(lists, func(l *list) bool { return l.leaderless }) {
		claims = markSuperseded(claims, s.state.Map)
	}
	d := newDraft(view, answers, claims, s.state.Map, preferred)
	// A plan that was made from some of the claims could take keys from their owners.
	return d, sorted.err
}

func newDraft(view state.SurveyView, answers []plan.Answer, claims plan.Claims, regions *regionmap.Map, preferred []plan.Pick) *draft {
	d := &draft{survey: view.GetSurvey(), roster: view.Roster, gone: view.Gone, preferred: preferred, summary: &quarryv1.PlanSummary{Id: rand.Uint64(), HeedsPreferred: true}}
	p, err := plan.Make(answers, claims, view.IntactFrom, preferred...)
	if err == nil {
		// Elsewhere the map follows the owners, and may be ahead of their answers.
		checksRoutes := view.Closed && view.HasClaims
		if d.addKept(p, regions, checksRoutes); checksRoutes {
			d.oldFolder = exposeOldFolder(p, view.Gone)
		}
		d.addStuck(p)
		err = d.encode(p, regions)
	}
	if err != nil {
		return &draft{roster: view.Roster, gone: view.Gone, obstacle: err.Error()}
	}
	return d
}

func (d *draft) addKept(p *plan.Plan, regions *regionmap.Map, checksRoutes bool) {
	for kept := range p.Kept {
		// One that is leaving may turn out to have no owner, and a route would hide that.
		if d.summary.Kept++; checksRoutes && (kept.Taker != 0 || refuses(regions, kept)) {
			d.resets = appendRange(d.resets, kept.Range)
		}
	}
}

// listing counts ranges, of which a summary lists the first.
type listing struct{ count, bytes int }

func (l *listing) takes(keys region.Range) bool {
	l.count, l.bytes = l.count+1, l.bytes+len(keys.Start)+len(keys.End)
	return l.count <= mostLost && l.bytes <= mostLostBytes
}

func (d *draft) addStuck(p *plan.Plan) {
	var listed listing
	for s := range p.Stuck {
		if d.summary.Stuck++; listed.takes(s.Range) {
			d.summary.FirstStuck = append(d.summary.FirstStuck, &quarryv1.StuckKeys{Range: wire.RangeToProto(s.Range), Store: s.Store})
		}
	}
}

// appendRange adds a copy of keys, which it joins to the last range if they follow it.
func appendRange(ranges []region.Range, keys region.Range) []region.Range {
	if last := len(ranges) - 1; last >= 0 && bytes.Equal(ranges[last].End, keys.Start) {
		ranges[last].End = bytes.Clone(keys.End)
		return ranges
	}
	return append(ranges, keys.Clone())
}

// encode cuts each store's part of a plan into pages, packs those into pieces, and completes the summary.
func (d *draft) encode(p *plan.Plan, regions *regionmap.Map) error {
	d.pieces = [][]byte{surveys.NewPiece(d.survey, d.summary.GetId(), 0)}
	pages := &pager{draft: d, open: map[uint64][]byte{}}
	if err := d.encodeOutranked(p, pages); err != nil {
		return err
	}
	if err := d.encodeGrants(p, regions, pages); err != nil {
		return err
	}
	for _, member := range d.roster {
		pages.end(member.ID)
	}
	summary, err := proto.Marshal(d.summary)
	d.addPage(surveys.SummaryPart, summary)
	return err
}

func (d *draft) encodeOutranked(p *plan.Plan, pages *pager) error {
	// last has each store's range that its next may lengthen.
	last := map[uint64][]region.Range{}
	add := func(store uint64) error {
		return pages.add(store, &quarryv1.PlanPage{Outranked: []*quarryv1.KeyRange{wire.RangeToProto(last[store][0])}})
	}
	for h := range p.Outranked {
		d.summary.Outranked++
		if last[h.Store] = appendRange(last[h.Store], h.Range); len(last[h.Store]) > 1 {
			if err := add(h.Store); err != nil {
				return err
			}
			last[h.Store] = slices.Delete(last[h.Store], 0, 1)
		}
	}
	for store := range last {
		if err := add(store); err != nil {
			return err
		}
	}
	return nil
}

func (d *draft) encodeGrants(p *plan.Plan, regions *regionmap.Map, pages *pager) error {
	listed, contested := listing{}, newChoice(d.preferred)
	for g := range p.Grants {
		if err := pages.add(g.Store, &quarryv1.PlanPage{Grants: []*quarryv1.Grant{newGrant(int(d.summary.GetLost()), g, regions)}}); err != nil {
			return err
		}
		if d.summary.Lost++; listed.takes(g.Range) {
			d.summary.FirstLost = append(d.summary.FirstLost, &quarryv1.LostKeys{Range: wire.RangeToProto(g.Range), Store: g.Store, FromSpare: g.From != nil, Contested: len(g.Rivals) > 0})
		}
		contested.add(g)
	}
	d.summary.Choice = contested.describe()
	return nil
}

// pager has each store's page that has yet to be filled.
type pager struct {
	draft *draft
	open  map[uint64][]byte
	total int
}

func (p *pager) add(store uint64, entry *quarryv1.PlanPage) (err error) {
	if p.total += proto.Size(entry); p.total > maxPlanBytes {
		return fmt.Errorf("the plan would take over %d MiB: start the stores on their newest folders, or give up those that have none", maxPlanBytes>>20)
	}
	// Messages that are written one after another read as one.
	if p.open[store], err = (proto.MarshalOptions{}).MarshalAppend(p.open[store], entry); len(p.open[store]) >= pieceBytes {
		p.end(store)
	}
	return err
}

func (p *pager) end(store uint64) {
	if page := p.open[store]; len(page) > 0 {
		p.draft.addPage(store, page)
		delete(p.open, store)
	}
}

func (d *draft) addPage(store uint64, page []byte) {
	if len(d.pieces[len(d.pieces)-1]) >= pieceBytes {
		d.pieces = append(d.pieces, surveys.NewPiece(d.survey, d.summary.GetId(), len(d.pieces)))
	}
	last := &d.pieces[len(d.pieces)-1]
	*last = surveys.AppendPage(*last, store, page)
}

// commit may be called once. It resets the routes first. They are only hints while the cluster is closed, so that is harmless if the rest fails.
func (d *draft) commit(ctx context.Context, log Log) error {
	var resets errgroup.Group
	resets.SetLimit(resetsAtOnce)
	for _, keys := range d.resets {
		resets.Go(func() error { return reset(ctx, log, keys) })
	}
	if err := resets.Wait(); err != nil {
		return err
	}
	for i, piece := range d.pieces {
		// The state keeps its own copy.
		d.pieces[i] = nil
		if _, err := log.Write(ctx, state.AddPlanPiece, piece); err != nil {
			return err
		}
	}
	_, err := log.Write(ctx, state.CommitPlan, surveys.NewCommit(d.survey, d.summary.GetId(), len(d.pieces), int(d.summary.GetLost()), d.roster))
	return err
}
