package security

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"
)

func byExpiry(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }

// lastExpiry returns when the last of the chains stops being valid, or the zero time if there is none.
func lastExpiry(chains [][]*x509.Certificate) (last time.Time) {
	for _, chain := range chains {
		if end := slices.MinFunc(chain, byExpiry).NotAfter; end.After(last) {
			last = end
		}
	}
	return last
}

// FirstToExpire returns the certificate with which the holder's rights end: its own, an intermediate or its authority's.
func (c *Credentials) FirstToExpire() *x509.Certificate {
	signers := slices.Clone(c.Authorities)
	for _, der := range c.Pair.Certificate[1:] {
		if intermediate, err := x509.ParseCertificate(der); err == nil {
			signers = append(signers, intermediate)
		}
	}
	return c.firstToExpire(c.Pair.Leaf, signers)
}

// firstToExpire follows the chain that lasts longest. Package x509 builds none once a part of it has expired.
func (c *Credentials) firstToExpire(signed *x509.Certificate, signers []*x509.Certificate) *x509.Certificate {
	if slices.ContainsFunc(c.Authorities, signed.Equal) {
		return signed
	}
	var above []*x509.Certificate
	for _, signer := range signers {
		if bytes.Equal(signed.RawIssuer, signer.RawSubject) && signed.CheckSignatureFrom(signer) == nil {
			above = append(above, c.firstToExpire(signer, slices.DeleteFunc(slices.Clone(signers), signer.Equal)))
		}
	}
	if len(above) == 0 {
		return signed
	}
	return slices.MinFunc([]*x509.Certificate{signed, slices.MaxFunc(above, byExpiry)}, byExpiry)
}

// CheckDates says why every peer would turn the holder away at present, if its dates are the cause.
func (c *Credentials) CheckDates() error {
	own, first, now := c.Pair.Leaf, c.FirstToExpire(), time.Now()
	switch ended := first.NotAfter.UTC().Format(time.RFC3339); {
	case now.Before(own.NotBefore):
		return fmt.Errorf("the certificate is not valid until %s: check this machine's clock", own.NotBefore.UTC().Format(time.RFC3339))
	case !now.After(first.NotAfter):
		return nil
	case first == own:
		return fmt.Errorf("the certificate has expired, at %s: renew it with \"quarry certs\"", ended)
	default:
		return fmt.Errorf("the certificate's authority %q has expired, at %s: get one from a new authority", first.Subject.CommonName, ended)
	}
}

// Expiry returns when the rights of config's holder end. The authorities' dates are known only if it follows a folder.
func Expiry(config *tls.Config) time.Time {
	return cmp.Or(Newest(config), &Credentials{Pair: config.Certificates[0]}).FirstToExpire().NotAfter
}
