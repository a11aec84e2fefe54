package security

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/serving/port"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/tlsfolder"
)

// takesLongRequests lists the methods whose requests may have over 64 KiB, or over 1 MiB if they are a replica's.
var takesLongRequests = map[string]bool{
	quarryv1.MapService_Report_FullMethodName:                  true,
	quarryv1.MapService_Lookup_FullMethodName:                  true,
	quarryv1.MapService_LookupStream_FullMethodName:            true,
	quarryv1.MapService_Sizes_FullMethodName:                   true,
	quarryv1.FeedService_Subscribe_FullMethodName:              true,
	quarryv1.FeedRelayService_RelayScan_FullMethodName:         true,
	quarryv1.FeedRegistryService_RenewFeedLease_FullMethodName: true,
}

// servedMethods asks a server for its services.
func servedMethods(t *testing.T, conn *grpc.ClientConn) (methods []string) {
	stream, err := reflectionpb.NewServerReflectionClient(conn).ServerReflectionInfo(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&reflectionpb.ServerReflectionRequest{MessageRequest: new(reflectionpb.ServerReflectionRequest_ListServices)}))
	listed, err := stream.Recv()
	require.NoError(t, err)
	for _, service := range listed.GetListServicesResponse().GetService() {
		found, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service.GetName()))
		require.NoError(t, err)
		own := found.(protoreflect.ServiceDescriptor).Methods()
		for i := range own.Len() {
			methods = append(methods, "/"+service.GetName()+"/"+string(own.Get(i).Name()))
		}
	}
	require.NotEmpty(t, methods)
	return methods
}

func TestEveryMethodOfEveryPortIsBounded(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Replicas: 1})
	feed, err := c.StartFeed()
	require.NoError(t, err)
	dir, err := c.Issue("nobody", security.Identity{Role: "nobody"})
	require.NoError(t, err)
	roleless, err := tlsfolder.Load(dir)
	require.NoError(t, err)
	ctx := t.Context()
	long := make([]byte, region.MaxMessageBytes+1)
	// call leaves the call open, so that a server which waits for the rest never answers.
	call := func(ctx context.Context, conn *grpc.ClientConn, method string, request []byte) error {
		ctx, cancel := context.WithTimeout(ctx, harness.Patience)
		defer cancel()
		stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method, grpc.ForceCodecV2(port.RawCodec()))
		if err != nil {
			return err
		}
		if request != nil {
			_ = stream.SendMsg(mem.BufferSlice{mem.SliceBuffer(request)}) // Its error is the answer's.
		}
		return stream.RecvMsg(new(quarryv1.StatusResponse))
	}

	for role, server := range map[security.Role]*localcluster.Process{security.Replica: c.Replicas[0], security.Gateway: c.AddGateway(), security.Feed: feed} {
		connect := func(config *tls.Config) *grpc.ClientConn {
			conn, err := dial.GRPC(server.Addr, config, role, grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
			require.NoError(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			return conn
		}
		requireFramesBounded(t, server.Addr, role, c.TLS, roleless)
		requireRoutesBounded(t, server.HTTPAddr, c.TLS, roleless)
		admin, nobody := connect(c.TLS), connect(roleless)
		for _, method := range servedMethods(t, admin) {
			require.Equal(t, codes.PermissionDenied, status.Code(call(ctx, nobody, method, nil)), method)
			heavy := metadata.AppendToOutgoingContext(ctx, "baggage", strings.Repeat("x", 16<<10))
			require.ErrorContains(t, call(heavy, admin, method, long), "header list size", method)
			request := long[:64<<10+1]
			switch {
			case takesLongRequests[method]:
				request = long
			case role == security.Replica && strings.HasPrefix(method, "/quarry."):
				request = long[:1<<20+1]
			}
			err := call(ctx, admin, method, request)
			require.Equal(t, codes.InvalidArgument, status.Code(err), "%s: %v", method, err)
			require.ErrorContains(t, err, "limit", method)
		}
	}
}

// requireFramesBounded sends every op that a frame can name, known or not.
func requireFramesBounded(t *testing.T, address string, role security.Role, admin, nobody *tls.Config) {
	protocol := map[security.Role]string{security.Replica: wire.Protocol, security.Gateway: wire.GatewayProtocol, security.Feed: feedwire.Protocol}[role]
	// A server may refuse a frame or hang up, but must neither answer nor wait for more.
	requireRefused := func(config *tls.Config, op wire.Op, stated int, body []byte) {
		conn, err := dial.Framed(t.Context(), address, config, role, protocol)
		require.NoError(t, err)
		defer conn.Close()
		require.NoError(t, conn.SetDeadline(time.Now().Add(harness.Patience)))
		frame := wire.AppendFrame(nil, 1, op, body)
		binary.LittleEndian.PutUint32(frame, uint32(stated))
		_, _ = conn.Write(frame) // The server may have hung up already.
		answer := wire.Frame{Op: wire.OpDone}
		for reader := wire.NewFrameReader(conn); err == nil && answer.ID == 0 && answer.Op != wire.OpRefused; {
			answer, err = reader.One()
		}
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "%s, op %d, %d bytes", role, op, stated)
		require.Error(t, cmp.Or(err, answer.Err()), "%s, op %d, %d bytes", role, op, stated)
	}
	long := make([]byte, 1<<20+1)
	for number := range 256 {
		op := wire.Op(number)
		requireRefused(admin, op, region.MaxMessageBytes+1, nil)
		if op == wire.OpHello && role != security.Feed {
			continue // It is never answered.
		}
		requireRefused(nobody, op, 0, nil)
		// Ops are numbered from 0, and a megabyte for each of the unused ones would only cost time.
		if op < 32 && op != wire.OpReport && op != wire.OpLookup {
			requireRefused(admin, op, len(long), long)
		}
	}
}

// requireRoutesBounded asks for every route that is generated, and for those that are not.
func requireRoutesBounded(t *testing.T, address string, admin, nobody *tls.Config) {
	generated, err := os.ReadFile("../../proto/http.yaml")
	require.NoError(t, err)
	routes := regexp.MustCompile(`(get|post): (/[\w/-]*)`).FindAllStringSubmatch(string(generated)+
		"post: /v1/reset-range get: /overview get: /metrics get: /debug/pprof/ get: /", -1)
	require.Greater(t, len(routes), 15)
	// The request is left unfinished. The status is 0 if the server hung up without reading all that was sent.
	ask := func(config *tls.Config, request string) int {
		conn, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		defer conn.Close()
		require.NoError(t, conn.SetDeadline(time.Now().Add(harness.Patience/2)))
		go func() { _, _ = io.WriteString(conn, request) }()
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "%.40s", request)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	spaces := strings.Repeat(" ", region.MaxMessageBytes+1)
	for _, route := range routes {
		head := fmt.Sprintf("%s %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", strings.ToUpper(route[1]), route[2], address, 1<<30)
		require.Contains(t, []int{http.StatusForbidden, http.StatusNotFound}, ask(nobody, head+"\r\n"), route[0])
		require.Contains(t, []int{0, http.StatusRequestHeaderFieldsTooLarge}, ask(admin, head+"Baggage: x"+spaces[:512<<10]), route[0])
		if strings.HasPrefix(route[2], "/v1/") {
			require.Contains(t, []int{0, http.StatusBadRequest, http.StatusNotFound}, ask(admin, head+"\r\n"+spaces), route[0])
		}
	}
}
