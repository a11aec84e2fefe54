package state

import (
	"maps"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state/legacy"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// This file is the only way to the rules of cluster versions 1 to 6. Their entries come from stored logs alone, and must change
// the state exactly as they did when they were acknowledged. Package legacy has their store table, and the files of this name
// in other tables what needs those tables' insides. Each version is told here by how it differs from the next.

// The kinds that ended with version 5.
const (
	SkipAhead   Kind = 20 // before version 5: the Raft term of a forced recovery, as a varint; nothing
	OpenLineage Kind = 60 // the lineage's ID and a lead in milliseconds, as varints; nothing
	CallStore   Kind = 80 // a store's ID, as a varint; nothing
)

// legacySections has the first version whose snapshots have a section, where that is 6 or 7.
var legacySections = map[uint64]Version{130: 6, 131: 6, 150: 6, 300: 6, 360: 6, 361: 6, 132: 7, 133: 7, 137: 7, 138: 7, 139: 7, 143: 7, 157: 7}

// commandsOf returns those that a version's log may hold.
func commandsOf(version Version) map[Kind]handling {
	switch {
	case version > Version6:
		return commandsOf7
	case version == Version6:
		return commandsOf6
	case version == Version5:
		return commandsOf5
	default:
		return commandsOf4
	}
}

// changed returns the commands of a later version, with other handlers for some, and without others.
func changed(later map[Kind]handling, handlers map[Kind]handler, unknown ...Kind) map[Kind]handling {
	all := maps.Clone(later)
	for kind, run := range handlers {
		all[kind] = handling{run: run}
	}
	for _, kind := range unknown {
		delete(all, kind)
	}
	return all
}

// A command that ended with version 5 may still have been on its way to the log then.
var commandsOf7 = changed(liveCommands, map[Kind]handler{SkipAhead: overtaken, OpenLineage: overtaken, CallStore: overtaken})

func overtaken(*Machine, rules.Step, []byte) error {
	return refusal.Unavailable.Because("the cluster was upgraded during this call: try again")
}

var commandsOf6 = changed(commandsOf7, map[Kind]handler{
	AdoptIDs: func(m *Machine, _ rules.Step, p []byte) error {
		m.counters.AdoptIDs(p, m.Map)
		return nil
	},
})

var commandsOf5 = withBeforeReset(changed(commandsOf6, map[Kind]handler{
	RegisterStore:  func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.legacy.Register) },
	SetStoreLabels: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.legacy.SetLabels) },
	ReportStore:    func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.legacy.Report) },
	DrainStore:     func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.legacy.Drain) },
	RemoveStore:    func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.legacy.Remove) },
	SkipAhead:      func(m *Machine, s rules.Step, p []byte) error { return m.legacy.SkipAhead(s, p) },
	OpenLineage:    func(m *Machine, s rules.Step, p []byte) error { return m.legacy.OpenLineage(s, p) },
	CallStore:      func(m *Machine, s rules.Step, p []byte) error { return m.legacy.CallStore(s, p) },
	AllocateTimestamps: func(m *Machine, s rules.Step, p []byte) error {
		answerEnd, err := m.legacy.AdmitTimestamps(s, p)
		if err != nil {
			return err
		}
		first, err := m.counters.AllocateTimestamps(m.timed(s), p)
		if err == nil {
			m.replies = wire.AppendUints(wire.AppendUints(m.replies, first), answerEnd...)
		}
		return err
	},
	Tick: func(m *Machine, s rules.Step, p []byte) error {
		if !m.tickRepeats(p) {
			m.feeds.Tick(m.timed(s))
			m.legacy.Tick(s, m.feeds.Uptime)
			m.orders.SettleAll()
		}
		return nil
	},
}, ReserveTimestamps, AdoptIDs, NameStores, RaiseFloors, BeginSurvey, AbandonSurvey, ClaimFirst, RenumberSurvey, AddPlanPiece, CommitPlan,
	CordonStore, SaveRule, DropRule, SavePlannerSettings, RenewPlannerLease))

func withBeforeReset(all map[Kind]handling) map[Kind]handling {
	all[ResetRange] = handling{run: all[ResetRange].run, before: func(m *Machine, _ rules.Step, p []byte) {
		if isValidReset(p) {
			m.legacy.Forget()
		}
	}}
	return all
}

// commandsOf4 are for versions 1 to 4, whose answers nothing keeps.
var commandsOf4 = changed(commandsOf5, map[Kind]handler{
	AllocateTimestamps: func(m *Machine, s rules.Step, p []byte) error {
		if _, err := m.legacy.AdmitTimestamps(s, p); err != nil {
			return err
		}
		first, err := m.counters.AllocateTimestamps(m.replayTimed(s), p)
		m.replies = wire.AppendUints(m.replies, first)
		return err
	},
	Tick: func(m *Machine, s rules.Step, p []byte) error {
		if s.Version < Version4 || !m.tickRepeats(p) {
			m.feeds.ReplayTick(m.replayTimed(s))
			m.legacy.Tick(s, m.feeds.Uptime)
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
})

// openLegacy completes the empty tables of a version.
func (t *tables) openLegacy(regions *regionmap.Map) {
	if t.version <= Version5 {
		t.legacy = legacy.New(t.version, regions, t.counters, t.feeds, t.orders)
		t.stores, t.orders.Stores, t.orders.Recreations = t.legacy, t.legacy, t.legacy
	}
}

// leaveLegacy converts what the version in force has kept, for a later one.
func (m *Machine) leaveLegacy(version Version) {
	if m.legacy == nil {
		return
	}
	if m.version == Version1 {
		m.counters.NoteIDsInMap(m.Map)
	}
	if m.version == Version2 {
		m.counters.FreeFutureIDs(m.Map)
	}
	if m.legacy.Enter(version); version <= Version5 {
		return
	}
	if m.version == Version5 {
		m.counters.SetIDsAside()
	}
	kept := m.legacy.Retire()
	m.legacy, m.stores, m.orders.Stores, m.orders.Recreations = nil, m.registry, m.registry, nil
	m.registry.Convert(kept)
}

// applyLegacy runs an entry that has been read.
func (m *Machine) applyLegacy(s rules.Step) {
	runOnTables := m.runOnTables
	if s.Version == Version5 {
		s.Rank = m.legacy.Rank(s.Position)
	} else if s.Version < Version5 {
		runOnTables = m.replay
	}
	if !runOnTables(s) {
		m.Map.Pass(s.Position)
		return
	}
	var displaced []region.Region
	reset := false
	m.Map.Apply(s.Position, s.Now, func(w *regionmap.Writer) {
		if m.legacy != nil {
			w.Pardon(m.legacy.ReturnsDisplaced)
			defer w.Pardon(nil)
		}
		m.runOnMap(s, w)
		displaced, reset = w.Displaced()
	})
	m.holdForPostponed()
	if m.legacy != nil && (len(displaced) > 0 || reset && s.Version == Version5) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.legacy.NoteDisplaced(displaced, reset)
	}
}

// replay stands for runOnTables before version 5.
func (m *Machine) replay(s rules.Step) (forMap bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.feeds.ReplayClock(s)
	for i := range m.commands {
		c := &m.commands[i]
		c.forMap = c.kind == Reports || c.kind == ResetRange
		if c.kind == Reports {
			if m.checkReports(s, c); s.Version >= Version2 {
				m.counters.ReplayReportedIDs(m.batch.Reports[c.first:c.end])
			}
		} else if !c.forMap {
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
