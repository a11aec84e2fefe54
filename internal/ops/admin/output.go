package admin

import (
	"context"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/server/internal/serving/buffers"
)

// jsonGrowth is more than the JSON of a long answer usually takes for each byte of protobuf.
const jsonGrowth = 4

// output is the buffer for one request's JSON, which each response of a stream uses in turn. Were it garbage, a crowd
// would have the collector run several times a second.
type output struct {
	lent   *[]byte
	writer answerWriter
}

type outputKey struct{}

func (o *output) free() {
	if o.lent != nil {
		buffers.Put(o.lent)
	}
	o.lent = nil
}

// answer is a response on its way to jsonCodec, which is given no context.
type answer struct {
	proto.Message
	to *output
}

func withOutput(ctx context.Context, response proto.Message) (any, error) {
	if to, ok := ctx.Value(outputKey{}).(*output); ok && layoutOf(response) != nil {
		return answer{response, to}, nil
	}
	return response, nil
}

func layoutOf(message proto.Message) *layout {
	return layouts()[message.ProtoReflect().Descriptor().FullName()]
}

// Marshal leaves only errors to the library.
func (b jsonCodec) Marshal(v any) ([]byte, error) {
	result, before, after := v, "", ""
	if chunk, streamed := v.(map[string]any); streamed {
		result, before, after = chunk["result"], `{"result":`, "}"
	}
	a, ok := result.(answer)
	if !ok {
		message, _ := result.(proto.Message)
		if message == nil || layoutOf(message) == nil {
			return b.JSONPb.Marshal(v)
		}
		a = answer{message, new(output)}
	}
	return a.between(before, after)
}

// between returns the answer's JSON, which lasts until its output is used again or freed.
func (a answer) between(before, after string) ([]byte, error) {
	encoded, err := encodingOf(a.Message)
	a.to.free()
	a.to.lent = buffers.Get(jsonGrowth * len(encoded))
	w := &a.to.writer
	w.out = (*a.to.lent)[:0]
	w.text(before)
	w.message(layoutOf(a.Message), encoded)
	return append(w.out, after...), err
}

// encodingOf spares a copy of a message that replica.Undecoded has left as it was sent.
func encodingOf(message proto.Message) ([]byte, error) {
	if unknown := message.ProtoReflect().GetUnknown(); len(unknown) == proto.Size(message) {
		return unknown, nil
	}
	return proto.Marshal(message)
}
