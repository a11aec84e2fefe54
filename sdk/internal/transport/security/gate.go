package security

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/internal/transport/refusal"
)

// A Gate returns nil once the process knows enough of the revocations to judge a caller's chain. If ctx ends first, it says what it lacks.
type Gate func(ctx context.Context, chain []*x509.Certificate) error

// gates go by the first certificate of the config, which every Clone shares. So no listener has to be given its gate, and none can lack it.
var gates = struct {
	mu sync.RWMutex
	of map[string][]*Gate
}{of: map[string][]*Gate{}}

func gateKey(config *tls.Config) []byte {
	if config == nil || len(config.Certificates) == 0 || len(config.Certificates[0].Certificate) == 0 {
		return nil
	}
	return config.Certificates[0].Certificate[0]
}

// SetGate puts a gate before each of the process's listeners that has config's certificate, until remove is called. Of several,
// the earliest counts: a server sets its own before it makes any client, which might have to call that very server.
func SetGate(config *tls.Config, gate Gate) (remove func()) {
	key := string(gateKey(config))
	if key == "" {
		return func() {}
	}
	gates.mu.Lock()
	defer gates.mu.Unlock()
	gates.of[key] = append(gates.of[key], &gate)
	return func() {
		gates.mu.Lock()
		defer gates.mu.Unlock()
		if gates.of[key] = slices.DeleteFunc(gates.of[key], func(g *Gate) bool { return g == &gate }); len(gates.of[key]) == 0 {
			delete(gates.of, key)
		}
	}
}

// AwaitGate waits at the gate of a listener that has config. A caller without a certificate has nothing to be revoked.
func AwaitGate(ctx context.Context, config *tls.Config, state *tls.ConnectionState) error {
	gates.mu.RLock()
	var gate Gate
	if set := gates.of[string(gateKey(config))]; len(set) > 0 {
		gate = *set[0]
	}
	gates.mu.RUnlock()
	if gate == nil || state == nil || len(state.VerifiedChains) == 0 {
		return nil
	}
	return gate(ctx, state.VerifiedChains[0])
}

// Admit is Verified for a listener that has config. If its gate stays shut for longer than patience, the caller has no role, and is told why.
func Admit(ctx context.Context, config *tls.Config, state *tls.ConnectionState, patience time.Duration) Identity {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := AwaitGate(ctx, config, state); err != nil {
		return Identity{unvetted: &refusal.Error{Reason: refusal.NotReady, Cause: "this server has yet to learn which certificates are revoked: " + err.Error()}}
	}
	return Verified(state)
}

// Unvetted reports whether the holder has no role only because it came before the gate had opened.
func (id Identity) Unvetted() bool { return id.unvetted != nil }
