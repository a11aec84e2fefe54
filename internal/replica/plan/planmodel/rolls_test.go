package planmodel

import "testing"

// roll is a table of stores, or a copy of one.
type roll struct{ joined, removed set }

// rolled is one key on stores that join and are given up, a backup from any moment, and one restore. It holds for both kinds of store.
type rolled struct {
	table, backup roll
	kept          [maxStores]roll
	holders       set
	newest        set // Ghost: the holder that has every write which the operator has not given up.
	restored      bool
	returned      set
	witnesses     set // Ghost: the stores that had a roll, and had not been given up, when the cluster was lost.
	flaw          string
}

func TestARestoreLearnsOfEveryStoreThatMatters(t *testing.T) {
	for name, row := range map[string]struct {
		without rule
		flaw    string
	}{
		"":                              {},
		"a roll has those that joined":  {rollHasJoiners, lostWrite},
		"a roll has those removed":      {rollHasRemovals, twoOwners},
		"it is saved before an order":   {rollBeforeOrder, lostWrite},
		"it is saved before a plan too": {rollBeforePlan, lostWrite},
		"the exception: only stores that were given up return": {witnessReturns, lostWrite},
	} {
		t.Run(name, func(t *testing.T) {
			first := roll{joined: only(0)}
			system[rolled]{
				initial: rolled{table: first, backup: first, holders: only(0), newest: only(0)},
				expand:  func(w *steps[rolled]) { rollSteps(w, row.without) },
				flaw:    func(s *rolled) string { return s.flaw },
			}.expect(t, row.flaw)
		})
	}
}

func rollSteps(w *steps[rolled], without rule) {
	s := w.from
	if s.restored {
		returnSteps(w, without)
		return
	}
	w.step(operator, "a backup is taken").backup = s.table
	n := w.step(fault, "the cluster is restored")
	live := s.table.joined &^ s.table.removed
	n.restored, n.table = true, s.backup
	for i, kept := range s.kept {
		n.witnesses |= kept.joined & live & only(i)
	}
	for i := range maxStores {
		if !s.table.joined.has(i) {
			w.step(load, "store %d joins", i).table.joined |= only(i)
		}
		if !live.has(i) {
			continue
		}
		w.step(automatic, "store %d saves the roll", i).kept[i] = s.table
		w.step(fault, "store %d is given up", i).table.removed |= only(i)
		if s.holders&live == 0 {
			n := w.step(operator, "a survey, which every store answers, grants the key to store %d", i)
			n.holders, n.newest = s.holders|only(i), only(i)
			for j := range maxStores {
				if live.has(j) && without != rollBeforePlan {
					n.kept[j] = s.table
				}
			}
		}
		for j := range maxStores {
			if s.holders.has(i) && live.has(j) {
				n := w.step(load, "store %d hands the key to %d", i, j)
				if n.holders, n.newest = s.holders&^only(i)|only(j), only(j); without != rollBeforeOrder {
					n.kept[i] = s.table
				}
			}
		}
	}
}

// returnSteps has the operator give no consent, and name any stores that the cluster accepts.
func returnSteps(w *steps[rolled], without rule) {
	s := w.from
	for i, kept := range s.kept {
		n := w.step(automatic, "store %d registers", i)
		n.returned, n.table.joined = s.returned|only(i), s.table.joined|only(i)
		if without != rollHasJoiners {
			n.table.joined |= kept.joined
		}
		if without != rollHasRemovals {
			n.table.removed |= kept.removed
		}
	}
	if staying := s.table.joined &^ s.table.removed; staying&^s.returned == 0 && (s.returned&s.witnesses != 0 || without == witnessReturns) {
		if n := w.step(operator, "the cluster opens"); s.newest&staying == 0 && s.newest&s.table.removed == 0 {
			n.flaw = lostWrite
		} else if s.holders&staying&^s.newest != 0 {
			n.flaw = twoOwners
		}
	}
}
