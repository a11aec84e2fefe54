package planner

import (
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

// noteBreaches gives an obstacle to each region that breaks its rules, if the plan says nothing else of it. The rest of the
// planner looks only for what today's stores could improve. The verdict is the judge's, as it is for status.
func (p *planner) noteBreaches() {
	if len(p.saved.Rules) == 0 || p.cut || !p.plansFor(Rule) {
		return
	}
	labels := make(map[uint64]map[string]string, len(p.stores))
	for _, s := range p.stores {
		labels[s.ID] = s.Labels
	}
	judge := placement.NewJudge(p.saved.Rules, labels)
	for _, s := range p.stores {
		judge.KeepsClaims[s.ID] = s.KeepsClaims
	}
	var judged region.Region
	for i := range p.regions {
		r := &p.regions[i]
		if r.obstacle != noObstacle || r.change != 0 && !p.isUndone(&p.changes[r.change-1]) {
			continue
		}
		judged.Range = region.Range{Start: p.index[r.piece].Range.Start, End: p.index[int(r.piece)+int(r.edges)].Range.End}
		judged.Leader, judged.Peers = p.ids[r.leader], judged.Peers[:0]
		for _, peer := range p.peersOf(r) {
			judged.Peers = append(judged.Peers, p.ids[peer])
		}
		if breaches := judge.Breaches(&judged); breaches&placement.OneCopy != 0 {
			r.obstacle = oneCopy
		} else if breaches != 0 {
			r.obstacle = ruleWaits
		} else if r.tenancy == shared {
			r.obstacle = p.whyShared(r)
		}
	}
}
