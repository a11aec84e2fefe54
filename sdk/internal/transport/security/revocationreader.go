package security

import (
	"crypto/tls"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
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
		last := after
		for _, revocation := range page.GetRevocations() {
			revoked.revoke(r.TLS, revocation.GetName(), time.UnixMilli(revocation.GetBeforeMillis()))
			last = revocation.GetNumber()
		}
		// If another call has moved it, that one may not have read as far.
		more = !r.last.CompareAndSwap(after, last) && r.Lacks(last) || page.GetMore()
	}
	return nil
}
