package state

import (
	"encoding/binary"
	"fmt"

	"quarry.example/quarry/internal/wire"
)

// Kind says what a command does. The values are stored in the log.
type Kind uint8

// The kinds, with the payload of each command and its result.
const (
	Reports            Kind = 1 // a wire report batch; wire verdicts
	AllocateIDs        Kind = 2 // a varint count; the first, as a varint
	AllocateTimestamps Kind = 3 // likewise
	RegisterStore      Kind = 4 // the rest take and give the gRPC messages of the same name
	RegisterFeedServer Kind = 5
	SaveSubscription   Kind = 6
	DropSubscription   Kind = 7
	SetRetention       Kind = 8
)

// An entry is its format, the leader's clock in Unix milliseconds, and commands. A command is its
// kind and a byte string.
const (
	entryFormat      = 1
	entryHeaderBytes = 9
)

// AppendCommand adds a command to an entry. An entry starts out empty.
func AppendCommand(entry []byte, kind Kind, payload []byte) []byte {
	if len(entry) == 0 {
		entry = append(entry, make([]byte, entryHeaderBytes)...)
		entry[0] = entryFormat
	}
	return wire.AppendBytes(append(entry, byte(kind)), payload)
}

// Stamp writes the leader's clock into an entry that holds a command.
func Stamp(entry []byte, nowMillis int64) {
	binary.LittleEndian.PutUint64(entry[1:], uint64(nowMillis))
}

func openEntry(entry []byte) (nowMillis int64, commands wire.Decoder, err error) {
	if len(entry) < entryHeaderBytes {
		return 0, commands, wire.ErrMalformed
	}
	if entry[0] != entryFormat {
		return 0, commands, fmt.Errorf("it has format %d, and this version of Quarry reads format %d", entry[0], entryFormat)
	}
	return int64(binary.LittleEndian.Uint64(entry[1:])), wire.Decode(entry[entryHeaderBytes:]), nil
}
