package security

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"reflect"
	"runtime"
	"sync"
	"weak"
)

// OnDistrust calls end if the authority that a handshake relied on stops being trusted before open
// ends. Every connection that was accepted is given to it.
func OnDistrust(open context.Context, config *tls.Config, state *tls.ConnectionState, end func()) {
	if config != nil && isFollowed(config, config.ClientCAs) {
		onDistrust(open, config, state, end)
	}
}

// OnDistrustOfServer is OnDistrust for a connection that was dialled.
func OnDistrustOfServer(open context.Context, config *tls.Config, state *tls.ConnectionState, end func()) {
	if config != nil && isFollowed(config, config.RootCAs) {
		onDistrust(open, config, state, end)
	}
}

func onDistrust(open context.Context, config *tls.Config, state *tls.ConnectionState, end func()) {
	if len(state.VerifiedChains) == 0 || open.Err() != nil {
		return
	}
	now := newest(config)
	if !now.trusts(state.VerifiedChains) {
		end()
		return
	}
	either, release := context.WithCancel(now.Replaced)
	forget := context.AfterFunc(open, release)
	context.AfterFunc(either, func() {
		forget()
		onDistrust(open, config, state, end)
	})
}

// Accept makes a server's handshake on raw, which it closes if the caller's authority is dropped
// before open ends.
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
