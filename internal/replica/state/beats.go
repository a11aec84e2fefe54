package state

import (
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regiontree"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// This file is the short path for a command of wire.Beats. Its outcome is that of reports.go.

// beatGroup is how many records are fetched together. Three groups fit in the first cache.
const beatGroup = regiontree.PlainGroup

// unsavedBeat waits to be explained, once its whole command has been applied.
type unsavedBeat struct {
	report  region.Report
	index   int
	verdict region.Verdict
}

func (m *Machine) applyBeats(c *command) {
	if c.unheard {
		m.refuseAll(0, c.beats.len(), rules.UnknownStore(c.leader))
		return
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
	for i := 0; i < len(m.unsaved) && m.explaining; i++ {
		m.explainReport(&m.unsaved[i].report, m.unsaved[i].index, m.unsaved[i].verdict)
	}
}

func (m *Machine) judgeBeat(c *command, i int) {
	b := &m.beats[i]
	m.judged[0] = region.Report{Counter: b.Counter, Seen: c.seen, Short: true, Region: region.Region{
		ID: b.ID, Epoch: region.Epoch{Version: b.Version, ConfVer: b.ConfVer}, Leader: c.leader, Term: b.Term, Bytes: b.Bytes, Keys: b.Keys,
	}}
	var verdict [1]region.Verdict
	if m.writer.Hinted(m.judged[:], m.beatHints[i:], verdict[:]); verdict[0] != region.Saved {
		m.unsaved = append(m.unsaved, unsavedBeat{m.judged[0], i - c.beats.first, verdict[0]})
	}
}
