package state

import (
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/replica/state/once"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// unwrapTry turns a Once command into the one that it wraps or, if that must not run, into its answer.
func (m *Machine) unwrapTry(s rules.Step, c *command) {
	if c.kind != Once {
		return
	}
	w, kind, payload := once.ReadTry(c.payload)
	if w == nil || m.handlings[kind].run == nil || !KnownAt(kind, s.Version) {
		c.kind, c.payload = Settle, once.Outcome(nil, refusal.Invalid.Because("a write wraps no valid command"))
	} else if outcome := m.writes.InsteadOf(w, s.Position); outcome != nil {
		c.kind, c.payload = Settle, outcome
	} else {
		c.kind, c.payload, c.write = kind, payload, w
	}
}

func (m *Machine) runOnce(s rules.Step, c *command) error {
	// Commands for the map run after the entry's others, so another try may have run since this was unwrapped.
	if outcome := m.writes.InsteadOf(c.write, s.Position); outcome != nil {
		return m.settleWrite(s, outcome)
	}
	err := m.handlings[c.kind].run(m, s, c.payload)
	m.writes.Remember(c.write, s.Position, m.feeds.Uptime, m.replies[m.replyStart:], err)
	return err
}

func (m *Machine) settleWrite(_ rules.Step, outcome []byte) error {
	answer, err := once.ReadOutcome(outcome)
	m.replies = append(m.replies, answer...)
	return err
}
