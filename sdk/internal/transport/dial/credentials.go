package dial

import (
	"cmp"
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
	open, closed := context.WithCancel(context.Background())
	conn = closeNoted{conn, closed}
	config := security.ExpectAt(c.config, c.server, authority)
	secured, info, err := credentials.NewTLS(config).ClientHandshake(ctx, cmp.Or(config.ServerName, authority), conn)
	if err == nil {
		security.OnDistrustOfServer(open, c.config, config, new(info.(credentials.TLSInfo).State), func() { _ = conn.Close() })
	}
	return secured, info, err
}

func (c renewedCredentials) Clone() credentials.TransportCredentials { return c }

type closeNoted struct {
	net.Conn
	closed func()
}

func (c closeNoted) Close() error {
	c.closed()
	return c.Conn.Close()
}
