package tenants

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedconn"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// way is one transport of one operation. None goes through package client, whose own checks could hide a server's lack of them.
type way struct {
	method, name string
	// try returns the answer as text, with its keys as they are.
	try func(*testing.T, *tls.Config, proto.Message) (string, error)
}

// ask tries again after a refusal that a busy machine can cause.
func (w way) ask(t *testing.T, config *tls.Config, request proto.Message) (string, error) {
	for end := time.Now().Add(harness.Patience); ; time.Sleep(50 * time.Millisecond) {
		if answer, err := w.try(t, config, request); err == nil || !refusal.Retryable(err) || time.Now().After(end) {
			return answer, err
		}
	}
}

// allMethods leaves out the simulator's, which are no part of a cluster.
func allMethods() map[string]protoreflect.MethodDescriptor {
	methods := map[string]protoreflect.MethodDescriptor{}
	protoregistry.GlobalFiles.RangeFilesByPackage("quarry.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := 0; j < service.Methods().Len() && !matches("^Sim", string(service.Name())); j++ {
				methods[string(service.Methods().Get(j).Name())] = service.Methods().Get(j)
			}
		}
		return true
	})
	return methods
}

func newMessage(described protoreflect.MessageDescriptor) proto.Message {
	kind, _ := protoregistry.GlobalTypes.FindMessageByName(described.FullName())
	return kind.New().Interface()
}

// ways takes the methods from the API, the routes from their list, and the frames from what a replica knows.
func (s *shared) ways(methods map[string]protoreflect.MethodDescriptor, gateway *localcluster.Process) (ways []way) {
	serversOf := func(method protoreflect.MethodDescriptor) ([]*localcluster.Process, security.Role) {
		if matches("^Feed(Relay)?Service", string(method.Parent().Name())) {
			return s.feeds, security.Feed
		}
		return s.Replicas, security.Replica
	}
	for name, method := range methods {
		servers, role := serversOf(method)
		ways = append(ways, way{name, "gRPC", onEach(servers, func(p *localcluster.Process) try { return overGRPC(p.Addr, role, method) })})
	}
	listed, err := os.ReadFile("../../proto/http.yaml")
	require.NoError(s.T, err)
	listed = append(listed, "- selector: quarry.v1.RepairService.ResetRange\n post: /v1/reset-range"...)
	for _, selected := range bytes.Split(listed, []byte("- selector: "))[1:] {
		name := string(regexp.MustCompile(`\.(\w+)\n`).FindSubmatch(selected)[1])
		servers, _ := serversOf(methods[name])
		for _, route := range regexp.MustCompile(`(get|post): ([\w/-]+)`).FindAllStringSubmatch(string(selected), -1) {
			ways = append(ways, way{name, "HTTP " + route[1], onEach(servers, func(p *localcluster.Process) try {
				return overHTTP(p.HTTPAddr, route[2], route[1] == "post", methods[name])
			})})
		}
	}
	direct := framed.Target{Address: s.Replicas[0].Addr, ID: 1, ClusterID: s.Client.ClusterID()}
	relayed := direct
	relayed.Gateway = gateway.Addr
	for op := wire.OpStatus; ; op++ {
		frame, known := frames[op]
		if !known {
			_, err := way{try: overFrames(direct, op, frame)}.ask(s.T, s.TLS, nil)
			require.ErrorContains(s.T, err, "has no operation", "frames lacks the operation %d", op)
			break
		}
		if ways = append(ways, way{frame.method, fmt.Sprint("frame ", op), overFrames(direct, op, frame)}); !frame.notRelayed {
			ways = append(ways, way{frame.method, fmt.Sprint("frame ", op, " and a gateway"), overFrames(relayed, op, frame)})
		} else {
			_, err := way{try: overFrames(relayed, op, frameKind{})}.ask(s.T, s.TLS, nil)
			require.ErrorContains(s.T, err, "does not carry")
		}
	}
	return append(ways, way{"Subscribe", "frames", onEach(s.feeds, func(p *localcluster.Process) try { return overFeedFrames(p.Addr) })})
}

type try = func(*testing.T, *tls.Config, proto.Message) (string, error)

// onEach joins the servers' answers. All must answer, or all refuse for one reason.
func onEach(servers []*localcluster.Process, on func(*localcluster.Process) try) try {
	return func(t *testing.T, config *tls.Config, request proto.Message) (answers string, all error) {
		for i, p := range servers {
			answer, err := on(p)(t, config, request)
			if err != nil && refusal.Retryable(err) {
				return "", err
			}
			reasons := func(err error) [2]bool { return [2]bool{err == nil, errors.Is(err, refusal.Denied)} }
			require.True(t, i == 0 || reasons(err) == reasons(all), "%v, but %v", all, err)
			answers, all = answers+answer, errors.Join(all, err)
		}
		return answers, all
	}
}

// isWhole reports whether a stream has given all that there was when it began.
func isWhole(response proto.Message) bool {
	switch response := response.(type) {
	case *pb.WatchResponse:
		return response.GetPosition() > 1
	case *pb.SubscribeResponse:
		return response.GetResolved() != 0
	default:
		return true
	}
}

func overGRPC(address string, role security.Role, method protoreflect.MethodDescriptor) try {
	return func(t *testing.T, config *tls.Config, request proto.Message) (answer string, _ error) {
		conn, err := dial.GRPC(address, config, role)
		require.NoError(t, err)
		defer conn.Close()
		kind := &grpc.StreamDesc{ClientStreams: method.IsStreamingClient(), ServerStreams: method.IsStreamingServer()}
		stream, err := conn.NewStream(t.Context(), kind, fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()))
		if err != nil {
			return "", refusal.From(err)
		}
		_ = stream.SendMsg(request) // A refusal shows in receiving.
		for {
			response := newMessage(method.Output())
			if err := stream.RecvMsg(response); err != nil {
				return answer, refusal.From(err)
			} else if answer += fmt.Sprint(response); isWhole(response) {
				return answer, nil
			}
		}
	}
}

// open sends a GET, or with a body a POST. The caller closes the answer.
func open(t *testing.T, config *tls.Config, address, path string, body []byte) (io.ReadCloser, error) {
	verb := map[bool]string{true: http.MethodGet, false: http.MethodPost}[body == nil]
	request, err := http.NewRequestWithContext(t.Context(), verb, "https://"+address+path, bytes.NewReader(body))
	require.NoError(t, err)
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	} else if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	cause, _ := io.ReadAll(response.Body)
	switch {
	case response.StatusCode == http.StatusForbidden:
		return nil, refusal.Denied.Because("%s", cause)
	case response.StatusCode == http.StatusNotFound:
		return nil, refusal.NotFound.Because("%s", cause)
	case response.StatusCode == http.StatusTooManyRequests || response.StatusCode >= http.StatusInternalServerError:
		return nil, refusal.Unavailable.Because("%s", cause)
	default:
		return nil, refusal.Invalid.Because("%s", cause)
	}
}

func fetch(t *testing.T, config *tls.Config, address, path string, body []byte) (string, error) {
	return way{try: func(t *testing.T, config *tls.Config, _ proto.Message) (string, error) {
		answer, err := open(t, config, address, path, body)
		if err != nil {
			return "", err
		}
		defer answer.Close()
		read, err := io.ReadAll(answer)
		return string(read), err
	}}.ask(t, config, nil)
}

// withKeysDecoded adds to JSON whatever in it can be read as base64.
func withKeysDecoded(text string) string {
	for _, quoted := range regexp.MustCompile(`"([\w+/=]+)"`).FindAllStringSubmatch(text, -1) {
		key, _ := base64.StdEncoding.DecodeString(quoted[1])
		text += "\n" + string(key)
	}
	return text
}

// flatten makes a query of a request's JSON, and reports whether a query can hold that.
func flatten(query url.Values, name string, value any) bool {
	switch value := value.(type) {
	case []any:
		return false
	case map[string]any:
		for field, inner := range value {
			if !flatten(query, name+"."+field, inner) {
				return false
			}
		}
	default:
		query.Set(name[1:], fmt.Sprint(value))
	}
	return true
}

func overHTTP(address, path string, post bool, method protoreflect.MethodDescriptor) try {
	return func(t *testing.T, config *tls.Config, request proto.Message) (answer string, _ error) {
		body, err := protojson.Marshal(request)
		require.NoError(t, err)
		var fields any
		require.NoError(t, json.Unmarshal(body, &fields))
		asked := path
		if query := (url.Values{}); !post && !flatten(query, "", fields) {
			t.Skip("only a POST can carry a list")
		} else if !post {
			asked, body = path+"?"+query.Encode(), nil
		}
		stream, err := open(t, config, address, asked, body)
		if err != nil {
			return "", err
		}
		defer stream.Close()
		for lines := json.NewDecoder(stream); ; {
			var line struct{ Result json.RawMessage }
			into, response := any(&line), newMessage(method.Output())
			if !method.IsStreamingServer() {
				into = &line.Result
			}
			if err := lines.Decode(into); err != nil || line.Result == nil {
				return answer, refusal.Unavailable.Because("the stream ended: %v", err)
			}
			require.NoError(t, protojson.Unmarshal(line.Result, response))
			if answer += fmt.Sprint(response); isWhole(response) {
				return answer, nil
			}
		}
	}
}

// frameKind is an operation of the framed protocol, and the method whose rows it takes.
type frameKind struct {
	method     string
	notRelayed bool
	encode     func(proto.Message) []byte
	// Without show, the answer's bytes are its text.
	show func([]byte) string
}

var frames = map[wire.Op]frameKind{
	wire.OpStatus:      {method: "Status", show: showAs(new(pb.StatusResponse))},
	wire.OpReport:      {method: "Report"},
	wire.OpIDs:         {method: "AllocateIds"},
	wire.OpTimestamps:  {method: "AllocateTimestamps", encode: func(proto.Message) []byte { return []byte{1} }, show: func(b []byte) string { return fmt.Sprintf("first %x", b) }},
	wire.OpLookup:      {method: "Lookup", encode: encodeLookup},
	wire.OpScan:        {method: "Scan", notRelayed: true, encode: func(m proto.Message) []byte { body, _ := proto.Marshal(m); return body }},
	wire.OpSize:        {method: "Size", notRelayed: true, encode: encodeSize, show: showSize},
	wire.OpGateway:     {method: "Report", notRelayed: true},
	wire.OpTrip:        {method: "Report"},
	wire.OpFeedServers: {method: "ListFeedServers", notRelayed: true, show: showAs(new(pb.ListFeedServersResponse))},
	wire.OpRevocations: {method: "ListRevocations", notRelayed: true},
	wire.OpReportStore: {method: "ReportStore", notRelayed: true},
}

func showAs(m proto.Message) func([]byte) string {
	return func(body []byte) string { return fmt.Sprint(proto.Unmarshal(body, m), m) }
}

func encodeLookup(m proto.Message) []byte {
	var queries []region.Query
	for _, q := range m.(*pb.LookupRequest).GetQueries() {
		switch q.GetBy().(type) {
		case *pb.Query_Key:
			queries = append(queries, region.Query{By: region.ByKey, Key: q.GetKey()})
		case *pb.Query_BeforeKey:
			queries = append(queries, region.Query{By: region.BeforeKey, Key: q.GetBeforeKey()})
		default:
			queries = append(queries, region.Query{By: region.ByID, ID: q.GetId()})
		}
	}
	return wire.AppendQueries(nil, queries)
}

func encodeSize(m proto.Message) []byte {
	return wire.AppendRange(nil, wire.RangeFromProto(m.(*pb.SizeRequest).GetRange()))
}

func showSize(body []byte) string {
	size, err := wire.DecodeSize(body)
	return fmt.Sprint("regions: ", size.Regions, " ", err)
}

func overFrames(to framed.Target, op wire.Op, kind frameKind) try {
	return func(t *testing.T, config *tls.Config, request proto.Message) (string, error) {
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		var body []byte
		if kind.encode != nil {
			body = kind.encode(request)
		}
		answer, err := framed.Dial(ctx, to, framed.Options{TLS: config}).Call(op, body)
		if err != nil || kind.show == nil {
			return string(answer), err
		}
		return kind.show(answer), nil
	}
}

func overFeedFrames(address string) try {
	return func(t *testing.T, config *tls.Config, request proto.Message) (answer string, err error) {
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		stream := feedconn.NewPool(ctx, config).Stream(ctx, address, request.(*pb.SubscribeRequest), func(bool) {})
		for end := time.Now().Add(harness.Patience); err == nil && time.Now().Before(end); _, err = stream.State() {
			m, some := stream.Read()
			if answer += string(m.Changes); m.Resolved != 0 {
				return answer, nil
			} else if !some {
				time.Sleep(5 * time.Millisecond)
			}
		}
		return answer, errors.Join(err, ctx.Err())
	}
}
