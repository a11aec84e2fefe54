package admin

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"quarry.example/quarry/internal/transport/wire"
)

// answerWriter turns an encoded message of Quarry's API into what protojson would write with EmitUnpopulated, and
// builds no message on the way. The API has none of the well-known types, whose JSON is special.
//
// The encoding must be a server's own: fields come in any order, but only those of a list or a map twice.
type answerWriter struct {
	out []byte
	// found has a stretch for each message that is being written, with the place where each of its fields first comes.
	found []wire.Fields
}

func (w *answerWriter) text(text string) { w.out = append(w.out, text...) }

func (w *answerWriter) message(l *layout, encoded []byte) {
	first := w.find(l, encoded)
	w.text("{")
	for i := range l.fields {
		field, at := &l.fields[i], &w.found[first+i]
		if at.Tag == 0 && field.optional {
			continue
		}
		w.text(field.opening)
		switch {
		case field.isMap:
			w.entries(field.message, *at)
		case field.list:
			w.list(field, *at)
		case field.message != nil && at.Tag == 0:
			w.text("null")
		default:
			w.value(field, at.Number, at.Bytes)
		}
		w.text(",")
	}
	w.closeWith('}')
	w.forget(first)
}

// find adds a stretch to found, and returns where that begins. A field that is not set is left zero.
func (w *answerWriter) find(l *layout, encoded []byte) (first int) {
	first = len(w.found)
	w.found = slices.Grow(w.found, len(l.fields))[:first+len(l.fields)]
	for f := wire.FieldsOf(encoded); f.Next(); {
		if i := l.indexOf(f.Tag); i >= 0 && w.found[first+i].Tag == 0 {
			w.found[first+i] = f
		}
	}
	return first
}

func (w *answerWriter) forget(first int) {
	clear(w.found[first:])
	w.found = w.found[:first]
}

func (w *answerWriter) list(field *fieldLayout, f wire.Fields) {
	w.text("[")
	for number, more := f.Tag>>3, f.Tag != 0; more; more = f.Next() {
		switch {
		case f.Tag>>3 != number:
		case protowire.Type(f.Tag&7) == field.wireType():
			w.value(field, f.Number, f.Bytes)
			w.text(",")
		default:
			w.packed(field, f.Bytes)
		}
	}
	w.closeWith(']')
}

func (w *answerWriter) packed(field *fieldLayout, numbers []byte) {
	for {
		number, length := wire.ConsumeNumber(field.wireType(), numbers)
		if length < 0 {
			return
		}
		w.value(field, number, nil)
		w.text(",")
		numbers = numbers[length:]
	}
}

// entries writes a map, sorted by its keys. The API has only text for those.
func (w *answerWriter) entries(entry *layout, f wire.Fields) {
	const usualEntries = 4
	type pair struct{ key, value wire.Fields }
	pairs := make([]pair, 0, usualEntries)
	for tag, more := f.Tag, f.Tag != 0; more; more = f.Next() {
		if f.Tag == tag {
			first := w.find(entry, f.Bytes)
			pairs = append(pairs, pair{w.found[first], w.found[first+1]})
			w.forget(first)
		}
	}
	slices.SortFunc(pairs, func(a, b pair) int { return bytes.Compare(a.key.Bytes, b.key.Bytes) })
	w.text("{")
	for _, p := range pairs {
		w.out = append(appendText(w.out, p.key.Bytes), ':')
		w.value(&entry.fields[1], p.value.Number, p.value.Bytes)
		w.text(",")
	}
	w.closeWith('}')
}

// closeWith ends an object or a list, whose last member has a comma after it.
func (w *answerWriter) closeWith(bracket byte) {
	if w.out[len(w.out)-1] == ',' {
		w.out = w.out[:len(w.out)-1]
	}
	w.out = append(w.out, bracket)
}

// value writes what the encoding has as a number, or else as bytes.
func (w *answerWriter) value(field *fieldLayout, number uint64, data []byte) {
	switch field.kind {
	case protoreflect.MessageKind:
		w.message(field.message, data)
	case protoreflect.BytesKind:
		w.out = append(base64.StdEncoding.AppendEncode(append(w.out, '"'), data), '"')
	case protoreflect.StringKind:
		w.out = appendText(w.out, data)
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		w.out = append(strconv.AppendUint(append(w.out, '"'), number, 10), '"')
	case protoreflect.Int64Kind, protoreflect.Sfixed64Kind:
		w.out = append(strconv.AppendInt(append(w.out, '"'), int64(number), 10), '"')
	case protoreflect.Sint64Kind:
		w.out = append(strconv.AppendInt(append(w.out, '"'), protowire.DecodeZigZag(number), 10), '"')
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		w.out = strconv.AppendUint(w.out, number, 10)
	case protoreflect.Sint32Kind:
		w.out = strconv.AppendInt(w.out, protowire.DecodeZigZag(number), 10)
	case protoreflect.BoolKind:
		w.out = strconv.AppendBool(w.out, number != 0)
	case protoreflect.DoubleKind:
		w.out = appendFloat(w.out, math.Float64frombits(number))
	case protoreflect.FloatKind:
		w.out = appendFloat(w.out, math.Float32frombits(uint32(number)))
	case protoreflect.EnumKind:
		if known := field.enum.ByNumber(protoreflect.EnumNumber(number)); known != nil {
			w.out = append(append(append(w.out, '"'), known.Name()...), '"')
			return
		}
		fallthrough
	default:
		w.out = strconv.AppendInt(w.out, int64(int32(number)), 10)
	}
}

func appendText(out, text []byte) []byte {
	if slices.ContainsFunc(text, mayBeEscaped) {
		return appendJSON(out, string(text))
	}
	return append(append(append(out, '"'), text...), '"')
}

func mayBeEscaped(c byte) bool {
	return c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&'
}

func appendFloat[F float32 | float64](out []byte, value F) []byte {
	if number := float64(value); math.IsNaN(number) || math.IsInf(number, 0) {
		return appendJSON(out, strings.NewReplacer("+", "", "Inf", "Infinity").Replace(strconv.FormatFloat(number, 'g', -1, 64)))
	}
	return appendJSON(out, value)
}

func appendJSON(out []byte, value any) []byte {
	text, _ := json.Marshal(value) // It is text or a finite number.
	return append(out, text...)
}
