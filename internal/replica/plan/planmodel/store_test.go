package planmodel

// This file has what a store does by itself: it starts, writes, splits, merges and moves regions.

func (w world) storeSteps(i int) {
	s, st := w.from, &w.from.stores[i]
	if st.running && w.crashing.has(i) {
		w.step(fault, "store %d crashes", i).stop(i)
	}
	if w.copied.has(i) && st.disk.exists && !st.shelf.exists && (w.joiners == 0 || s.unborn != 0) {
		w.step(fault, "the folder of %d is copied", i).stores[i].shelf = st.disk
	}
	if st.shelf.exists {
		n := w.step(operator, "store %d is put on its other folder", i)
		n.stop(i)
		n.stores[i].disk, n.stores[i].shelf = st.shelf, st.disk
		w.rejoin(i)
	}
	if w.bothRejoin && st.disk.exists && !st.shelf.exists && !s.clusters[s.newest].roster.has(i) {
		n := w.step(fault, "the folder of %d is set aside", i)
		n.stop(i)
		n.stores[i].disk, n.stores[i].shelf = folder{}, st.disk
	}
	for c := range int(s.newest) + 1 {
		if st.disk.exists && (!st.running || int(st.cluster) != c) {
			w.start(i, c)
		}
	}
	if !s.registered(i) {
		return
	}
	if st.disk.mark.registration == st.registration && s.recordOf(i).mark != st.disk.mark {
		w.step(automatic, "the replicas get the mark of %d", i).lodge(i)
	}
	w.answer(i)
	w.adopt(i)
	if !s.active(i) {
		return
	}
	for k := range w.keys {
		if s.serves(i, k) {
			w.write(i, k)
			w.release(i, k)
			if w.resets {
				w.step(automatic, "store %d reports key %d", i, k).clusterOf(i).routes[k] = only(i)
			}
		}
	}
	w.feed(i)
	w.reshape(i)
	for m := range int(s.moved) {
		w.give(i, m)
		w.take(i, m)
	}
	if w.removals && w.marked(i) && s.vacant(i) {
		r := w.step(automatic, "store %d says that it has no claim", i).recordOf(i)
		r.vacant, r.vacantAt = true, st.disk.mark
	}
}

func (s *state) vacant(i int) bool {
	disk := &s.stores[i].disk
	return s.active(i) && !disk.paused && !s.owesPlan(i) && max(disk.claims[0].holding, disk.claims[1].holding) <= spare
}

// stop ends a process, and with it the connections on which receipts were coming.
func (s *state) stop(i int) {
	st := &s.stores[i]
	st.running, st.cluster, st.registration = false, 0, 0
	for m := range s.moves {
		if int(s.moves[m].giver) == i {
			s.moves[m].receipt = false
		}
	}
}

func (w world) start(i, c int) {
	disk, cl := &w.from.stores[i].disk, &w.from.clusters[c]
	foreign := int(disk.cluster) != c
	refused := !cl.roster.has(i) || !cl.closed && (foreign || disk.mark.before(cl.records[i].mark) && w.without != markChecked)
	let := !cl.closed && (int(disk.cluster) < c && w.without == noLateFolder || int(disk.cluster) > c && w.without == noWayBack)
	if !cl.alive || refused && !let {
		return
	}
	n := w.step(automatic, "store %d starts in cluster %d", i, c)
	n.stop(i)
	st, next := &n.stores[i], &n.clusters[c]
	st.running, st.cluster = true, uint8(c)
	if w.without != registrationVoidsAnswer {
		next.answered, next.records[i].answer = cl.answered&^only(i), answer{}
	}
	if cl.closed && w.without != floorFromStores {
		next.last = max(next.last, disk.bound)
	}
	if let {
		st.disk.cluster, st.disk.plan.cluster = uint8(c), uint8(c)
		next.roster |= only(i)
	}
	if st.registration = disk.mark.registration; w.marked(i) && w.without != markHasRegistration {
		st.registration = max(next.records[i].registration, disk.mark.registration) + 1
		next.records[i].registration = st.registration
		if !foreign || let || w.without == noSaveWhileForeign {
			w.save(n, i)
		}
	}
}

// rejoin brings a store's other folder back under a new ID, with its claims as spares.
func (w world) rejoin(i int) {
	s := w.from
	for j := range w.stores {
		// Its store must have been given up, which matters only if a restore can take that store's old folder.
		if !s.unborn.has(j) || w.restores > 0 && s.clusters[s.newest].roster.has(i) {
			continue
		}
		n := w.step(fault, "the other folder of %d joins as store %d", i, j)
		was := s.stores[i].shelf
		disk := folder{exists: true, cluster: s.newest, joined: was.joined, plan: planName{cluster: s.newest}, bound: was.bound, claims: was.claims, merged: was.merged}
		for k := range disk.claims {
			if w.without != rejoinsAsSpares {
				disk.claims[k].demote(was.plan.generation)
			}
		}
		n.stores[i].shelf, n.stores[j].disk = folder{}, disk
		n.unborn, n.clusters[s.newest].roster = s.unborn&^only(j), s.clusters[s.newest].roster|only(j)
	}
}

// demote makes a claim a spare, which keeps its rank.
func (c *claim) demote(generation uint8) {
	if c.holding == leaving {
		c.left, generation = true, c.generation
	}
	if c.holding > spare {
		c.holding, c.generation, c.move, c.doubted = spare, generation, 0, false
	}
}

// marked says whether a store's marks are modelled. They can matter only if it restarts.
func (sc *scenario) marked(i int) bool { return (sc.crashing | sc.copied).has(i) }

// save returns a store's folder for a change, which raises its mark.
func (w world) save(n *state, i int) *folder {
	st := &n.stores[i]
	if st.disk.mark.registration != st.registration {
		st.disk.mark = mark{registration: st.registration}
	} else if w.marked(i) {
		st.disk.mark.saves++
	}
	return &st.disk
}

// lodge gives the replicas a store's mark.
func (s *state) lodge(i int) {
	st := &s.stores[i]
	r := s.recordOf(i)
	r.mark = st.disk.mark
	for _, c := range st.disk.claims {
		if c.released != 0 {
			r.untakenFrom = max(r.untakenFrom, c.released+1)
		}
	}
	if st.shelf.exists && st.shelf.mark != st.disk.mark {
		st.shelf.old = true
	}
}

// maySpeak says whether a store may tell anyone of what it has saved.
func (w world) maySpeak(i int) bool {
	return w.from.recordOf(i).mark == w.from.stores[i].disk.mark || w.without == markBeforeMessages
}

// timestamp is the least that the cluster can hand out. A clock that is ahead is a step of its own.
func (w world) timestamp(n *state, i int) uint8 {
	if !w.clocks {
		return 0
	}
	c, disk := n.clusterOf(i), &n.stores[i].disk
	c.last++
	n.timeBack = n.timeBack || c.last <= disk.bound
	disk.bound = c.last
	return c.last
}

func (w world) write(i, k int) {
	if w.marked(i) {
		w.save(w.step(load, "store %d saves a write, unconfirmed", i), i)
	}
	if w.without == markAfterSaving {
		n := w.step(fault, "store %d sends its next mark, and crashes before that save", i)
		n.lodge(i)
		n.recordOf(i).mark.saves++
		n.stop(i)
	}
	n := w.step(load, "store %d confirms a write to key %d", i, k)
	commit, mine := w.timestamp(n, i), &w.save(n, i).claims[k]
	if w.clocks {
		n.timeBack = n.timeBack || commit <= mine.commit
		n.subscriber.missed = n.subscriber.missed || commit <= n.subscriber.resolved
	}
	n.outdate(k)
	n.forfeit &^= only(k)
	mine.commit, mine.complete = commit, true
	if w.without != markBeforeConfirming {
		n.lodge(i)
	}
}

func (w world) feed(i int) {
	s := w.from
	if !s.serves(i, 0) || !w.maySpeak(i) {
		return
	}
	sub, st, c := s.subscriber, &s.stores[i], s.clusterOf(i)
	known := sub.cluster == st.cluster || c.keepsFeeds && sub.cluster+1 == st.cluster && sub.resolved <= c.floor ||
		w.without == restoreExpires || w.without == positionHasCluster && sub.resolved > c.floor
	var n *state
	if known && !st.disk.claims[0].expires {
		n = w.step(load, "the feed goes on from store %d", i)
		n.silentGap = sub.missed
	} else {
		n = w.step(load, "the feed expires, and starts afresh from store %d", i)
		n.eachCopy(0, func(c *claim) { c.expires = false })
	}
	n.subscriber = subscriber{cluster: st.cluster, resolved: w.timestamp(n, i)}
}

func (w world) reshape(i int) {
	was := &w.from.stores[i].disk
	a, b := was.claims[0], was.claims[1]
	version := max(a.version, b.version) + 1
	if a.holding != owned || b.holding != owned || int(version) > w.reshapes || was.paused {
		return
	}
	disk := w.save(w.step(load, "store %d splits or merges", i), i)
	disk.merged = !disk.merged
	for k := range disk.claims {
		c := &disk.claims[k]
		c.version, c.term, c.released = version, max(a.term, b.term), max(a.released, b.released)
	}
}

func (w world) release(i, key int) {
	s, was := w.from, &w.from.stores[i].disk
	if was.paused || int(s.moved) == w.moves || w.upgraded && was.plan.generation == 0 || was.merged && key > 0 {
		return
	}
	for taker := range w.stores {
		if taker == i || !s.clusterOf(i).roster.has(taker) {
			continue
		}
		n := w.step(load, "store %d releases key %d to %d", i, key, taker)
		// The request for the timestamp of the release carries the mark, so no other folder has an earlier release still to come.
		n.lodge(i)
		disk := w.save(n, i)
		for k := range w.keys {
			if c := &disk.claims[k]; k == key || disk.merged {
				c.holding, c.move, c.term, c.generation, c.released = leaving, n.moved, c.term+1, disk.plan.generation, n.moved+1
			}
		}
		n.moves[n.moved] = move{giver: uint8(i), taker: uint8(taker)}
		n.moved++
	}
}

// leavingBy returns what a folder has that leaves by a move.
func (f *folder) leavingBy(m int) (parcel [maxKeys]claim, some bool) {
	for k, c := range f.claims {
		if c.holding == leaving && int(c.move) == m {
			c.generation = 0
			parcel[k], some = c, true
		}
	}
	return parcel, some
}

// give sends what is leaving, and deletes it on a receipt.
func (w world) give(i, m int) {
	st := &w.from.stores[i]
	parcel, some := st.disk.leavingBy(m)
	switch {
	case !some:
	case w.from.moves[m].receipt && !st.disk.paused:
		n := w.step(automatic, "store %d drops what has left", i)
		n.moves[m].receipt = false
		disk := w.save(n, i)
		for k := range disk.claims {
			if c := &disk.claims[k]; parcel[k].holding != absent && c.generation != disk.plan.generation {
				// The receipt may be for a copy that has been given up since.
				c.demote(c.generation)
				c.removed = c.complete
			} else if parcel[k].holding != absent {
				*c, disk.merged = claim{}, false
			}
		}
	case w.maySpeak(i):
		sent := &w.step(automatic, "store %d sends parcel %d", i, m).moves[m]
		sent.parcel = parcel
		sent.sentIn[st.cluster] |= only(int(st.disk.plan.generation))
	}
}

func (w world) take(i, m int) {
	mv, disk := &w.from.moves[m], &w.from.stores[i].disk
	current := mv.sentIn[disk.cluster].has(int(disk.plan.generation)) || w.without == parcelHasGeneration && mv.sentIn != [maxClusters]set{}
	if int(mv.taker) != i || !current || disk.paused && w.without != joiningPauses {
		return
	}
	if w.taken(disk, m) {
		giver := &w.from.stores[mv.giver]
		if _, awaited := giver.disk.leavingBy(m); awaited && giver.running && w.maySpeak(i) {
			w.step(automatic, "store %d gives a receipt for parcel %d", i, m).moves[m].receipt = true
		}
		return
	}
	for k, c := range mv.parcel {
		if c.holding != absent && disk.claims[k].holding > spare {
			return
		}
	}
	n := w.step(automatic, "store %d takes parcel %d", i, m)
	if w.without != takeRaisesBound {
		w.timestamp(n, i)
	}
	next := w.save(n, i)
	next.receipts |= only(m)
	next.merged = mv.parcel[0].holding != absent && mv.parcel[1].holding != absent
	for k, c := range mv.parcel {
		if c.holding != absent {
			c.holding, c.move, c.expires = owned, 0, c.expires && w.without != expiryTravels
			next.claims[k] = c
		}
	}
	if !w.marked(i) {
		n.lodge(i) // It has no step of its own for that.
	}
}

func (w world) taken(disk *folder, m int) bool {
	for other, mv := range w.from.moves {
		alike := w.without == moveHasID && mv.parcel[0].term == w.from.moves[m].parcel[0].term
		if disk.receipts.has(other) && (other == m || alike) {
			return true
		}
	}
	return false
}
