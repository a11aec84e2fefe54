package planmodel

import (
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/plan"
	"quarry.example/quarry/server/internal/replica/plan/plantest"
)

// This file has a survey: the leader's part, and then a store's.

func (w world) surveySteps(c int) {
	s, cl := w.from, &w.from.clusters[c]
	if !cl.surveying {
		w.beginSurvey(operator, c, cl.survey+1)
		return
	}
	for i := range w.stores {
		// A store that has joined this number or a higher one says so, and the survey begins again.
		if disk := &s.stores[i].disk; s.registered(i) && int(s.stores[i].cluster) == c && !w.mayJoin(disk, c) {
			w.beginSurvey(automatic, c, disk.joined+1)
		}
	}
	if cl.answered == cl.roster || cl.answered != 0 && cl.closed && w.without == wholeRoster {
		if p, err := w.makePlan(c); err == nil {
			w.commit(c, w.pick(c, p))
		}
	}
	if !cl.closed {
		w.step(automatic, "the survey is abandoned").clusters[c].endSurvey()
	}
	if w.amends && cl.answered != 0 {
		w.step(fault, "cluster %d has a new leader, which lacks the lists", c).clusters[c].dropLists()
	}
}

// pick has the operator prefer stores with complete copies, but only those among which a plan refuses to choose.
func (w world) pick(c int, p *plantest.Plan) *plantest.Plan {
	var preferred []plan.Pick
	for _, g := range p.Grants {
		if len(g.Rivals) == 0 || w.picksByRank || w.without == operatorPicks {
			continue
		}
		for _, h := range append(g.Rivals, plan.Held{Store: g.Store}) {
			if w.keysIn(g.Range)&^w.from.clusters[c].records[h.Store-1].answer.completeKeys() == 0 {
				preferred = append(preferred, plan.Pick{Store: h.Store})
			}
		}
	}
	if len(preferred) > 0 {
		p, _ = w.makePlan(c, preferred...)
	}
	return p
}

// hearsAnother says that the stores of a closed cluster cannot be named yet, since another answers its leader.
func (w world) hearsAnother(c int) bool {
	for other, cl := range w.from.clusters {
		if other != c && cl.alive {
			return w.from.clusters[c].closed && w.oldClusterAnswers && w.without != oldClusterStops
		}
	}
	return false
}

func (w world) beginSurvey(by cause, c int, number uint8) {
	if int(number) <= w.surveys {
		next := &w.step(by, "cluster %d begins survey %d", c, int(number)).clusters[c]
		next.dropLists()
		next.surveying, next.survey = true, number
	}
}

func (c *cluster) dropLists() {
	c.answered = 0
	for i := range c.records {
		c.records[i].answer = answer{}
	}
}

func (c *cluster) endSurvey() {
	c.dropLists()
	c.surveying = false
}

// keyRanges has key 0, key 1, and both.
var keyRanges = [...]region.Range{{End: []byte{1}}, {Start: []byte{1}}, {}}

// makePlan gives package plan the answers that the leader has. There a store's ID is one more than here.
func (w world) makePlan(c int, preferred ...plan.Pick) (*plantest.Plan, error) {
	cl := &w.from.clusters[c]
	if cl.answered == 0 {
		return nil, nil
	}
	var answers []plantest.Answer
	for i := range w.stores {
		if !cl.answered.has(i) {
			continue
		}
		a := &cl.records[i].answer
		given := plantest.Answer{Store: uint64(i + 1), KeepsClaims: true, Plan: plan.Name{Cluster: uint64(a.plan.cluster), Generation: uint64(a.plan.generation)}}
		for j := range w.stores {
			if !a.plan.omits.has(j) || w.without == rivalsRefused {
				given.Plan.Roster = append(given.Plan.Roster, uint64(j+1))
			}
		}
		for k, c := range a.claims {
			if c.holding != absent && (k == 0 || !a.merged) {
				given.Claims = append(given.Claims, w.listed(a, k))
			}
		}
		answers = append(answers, given)
	}
	intactFrom := region.Timestamp(cl.intactFrom)
	if w.without == returnNeedsNoLoss {
		intactFrom = 0
	}
	if w.without == untakenReturns {
		intactFrom = anyRelease
	}
	return plantest.Make(answers, intactFrom, preferred...)
}

func (w world) listed(a *answer, k int) plan.Claim {
	c := a.claims[k]
	listed := plan.Claim{
		Range: keyRanges[k], Generation: uint64(a.plan.generation), Epoch: region.Epoch{Version: uint64(c.version)}, Term: uint64(c.term),
		Spare: c.holding == spare, Doubted: c.doubted && w.without != doubtListed,
	}
	if a.merged || w.keys == 1 {
		listed.Range = keyRanges[2]
	}
	if c.holding == leaving {
		listed.Taker, listed.Recent = uint64(w.from.moves[c.move].taker+1), c.generation == a.plan.generation || w.without == returnNeedsNoPlan
	}
	if c.holding == spare || c.holding == leaving && w.without != leavingKeepsRank {
		listed.Generation = uint64(c.generation)
	}
	if c.left && w.without != spareHasTaker {
		listed.Taker = maxStores + 1
	}
	if w.without != releaseRanks {
		listed.Released = region.Timestamp(c.released)
	}
	if w.without == generationRanksFirst {
		listed.Generation = 0
	}
	return listed
}

func (w world) keysIn(keys region.Range) (in set) {
	for k := range w.keys {
		if keys.Contains([]byte{byte(k)}) {
			in |= only(k)
		}
	}
	return in
}

// commit has the operator consent to whatever the plan would lose, and holds that against what was given up.
func (w world) commit(c int, p *plantest.Plan) {
	n := w.step(operator, "cluster %d commits its plan", c)
	cl := &n.clusters[c]
	wasClosed := cl.closed
	if wasClosed {
		w.open(n, cl)
	}
	var survive, answered set
	for i := range cl.records {
		r := &cl.records[i]
		r.outranked, r.granted, r.fromSpare, r.standIns = 0, 0, 0, 0
		answered |= r.answer.completeKeys()
		for k, c := range r.answer.claims {
			if c.complete && !c.removed {
				survive |= only(k)
			}
		}
	}
	mayLose := n.forfeit &^ survive
	for _, h := range p.Outranked {
		cl.records[h.Store-1].outranked |= w.keysIn(h.Range)
	}
	for _, h := range p.Kept {
		if r := &cl.records[h.Store-1]; wasClosed {
			r.standIns |= w.keysIn(h.Range) & mayLose &^ r.answer.completeKeys()
		}
	}
	for _, g := range p.Grants {
		r, keys, disk := &cl.records[g.Store-1], w.keysIn(g.Range), &n.stores[g.Store-1].disk
		r.granted, cl.begun = r.granted|keys, cl.begun&^keys
		if g.From != nil {
			r.fromSpare |= keys
		}
		// A plan does nothing if its stores have gone on to another cluster.
		heeded := !w.oldClusterRuns || disk.exists && int(disk.cluster) == c
		n.lostWrite = n.lostWrite || heeded && keys&^r.answer.completeKeys()&^mayLose != 0
		n.worseCopy = n.worseCopy || heeded && keys&answered&^r.answer.completeKeys() != 0
	}
	n.needlessGrant = len(p.Grants) > 0 && !cl.bereft && cl.plan.generation == 0
	cl.intactFrom = 0
	cl.plan, cl.bereft = planName{cluster: uint8(c), generation: cl.survey, omits: below(w.stores) &^ cl.roster}, false
	cl.endSurvey()
}

func (a *answer) completeKeys() set { return (&folder{claims: a.claims}).completeKeys() }

// open has the operator vouch for feeds whenever that is truthful.
func (w world) open(n *state, cl *cluster) {
	cl.closed, cl.floor, cl.keepsFeeds = false, cl.last, !w.oldClusterRuns
	for i := range w.stores {
		if st := &n.stores[i]; cl.records[i].answer.old {
			cl.keepsFeeds = cl.keepsFeeds && w.vouchesFalsely
			if !w.countsShelvedWrites {
				n.forfeit |= st.disk.completeKeys() | st.shelf.completeKeys()
			}
		}
	}
}

func (w world) mayJoin(disk *folder, c int) bool {
	survey := w.from.clusters[c].survey
	return disk.joined < survey || disk.joined == survey && int(disk.cluster) == c || w.without == surveysRise
}

// owesPlan says that a store has yet to save the last plan.
func (s *state) owesPlan(i int) bool {
	disk, c := &s.stores[i].disk, s.clusterOf(i)
	return !c.closed && disk.cluster == s.stores[i].cluster && (disk.plan.cluster != c.plan.cluster || disk.plan.generation != c.plan.generation)
}

// answer takes two steps: a store joins, and then lists its claims. Without marks they are one.
func (w world) answer(i int) {
	st, c := &w.from.stores[i], w.from.clusterOf(i)
	switch {
	case w.hearsAnother(int(st.cluster)):
	case !c.surveying || c.answered.has(i) || w.from.owesPlan(i) && w.without != planBeforeAnswer || !w.mayJoin(&st.disk, int(st.cluster)):
	case st.disk.joined != c.survey || st.disk.cluster != st.cluster || !st.disk.paused:
		n := w.step(automatic, "store %d joins survey %d", i, int(c.survey))
		disk := w.save(n, i)
		disk.cluster, disk.joined, disk.paused = st.cluster, c.survey, true
		if !w.marked(i) {
			n.list(i)
		}
	case w.maySpeak(i):
		w.step(automatic, "store %d answers", i).list(i)
	}
}

func (s *state) list(i int) {
	disk, r := &s.stores[i].disk, s.recordOf(i)
	s.clusterOf(i).answered |= only(i)
	r.answer = answer{disk.plan, disk.claims, disk.merged, disk.old}
	r.answer.claims[0].commit = 0
}

func (w world) adopt(i int) {
	st, c, part := &w.from.stores[i], w.from.clusterOf(i), w.from.recordOf(i)
	if !w.from.owesPlan(i) {
		if st.disk.paused && !c.surveying {
			w.save(w.step(automatic, "store %d learns that the survey is over", i), i).paused = false
		}
		return
	}
	n := w.step(automatic, "store %d saves the plan", i)
	disk := w.save(n, i)
	for k := range w.keys {
		mine := &disk.claims[k]
		if part.outranked.has(k) || disk.joined != c.plan.generation {
			mine.demote(disk.plan.generation)
		}
		if mine.holding == leaving && c.plan.omits.has(int(n.moves[mine.move].taker)) {
			mine.holding, mine.move, mine.generation, mine.term = owned, 0, 0, mine.term+1
		}
		mine.doubted = false
		if part.standIns.has(k) {
			mine.complete = n.beginHistory(i, k, mine.holding != leaving)
		}
		if part.granted.has(k) {
			if !part.fromSpare.has(k) {
				*mine = claim{}
			}
			// Its epoch may repeat an earlier one.
			*mine = claim{holding: owned, commit: mine.commit, complete: mine.complete || n.beginHistory(i, k, true), expires: k == 0 && w.without != grantExpires}
			disk.merged = disk.merged && part.granted == below(maxKeys)
		}
	}
	disk.plan, disk.paused, disk.old = c.plan, false, false
}

// beginHistory says whether a grant or stand-in is complete. A second folder that saves it may have missed writes.
// One that is not served outdates no other copy, until its taker confirms a write.
func (s *state) beginHistory(i, key int, served bool) bool {
	c := s.clusterOf(i)
	if !c.begun.has(key) {
		if s.forfeitWrites(key); served {
			s.outdate(key)
		}
		c.begun, c.unwritten = c.begun|only(key), c.unwritten|only(key)
	}
	return c.unwritten.has(key)
}
