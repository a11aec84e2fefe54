package admin

import (
	"encoding/base64"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// appendMessage appends a message of Quarry's API as protojson would with EmitUnpopulated, in a
// fraction of the time. The API has none of the well-known types, whose JSON is special.
func appendMessage(out []byte, message protoreflect.Message) []byte {
	out = append(out, '{')
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		absent := field.HasPresence() && !message.Has(field)
		if absent && field.ContainingOneof() != nil {
			continue
		}
		out = append(append(append(out, '"'), field.JSONName()...), '"', ':')
		switch {
		case absent:
			out = append(out, "null"...)
		case field.IsMap():
			out = appendMap(out, field.MapValue(), message.Get(field).Map())
		case field.IsList():
			out = appendList(out, field, message.Get(field).List())
		default:
			out = appendValue(out, field, message.Get(field))
		}
		out = append(out, ',')
	}
	return closeWith(out, '}')
}

func appendList(out []byte, field protoreflect.FieldDescriptor, list protoreflect.List) []byte {
	out = append(out, '[')
	for i := range list.Len() {
		out = append(appendValue(out, field, list.Get(i)), ',')
	}
	return closeWith(out, ']')
}

func appendMap(out []byte, values protoreflect.FieldDescriptor, entries protoreflect.Map) []byte {
	var keys []protoreflect.MapKey
	for key := range entries.Range {
		keys = append(keys, key)
	}
	slices.SortFunc(keys, func(a, b protoreflect.MapKey) int { return strings.Compare(a.String(), b.String()) })
	out = append(out, '{')
	for _, key := range keys {
		out = append(appendJSON(out, key.String()), ':')
		out = append(appendValue(out, values, entries.Get(key)), ',')
	}
	return closeWith(out, '}')
}

// closeWith ends an object or a list, whose last member has a comma after it.
func closeWith(out []byte, bracket byte) []byte {
	if out[len(out)-1] == ',' {
		out = out[:len(out)-1]
	}
	return append(out, bracket)
}

func appendValue(out []byte, field protoreflect.FieldDescriptor, value protoreflect.Value) []byte {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return appendMessage(out, value.Message())
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return append(strconv.AppendUint(append(out, '"'), value.Uint(), 10), '"')
	case protoreflect.Int64Kind, protoreflect.Sint64Kind, protoreflect.Sfixed64Kind:
		return append(strconv.AppendInt(append(out, '"'), value.Int(), 10), '"')
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return strconv.AppendUint(out, value.Uint(), 10)
	case protoreflect.BoolKind:
		return strconv.AppendBool(out, value.Bool())
	case protoreflect.BytesKind:
		return append(base64.StdEncoding.AppendEncode(append(out, '"'), value.Bytes()), '"')
	case protoreflect.EnumKind:
		if known := field.Enum().Values().ByNumber(value.Enum()); known != nil {
			return append(append(append(out, '"'), known.Name()...), '"')
		}
	case protoreflect.DoubleKind, protoreflect.FloatKind:
		if number := value.Float(); math.IsNaN(number) || math.IsInf(number, 0) {
			return appendJSON(out, strings.NewReplacer("+", "", "Inf", "Infinity").Replace(strconv.FormatFloat(number, 'g', -1, 64)))
		}
	default:
	}
	return appendJSON(out, value.Interface())
}

func appendJSON(out []byte, value any) []byte {
	text, _ := json.Marshal(value) // It is text or a finite number.
	return append(out, text...)
}
