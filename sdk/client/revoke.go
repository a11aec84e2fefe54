package client

import (
	"context"
	"crypto/x509"
	"time"
	"unicode/utf8"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
)

// Revocation stands for the certificates that were issued under a name before a time.
type Revocation struct {
	// Name is their common name. "quarry certs" takes it from the last part of the folder's path.
	Name string
	// Before, if it is zero in a request, is now.
	Before time.Time
}

func revocationFromProto(r *quarryv1.Revocation) Revocation {
	return Revocation{Name: r.GetName(), Before: time.UnixMilli(r.GetBeforeMillis())}
}

// Revoke shuts certificates out of every server, and closes their connections. It cannot be undone, but a certificate
// that is issued afterwards works. It is ErrInvalid if the client's own is among them, or a running member's.
// It returns what is then in force for the name.
func (c *Client) Revoke(ctx context.Context, r Revocation) (Revocation, error) {
	if !utf8.ValidString(r.Name) {
		return Revocation{}, refusal.Invalid.Because("a certificate's name is UTF-8 text, and %.256q is not", r.Name)
	}
	request := &quarryv1.RevokeRequest{Name: r.Name, ClockMillis: time.Now().UnixMilli()}
	if !r.Before.IsZero() {
		request.BeforeMillis = r.Before.UnixMilli()
	}
	// The leader asks each member for its certificate, which may take longer than a quick call does.
	response, err := onLeader(ctx, c, clusterClient.Revoke, request)
	if err != nil {
		return Revocation{}, err
	}
	inForce := revocationFromProto(response.GetRevocation())
	// A certificate that this machine issues next must be later, even if its clock is a little behind.
	if ahead := time.Until(inForce.Before); ahead < clockSlack {
		time.Sleep(ahead)
	}
	return inForce, nil
}

// clockSlack is how far a healthy replica's clock may be off.
const clockSlack = 5 * time.Second

// Revocations returns one for each name that has been revoked, the latest last.
func (c *Client) Revocations(ctx context.Context) (all []Revocation, _ error) {
	for request := new(quarryv1.ListRevocationsRequest); ; {
		page, err := unary(ctx, c, anyReplica, quarryv1.NewClusterServiceClient, clusterClient.ListRevocations, request)
		if err != nil {
			return nil, err
		}
		for _, r := range page.GetRevocations() {
			all, request.After = append(all, revocationFromProto(r)), r.GetNumber()
		}
		if !page.GetMore() {
			return all, nil
		}
	}
}

// LearnRevocationOf is for a server with a limited certificate, which may not read the revoked names. If a caller's
// chain has been revoked, the process shuts it out from now on. Listeners that have the client's certificate do this by themselves.
func (c *Client) LearnRevocationOf(ctx context.Context, chain []*x509.Certificate) error {
	if security.OwnLimits(c.config.TLS) == nil {
		return nil
	}
	return c.revocations.askAbout(ctx, chain)
}
