package dial

import (
	"context"
	"crypto/tls"
	"net"

	"google.golang.org/grpc/credentials"

	"quarry.example/quarry/internal/transport/security"
)

// renewedCredentials make each of a gRPC connection's handshakes with the newest certificates.
type renewedCredentials struct {
	credentials.TransportCredentials
	config *tls.Config
	server security.Server
}

func (c renewedCredentials) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return credentials.NewTLS(security.Expect(c.config, c.server)).ClientHandshake(ctx, authority, conn)
}

func (c renewedCredentials) Clone() credentials.TransportCredentials { return c }
