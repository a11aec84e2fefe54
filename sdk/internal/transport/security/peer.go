package security

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"net"

	"google.golang.org/grpc/peer"

	"quarry.example/quarry/internal/fairshare"
)

// Unchecked is the identity of every caller of a listener whose owner chose to run without TLS. It
// may do everything, so it must come from configuration, and never from a failure to find TLS.
func Unchecked() Identity { return Identity{unchecked: true} }

// Verified returns the identity in the certificate that a TLS handshake verified, if there is one. A revoked one has no role.
func Verified(state *tls.ConnectionState) Identity {
	if state == nil || len(state.VerifiedChains) == 0 {
		return Identity{}
	}
	id := IdentityIn(state.VerifiedChains[0][0])
	if revoked.covers(state.VerifiedChains) {
		id = Identity{name: id.name, revoked: true}
	}
	digest := sha256.Sum256([]byte(id.Holder()))
	id.certificate, id.claimant = state.VerifiedChains[0][0], fairshare.NewClaimant(binary.BigEndian.Uint64(digest[:]), id.Limits != nil)
	return id
}

// AuthType makes an Identity gRPC's credentials.AuthInfo.
func (Identity) AuthType() string { return uriScheme }

// WithPeer returns a context from which PeerOf reads the caller on conn.
func WithPeer(ctx context.Context, conn net.Conn, caller Identity) context.Context {
	return peer.NewContext(ctx, &peer.Peer{Addr: conn.RemoteAddr(), LocalAddr: conn.LocalAddr(), AuthInfo: caller})
}

// WithCaller is WithPeer for a call that is made within the process. It keeps the address of the connection that led to it, if any did.
func WithCaller(ctx context.Context, caller Identity) context.Context {
	named := &peer.Peer{AuthInfo: caller}
	if connected, ok := peer.FromContext(ctx); ok {
		named.Addr = connected.Addr
	}
	return peer.NewContext(ctx, named)
}

// PeerOf returns the caller of a gRPC handler or a framed protocol's handler. If the listener did
// not say who that is, it may do nothing.
func PeerOf(ctx context.Context) Identity {
	caller, ok := peer.FromContext(ctx)
	if !ok {
		return Identity{}
	}
	id, _ := caller.AuthInfo.(Identity)
	return id
}
