package security

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// PeerOf returns the identity of a gRPC handler's caller. A server that uses TLS must give gRPC a
// credentials.TLSInfo for each connection.
func PeerOf(ctx context.Context) Identity {
	caller, ok := peer.FromContext(ctx)
	if !ok {
		return Identity{}
	}
	if info, ok := caller.AuthInfo.(credentials.TLSInfo); ok && info.State.HandshakeComplete {
		return Peer(&info.State)
	}
	return Peer(nil)
}

// ServerOptions makes a gRPC server check every call against the policy.
func ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if err := PeerOf(ctx).May(info.FullMethod); err != nil {
				return nil, err
			}
			return handle(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if err := PeerOf(stream.Context()).May(info.FullMethod); err != nil {
				return err
			}
			return handle(server, stream)
		}),
	}
}
