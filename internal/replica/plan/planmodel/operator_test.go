package planmodel

import "math/bits"

// This file has what the operator does to a cluster: removals, give-ups, restores and resets.

func (w world) clusterSteps(c int) {
	cl := &w.from.clusters[c]
	if w.clocks && !cl.closed {
		w.step(fault, "the clock of cluster %d jumps ahead", c).clusters[c].last = topTimestamp
	}
	for i := range w.stores {
		if cl.roster.has(i) && (!cl.closed || w.amends) && w.mayShrinkTo(cl.roster&^only(i)) {
			w.removalSteps(c, i)
		}
	}
	if w.oldClusterAnswers && c != int(w.from.newest) {
		w.stopForGood(c)
	}
	w.surveySteps(c)
	if w.resets {
		w.mapSteps(c)
	}
}

func (sc *scenario) mayShrinkTo(roster set) bool {
	return roster != 0 && bits.OnesCount8(uint8(below(sc.stores)&^roster&^sc.joiners)) <= sc.giveUps
}

func (w world) removalSteps(c, i int) {
	cl := &w.from.clusters[c]
	r, st := &cl.records[i], &w.from.stores[i]
	vacant := r.vacant && (r.vacantAt == r.mark || w.without == vacancyHasMark)
	vacant = vacant || w.vacancies && int(st.cluster) == c && w.from.vacant(i) && r.mark == st.disk.mark
	if vacant || w.without == removalAsksStore && !cl.routes[0].has(i) {
		n := w.step(load, "store %d is removed", i)
		n.clusters[c].remove(i)
		w.giveUp(n, i)
		// A joiner's spares are from a store that is given up.
		if !w.joiners.has(i) {
			n.forfeit = w.from.forfeit
		}
	}
	if w.removals {
		return
	}
	by := fault
	if _, err := w.makePlan(c); err != nil {
		by = operator // Only where there can be no plan may progress rest on a give-up.
	}
	n := w.step(by, "store %d is given up", i)
	n.clusters[c].remove(i)
	n.clusters[c].bereft, n.clusters[c].intactFrom = true, max(cl.intactFrom, r.untakenFrom)
	w.giveUp(n, i)
}

func (c *cluster) remove(i int) {
	c.roster, c.answered, c.records[i] = c.roster&^only(i), c.answered&^only(i), record{}
}

// giveUp notes what the operator has agreed to lose.
func (w world) giveUp(n *state, i int) {
	st := &n.stores[i]
	for _, f := range []*folder{&st.disk, &st.shelf} {
		f.old = f.exists
		n.forfeit |= f.completeKeys()
		for k := range f.claims {
			f.claims[k].removed = f.claims[k].complete
		}
	}
	// After the last restore no roster can name it again, so the search need not keep it.
	if (w.oldClusterRuns || int(n.newest) == w.restores) && !w.givenUpStoresRun && !w.bothRejoin {
		n.stop(i)
		if st.disk = (folder{}); n.unborn == 0 {
			st.shelf = folder{}
		}
	}
}

func (f *folder) completeKeys() (keys set) {
	for k, c := range f.claims {
		if c.complete {
			keys |= only(k)
		}
	}
	return keys
}

func (s *state) outdate(key int) {
	s.eachCopy(key, func(c *claim) { c.complete, c.removed = false, false })
	for c := range s.clusters {
		s.clusters[c].unwritten &^= only(key)
	}
}

// forgetWrites begins a key's history again.
func (s *state) forgetWrites(key int) {
	s.outdate(key)
	s.forfeitWrites(key)
}

func (s *state) forfeitWrites(key int) {
	s.forfeit |= only(key)
	s.subscriber.missed = s.subscriber.missed || key == 0
}

// restore founds a cluster on the worst backup, which knows no mark, plan, removal or timestamp. The operator may name any
// roster, even one with a store that was given up before. To name a store later is the same as its being slow.
func (w world) restore() {
	for roster := range below(w.stores) + 1 {
		if int(w.from.newest) == w.restores || !w.mayShrinkTo(roster) {
			continue
		}
		n := w.step(fault, "cluster %d is restored, with the roster %03b", int(w.from.newest)+1, int(roster))
		if !w.oldClusterRuns {
			n.destroyCluster()
		}
		n.newest++
		n.clusters[n.newest] = cluster{alive: true, closed: true, bereft: true, intactFrom: anyRelease, surveying: w.surveys > 0, survey: 1, roster: roster}
		for i := range w.stores {
			if !roster.has(i) {
				w.giveUp(n, i)
			}
		}
	}
}

// stopForGood lets the operator name the newest cluster's stores, and so give up what the others have by now.
func (w world) stopForGood(c int) {
	n := w.step(operator, "cluster %d is stopped for good", c)
	n.clusters[c] = cluster{}
	for i := range w.stores {
		if !n.clusters[n.newest].roster.has(i) {
			w.giveUp(n, i)
		}
	}
}

// destroyCluster also drops its parcels, which only a store that is active in it would take.
func (s *state) destroyCluster() {
	s.clusters[s.newest] = cluster{}
	for i := range s.stores {
		s.stop(i)
	}
	for m := range s.moves {
		s.moves[m].sentIn = [maxClusters]set{}
	}
}

// mapSteps make the map forget or lie. It is read only where a rule has been taken out.
func (w world) mapSteps(c int) {
	cl := &w.from.clusters[c]
	for k := range w.keys {
		w.step(fault, "key %d is reset", k).clusters[c].routes[k] = 0
		for i := range w.stores {
			w.step(fault, "a late or wrong report gives key %d to %d", k, i).clusters[c].routes[k] = only(i)
			if w.without == onlyPlansGrant && cl.routes[k]&cl.roster == 0 && cl.roster != below(w.stores) && w.from.active(i) {
				n := w.step(operator, "store %d makes key %d anew, as the map has no owner", i, k)
				n.forgetWrites(k)
				w.save(n, i).claims[k] = claim{holding: owned, complete: true, expires: true}
			}
		}
	}
}
