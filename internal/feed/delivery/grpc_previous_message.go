package delivery

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/shelf"
	"quarry.example/quarry/region"
)

// The numbers of SubscribeResponse.changes, Change.value, Change.before and Before.value.
const fieldChanges, fieldValue, fieldBefore, fieldBeforeValue = 1, 3, 5, 1

// encoding is an encoded message, in stretches that need not be in memory.
type encoding []shelf.Value

func (e encoding) length() (total int) {
	for _, stretch := range e {
		total += stretch.Length
	}
	return total
}

// encode returns a message with some more fields, which are encoded already.
func encode(message proto.Message, more ...shelf.Value) encoding {
	encoded, _ := proto.Marshal(message) // These have only bytes and numbers.
	return append(encoding{shelf.InMemory(encoded)}, more...)
}

// inField returns e as a field of another message.
func (e encoding) inField(number protowire.Number) encoding {
	head := protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.BytesType), uint64(e.length()))
	return append(encoding{shelf.InMemory(head)}, e...)
}

func changeToProto(c *region.Change, value, before []byte) *quarryv1.Change {
	return &quarryv1.Change{
		Timestamp: uint64(c.Timestamp), Key: c.Key, Value: value, Deleted: c.Deleted,
		Before: &quarryv1.Before{Value: before, Existed: c.Before.Existed, Contents: c.Before.Contents},
	}
}

// encodeLong returns a SubscribeResponse of one change, and copies neither of its values.
func encodeLong(c *region.Change, value, before shelf.Value) encoding {
	change := changeToProto(c, nil, nil)
	earlier := encode(change.GetBefore(), encoding{before}.inField(fieldBeforeValue)...)
	change.Before = nil
	return encode(change, append(encoding{value}.inField(fieldValue), earlier.inField(fieldBefore)...)...).inField(fieldChanges)
}
