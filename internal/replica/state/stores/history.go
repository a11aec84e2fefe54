package stores

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// In one cluster a store's marks are in one line. Restores make branches, and a higher mark on one does not cover a lower
// mark on another. So a folder is old unless it has been through every mark that its store is known to have shown.

// maxHistory is how many of a folder's departures count, and how many marks are kept of a store: the latest.
const maxHistory = 64

// history is the marks that a folder has been through: all up to its own, but for those that it skipped.
type history struct {
	mark  region.Mark
	skips []skip
}

// skip is the marks between a folder's last in one cluster and its registration in the next.
type skip struct {
	left    region.Mark
	resumed uint64
}

func historyOf(at rules.Step, folder *quarryv1.Folder) history {
	h := history{mark: wire.MarkFromProto(folder.GetMark())}
	if at.Version >= rules.Version7 {
		for _, d := range latest(folder.GetDepartures(), maxHistory) {
			h.skips = append(h.skips, skip{wire.MarkFromProto(d.GetMark()), d.GetRegistration()})
		}
	}
	return h
}

func latest[T any](all []T, count int) []T { return all[max(len(all)-count, 0):] }

func (h history) lacks(mark region.Mark) bool { return h.mark.Compare(mark) < 0 || h.skipped(mark) }

func (h history) skipped(mark region.Mark) bool {
	return mark != anyMark && slices.ContainsFunc(h.skips, func(s skip) bool {
		return s.left.Compare(mark) < 0 && mark.Registration < s.resumed
	})
}

// lastShown returns a folder's last mark in a cluster that was open, which is one that gave it a roll. What it saved in
// closed ones was shown to nobody, so another folder need not have it.
func lastShown(folder *quarryv1.Folder) region.Mark {
	cluster, mark, open := folder.GetClusterId(), folder.GetMark(), latest(folder.GetRoll().GetClusters(), 1)
	for _, d := range slices.Backward(folder.GetDepartures()) {
		if !slices.Contains(open, cluster) {
			cluster, mark = d.GetCluster(), d.GetMark()
		}
	}
	return wire.MarkFromProto(mark)
}

// shown returns the marks that the store is known to have been at before the restore.
func (s *store) shown() []region.Mark { return append([]region.Mark{s.restoredMark}, s.lowerMarks...) }

func (s *store) noteShown(mark region.Mark) {
	marks := append(s.shown(), mark)
	slices.SortFunc(marks, func(a, b region.Mark) int { return b.Compare(a) })
	marks = slices.CompactFunc(marks, func(a, b region.Mark) bool { return a.Registration == b.Registration })
	s.restoredMark, s.lowerMarks = marks[0], marks[1:min(len(marks), maxHistory)]
}

// isOld says that a folder lacks something that the store has shown.
func (t *Table) isOld(s *store, h history) bool {
	least := t.leastMark(s)
	returning := (t.gate.closed || s.awaited) && least != anyMark
	return h.lacks(least) || returning && slices.ContainsFunc(s.shown(), h.skipped)
}

// saveHistories writes two lists for each store, in order.
func (t *Table) saveHistories() (buf []byte) {
	for _, s := range t.sorted {
		buf = wire.AppendUints(buf, uint64(len(s.lowerMarks)))
		for _, mark := range s.lowerMarks {
			buf = wire.AppendUints(buf, mark.Registration, mark.Saves)
		}
		buf = wire.AppendUints(buf, uint64(len(s.brought.skips)))
		for _, skipped := range s.brought.skips {
			buf = wire.AppendUints(buf, skipped.left.Registration, skipped.left.Saves, skipped.resumed)
		}
		if t.gate.closed {
			buf = wire.AppendUints(buf, s.backedUp.Registration, s.backedUp.Saves)
		}
	}
	return buf
}

func (t *Table) loadHistories(d *wire.Decoder) {
	mark := func() region.Mark { return region.Mark{Registration: d.Uint(), Saves: d.Uint()} }
	for _, s := range t.sorted {
		rules.ReadEach(d, func() { s.lowerMarks = append(s.lowerMarks, mark()) })
		rules.ReadEach(d, func() { s.brought.skips = append(s.brought.skips, skip{mark(), d.Uint()}) })
		if t.gate.closed {
			s.backedUp = mark()
		}
	}
}
