package storewire

import (
	"encoding/binary"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Cursor is a place in a store's stream. The zero value asks for the events from now on.
type Cursor struct {
	// Run is a random ID, new each time that the store starts.
	Run uint64
	// Position counts the bytes of the run's events.
	Position uint64
}

// Batch is a stretch of a store's stream.
type Batch struct {
	// The events are those of Run after position From, up to and including To.
	Run, From, To uint64
	// Filter is 0 if no event was left out. A relay that leaves out those of other keys gives the
	// version of the key ranges that it went by.
	Filter uint64
	Events []byte
}

// AppendBatch appends b, without a frame's header.
func AppendBatch(buf []byte, b *Batch) []byte {
	return wire.AppendBytes(wire.AppendUints(buf, b.Run, b.From, b.To-b.From, b.Filter), b.Events)
}

// Decode sets b from what AppendBatch wrote.
func (b *Batch) Decode(body []byte) error {
	d := wire.Decode(body)
	*b = Batch{Run: d.Uint(), From: d.Uint(), To: d.Uint(), Filter: d.Uint(), Events: d.Bytes()}
	b.To += b.From
	return finish(&d)
}

// Position returns the position of one of b's events.
func (b *Batch) Position(e *Event) uint64 { return b.To - uint64(uint32(b.To)-e.mark) }

// Kind says what an event is.
type Kind uint8

// The events. The first three concern one key.
const (
	// Commit is a Change that has just been committed.
	Commit Kind = iota + 1
	// Hold says that transaction Txn may yet commit Key at any timestamp later than Timestamp.
	Hold
	// Unhold ends the hold of Txn on Key.
	Unhold
	// Tick promises that every change at or before Timestamp has been sent, for all the store's keys
	// that are not held.
	Tick
	// Offer says that the store has adopted Keys. Their history and holds are for a scan to fetch.
	Offer
	// Leave says that later events do not speak for Keys.
	Leave
)

// Event is one live event. Its Kind says which other fields are set.
type Event struct {
	Kind Kind
	region.Change
	Txn  uint64
	Keys region.Range
	// Encoded is a decoded Commit's change, as package feedwire has it.
	Encoded []byte
	// mark is the low bits of the position at the event's end.
	mark uint32
}

// HasKey reports whether the event concerns one key.
func (e *Event) HasKey() bool { return e.Kind <= Unhold }

const eventHeaderBytes = 9 // length of the body, mark, kind

// AppendEvent appends the event that follows position.
func AppendEvent(buf []byte, position uint64, e *Event) []byte {
	start := len(buf)
	buf = wire.BeginFrame(buf, 0, wire.Op(e.Kind))
	switch e.Kind {
	case Commit:
		buf = feedwire.AppendChange(buf, &e.Change)
	case Hold, Unhold:
		buf = wire.AppendUints(wire.AppendBytes(buf, e.Key), e.Txn, uint64(e.Timestamp))
	case Tick:
		buf = wire.AppendUints(buf, uint64(e.Timestamp))
	case Offer, Leave:
		buf = wire.AppendRange(buf, e.Keys)
	}
	binary.LittleEndian.PutUint32(buf[start+4:], uint32(position)+uint32(len(buf)-start))
	return wire.EndFrame(buf, start)
}

// Read decodes the event that events start with, and returns its length, or 0 if it is malformed.
func (e *Event) Read(events []byte) int {
	if len(events) < eventHeaderBytes || uint64(binary.LittleEndian.Uint32(events)) > uint64(len(events)-eventHeaderBytes) {
		return 0
	}
	size := eventHeaderBytes + int(binary.LittleEndian.Uint32(events))
	body := events[eventHeaderBytes:size:size]
	e.Kind, e.mark = Kind(events[8]), binary.LittleEndian.Uint32(events[4:])
	d := wire.Decode(body)
	switch e.Kind {
	case Commit:
		if e.Encoded = body; len(body) == 0 || feedwire.ReadChange(body, &e.Change) != len(body) {
			return 0
		}
		return size
	case Hold, Unhold:
		e.Key, e.Txn, e.Timestamp = d.Bytes(), d.Uint(), region.Timestamp(d.Uint())
	case Tick:
		e.Timestamp = region.Timestamp(d.Uint())
	case Offer, Leave:
		e.Keys = readKeys(&d)
	default:
		return 0
	}
	if finish(&d) != nil {
		return 0
	}
	return size
}

// AppendWanted appends events, less the commits, holds and unholds of keys that are not wanted.
func AppendWanted(buf, events []byte, wanted func(key []byte) bool) ([]byte, error) {
	var e Event
	for len(events) > 0 {
		size := e.Read(events)
		if size == 0 {
			return buf, wire.ErrMalformed
		}
		if !e.HasKey() || wanted(e.Key) {
			buf = append(buf, events[:size]...)
		}
		events = events[size:]
	}
	return buf, nil
}

func readKeys(d *wire.Decoder) region.Range {
	keys := d.Range()
	if !keys.EndsAfter(keys.Start) {
		d.Fail()
	}
	return keys
}
