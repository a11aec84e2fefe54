package security

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
)

// RevocationReader puts one cluster's revocations in force in this process. It is safe for concurrent use.
type RevocationReader struct {
	// TLS is what the cluster is reached with. If it is nil, nothing is read.
	TLS *tls.Config
	// last is the number up to which all have been read.
	last atomic.Uint64
}

// Lacks reports whether the revocation with this number has yet to be read.
func (r *RevocationReader) Lacks(number uint64) bool { return r.TLS != nil && number > r.last.Load() }

// CatchUp reads the rest of the list, unless it has been read as far as number.
func (r *RevocationReader) CatchUp(number uint64, list func(*quarryv1.ListRevocationsRequest) (*quarryv1.ListRevocationsResponse, error)) error {
	for more := r.Lacks(number); more; {
		after := r.last.Load()
		page, err := list(&quarryv1.ListRevocationsRequest{After: after})
		if err != nil {
			return err
		}
		Enforce(r.TLS, page.GetRevocations())
		last := after
		for _, revocation := range page.GetRevocations() {
			last = revocation.GetNumber()
		}
		// If another call has moved it, that one may not have read as far.
		more = !r.last.CompareAndSwap(after, last) && r.Lacks(last) || page.GetMore()
	}
	return nil
}

// Show returns the question whether a caller is revoked, for a process that may not read the list. Only a replica that has the
// revocation with the number asOf answers it.
func Show(chain []*x509.Certificate, asOf uint64) *quarryv1.RecallRevocationsRequest {
	var text []byte
	for _, link := range chain {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: link.Raw})...)
	}
	return &quarryv1.RecallRevocationsRequest{Certificate: string(text), After: asOf}
}

// NameShown returns the name in such a question, if one of config's authorities issued it.
func NameShown(config *tls.Config, request *quarryv1.RecallRevocationsRequest) (string, error) {
	var leaf *x509.Certificate
	issuers := x509.NewCertPool()
	for block, rest := pem.Decode([]byte(request.GetCertificate())); block != nil; block, rest = pem.Decode(rest) {
		if link, err := x509.ParseCertificate(block.Bytes); err == nil {
			leaf = cmp.Or(leaf, link)
			issuers.AddCert(link)
		}
	}
	if leaf == nil || config == nil {
		return "", refusal.Invalid.Because("that takes a certificate in PEM, and a cluster with TLS")
	}
	_, err := leaf.Verify(x509.VerifyOptions{Roots: Current(config).ClientCAs, Intermediates: issuers, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	return leaf.Subject.CommonName, refusal.Invalid.If(err)
}

// Enforce puts revocations in force that were learned with config.
func Enforce(config *tls.Config, list []*quarryv1.Revocation) {
	for _, revocation := range list {
		revoked.revoke(config, revocation.GetName(), time.UnixMilli(revocation.GetBeforeMillis()))
	}
}

// Check looks at a caller again, who may have connected before its revocation was read.
func (r *RevocationReader) Check(caller Identity) error {
	revoked.mu.RLock()
	defer revoked.mu.RUnlock()
	for _, c := range revoked.cutoffs[caller.name] {
		if caller.certificate != nil && trustAlike(c.config, r.TLS) && Issued(caller.certificate).Before(c.before) {
			return refusal.Revoked(caller.name)
		}
	}
	return nil
}
