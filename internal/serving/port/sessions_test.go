package port_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/serving/port"
)

// pair is a replica that tells each caller its role, and one caller.
type pair struct {
	signer         signingFolder
	server, caller holder
	address        string
}

func newPair(t *testing.T, prepare func(*pair)) *pair {
	p := &pair{signer: newSigner(t)}
	p.server, p.caller = p.signer.newHolder(t, security.Replica), p.signer.newHolder(t, security.Admin)
	prepare(p)
	server, err := port.Listen("127.0.0.1:0", p.server.config)
	require.NoError(t, err)
	server.Handle("ROLE", func(ctx context.Context, conn net.Conn) {
		_, _ = io.WriteString(conn, string(security.PeerOf(ctx).Role))
	})
	inBackground(t, server.Serve)
	p.address = server.Address()
	return p
}

// call returns the caller's role as the server sees it and how it was proved, or "refused".
func (p *pair) call(t *testing.T, expected security.Role) string {
	conn, err := dial.Framed(t.Context(), p.address, p.caller.config, expected, "ROLE")
	if err != nil {
		return "refused"
	}
	defer conn.Close()
	role, _ := io.ReadAll(conn)
	state := conn.(*tls.Conn).ConnectionState()
	require.Equal(t, tls.X25519MLKEM768, state.CurveID)
	switch {
	case len(role) == 0:
		return "refused"
	case state.DidResume:
		return string(role) + " resumed"
	}
	return string(role) + " in full"
}

func TestNoSessionOutlivesTheCredentialsThatItBeganUnder(t *testing.T) {
	var serverAhead, callerAhead atomic.Int64
	for name, c := range map[string]struct {
		change func(*pair)
		want   string
	}{
		"nothing":                  {func(*pair) {}, "admin resumed"},
		"the caller's certificate": {func(p *pair) { p.signer.issue(t, p.caller.dir, security.Admin) }, "admin in full"},
		"the server's certificate": {func(p *pair) { p.signer.issue(t, p.server.dir, security.Replica) }, "admin in full"},
		"the caller's authorities": {func(p *pair) { p.caller.trust(t, p.signer, newSigner(t)) }, "admin in full"},
		"the server's authorities": {func(p *pair) { p.server.trust(t, p.signer, newSigner(t)) }, "admin in full"},
		"the caller's has expired": {func(*pair) { serverAhead.Store(int64(2 * time.Hour)) }, "refused"},
		"the server's has expired": {func(*pair) { callerAhead.Store(int64(2 * time.Hour)) }, "refused"},
		"the caller's is revoked": {func(p *pair) {
			next := newSigner(t)
			p.caller.trust(t, p.signer, next)
			require.Equal(t, "admin in full", p.call(t, security.Replica))
			next.issue(t, p.server.dir, security.Replica)
			p.server.trust(t, next)
		}, "refused"},
		"the caller's role": {func(p *pair) {
			p.caller.config.Certificates = p.signer.newHolder(t, security.Reader).config.Certificates
		}, "reader in full"},
	} {
		serverAhead.Store(0)
		callerAhead.Store(0)
		p := newPair(t, func(p *pair) {
			p.server.config.Time = func() time.Time { return time.Now().Add(time.Duration(serverAhead.Load())) }
			p.caller.config.Time = func() time.Time { return time.Now().Add(time.Duration(callerAhead.Load())) }
		})
		require.Equal(t, "admin in full", p.call(t, security.Replica), name)
		require.Equal(t, "admin resumed", p.call(t, security.Replica), name)
		c.change(p)
		require.Equal(t, c.want, p.call(t, security.Replica), name)
	}
}

func TestASessionSkipsNoCheck(t *testing.T) {
	p := newPair(t, func(*pair) {})
	require.Equal(t, "admin in full", p.call(t, security.Replica))
	require.Equal(t, "refused", p.call(t, security.Gateway))

	check := func([][]byte, [][]*x509.Certificate) error { return nil }
	for _, prepare := range []func(*pair){
		func(p *pair) { p.server.config.VerifyPeerCertificate = check },
		func(p *pair) { p.caller.config.VerifyPeerCertificate = check },
		func(p *pair) { p.caller.config.SessionTicketsDisabled = true },
	} {
		p := newPair(t, prepare)
		for range 2 {
			require.Equal(t, "admin in full", p.call(t, security.Replica))
		}
	}
}
