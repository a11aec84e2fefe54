package state

import (
	"fmt"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// runBreak is reports that interrupt a run of valid heartbeats: the pieces of a split or merge, or
// what is refused for a cause.
type runBreak struct {
	start, end int
	cause      error
}

// checkReports does all that a command's reports need of the tables, and finds its breaks.
func (m *Machine) checkReports(s step, c *command) {
	reports, first := m.batch.Reports, len(m.breaks)
	var heard uint64
	for start, end := c.first, c.first+1; start < c.end; start, end = end, end+1 {
		for end < c.end && m.batch.Joined[end] {
			end++
		}
		if cause := m.check(s, reports[start:end], &heard); cause != nil || end-start > 1 {
			m.breaks = append(m.breaks, runBreak{start, end, cause})
		}
	}
	c.breaks = m.breaks[first:]
	if s.version >= Version2 {
		c.idsLeft = m.noteReportedIDs(s.version, reports[c.first:c.end])
	}
}

// applyReports judges a command's checked reports in order. Heartbeats go to the tree in runs, which
// lets it fetch their memory ahead.
func (m *Machine) applyReports(s step, c *command) (count int, err error) {
	if c.malformed != nil {
		return 0, refusal.Invalid.If(c.malformed)
	}
	m.replies = wire.AppendUints(m.replies, s.position)
	run := c.first
	for _, b := range c.breaks {
		m.saveHeartbeats(s, c, run, b.start)
		run = b.end
		if b.cause != nil {
			m.refuse(s, c, b)
			continue
		}
		s.writer.Pieces(m.batch.Reports[b.start:b.end], m.verdicts[b.start:b.end])
		m.explain(s, c, b.start, b.end)
	}
	m.saveHeartbeats(s, c, run, c.end)
	if c.idsLeft {
		m.noteSavedIDs(m.batch.Reports[c.first:c.end], m.verdicts[c.first:c.end])
	}
	m.reportCount.Add(uint64(c.end - c.first))
	return c.end - c.first, nil
}

func (m *Machine) saveHeartbeats(s step, c *command, start, end int) {
	s.writer.Hinted(m.batch.Reports[start:end], m.hints[start:end], m.verdicts[start:end])
	m.explain(s, c, start, end)
}

// check says what is wrong with a heartbeat, split or merge, as far as the tree need not be asked.
// heard is the last leader whose store was looked up and marked as heard from.
func (m *Machine) check(s step, pieces []region.Report, heard *uint64) error {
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
		if err := piece.ValidateNumbers(); err != nil && s.version >= Version2 {
			return err
		}
		if piece.Leader != *heard {
			if !m.stores.hear(s, piece.Leader) {
				return unknownStore(piece.Leader)
			}
			*heard = piece.Leader
		}
		for _, peer := range piece.Peers {
			if m.stores.byID[peer] == nil {
				return unknownStore(peer)
			}
		}
	}
	return nil
}

func unknownStore(id uint64) error {
	return fmt.Errorf("store %d is not registered, or has been removed", id)
}

func (m *Machine) refuse(s step, c *command, b runBreak) {
	for i := b.start; i < b.end && s.explain; i++ {
		m.except(&wire.Exception{Index: i - c.first, Verdict: region.Invalid, Cause: b.cause.Error()})
	}
}

// explain adds the reports that the tree did not save to the answer.
func (m *Machine) explain(s step, c *command, start, end int) {
	for i := start; i < end && s.explain; i++ {
		verdict := m.verdicts[i]
		if verdict == region.Saved {
			continue
		}
		verdict = s.writer.Amend(&m.batch.Reports[i], verdict)
		e := wire.Exception{Index: i - c.first, Verdict: verdict}
		if verdict != region.SendInFull {
			held, cause := s.writer.Explain(&m.batch.Reports[i], verdict)
			e.Held = held
			if cause != nil {
				e.Cause = cause.Error()
			}
		}
		m.except(&e)
	}
}

func (m *Machine) except(e *wire.Exception) {
	e.Abridge(len(m.replies) - m.replyStart)
	m.replies = wire.AppendException(m.replies, e)
}
