package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// revoked is what this process has learned of revocations. It is the process's, and no listener's or client's, so that
// a store's ports are covered by the client that it has anyway. Nothing is ever taken back, so any source will do, however stale.
var revoked = revocations{cutoffs: map[string][]cutoff{}, open: map[string]map[*reliance]bool{}}

type revocations struct {
	mu sync.RWMutex
	// cutoffs are by name. Each list is replaced, never changed.
	cutoffs map[string][]cutoff
	// open has the connections that are to be ended by a revocation, by the name at their other end.
	open map[string]map[*reliance]bool
}

// cutoff is the time before which a name's certificates are revoked. It holds for the authorities of the config with
// which it was learned, since one process may talk to several clusters.
type cutoff struct {
	config *tls.Config
	before time.Time
}

// revoke ends the holder's connections, if it is news.
func (l *revocations) revoke(config *tls.Config, name string, before time.Time) {
	l.mu.Lock()
	learned := slices.Clone(l.cutoffs[name])
	if at := slices.IndexFunc(learned, func(c cutoff) bool { return trustAlike(c.config, config) }); at < 0 {
		learned = append(learned, cutoff{config, before})
	} else if before.After(learned[at].before) {
		learned[at].before = before
	} else {
		// A holder that has connected again is to be told why it is refused.
		l.mu.Unlock()
		return
	}
	l.cutoffs[name] = learned
	open := slices.Collect(maps.Keys(l.open[name]))
	l.mu.Unlock()
	for _, r := range open {
		if l.covers(r.chains) {
			r.end()
		}
	}
}

// trustAlike keeps a program that loads its folder anew for each client from having the list once for each.
func trustAlike(a, b *tls.Config) bool {
	neitherChanges := !isFollowed(a, a.RootCAs) && !isFollowed(b, b.RootCAs)
	return a.RootCAs == b.RootCAs || neitherChanges && a.RootCAs.Equal(b.RootCAs)
}

// covers reports whether the certificate that a handshake verified has been revoked.
func (l *revocations) covers(chains [][]*x509.Certificate) bool {
	if len(chains) == 0 {
		return false
	}
	leaf := chains[0][0]
	l.mu.RLock()
	learned := l.cutoffs[leaf.Subject.CommonName]
	l.mu.RUnlock()
	return slices.ContainsFunc(learned, func(c cutoff) bool { return Issued(leaf).Before(c.before) && trustsAny(c.config, chains) })
}

// trustsAny is true of a config that has no authorities, and so checks certificates in a way of its own.
func trustsAny(config *tls.Config, chains [][]*x509.Certificate) bool {
	roots := Current(config).RootCAs
	return roots == nil || slices.ContainsFunc(chains, func(chain []*x509.Certificate) bool {
		// The last link is nearly always one of the roots, which takes no signature to see.
		for _, link := range slices.Backward(chain) {
			if _, err := link.Verify(x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}); err == nil {
				return true
			}
		}
		return false
	})
}

// watch has a connection ended by any revocation of its other end, until forget is called.
func (l *revocations) watch(r *reliance) (forget func()) {
	name := r.chains[0][0].Subject.CommonName
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open[name] == nil {
		l.open[name] = map[*reliance]bool{}
	}
	l.open[name][r] = true
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if delete(l.open[name], r); len(l.open[name]) == 0 {
			delete(l.open, name)
		}
	}
}

func (l *revocations) connections(wanted func(*reliance) bool) (found []*reliance) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, open := range l.open {
		for r := range open {
			if wanted(r) {
				found = append(found, r)
			}
		}
	}
	return found
}

// OpenChains returns the chain of each certificate at the other end of a connection that has config's certificate at this one.
func OpenChains(config *tls.Config) [][]*x509.Certificate {
	chains := map[string][]*x509.Certificate{}
	for _, r := range revoked.connections(func(r *reliance) bool { return bytes.Equal(gateKey(r.config), gateKey(config)) }) {
		chains[string(r.chains[0][0].Signature)] = r.chains[0]
	}
	return slices.Collect(maps.Values(chains))
}

func describeRevoked(name string) string {
	return fmt.Sprintf("a certificate of %.256q that has been revoked: have a new one issued", name)
}
