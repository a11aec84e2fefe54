package admin

import (
	"cmp"
	"context"
	"errors"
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
	"google.golang.org/protobuf/reflect/protoregistry"

	"quarry.example/quarry/internal/transport/refusal"
)

// By default grpc-gateway passes over a field or parameter that is misspelt or in the wrong place, and
// answers another question than the one that was meant: the size of everything, say. Here it is refused.

func newJSONRoutes() (mux *runtime.ServeMux) {
	inPlace := func(next runtime.HandlerFunc) runtime.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request, path map[string]string) {
			if err := misplaced(r); err != nil {
				runtime.HTTPError(r.Context(), mux, jsonFormat, w, r, err)
			} else {
				to := new(output)
				defer to.free()
				next(w, r.WithContext(context.WithValue(context.WithValue(r.Context(), outputKey{}, to), queryKey{}, r.URL.RawQuery)), path)
			}
		}
	}
	return runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, jsonFormat), runtime.SetQueryParameterParser(&strictQuery{}),
		runtime.WithMiddlewares(inPlace), runtime.WithForwardResponseOption(refuseUnreadQuery), runtime.WithForwardResponseRewriter(withOutput),
		// Otherwise a POST is taken for a GET where there is only that, and its body for a form.
		runtime.WithDisablePathLengthFallback())
}

func misplaced(r *http.Request) error {
	switch {
	case r.Method == http.MethodPost && r.URL.RawQuery != "":
		return refusal.Invalid.Because("a POST has its fields in its body, as JSON, and none in its URL")
	case r.Method == http.MethodGet && hasBody(r):
		return refusal.Invalid.Because("a GET has its fields in its URL: to send them as JSON, use POST")
	default:
		return nil
	}
}

// hasBody reads from the body, since a chunked one has no stated length.
func hasBody(r *http.Request) bool {
	_, err := io.ReadFull(r.Body, make([]byte, 1))
	return !errors.Is(err, io.EOF)
}

// queryKey is the context key of a request's query string.
type queryKey struct{}

// refuseUnreadQuery covers the calls whose request has no fields, which never reach strictQuery.
func refuseUnreadQuery(ctx context.Context, _ http.ResponseWriter, _ proto.Message) error {
	query, _ := ctx.Value(queryKey{}).(string)
	name, _ := runtime.RPCMethod(ctx)
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(strings.TrimPrefix(name, "/"), "/", ".")))
	if method, ok := found.(protoreflect.MethodDescriptor); ok && query != "" && method.Input().Fields().Len() == 0 {
		return refusal.Invalid.Because("%s has no fields, but was given %.64q", method.Input().Name(), query)
	}
	return nil
}

var jsonFormat = jsonCodec{&runtime.JSONPb{MarshalOptions: protojson.MarshalOptions{EmitUnpopulated: true}}}

type jsonCodec struct{ *runtime.JSONPb }

func (b jsonCodec) NewDecoder(r io.Reader) runtime.Decoder {
	return b.JSONPb.NewDecoder(withoutBOM(r))
}

func withoutBOM(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop))
}

type strictQuery struct{ runtime.DefaultQueryParser }

func (q *strictQuery) Parse(request proto.Message, values url.Values, filter *utilities.DoubleArray) error {
	message, given := request.ProtoReflect().Descriptor(), map[string]bool{}
	for name := range values {
		path, found := fieldPath(message, name)
		switch {
		case !found:
			return fmt.Errorf("%s has no field %q", message.Name(), name)
		case given[path]:
			return fmt.Errorf("the field %s is given twice", path)
		}
		given[path] = true
	}
	return q.DefaultQueryParser.Parse(request, values, filter)
}

// fieldPath spells a path such as filter.minBytes as the proto file does.
func fieldPath(message protoreflect.MessageDescriptor, written string) (path string, found bool) {
	name, rest, nested := strings.Cut(written, ".")
	field := cmp.Or(message.Fields().ByTextName(name), message.Fields().ByJSONName(name))
	switch {
	case field == nil || nested && field.Message() == nil:
		return "", false
	case !nested:
		return field.TextName(), true
	}
	path, found = fieldPath(field.Message(), rest)
	return field.TextName() + "." + path, found
}
