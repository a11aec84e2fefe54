package rules

import (
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/wire"
)

// Section is a numbered part of a snapshot. Sections are written in order of number, those with Capture or Last after the others, and are
// loaded in that order, after the lists of stores, feed servers and subscriptions.
type Section struct {
	Number uint64
	// Since is the first version whose snapshots have it, if that is later than version 7.
	Since Version
	// Save is called between two entries, and must be quick.
	Save func() []byte
	// Capture stands in for Save if that would take too long. What it returns is called while applying goes on.
	Capture func() func() []byte
	// Stream stands in for Capture if the section can be too large to build in memory.
	Stream func() Content
	Last   bool
	Load   func(d *wire.Decoder)
}

// Message is a pointer to the protobuf message T.
type Message[T any] interface {
	*T
	proto.Message
}

// AppendRecords appends a counted list of messages. Only text that is not UTF-8 makes it fail.
func AppendRecords[T proto.Message](buf []byte, records []T) ([]byte, error) {
	buf = wire.AppendUints(buf, uint64(len(records)))
	for _, record := range records {
		encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(record)
		if err != nil {
			return nil, err
		}
		buf = wire.AppendBytes(buf, encoded)
	}
	return buf, nil
}

// ReadRecords reads what AppendRecords wrote.
func ReadRecords[T any, Pointer Message[T]](d *wire.Decoder, keep func(Pointer)) {
	ReadEach(d, func() {
		record := Pointer(new(T))
		if proto.Unmarshal(d.Bytes(), record) != nil {
			d.Fail()
		}
		keep(record)
	})
}

// ReadEach calls read once for each item of a counted list.
func ReadEach(d *wire.Decoder, read func()) {
	for n := d.Uint(); n > 0 && d.Err() == nil; n-- {
		read()
	}
}

// Bit is 1 if set is, and otherwise 0.
func Bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}
