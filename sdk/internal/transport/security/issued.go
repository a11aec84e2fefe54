package security

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"time"
)

// Backdate is how long before its issue a certificate is valid, so that a machine whose clock is a little behind accepts it.
const Backdate = time.Hour

// issuedLayout is the organisational unit in which a certificate says when it was issued.
const issuedLayout = "issued 2006-01-02T15:04:05.000Z"

// Subject returns the subject of a certificate that is issued now. The start of its validity could not tell it from one
// that has just been revoked.
func Subject(name string) pkix.Name {
	return pkix.Name{CommonName: name, OrganizationalUnit: []string{time.Now().UTC().Format(issuedLayout)}}
}

// Issued returns when a certificate was issued, or if it does not say, the start of its validity.
func Issued(certificate *x509.Certificate) time.Time {
	for _, unit := range certificate.Subject.OrganizationalUnit {
		// The start of its validity is in whole seconds.
		if at, err := time.Parse(issuedLayout, unit); err == nil && at.Sub(certificate.NotBefore) <= Backdate+time.Second {
			return at
		}
	}
	return certificate.NotBefore
}

// Certificate returns the one that the holder's handshake verified, or nil.
func (id Identity) Certificate() *x509.Certificate { return id.certificate }
