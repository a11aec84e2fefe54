package admin

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/grpc-ecosystem/grpc-gateway/v2/utilities"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"quarry.example/quarry/internal/refusal"
)

// By default grpc-gateway passes over a field or parameter that is misspelt or in the wrong place, and
// answers another question than the one that was meant: the size of everything, say. Here it is refused.

func newJSONRoutes() (mux *runtime.ServeMux) {
	inPlace := func(next runtime.HandlerFunc) runtime.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request, path map[string]string) {
			if err := misplaced(r); err != nil {
				runtime.HTTPError(r.Context(), mux, jsonFormat, w, r, err)
			} else {
				next(w, r, path)
			}
		}
	}
	return runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, jsonFormat), runtime.SetQueryParameterParser(&strictQuery{}), runtime.WithMiddlewares(inPlace))
}

func misplaced(r *http.Request) error {
	switch {
	case r.Method == http.MethodPost && r.URL.RawQuery != "":
		return refusal.Invalid.Because("a POST has its fields in its body, as JSON, and none in its URL")
	case r.Method == http.MethodGet && r.ContentLength > 0:
		return refusal.Invalid.Because("a GET has its fields in its URL: to send them as JSON, use POST")
	default:
		return nil
	}
}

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
