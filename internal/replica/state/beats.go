package state

import (
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regiontree"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// This file is the short path for a command of wire.Beats. Its outcome is that of reports.go.

// beatGroup is how many records are fetched together. Three groups fit in the first cache.
const beatGroup = regiontree.PlainGroup

// unsavedBeat waits to be explained, once its whole command has been applied.
type unsavedBeat struct {
	index   int
	id      uint64
	verdict region.Verdict
}

func (m *Machine) applyBeats(c *command) (rest *postponed) {
	if c.unheard {
		m.refuseAll(0, c.beats.len(), rules.UnknownStore(c.leader))
		return nil
	}
	m.unsaved = m.unsaved[:0]
	for next := c.beats.first; next < c.beats.end; {
		// Records are fetched a group ahead, whichever commands they are for.
		for m.warmedBeats < min(next+2*beatGroup, len(m.beats)) {
			group := m.beatHints[m.warmedBeats:min(m.warmedBeats+beatGroup, len(m.beats))]
			m.writer.Warm(group)
			m.warmedBeats += len(group)
		}
		end := min(next+beatGroup, c.beats.end)
		if next += m.writer.Plain(c.leader, c.seen, m.beats[next:end], m.beatHints[next:end]); next < end {
			m.judgeBeat(c, next)
			next++
		}
	}
	if rest = m.postpone(); rest == nil {
		m.explainBeats(c)
	}
	return rest
}

// explainBeats adds the unsaved beats to the answer.
func (m *Machine) explainBeats(c *command) {
	for group := range slices.Chunk(m.unsaved, beatGroup/2) {
		hints := make([]regiontree.Hint, 0, beatGroup)
		for _, u := range group {
			hints = append(hints, m.beatHints[c.beats.first+u.index])
		}
		m.writer.WarmGrounds(hints)
		for _, u := range group {
			m.explainReport(m.reportOf(c, c.beats.first+u.index), u.index, u.verdict)
		}
	}
}

// reportOf returns a beat as m.judged.
func (m *Machine) reportOf(c *command, i int) *region.Report {
	b := &m.beats[i]
	m.judged[0] = region.Report{Counter: b.Counter, Seen: c.seen, Short: true, Region: region.Region{
		ID: b.ID, Epoch: region.Epoch{Version: b.Version, ConfVer: b.ConfVer}, Leader: c.leader, Term: b.Term, Bytes: b.Bytes, Keys: b.Keys,
	}}
	return &m.judged[0]
}

func (m *Machine) judgeBeat(c *command, i int) {
	m.reportOf(c, i)
	var verdict [1]region.Verdict
	if m.writer.Warmed(m.judged[:], m.beatHints[i:], verdict[:]); verdict[0] != region.Saved && m.explaining {
		m.unsaved = append(m.unsaved, unsavedBeat{i - c.beats.first, m.beats[i].ID, verdict[0]})
	}
}
