// Package storewire is the encoding of what stores and feed servers say to each other. Each
// message is one frame of package wire. A store answers requests in order, on the same stream as
// its live events, and ends the connection with a refusal if it cannot go on.
//
// A decoded message points into the frame it came from.
package storewire

import (
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Protocol opens a feed server's connection to a store.
const Protocol = "QSF1"

// What a feed server sends.
const (
	// Hello comes first, and names the Cluster and the store (ID).
	Hello wire.Op = iota + 1
	// Follow starts the live events: Commit, Hold, Unhold, Tick, Offer and Leave.
	Follow
	// List asks for an Offer of each range of Keys that the store owns, and then Done.
	List
	// Attach asks, for each range of Keys that the store owns, for a Replay of every change
	// later than After, and Attached; and then Done.
	Attach
	// History asks for a Replay of each change to Keys later than After and no later than
	// Timestamp, and then Done; or else Missed.
	History
	// Contents is like History, for the values that Keys held at Timestamp.
	Contents
	// Ping asks for a Ping in return.
	Ping
)

// What a store sends.
const (
	// Commit is a Change that has just been committed.
	Commit wire.Op = iota + 16
	// Replay is a Change from the store's history.
	Replay
	// Hold says that transaction Txn may yet commit Change.Key at any timestamp later than After.
	// It replaces an earlier Hold with the same ID.
	Hold
	// Unhold ends the Hold with this ID.
	Unhold
	// Tick promises that every change at or before Timestamp has been sent, for all attached keys
	// that no Hold names.
	Tick
	// Offer says that the store owns Keys.
	Offer
	// Attached says that the history of Keys has been sent, so that live events continue it.
	Attached
	// Leave says that later events do not speak for Keys.
	Leave
	// Done ends a complete answer.
	Done
	// Missed ends an answer early: the store does not own all the keys, or has yet to resolve them
	// that far.
	Missed
)

// Message is a request or an event. Its Op says which other fields are set.
type Message struct {
	Op               wire.Op
	Cluster, ID, Txn uint64
	After, Timestamp region.Timestamp
	Keys             region.Range
	Change           region.Change
}

// AppendChange appends a Commit or a Replay.
func AppendChange(buf []byte, op wire.Op, change *region.Change) []byte {
	start := len(buf)
	buf = wire.AppendBytes(wire.BeginFrame(buf, 0, op), change.Key)
	buf = wire.AppendUints(buf, uint64(change.Timestamp))
	// A delete is a change with no value, not even an empty one.
	if !change.Deleted {
		buf = wire.AppendBytes(buf, change.Value)
	}
	return wire.EndFrame(buf, start)
}

// Append appends m's frame to buf.
func Append(buf []byte, m *Message) []byte {
	if m.Op == Commit || m.Op == Replay {
		return AppendChange(buf, m.Op, &m.Change)
	}
	start := len(buf)
	buf = wire.BeginFrame(buf, 0, m.Op)
	switch m.Op {
	case Hello:
		buf = wire.AppendUints(buf, m.Cluster, m.ID)
	case List, Offer, Attached, Leave:
		buf = wire.AppendRange(buf, m.Keys)
	case Attach, History, Contents:
		buf = wire.AppendUints(wire.AppendRange(buf, m.Keys), uint64(m.After), uint64(m.Timestamp))
	case Hold:
		buf = wire.AppendBytes(wire.AppendUints(buf, m.ID, m.Txn, uint64(m.After)), m.Change.Key)
	case Unhold:
		buf = wire.AppendUints(buf, m.ID)
	case Tick:
		buf = wire.AppendUints(buf, uint64(m.Timestamp))
	default:
	}
	return wire.EndFrame(buf, start)
}

// Decode sets m from a frame. If the frame is a refusal, it returns that.
func (m *Message) Decode(frame wire.Frame) error {
	if err := frame.Err(); err != nil {
		return err
	}
	*m = Message{Op: frame.Op}
	d := wire.Decode(frame.Body)
	switch m.Op {
	case Commit, Replay:
		m.Change = region.Change{Key: d.Bytes(), Timestamp: region.Timestamp(d.Uint())}
		if m.Change.Deleted = !d.More(); d.More() {
			m.Change.Value = d.Bytes()
		}
	case Hello:
		m.Cluster, m.ID = d.Uint(), d.Uint()
	case List, Offer, Attached, Leave:
		m.Keys = d.Range()
	case Attach, History, Contents:
		m.Keys, m.After, m.Timestamp = d.Range(), region.Timestamp(d.Uint()), region.Timestamp(d.Uint())
	case Hold:
		m.ID, m.Txn, m.After, m.Change.Key = d.Uint(), d.Uint(), region.Timestamp(d.Uint()), d.Bytes()
	case Unhold:
		m.ID = d.Uint()
	case Tick:
		m.Timestamp = region.Timestamp(d.Uint())
	case Follow, Ping, Done, Missed:
	default:
		d.Fail()
	}
	if d.More() || !m.Keys.EndsAfter(m.Keys.Start) {
		d.Fail()
	}
	return d.Err()
}
