// Package feedwire is the encoding of changes, and the framed protocol that carries them to the
// Go client.
//
// A run of encoded changes is also valid protobuf: the changes field of a SubscribeResponse. So a
// feed server encodes each change once, and the same bytes go to gRPC subscribers, framed
// subscribers, other feed servers and the disk.
//
// Decoded keys and values point into the bytes they were decoded from: copy what must outlive
// those.
//
// A SubscribeRequest has these internal fields, for the Go client, which can merge the shards itself, and for feed servers:
//
//   - direct: refuse, now or later, unless this server captures the whole range.
//   - peer: as direct, from a feed server on behalf of its own subscriber.
//   - takes_credit_back: the server may hand back credit that it is not using.
//   - unless_history: refuse if this server's log does not reach back to after, since another's may.
//   - merges: the subscriber can ask each shard's servers itself. So if this server reaches neither of those for some
//     shard, it refuses the request or probe, and captures nothing for it.
//   - probe: send no changes, and only one timestamp: how far this server has the range resolved, once that is past after.
//   - asks_pass, with probe: the subscriber is late, and asks to compare this server with another. Unless too many are
//     doing so, it is answered at once.
//   - left, with probe: the subscriber has left for a server that is on time, so more of the others should compare.
//   - previous_of, with contents: in their place, send these changes back, each with the value that it replaced. They are
//     encoded as a SubscribeResponse's are, in order of key and timestamp, and are later than after.
//     A server that is short of memory may end such a request as overloaded at any moment, and the rest should be asked for in pieces.
//   - leaves_out, with previous_of: the server may pass over a change whose store has failed, or has not resolved it.
//   - credit: unless it is 0, it takes the place of InitialCredit, as far as LeastCredit.
package feedwire

import (
	"encoding/binary"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// The protobuf tags of SubscribeResponse.changes, and of the fields of Change.
const (
	tagChange    = 1<<3 | byte(protowire.BytesType)
	tagTimestamp = 1<<3 | byte(protowire.Fixed64Type)
	tagKey       = 2<<3 | byte(protowire.BytesType)
	tagValue     = 3<<3 | byte(protowire.BytesType)
	tagDeleted   = 4<<3 | byte(protowire.VarintType)

	tagResolved = 2<<3 | byte(protowire.VarintType)
	tagAfter    = 3<<3 | byte(protowire.VarintType)

	// keyAt is where a change's key length stands: after the timestamp and two tags.
	keyAt = 10
)

// ResolvedBytes is the room that AppendResolved needs.
const ResolvedBytes = 1 + binary.MaxVarintLen64

// AppendChange appends one change.
func AppendChange(buf []byte, c *region.Change) []byte {
	size := keyAt + protowire.SizeBytes(len(c.Key)) + BytesAfterKey(c)
	buf = binary.AppendUvarint(append(buf, tagChange), uint64(size))
	buf = binary.LittleEndian.AppendUint64(append(buf, tagTimestamp), uint64(c.Timestamp))
	buf = wire.AppendBytes(append(buf, tagKey), c.Key)
	if c.Deleted {
		return append(buf, tagDeleted, 1)
	}
	return wire.AppendBytes(append(buf, tagValue), c.Value)
}

// BytesAfterKey returns how many bytes of c's encoding follow its key.
func BytesAfterKey(c *region.Change) int {
	if c.Deleted {
		return 2
	}
	return 1 + protowire.SizeBytes(len(c.Value))
}

// ReadChange decodes the change that data starts with, and returns its encoded length, or 0 if it
// is malformed. It accepts only the field order that AppendChange writes.
func ReadChange(data []byte, c *region.Change) int {
	body, size := field(data, tagChange)
	if len(body) < keyAt || body[0] != tagTimestamp {
		return 0
	}
	c.Timestamp = region.Timestamp(binary.LittleEndian.Uint64(body[1:]))
	key, n := field(body[keyAt-1:], tagKey)
	rest := body[keyAt-1+n:]
	if n == 0 || len(rest) < 2 {
		return 0
	}
	c.Key, c.Value, c.Deleted = key, nil, rest[0] == tagDeleted
	if c.Deleted {
		n = 2
	} else {
		c.Value, n = field(rest, tagValue)
	}
	if n != len(rest) {
		return 0
	}
	return size
}

// ReadHead decodes the timestamp and key of the change that data is the beginning of, and returns where its value begins and
// how long that is. It returns 0 if data ends before that, or the change has no value.
func ReadHead(data []byte, c *region.Change) (valueAt, length int) {
	_, n := binary.Uvarint(data[min(1, len(data)):])
	key, read := field(data[min(max(n, 0)+keyAt, len(data)):], tagKey)
	at := n + keyAt + read
	if n <= 0 || read == 0 || at == len(data) || data[at] != tagValue {
		return 0, 0
	}
	if _, n = binary.Uvarint(data[at+1:]); n <= 0 {
		return 0, 0
	}
	c.Key, c.Timestamp = key, TimestampOf(data)
	return at + 1 + n, ChangeBytes(data[at:]) - 1 - n
}

// Parts puts together a change that comes in several frames. The zero value is ready.
type Parts struct{ begun []byte }

// Begun reports whether it has some of a change.
func (p *Parts) Begun() bool { return p.begun != nil }

// Join takes a frame's changes, and returns those that are now whole. part says that it is an OpPart.
func (p *Parts) Join(data []byte, part bool) (whole []byte) {
	if p.begun == nil && !part {
		return data
	}
	if p.begun == nil {
		p.begun = make([]byte, 0, ChangeBytes(data))
	}
	if p.begun = append(p.begun, data...); !part {
		whole, p.begun = p.begun, nil
	}
	return whole
}

// ChangeBytes returns the length of the change that data is the beginning of, or of the longest
// message if it says more than that. It returns 0 if data is too short to say.
func ChangeBytes(data []byte) int {
	if len(data) == 0 {
		return 0
	}
	length, n := binary.Uvarint(data[1:])
	if n <= 0 {
		return 0
	}
	return 1 + n + int(min(length, region.MaxMessageBytes))
}

// Each yields the changes of a run, as they are encoded.
func Each(run []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for size := ChangeBytes(run); size > 0 && size <= len(run) && yield(run[:size]); size = ChangeBytes(run) {
			run = run[size:]
		}
	}
}

// TimestampOf returns that of the change which data is the beginning of, or 0 if data is too short to say.
func TimestampOf(data []byte) region.Timestamp {
	if _, n := binary.Uvarint(data[min(1, len(data)):]); n > 0 && len(data) >= n+keyAt {
		return region.Timestamp(binary.LittleEndian.Uint64(data[n+2:]))
	}
	return 0
}

// LastKey returns the last key that is whole in a run of changes, which may be cut short.
func LastKey(run []byte) (last []byte, some bool) {
	for size := ChangeBytes(run); size > 0; size = ChangeBytes(run) {
		_, n := binary.Uvarint(run[1:])
		if key, read := field(run[min(n+keyAt, len(run)):], tagKey); read > 0 {
			last, some = key, true
		}
		run = run[min(size, len(run)):]
	}
	return last, some
}

// field reads a byte string with the given tag. It returns the length read, which is 0 on failure.
func field(data []byte, tag byte) (body []byte, size int) {
	if len(data) < 2 || data[0] != tag {
		return nil, 0
	}
	length, start := uint64(data[1]), 2
	if length >= 0x80 {
		var n int
		if length, n = binary.Uvarint(data[1:]); n <= 0 {
			return nil, 0
		}
		start = 1 + n
	}
	if length > uint64(len(data)-start) {
		return nil, 0
	}
	end := start + int(length)
	return data[start:end:end], end
}

// ReadChanges decodes every change in data onto the end of changes.
func ReadChanges(changes []region.Change, data []byte) ([]region.Change, error) {
	for len(data) > 0 {
		changes = append(changes, region.Change{})
		n := ReadChange(data, &changes[len(changes)-1])
		if n == 0 {
			return changes[:len(changes)-1], wire.ErrMalformed
		}
		data = data[n:]
	}
	return changes, nil
}

// AppendAfter is AppendResolved for a point to resume from.
func AppendAfter(run []byte, after region.Timestamp) []byte {
	return binary.AppendUvarint(append(run, tagAfter), uint64(after))
}

// AppendResolved turns a run of changes into a SubscribeResponse with a resolved timestamp. It adds at
// most ResolvedBytes.
func AppendResolved(run []byte, resolved region.Timestamp) []byte {
	return binary.AppendUvarint(append(run, tagResolved), uint64(resolved))
}
