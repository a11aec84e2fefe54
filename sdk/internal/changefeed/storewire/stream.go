package storewire

import (
	"encoding/binary"

	"quarry.example/quarry/internal/changefeed/feedwire"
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

// AppendBatchHead appends a frame that has b, as far as its events. So many bytes of those must follow.
func AppendBatchHead(buf []byte, id uint32, op wire.Op, b *Batch, eventBytes int) []byte {
	start := len(buf)
	buf = wire.AppendUints(wire.BeginFrame(buf, id, op), b.Run, b.From, b.To-b.From, b.Filter, uint64(eventBytes))
	binary.LittleEndian.PutUint32(buf[start:], uint32(len(buf)-start-wire.HeaderBytes+eventBytes))
	return buf
}

// Decode sets b from a frame's body.
func (b *Batch) Decode(body []byte) error {
	d := wire.Decode(body)
	*b = Batch{Run: d.Uint(), From: d.Uint(), To: d.Uint(), Filter: d.Uint(), Events: d.Bytes()}
	b.To += b.From
	return finish(&d)
}

// Position returns the position of one of b's events.
func (b *Batch) Position(e *Event) uint64 { return b.To - uint64(uint32(b.To)-e.mark) }

// Moves counts b's offers and leaves, from their headers alone.
func (b *Batch) Moves() (count int) {
	for rest := b.Events; len(rest) >= eventHeaderBytes; {
		if Kind(rest[8]) >= Offer {
			count++
		}
		rest = rest[min(eventHeaderBytes+uint64(binary.LittleEndian.Uint32(rest)), uint64(len(rest))):]
	}
	return count
}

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

// Cutter cuts one batch's events for several readers. It decodes them once, and copies none. The zero value is ready.
type Cutter struct {
	events []byte
	// keyed has the events that concern one key, of the first so many bytes.
	keyed   []keyedEvent
	decoded int
}

type keyedEvent struct {
	key        []byte
	start, end int
}

// Reset gives it the events to cut, and lets go of the last.
func (c *Cutter) Reset(events []byte) {
	clear(c.keyed)
	*c = Cutter{events: events, keyed: c.keyed[:0]}
}

// Cut appends the events to pieces, less the commits, holds and unholds of keys that are not wanted. It returns their length too.
func (c *Cutter) Cut(pieces [][]byte, wanted func(key []byte) bool) (_ [][]byte, length int, err error) {
	for e := new(Event); c.decoded < len(c.events); {
		size := e.Read(c.events[c.decoded:])
		if size == 0 {
			return pieces, 0, wire.ErrMalformed
		}
		if c.decoded += size; e.HasKey() {
			c.keyed = append(c.keyed, keyedEvent{e.Key, c.decoded - size, c.decoded})
		}
	}
	from, length := 0, len(c.events)
	for i := range c.keyed {
		if e := &c.keyed[i]; !wanted(e.key) {
			if from < e.start {
				pieces = append(pieces, c.events[from:e.start])
			}
			from, length = e.end, length-(e.end-e.start)
		}
	}
	return append(pieces, c.events[from:]), length, nil
}

func readKeys(d *wire.Decoder) region.Range {
	keys := d.Range()
	if !keys.EndsAfter(keys.Start) {
		d.Fail()
	}
	return keys
}
