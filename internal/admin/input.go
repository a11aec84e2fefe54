package admin

import (
	"fmt"
	"io"
	"net/url"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/grpc-ecosystem/grpc-gateway/v2/utilities"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// By default grpc-gateway passes over a misspelt field or parameter, and answers another question
// than the one that was meant: the size of everything, say. Here both are refused by name.

var jsonFormat = bomTolerant{&runtime.JSONPb{MarshalOptions: protojson.MarshalOptions{EmitUnpopulated: true}}}

type bomTolerant struct{ *runtime.JSONPb }

func (b bomTolerant) NewDecoder(r io.Reader) runtime.Decoder {
	return b.JSONPb.NewDecoder(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))
}

type strictQuery struct{ runtime.DefaultQueryParser }

func (q *strictQuery) Parse(request proto.Message, values url.Values, filter *utilities.DoubleArray) error {
	for name := range values {
		if !hasField(request.ProtoReflect().Descriptor(), name) {
			return fmt.Errorf("%s has no field %q", request.ProtoReflect().Descriptor().Name(), name)
		}
	}
	return q.DefaultQueryParser.Parse(request, values, filter)
}

func hasField(message protoreflect.MessageDescriptor, path string) bool {
	name, rest, nested := strings.Cut(path, ".")
	field := message.Fields().ByTextName(name)
	if field == nil {
		field = message.Fields().ByJSONName(name)
	}
	return field != nil && (!nested || field.Message() != nil && hasField(field.Message(), rest))
}
