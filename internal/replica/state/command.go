package state

import (
	"encoding/binary"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/rules"
	"quarry.example/quarry/server/internal/replica/state/stores"
)

// Kind says what a command does. The values are stored in the log.
type Kind = rules.Kind

// The kinds, with the payload of each command and its result.
const (
	Reports            Kind = 1 // a wire report batch; wire verdicts
	AllocateIDs        Kind = 2 // a varint count; the first, as a varint
	AllocateTimestamps Kind = 3 // likewise, and each may go on as the store table says
	RegisterStore      Kind = 4 // the rest take and give the gRPC messages of the same name
	RegisterFeedServer Kind = 5
	SaveSubscription   Kind = 6
	DropSubscription   Kind = 7
	SetRetention       Kind = 8
	RenewFeedLease     Kind = 32
	AssignFeedShards   Kind = 33 // FeedShards, with the generation to replace; nothing
	Tick               Kind = 30 // the uptime that it follows, and 1 if the time was in doubt, as varints, or nothing; nothing
	ResetRange         Kind = 12
	SplitPart          Kind = 13 // from AppendSplitPart; as for Reports, with the verdicts on all pieces after the last part
	SetStoreLabels     Kind = 40 // from here on, again the gRPC messages of the same name
	ReportStore        Kind = 41
	DrainStore         Kind = 42
	RemoveStore        Kind = 43
	AddOrders          Kind = 44
	CancelOrder        Kind = 45
	DismissFeedServer  Kind = 50
	ReserveTimestamps  Kind = 70  // as AllocateTimestamps, but the first comes from the proposer's window
	Once               Kind = 75  // from once.Write.Try; that of the command in it
	Settle             Kind = 76  // a once.Outcome, or nothing; that outcome
	NameStores         Kind = 130 // again the gRPC messages of the same name
	RaiseFloors        Kind = 131
	NoteSighting       Kind = 132 // nothing; nothing
	BeginSearch        Kind = 133 // the search's ID, as a varint; nothing
	EndSearch          Kind = 134 // likewise
	BeginSurvey        Kind = 150 // again the gRPC messages of the same name
	AbandonSurvey      Kind = 151
	ClaimFirst         Kind = 152
	RenumberSurvey     Kind = 153 // those of AnswerSurvey
	AddPlanPiece       Kind = 154 // from surveys.NewPiece; nothing
	CommitPlan         Kind = 155 // from surveys.NewCommit; nothing
	AdoptIDs           Kind = 210 // from IDsToShare; nothing

	CordonStore         Kind = 220 // again the gRPC messages of the same name
	SaveRule            Kind = 221
	DropRule            Kind = 222
	SavePlannerSettings Kind = 223
	RenewPlannerLease   Kind = 224
	ReserveRoom         Kind = 225

	Revoke     Kind = 230
	SetMaxHold Kind = 231
)

// handler runs a command, and appends its reply to Machine.replies.
type handler func(m *Machine, s rules.Step, payload []byte) error

// handling says how one kind is run.
type handling struct {
	// since is the first version whose log may hold the kind, if that is later than version 7.
	since Version
	// run is called with the tables locked.
	run handler
	// before, if set, is called with the tables locked. run is then called after the entry's other commands, with
	// the map locked instead of the tables, and changes it through Machine.writer.
	before func(m *Machine, s rules.Step, payload []byte)
}

// liveCommands has every kind. Reports and the parts of a split take other paths, and Once is unwrapped.
var liveCommands = map[Kind]handling{
	Reports:    {},
	SplitPart:  {since: Version8},
	Once:       {},
	Settle:     {run: (*Machine).settleWrite},
	Tick:       {run: (*Machine).tick},
	ResetRange: {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.resetRange) }, before: (*Machine).beforeReset},

	AllocateIDs:        {run: (*Machine).allocateIDs},
	AllocateTimestamps: {run: (*Machine).allocateTimestamps},
	ReserveTimestamps:  {run: (*Machine).reserveTimestamps},
	AdoptIDs:           {run: (*Machine).adoptIDs},

	RegisterStore:  {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.registry.Register) }},
	SetStoreLabels: {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.registry.SetLabels) }},
	ReportStore:    {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.reportStore) }},
	DrainStore:     {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.registry.Drain) }},
	RemoveStore:    {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.removeStore) }},
	NameStores:     {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.registry.NameStores) }},
	RaiseFloors:    {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.registry.RaiseFloors) }},
	NoteSighting:   {since: Version8, run: (*Machine).noteSighting},
	BeginSearch:    {since: Version8, run: onSearch((*stores.Table).BeginSearch)},
	EndSearch:      {since: Version8, run: onSearch((*stores.Table).EndSearch)},

	BeginSurvey:    {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.surveys.Begin) }},
	AbandonSurvey:  {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.surveys.Abandon) }},
	ClaimFirst:     {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.surveys.ClaimFirst) }},
	RenumberSurvey: {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.surveys.Renumber) }},
	AddPlanPiece:   {run: func(m *Machine, _ rules.Step, p []byte) error { return m.surveys.AddPiece(p) }},
	CommitPlan:     {run: func(m *Machine, s rules.Step, p []byte) error { return m.surveys.Commit(m.timed(s), p) }},

	AddOrders:   {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.orders.Add) }},
	CancelOrder: {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.orders.Cancel) }},
	ReserveRoom: {since: Version8, run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.orders.Reserve) }},

	CordonStore:         {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.registry.Cordon) }},
	SaveRule:            {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.saveRule) }},
	DropRule:            {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.planning.DropRule) }},
	SavePlannerSettings: {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.planning.SaveSettings) }},
	RenewPlannerLease:   {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.planning.Renew) }},

	RegisterFeedServer: {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.feeds.RegisterServer) }},
	DismissFeedServer:  {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.feeds.DismissServer) }},
	RenewFeedLease:     {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.feeds.RenewServerLease) }},
	AssignFeedShards: {run: func(m *Machine, s rules.Step, p []byte) error {
		return runMessage(m, m.timed(s), p, m.feeds.AssignShards)
	}},
	SaveSubscription: {run: func(m *Machine, s rules.Step, p []byte) error {
		if m.closed() {
			return refusal.ErrClosed
		}
		return runMessage(m, m.timed(s), p, m.saveSubscription)
	}},
	DropSubscription: {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.feeds.DropSubscription) }},
	SetRetention:     {run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.setRetention) }},

	Revoke:     {since: Version8, run: (*Machine).revoke},
	SetMaxHold: {since: Version8, run: func(m *Machine, s rules.Step, p []byte) error { return runMessage(m, s, p, m.feeds.SetMaxHold) }},
}

// KnownAt says whether the log may hold commands of a kind at a cluster version.
func KnownAt(kind Kind, version Version) bool {
	if kind == Reports {
		return true
	}
	row, known := commandsOf(version)[kind]
	return known && row.since <= version
}

// An entry is a cluster version, the leader's clock in Unix milliseconds, and commands. A command
// is its kind and a byte string.
const entryHeaderBytes = 9

// AppendCommand adds a command to an entry. An entry starts out empty.
func AppendCommand(entry []byte, kind Kind, payload []byte) []byte {
	if len(entry) == 0 {
		entry = append(entry, make([]byte, entryHeaderBytes)...)
	}
	return wire.AppendBytes(wire.AppendUints(entry, uint64(kind)), payload)
}

// Stamp completes an entry that holds a command. Every member must know version, and each of the
// entry's commands must be known at it.
func Stamp(entry []byte, version Version, nowMillis int64) {
	entry[0] = byte(version)
	binary.LittleEndian.PutUint64(entry[1:], uint64(nowMillis))
}

// StampOf returns the time with which an entry was stamped, if it has one.
func StampOf(entry []byte) (millis int64, stamped bool) {
	_, millis, _, err := openEntry(entry)
	return millis, err == nil
}

func openEntry(entry []byte) (version Version, nowMillis int64, commands wire.Decoder, err error) {
	if len(entry) < entryHeaderBytes {
		return 0, 0, commands, wire.ErrMalformed
	}
	version = Version(entry[0])
	return version, int64(binary.LittleEndian.Uint64(entry[1:])), wire.Decode(entry[entryHeaderBytes:]), version.Check()
}
