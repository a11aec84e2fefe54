package test

import (
	"context"
	"crypto/tls"
	"strings"
	"testing"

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
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/transport/port"
	"quarry.example/quarry/tlsfolder"
)

// takesLongRequests lists the methods whose requests may have over 64 KiB, or over 1 MiB if they are a replica's.
var takesLongRequests = map[string]bool{
	quarryv1.MapService_Report_FullMethodName:                  true,
	quarryv1.MapService_Lookup_FullMethodName:                  true,
	quarryv1.MapService_LookupStream_FullMethodName:            true,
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
	c := startCluster(t, localcluster.Config{TLS: true, Replicas: 1})
	feed, err := c.StartFeed()
	require.NoError(t, err)
	dir, err := c.Issue("nobody", security.Identity{Role: "nobody"})
	require.NoError(t, err)
	roleless, err := tlsfolder.Load(dir)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	long := make([]byte, region.MaxMessageBytes+1)
	// call leaves the call open, so that a server which waits for the rest never answers.
	call := func(ctx context.Context, conn *grpc.ClientConn, method string, request []byte) error {
		stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method, grpc.ForceCodecV2(port.RawCodec()))
		if err != nil {
			return err
		}
		if request != nil {
			_ = stream.SendMsg(mem.BufferSlice{mem.SliceBuffer(request)}) // Its error is the answer's.
		}
		return stream.RecvMsg(new(quarryv1.StatusResponse))
	}

	for role, server := range map[security.Role]*localcluster.Process{security.Replica: c.Replicas[0], security.Gateway: c.startGateway(), security.Feed: feed} {
		connect := func(config *tls.Config) *grpc.ClientConn {
			conn, err := dial.GRPC(server.Addr, config, role, grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
			require.NoError(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			return conn
		}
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
