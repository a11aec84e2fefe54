package admin

import (
	"strconv"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

const apiPackage = "quarry.v1"

// layout is what writing one type of message as JSON needs of its descriptor, which is slow to ask.
type layout struct {
	// fields are in the order of the proto file, which is that of the JSON.
	fields []fieldLayout
	// places goes by field number, and has the field's index plus 1.
	places []uint8
}

type fieldLayout struct {
	// opening is the field's quoted name and a colon.
	opening     string
	kind        protoreflect.Kind
	list, isMap bool
	// optional says that it is left out when it is not set.
	optional bool
	message  *layout
	enum     protoreflect.EnumValueDescriptors
}

// layouts has each message of Quarry's API, and no other.
var layouts = sync.OnceValue(func() layoutSet {
	all := layoutSet{}
	for kind := range protoregistry.GlobalTypes.RangeMessages {
		if kind.Descriptor().ParentFile().Package() == apiPackage {
			all.add(kind.Descriptor())
		}
	}
	return all
})

type layoutSet map[protoreflect.FullName]*layout

func (s layoutSet) add(message protoreflect.MessageDescriptor) *layout {
	if known := s[message.FullName()]; known != nil {
		return known
	}
	l := new(layout)
	s[message.FullName()] = l
	for i := range message.Fields().Len() {
		from := message.Fields().Get(i)
		field := fieldLayout{
			opening: strconv.Quote(from.JSONName()) + ":", kind: from.Kind(), list: from.IsList(), isMap: from.IsMap(), optional: from.ContainingOneof() != nil,
		}
		if from.Message() != nil {
			field.message = s.add(from.Message())
		} else if from.Enum() != nil {
			field.enum = from.Enum().Values()
		}
		l.fields = append(l.fields, field)
		l.places = append(l.places, make([]uint8, max(int(from.Number())+1-len(l.places), 0))...)
		l.places[from.Number()] = uint8(len(l.fields))
	}
	return l
}

// indexOf returns the index of the field that has a tag, or -1.
func (l *layout) indexOf(tag uint64) int {
	if number := tag >> 3; number < uint64(len(l.places)) {
		return int(l.places[number]) - 1
	}
	return -1
}

// wireType is that of one value of the field.
func (f *fieldLayout) wireType() protowire.Type {
	switch f.kind {
	case protoreflect.MessageKind, protoreflect.BytesKind, protoreflect.StringKind:
		return protowire.BytesType
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return protowire.Fixed64Type
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		return protowire.Fixed32Type
	default:
		return protowire.VarintType
	}
}
