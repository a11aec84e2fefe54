package state

import (
	"fmt"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// explainedBytes is how long an answer may grow before it leaves out the keys of what the map
// holds. Without that, a batch of short reports could draw an answer of gigabytes.
const explainedBytes = 1 << 20

// judge is the state of judging one command's reports.
type judge struct {
	// first is where they start in the entry's batch, and replyStart where their answer does.
	first, replyStart int
	// heard is the last leader whose store was looked up and marked as heard from.
	heard uint64
}

// applyReports judges a command's reports in order. Good heartbeats go to the tree in runs, which
// lets it fetch their memory ahead.
func (m *Machine) applyReports(s step, c *command) (count int, err error) {
	if c.malformed != nil {
		return 0, refusal.Invalid.If(c.malformed)
	}
	m.judge = judge{first: c.first, replyStart: len(m.replies)}
	m.replies = wire.AppendUints(m.replies, s.position)

	reports, run := m.batch.Reports, c.first
	for start, end := run, run+1; start < c.end; start, end = end, end+1 {
		for end < c.end && m.batch.Joined[end] {
			end++
		}
		cause := m.check(s, reports[start:end])
		if cause == nil && end-start == 1 {
			continue
		}
		m.saveHeartbeats(s, run, start)
		run = end
		if cause != nil {
			m.refuse(s, start, end, cause)
			continue
		}
		s.writer.Pieces(reports[start:end], m.verdicts[start:end])
		m.explain(s, start, end)
	}
	m.saveHeartbeats(s, run, c.end)
	m.reportCount.Add(uint64(c.end - c.first))
	return c.end - c.first, nil
}

func (m *Machine) saveHeartbeats(s step, start, end int) {
	s.writer.Hinted(m.batch.Reports[start:end], m.hints[start:end], m.verdicts[start:end])
	m.explain(s, start, end)
}

// check says what is wrong with a heartbeat, split or merge, as far as the tree need not be asked.
func (m *Machine) check(s step, pieces []region.Report) error {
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
		if piece.Leader != m.judge.heard {
			if !m.stores.hear(s, piece.Leader) {
				return unknownStore(piece.Leader)
			}
			m.judge.heard = piece.Leader
		}
		for _, peer := range piece.Peers {
			if m.stores.byID[peer] == nil {
				return unknownStore(peer)
			}
		}
	}
	return nil
}

func unknownStore(id uint64) error { return fmt.Errorf("store %d is not registered", id) }

func (m *Machine) refuse(s step, start, end int, cause error) {
	for i := start; i < end && s.explain; i++ {
		m.except(&wire.Exception{Index: i - m.judge.first, Verdict: region.Invalid, Cause: cause.Error()})
	}
}

// explain adds the reports that the tree did not save to the answer.
func (m *Machine) explain(s step, start, end int) {
	for i := start; i < end && s.explain; i++ {
		verdict := m.verdicts[i]
		if verdict == region.Saved {
			continue
		}
		e := wire.Exception{Index: i - m.judge.first, Verdict: verdict}
		if verdict != region.SendInFull {
			held, cause := s.writer.Explain(&m.batch.Reports[i], verdict)
			if e.Held = held; cause != nil {
				e.Cause = cause.Error()
			}
		}
		m.except(&e)
	}
}

func (m *Machine) except(e *wire.Exception) {
	const briefCause = 160
	if len(m.replies)-m.judge.replyStart > explainedBytes {
		e.Held.Range, e.Cause = region.Range{}, e.Cause[:min(len(e.Cause), briefCause)]
	}
	m.replies = wire.AppendException(m.replies, e)
}
