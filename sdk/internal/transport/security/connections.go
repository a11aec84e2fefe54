package security

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"reflect"
	"runtime"
	"sync"
	"time"
	"weak"
)

// clockCheck is the longest wait between two looks at a connection's dates. Timers miss a clock that is set, and a machine's sleep.
const clockCheck = time.Minute

// OnDistrust calls end if, before open ends, a certificate that a handshake relied on expires or is revoked, or its
// authority stops being trusted. Every connection that was accepted is given to it, before it is given to Verified:
// a caller that was revoked earlier stays connected, with no role, so as to be told. config may be nil.
func OnDistrust(open context.Context, config *tls.Config, state *tls.ConnectionState, end func()) {
	config = cmp.Or(config, new(tls.Config))
	reliance{config: config, followed: isFollowed(config, config.ClientCAs), chains: state.VerifiedChains, end: end}.begin(open)
}

// OnDistrustOfServer is OnDistrust for a connection that was dialled with used, which Expect made of config. It also calls end
// once config's folder has a certificate with other rights, since the server goes by the one in the handshake.
func OnDistrustOfServer(open context.Context, config, used *tls.Config, state *tls.ConnectionState, end func()) {
	r := reliance{config: config, followed: isFollowed(config, config.RootCAs), chains: state.VerifiedChains, end: end}
	if key, renewed := renewedKey(config); renewed {
		r.folder, r.dialledAs = key.FirstPool, IdentityIn(used.Certificates[0].Leaf).Holder()
	}
	r.begin(open)
	// Either may have happened since Expect looked.
	if revoked.covers(state.VerifiedChains) || r.folder != nil && r.dialledAs != IdentityIn(Newest(config).Pair.Leaf).Holder() {
		end()
	}
}

// HangUpOutdated ends the connections that were dialled with a folder's earlier rights. It precedes any use of its next credentials,
// so that nothing is asked by the new rights and judged by the old. The folder is known by its RenewedKey's FirstPool.
func HangUpOutdated(folder *x509.CertPool, next *Credentials) {
	holder := IdentityIn(next.Pair.Leaf).Holder()
	for _, r := range revoked.connections(func(r *reliance) bool { return r.folder == folder && r.dialledAs != holder }) {
		r.end()
	}
}

// reliance is what one connection knows of its other end.
type reliance struct {
	config *tls.Config
	// followed says that the authorities are those of config's folder.
	followed bool
	chains   [][]*x509.Certificate
	end      func()
	// folder and dialledAs are set if this end dialled, with a certificate that is renewed.
	folder    *x509.CertPool
	dialledAs string
}

func (r reliance) begin(open context.Context) {
	if len(r.chains) > 0 {
		context.AfterFunc(open, revoked.watch(&r))
		r.watch(open, nil)
	}
}

// watch is given what the folder held at its last look, if it has had one.
func (r reliance) watch(open context.Context, held *Credentials) {
	if open.Err() != nil {
		return
	}
	expiry, replaced, now := lastExpiry(r.chains), context.Background(), time.Now()
	if r.config.Time != nil {
		now = r.config.Time()
	}
	if r.followed {
		isNew := held == nil
		if isNew || held.Replaced.Err() != nil {
			held = Newest(r.config)
		}
		expiry, replaced = lastExpiry(held.trusted(r.chains)), held.Replaced
		// A process that has expired must not seem well through connections from before a renewal. On a new one, the other end says why it refuses.
		if own := held.Pair.Leaf.NotAfter; own.Before(expiry) && (!isNew || own.After(now)) {
			expiry = own
		}
	}
	left := expiry.Sub(now)
	if left <= 0 {
		r.end()
		return
	}
	due, release := context.WithTimeout(replaced, min(left, clockCheck))
	forget := context.AfterFunc(open, release)
	context.AfterFunc(due, func() {
		forget()
		r.watch(open, held)
	})
}

// Accept makes a server's handshake on raw, which it closes if the caller's certificate expires or is revoked, or its
// authority is dropped, before open ends.
func Accept(open context.Context, raw net.Conn, config *tls.Config) (*tls.Conn, error) {
	current := Current(config).Clone()
	resume(config, current, "")
	secured := tls.Server(raw, current)
	if err := secured.HandshakeContext(context.WithValue(context.WithoutCancel(open), isCurrent{}, true)); err != nil {
		return nil, err
	}
	OnDistrust(open, config, new(secured.ConnectionState()), func() { _ = raw.Close() })
	return secured, nil
}

// isCurrent is the context key of a handshake that has begun with Current.
type isCurrent struct{}

// acceptedUnder has the config of each handshake that another's listener made, for as long as its
// state is in use. Every copy of the state shares its list of chains, which so stands for the handshake.
var acceptedUnder sync.Map

type handshake = weak.Pointer[[]*x509.Certificate]

// ForOtherListeners is a GetConfigForClient with which any listener uses its own config's newest credentials.
func ForOtherListeners(hello *tls.ClientHelloInfo) (current *tls.Config, _ error) {
	if ctx := hello.Context(); ctx != nil && ctx.Value(isCurrent{}) != nil {
		return current, nil
	}
	config, err := listenersConfig(hello)
	if err != nil {
		return nil, err
	}
	return alsoVerifying(config, func(state tls.ConnectionState) error {
		if len(state.VerifiedChains) > 0 {
			key := weak.Make(&state.VerifiedChains[0])
			acceptedUnder.Store(key, config)
			runtime.AddCleanup(&state.VerifiedChains[0], func(key handshake) { acceptedUnder.Delete(key) }, key)
		}
		return nil
	}), nil
}

// listenersConfig returns the config with which a handshake began. It may be a Clone with checks of its own, which
// any other config would skip. Package tls does not export it, so a release that hides it fails every such handshake.
func listenersConfig(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	field := reflect.ValueOf(hello).Elem().FieldByName("config")
	if !field.IsValid() || field.Type() != reflect.TypeFor[*tls.Config]() || field.IsNil() {
		return nil, errors.New("the listener's TLS settings cannot be found: use tlsfolder.Load")
	}
	return (*tls.Config)(field.UnsafePointer()), nil
}

// AcceptedUnder returns the config that ForOtherListeners used for a handshake, or nil.
func AcceptedUnder(state *tls.ConnectionState) *tls.Config {
	if len(state.VerifiedChains) == 0 {
		return nil
	}
	found, _ := acceptedUnder.Load(weak.Make(&state.VerifiedChains[0]))
	config, _ := found.(*tls.Config)
	return config
}
