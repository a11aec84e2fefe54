package state

import (
	"cmp"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/slab"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// fewReports is about how many an entry of heartbeats holds beside them.
const fewReports = 32

// runBreak is reports that interrupt a run of valid heartbeats: the pieces of a split or merge, or
// what is refused for a cause.
type runBreak struct {
	start, end int
	cause      error
}

// checkReports does all that a command's reports need of the tables, and finds its breaks.
func (m *Machine) checkReports(s rules.Step, c *command) {
	if c.refused = m.CheckRoutes(); c.refused != nil {
		return
	}
	if c.leader != 0 {
		c.unheard = !m.hear(s, c.leader, c.seen)
		return
	}
	reports, first := m.batch.Reports, len(m.breaks)
	// Another core may have decoded them.
	slab.Prefetch(reports[c.first:c.end])
	var heard uint64
	for start, end := c.first, c.first+1; start < c.end; start, end = end, end+1 {
		for end < c.end && m.batch.Joined[end] {
			end++
		}
		if end-start == 1 && isPlain(&reports[start], heard) {
			continue
		}
		if cause := m.check(s, reports[start:end], &heard); cause != nil || end-start > 1 {
			m.breaks = append(m.breaks, runBreak{start, end, cause})
		}
	}
	c.breaks = m.breaks[first:]
}

// hear notes a report of a leader's, and says whether that store is registered.
func (m *Machine) hear(s rules.Step, leader, seen uint64) bool {
	registered := m.stores.Hear(s, leader)
	if registered {
		m.registry.NoteSeen(leader, seen)
	}
	return registered
}

// isPlain reports whether r is a short heartbeat in which check would find nothing to refuse and no store to look up.
func isPlain(r *region.Report, heard uint64) bool {
	return r.Short && r.Roles == nil && r.Leader == heard && min(r.ID, r.Epoch.Version, r.Leader) != 0 &&
		r.Epoch.Version|r.Epoch.ConfVer|r.Term|r.Counter <= region.MaxSequence && r.Bytes|r.Keys <= region.MaxRegionSize
}

// applyReports judges a command's checked reports in order. Heartbeats go to the tree in runs, which
// lets it fetch their memory ahead.
func (m *Machine) applyReports(s rules.Step, c *command) Result {
	if err := cmp.Or(refusal.Invalid.If(c.malformed), c.refused); err != nil {
		return Result{Err: err}
	}
	m.replies = wire.AppendUints(m.replies, s.Position)
	if c.leader != 0 {
		return Result{Reports: c.beats.len(), rest: m.applyBeats(c)}
	}
	// Short commands are fetched for together. The tree does that for the parts of a long one.
	if end := min(c.first+fewReports, len(m.hints)); m.warmedReports < c.end && c.end < end {
		m.writer.WarmReports(m.batch.Reports[c.first:end], m.hints[c.first:end])
		m.warmedReports = end
	}
	run := c.first
	for _, b := range c.breaks {
		m.saveHeartbeats(c, run, b.start)
		run = b.end
		if b.cause != nil {
			m.refuse(s, c, b)
			continue
		}
		m.writer.Pieces(m.batch.Reports[b.start:b.end], m.hints[b.start:b.end], m.verdicts[b.start:b.end])
		m.explain(c, b.start, b.end)
	}
	m.saveHeartbeats(c, run, c.end)
	if c.idsLeft {
		m.counters.NoteSavedIDs(m.batch.Reports[c.first:c.end], m.verdicts[c.first:c.end])
	}
	return Result{Reports: c.end - c.first}
}

func (m *Machine) saveHeartbeats(c *command, start, end int) {
	m.writer.Hinted(m.batch.Reports[start:end], m.hints[start:end], m.verdicts[start:end])
	m.explain(c, start, end)
}

// check says what is wrong with a heartbeat, split or merge, as far as the tree need not be asked.
// heard is the last leader whose store was looked up and marked as heard from.
func (m *Machine) check(s rules.Step, pieces []region.Report, heard *uint64) error {
	var err error
	if len(pieces) == 1 {
		err = pieces[0].Validate()
	} else {
		err = region.ValidatePieces(pieces)
	}
	if err != nil {
		return err
	}
	for i := range pieces {
		piece := &pieces[i]
		if err := piece.ValidateNumbers(); err != nil && s.Version >= Version2 {
			return err
		}
		if err := m.checkStores(s, piece, heard); err != nil {
			return err
		}
	}
	return nil
}

func (m *Machine) checkStores(s rules.Step, r *region.Report, heard *uint64) error {
	if r.Leader != *heard {
		if !m.hear(s, r.Leader, r.Seen) {
			return rules.UnknownStore(r.Leader)
		}
		*heard = r.Leader
	}
	for _, peer := range r.Peers {
		if !m.stores.Known(peer) {
			return rules.UnknownStore(peer)
		}
	}
	for _, learner := range r.Learners() {
		if !m.stores.Known(learner) {
			return rules.UnknownStore(learner)
		}
	}
	return nil
}

func (m *Machine) refuse(s rules.Step, c *command, b runBreak) {
	// Version 5 leaves an earlier entry's verdicts there, and must do as its own release does.
	for i := b.start; i < b.end && s.Version >= Version6; i++ {
		m.verdicts[i] = region.Invalid
	}
	m.refuseAll(b.start-c.first, b.end-c.first, b.cause)
}

// refuseAll adds some of a command's reports to its answer.
func (m *Machine) refuseAll(start, end int, cause error) {
	for i := start; i < end && m.explaining; i++ {
		m.except(&wire.Exception{Index: i, Verdict: region.Invalid, Cause: cause.Error()})
	}
}

// explain adds the reports that the tree did not save to the answer.
func (m *Machine) explain(c *command, start, end int) {
	for i := start; i < end && m.explaining; i++ {
		if m.verdicts[i] != region.Saved {
			m.explainReport(&m.batch.Reports[i], i-c.first, m.verdicts[i])
		}
	}
}

func (m *Machine) explainReport(r *region.Report, index int, verdict region.Verdict) {
	e := wire.Exception{Index: index, Verdict: m.writer.Amend(r, verdict)}
	if e.Verdict != region.SendInFull {
		held, cause := m.writer.Explain(r, e.Verdict)
		e.Held = held
		if cause != nil {
			e.Cause = cause.Error()
		}
	}
	m.except(&e)
}

func (m *Machine) except(e *wire.Exception) {
	e.Abridge(len(m.replies) - m.replyStart)
	m.replies = wire.AppendException(m.replies, e)
}
