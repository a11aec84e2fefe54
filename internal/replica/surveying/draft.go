package surveying

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"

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

func newDraft(view state.SurveyView, answers []plan.Answer, regions *regionmap.Map, preferred []plan.Pick) *draft {
	d := &draft{survey: view.GetSurvey(), roster: view.Roster, gone: view.Gone, preferred: preferred}
	markSuperseded(answers, regions)
	markMissed(answers, view.Lost)
	p, err := plan.Make(answers, view.IntactFrom, preferred...)
	if err == nil {
		d.summary = summarize(p)
		d.summary.Choice = describeChoice(p.Grants, preferred)
		err = d.encode(p, regions)
	}
	if err != nil {
		return &draft{roster: view.Roster, gone: view.Gone, obstacle: err.Error()}
	}
	// Elsewhere the map follows the owners, and may be ahead of their answers.
	if view.Closed && view.HasClaims {
		d.oldFolder = exposeOldFolder(p, view.Gone)
		for _, kept := range p.Kept {
			// One that is leaving may turn out to have no owner, and a route would hide that.
			if kept.Taker != 0 || refuses(regions, kept) {
				d.resets = appendRange(d.resets, kept.Range)
			}
		}
	}
	return d
}

func summarize(p *plan.Plan) *quarryv1.PlanSummary {
	summary := &quarryv1.PlanSummary{Id: rand.Uint64(), Kept: uint64(len(p.Kept)), Outranked: uint64(len(p.Outranked)), Lost: uint64(len(p.Grants)), HeedsPreferred: true}
	size := 0
	for _, g := range p.Grants[:min(len(p.Grants), mostLost)] {
		if size += len(g.Range.Start) + len(g.Range.End); size <= mostLostBytes {
			summary.FirstLost = append(summary.FirstLost, &quarryv1.LostKeys{Range: wire.RangeToProto(g.Range), Store: g.Store, FromSpare: g.From != nil, Contested: len(g.Rivals) > 0})
		}
	}
	summary.Stuck, size = uint64(len(p.Stuck)), 0
	for _, s := range p.Stuck[:min(len(p.Stuck), mostLost)] {
		if size += len(s.Range.Start) + len(s.Range.End); size <= mostLostBytes {
			summary.FirstStuck = append(summary.FirstStuck, &quarryv1.StuckKeys{Range: wire.RangeToProto(s.Range), Store: s.Store})
		}
	}
	return summary
}

// appendRange joins keys to the last range, if they follow it.
func appendRange(ranges []region.Range, keys region.Range) []region.Range {
	if last := len(ranges) - 1; last >= 0 && bytes.Equal(ranges[last].End, keys.Start) {
		ranges[last].End = keys.End
		return ranges
	}
	return append(ranges, keys)
}

// encode cuts each store's part of a plan into pages, and packs those into pieces.
func (d *draft) encode(p *plan.Plan, regions *regionmap.Map) error {
	outranked, granted := map[uint64][]region.Range{}, map[uint64][]int{}
	for _, h := range p.Outranked {
		outranked[h.Store] = appendRange(outranked[h.Store], h.Range)
	}
	for i, g := range p.Grants {
		granted[g.Store] = append(granted[g.Store], i)
	}
	d.pieces = [][]byte{surveys.NewPiece(d.survey, d.summary.GetId(), 0)}
	summary, err := proto.Marshal(d.summary)
	if err != nil {
		return err
	}
	d.addPage(surveys.SummaryPart, summary)
	total := 0
	for _, member := range d.roster {
		var entries []*quarryv1.PlanPage
		for _, keys := range outranked[member.ID] {
			entries = append(entries, &quarryv1.PlanPage{Outranked: []*quarryv1.KeyRange{wire.RangeToProto(keys)}})
		}
		for _, i := range granted[member.ID] {
			entries = append(entries, &quarryv1.PlanPage{Grants: []*quarryv1.Grant{newGrant(i, p.Grants[i], regions)}})
		}
		var page []byte
		for i, entry := range entries {
			// Messages that are written one after another read as one.
			if page, err = (proto.MarshalOptions{}).MarshalAppend(page, entry); err != nil {
				return err
			}
			if len(page) >= pieceBytes || i == len(entries)-1 {
				d.addPage(member.ID, page)
				total, page = total+len(page), page[:0]
			}
		}
		if total > maxPlanBytes {
			return fmt.Errorf("the plan would take over %d MiB: start the stores on their newest folders, or give up those that have none", maxPlanBytes>>20)
		}
	}
	return nil
}

func (d *draft) addPage(store uint64, page []byte) {
	if len(d.pieces[len(d.pieces)-1]) >= pieceBytes {
		d.pieces = append(d.pieces, surveys.NewPiece(d.survey, d.summary.GetId(), len(d.pieces)))
	}
	last := &d.pieces[len(d.pieces)-1]
	*last = surveys.AppendPage(*last, store, page)
}

// commit resets the routes first. They are only hints while the cluster is closed, so that is harmless if the rest fails.
func (d *draft) commit(ctx context.Context, log Log) error {
	var resets errgroup.Group
	resets.SetLimit(resetsAtOnce)
	for _, keys := range d.resets {
		resets.Go(func() error { return reset(ctx, log, keys) })
	}
	if err := resets.Wait(); err != nil {
		return err
	}
	for _, piece := range d.pieces {
		if _, err := log.Write(ctx, state.AddPlanPiece, piece); err != nil {
			return err
		}
	}
	_, err := log.Write(ctx, state.CommitPlan, surveys.NewCommit(d.survey, d.summary.GetId(), len(d.pieces), int(d.summary.GetLost()), d.roster))
	return err
}
