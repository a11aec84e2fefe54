package planmodel

import "testing"

const lockedOut = "the only folder that has served is refused"

// departure is a folder's move to a cluster: from another, at a mark, to go on under a registration.
type departure struct {
	from, resumed uint8
	left          mark
}

// dated is one of two folders of a store.
type dated struct {
	mark mark
	// cluster is the one that it is in, and rolled the last that was open to it.
	cluster, rolled uint8
	moves           [maxClusters + 1]departure
	writes          set // Ghost.
}

// restores is a store whose folder is copied once, and one backup that is restored again and again, whether or not the last
// cluster has opened. A witness saves the store's mark now and then.
type restores struct {
	folders               [2]dated
	copied, closed        bool
	cluster, registration uint8
	running               set
	given, witnessed      mark
	// shown has what the closed cluster has learned from each folder, and from the witness.
	shown [3]mark
	// Ghosts: all writes, those that the witness's mark covers, those of which the cluster has had evidence, and the folders that have served since the copy.
	writes              uint8
	seen, known, served set
	flaw                string
}

func TestNoRestoreMakesAnOldFolderNew(t *testing.T) {
	for name, row := range map[string]struct {
		without rule
		flaw    string
	}{
		"": {},
		"a folder lacks the marks that it skipped":           {foldersKeepDepartures, lostWrite},
		"a mark from a closed cluster binds no other folder": {onlyOpenClustersShow, lockedOut},
		"a store's second folder counts, though refused":     {refusedFoldersShow, lostWrite},
	} {
		t.Run(name, func(t *testing.T) {
			first := mark{1, 1}
			system[restores]{
				initial: restores{folders: [2]dated{{mark: first}}, registration: 1, running: only(0), given: first},
				expand:  func(w *steps[restores]) { restoreSteps(w, row.without) },
				flaw:    func(s *restores) string { return s.flaw },
			}.expect(t, row.flaw)
		})
	}
}

func (f *dated) has(without rule, marks ...mark) bool {
	for _, m := range marks {
		for _, move := range f.moves {
			if f.mark.before(m) || without != foldersKeepDepartures && move.left.before(m) && m.registration < move.resumed {
				return false
			}
		}
	}
	return true
}

func (f *dated) shows(without rule) mark {
	for _, move := range f.moves {
		if move.resumed != 0 && move.from == f.rolled && without != onlyOpenClustersShow {
			return move.left
		}
	}
	return f.mark
}

func (s *restores) save(i int) *dated {
	f := &s.folders[i]
	if f.cluster != s.cluster {
		f.moves[s.cluster] = departure{f.cluster, s.registration, f.mark}
	}
	f.cluster, f.mark = s.cluster, mark{s.registration, f.mark.saves + 1}
	if s.given = f.mark; !s.closed {
		f.rolled, s.served = s.cluster, s.served|only(i)
	}
	return f
}

func restoreSteps(w *steps[restores], without rule) {
	s := w.from
	if !s.copied {
		n := w.step(fault, "the folder is copied")
		n.copied, n.folders[1], n.served = true, s.folders[0], 0
	}
	if s.cluster < maxClusters {
		n := w.step(fault, "the backup is restored")
		n.cluster, n.closed, n.running, n.given, n.shown, n.known = s.cluster+1, true, 0, mark{}, [3]mark{}, 0
	}
	if s.closed {
		n := w.step(automatic, "the witness registers")
		n.shown[2], n.known = s.witnessed, s.known|s.seen
	}
	for i := range s.folders {
		f := &s.folders[i]
		admitted := s.closed && f.has(without, s.shown[:]...) || !s.closed && f.cluster == s.cluster && f.has(without, s.given)
		if s.closed && !admitted && s.served == only(i) {
			w.step(automatic, "folder %d is refused", i).flaw = lockedOut
		}
		if s.closed && !admitted && s.running.has(1-i) {
			n := w.step(automatic, "folder %d is refused, after the other has registered", i)
			if n.known |= f.writes; without != refusedFoldersShow {
				n.shown[i] = f.shows(without)
			}
		}
		if admitted && f.mark != (mark{}) && s.registration < 5 {
			n := w.step(automatic, "folder %d registers", i)
			if n.registration, n.running = s.registration+1, only(i); s.closed {
				n.shown[i], n.known = f.shows(without), s.known|f.writes
			} else {
				n.save(i)
			}
		}
		switch {
		case !admitted || !s.running.has(i):
		case s.closed && f.mark.registration != s.registration:
			w.step(automatic, "folder %d joins the survey", i).save(i)
		case s.closed:
			n := w.step(operator, "the cluster opens")
			if n.closed = false; s.known&^n.save(i).writes != 0 {
				n.flaw = lostWrite
			}
		default:
			n := w.step(automatic, "the witness saves its roll")
			if n.witnessed, n.seen = s.given, f.writes; s.writes < 2 {
				n = w.step(load, "folder %d confirms a write", i)
				n.save(i).writes |= only(int(s.writes))
				n.writes++
			}
		}
	}
}
