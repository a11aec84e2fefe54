package state

import (
	"encoding/binary"

	"quarry.example/quarry/internal/transport/wire"
)

// Kind says what a command does. The values are stored in the log.
type Kind uint8

// The kinds, with the payload of each command and its result.
const (
	Reports            Kind = 1 // a wire report batch; wire verdicts
	AllocateIDs        Kind = 2 // a varint count; the first, as a varint
	AllocateTimestamps Kind = 3 // likewise, and each may go on as storelease.go says
	RegisterStore      Kind = 4 // the rest take and give the gRPC messages of the same name
	RegisterFeedServer Kind = 5
	SaveSubscription   Kind = 6
	DropSubscription   Kind = 7
	SetRetention       Kind = 8
	RenewFeedLease     Kind = 32
	AssignFeedShards   Kind = 33 // FeedShards, with the generation to replace; nothing
	Tick               Kind = 30 // the uptime that it follows, as a varint, or nothing; nothing
	ResetRange         Kind = 12
	SkipAhead          Kind = 20 // only in logs from before version 5: the Raft term of a forced recovery, as a varint; nothing
	SetStoreLabels     Kind = 40 // from here on, again the gRPC messages of the same name
	ReportStore        Kind = 41
	DrainStore         Kind = 42
	RemoveStore        Kind = 43
	AddOrders          Kind = 44
	CancelOrder        Kind = 45
	DismissFeedServer  Kind = 50
	OpenLineage        Kind = 60 // the lineage's ID and a lead in milliseconds, as varints; nothing
	Once               Kind = 75 // from Write.Try; that of the command in it
	Settle             Kind = 76 // an Outcome, or nothing; that outcome
	CallStore          Kind = 80 // a store's ID, as a varint; nothing
)

// commandTable has each kind's first version, and the function that runs it with the tables locked
// and appends its reply to Machine.replies. Reports take another path, and Once is unwrapped.
var commandTable = map[Kind]struct {
	since Version
	run   func(m *Machine, s step, payload []byte) error
}{
	Reports:            {since: Version1},
	Once:               {since: Version5},
	Settle:             {Version5, (*Machine).settleWrite},
	AllocateIDs:        {Version1, (*Machine).allocateIDs},
	AllocateTimestamps: {Version1, (*Machine).allocateTimestamps},
	RegisterStore:      {Version1, func(m *Machine, s step, p []byte) error { return runMessage(m, s, p, m.registerStore) }},
	RegisterFeedServer: {Version1, func(m *Machine, s step, p []byte) error { return runMessage(m, s, p, m.feeds.registerServer) }},
	SaveSubscription:   {Version1, (*Machine).saveSubscription},
	DropSubscription:   {Version1, func(m *Machine, s step, p []byte) error { return runMessage(m, s, p, m.feeds.drop) }},
	ResetRange:         {Version2, func(m *Machine, s step, p []byte) error { return runMessage(m, s, p, resetRange) }},
	SetRetention:       {Version1, func(m *Machine, s step, p []byte) error { return runMessage(m, s, p, m.feeds.setRetention) }},
	RenewFeedLease:     {Version2, func(m *Machine, s step, p []byte) error { return runMessage(m, s, p, m.feeds.renewServerLease) }},
	AssignFeedShards:   {Version2, (*Machine).assignShards},
	Tick:               {Version2, (*Machine).tick},
	SkipAhead:          {Version2, (*Machine).skipAhead},
	SetStoreLabels:     {Version4, func(m *Machine, s step, p []byte) error { return runMessage(m, s, p, m.setStoreLabels) }},
	ReportStore:        {Version4, func(m *Machine, s step, p []byte) error { return runMessage(m, s, p, m.reportStore) }},
	DrainStore:         {Version4, func(m *Machine, s step, p []byte) error { return runMessage(m, s, p, m.drainStore) }},
	RemoveStore:        {Version4, func(m *Machine, s step, p []byte) error { return runMessage(m, s, p, m.removeStore) }},
	AddOrders:          {Version4, func(m *Machine, s step, p []byte) error { return runMessage(m, s, p, m.addOrders) }},
	CancelOrder:        {Version4, func(m *Machine, s step, p []byte) error { return runMessage(m, s, p, m.cancelOrder) }},
	DismissFeedServer:  {Version4, func(m *Machine, s step, p []byte) error { return runMessage(m, s, p, m.feeds.dismissServer) }},
	OpenLineage:        {Version5, (*Machine).openLineage},
	CallStore:          {Version5, (*Machine).callStore},
}

// KnownAt says whether the log may hold commands of this kind at a cluster version.
func (k Kind) KnownAt(version Version) bool {
	if k == Reports {
		return true
	}
	row, known := commandTable[k]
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
	return wire.AppendBytes(append(entry, byte(kind)), payload)
}

// Stamp completes an entry that holds a command. Every member must know version, and each of the
// entry's commands must be known at it.
func Stamp(entry []byte, version Version, nowMillis int64) {
	entry[0] = byte(version)
	binary.LittleEndian.PutUint64(entry[1:], uint64(nowMillis))
}

func openEntry(entry []byte) (version Version, nowMillis int64, commands wire.Decoder, err error) {
	if len(entry) < entryHeaderBytes {
		return 0, 0, commands, wire.ErrMalformed
	}
	version = Version(entry[0])
	return version, int64(binary.LittleEndian.Uint64(entry[1:])), wire.Decode(entry[entryHeaderBytes:]), version.check()
}
