package state

import (
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// Entries of cluster versions 1 to 4 come only from stored logs. They must change the state exactly as they did when
// they were acknowledged, so this file and those of its name in the tables have their rules, where those are not today's.

// replayers stand for the handlers in commandTable.
var replayers = map[Kind]handler{
	AllocateTimestamps: func(m *Machine, s rules.Step, payload []byte) error {
		if _, err := m.old.AdmitTimestamps(s, payload); err != nil {
			return err
		}
		first, err := m.counters.AllocateTimestamps(m.replayTimed(s), payload)
		m.replies = wire.AppendUints(m.replies, first)
		return err
	},
	Tick: func(m *Machine, s rules.Step, payload []byte) error {
		if s.Version < Version4 || !m.tickRepeats(payload) {
			m.feeds.ReplayTick(m.replayTimed(s))
			m.old.Tick(s, m.feeds.Uptime)
			m.orders.SettleAll()
		}
		return nil
	},
	AssignFeedShards: func(m *Machine, s rules.Step, p []byte) error {
		return runMessage(m, m.replayTimed(s), p, m.feeds.AssignShards)
	},
	SaveSubscription: func(m *Machine, s rules.Step, p []byte) error {
		return replayMessage(m.replayTimed(s), p, m.feeds.ReplaySave)
	},
	DropSubscription: func(m *Machine, s rules.Step, p []byte) error { return replayMessage(s, p, m.feeds.ReplayDrop) },
	SetRetention:     func(m *Machine, s rules.Step, p []byte) error { return replayMessage(s, p, m.feeds.ReplayRetention) },
}

// replay stands for runOnTables.
func (m *Machine) replay(s rules.Step) (forMap bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.feeds.ReplayClock(s)
	for i := range m.commands {
		c := &m.commands[i]
		c.forMap = c.kind == Reports || c.kind == ResetRange
		switch replayer := replayers[c.kind]; {
		case c.kind == Reports:
			if m.checkReports(s, c); s.Version >= Version2 {
				m.counters.ReplayReportedIDs(m.batch.Reports[c.first:c.end])
			}
		case replayer != nil:
			start := len(m.replies)
			err := replayer(m, s, c.payload)
			m.results[i] = Result{Body: m.replies[start:], Err: err}
		case !c.forMap:
			m.results[i] = m.run(s, c)
		}
		if forMap = forMap || c.forMap; s.Version == Version1 {
			m.counters.ReplayNoRates()
		}
	}
	// Version 1 ends the map's rounds by the clock of any entry.
	return forMap || s.Version == Version1
}

func (m *Machine) replayTimed(s rules.Step) rules.Step {
	m.counters.ReplayCatchUp(s, m.feeds.Retention)
	s.Timestamp = m.counters.LastTimestamp
	return s
}

func replayMessage[Request any, Pointer rules.Message[Request]](s rules.Step, payload []byte, handle func(rules.Step, Pointer) error) error {
	request := Pointer(new(Request))
	if err := proto.Unmarshal(payload, request); err != nil {
		return err
	}
	return handle(s, request)
}

// leaveEarlyVersion converts what versions 1 and 2 kept of region IDs.
func (m *Machine) leaveEarlyVersion() {
	if m.version == Version1 {
		m.counters.NoteIDsInMap(m.Map)
	}
	if m.version == Version2 {
		m.counters.FreeFutureIDs(m.Map)
	}
}
