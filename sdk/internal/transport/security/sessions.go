package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"runtime"
	"sync"
	"weak"
)

const (
	// mostTickets is how many servers' tickets a dialler keeps.
	mostTickets = 256
	// A ticket holds the caller's certificates, and one over longestTicket might not fit its next hello.
	longestTicket = 8 << 10
)

// sessions lets one config's connections skip certificates and signatures, but not the key exchange. It is dropped with
// the credentials that it began under, so a change at either end has both proved again. Package tls checks the dates anew.
type sessions struct {
	under trust
	// keys only seals tickets, with keys that it makes and rotates itself.
	keys    *tls.Config
	tickets tls.ClientSessionCache
}

type trust struct {
	chain            string
	servers, callers *x509.CertPool
}

// sessionsOf has those of each config that is in use. A Clone may have checks of its own, and shares none.
var sessionsOf sync.Map

// resume lets one handshake, with a copy of config that has its newest credentials, take up an earlier session.
func resume(config, current *tls.Config, address string) {
	// A session would skip these callbacks, which may withdraw a certificate at any time.
	current.SessionTicketsDisabled = config.SessionTicketsDisabled || len(current.Certificates) == 0 ||
		config.VerifyPeerCertificate != nil || config.GetCertificate != nil || config.GetClientCertificate != nil
	if current.SessionTicketsDisabled {
		return
	}
	key, under := weak.Make(config), trust{string(bytes.Join(current.Certificates[0].Certificate, nil)), current.RootCAs, current.ClientCAs}
	found, _ := sessionsOf.Load(key)
	s, _ := found.(*sessions)
	if s == nil || s.under != under {
		s = &sessions{under, new(tls.Config), tls.NewLRUClientSessionCache(mostTickets)}
		if _, known := sessionsOf.Swap(key, s); !known {
			runtime.AddCleanup(config, sessionsOf.Delete, any(key))
		}
	}
	current.WrapSession, current.UnwrapSession, current.ClientSessionCache = s.seal, s.keys.DecryptTicket, ticketsAt{s.tickets, address}
}

func (s *sessions) seal(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
	ticket, err := s.keys.EncryptTicket(state, session)
	if len(ticket) > longestTicket {
		return []byte("void"), nil
	}
	return ticket, err
}

// ticketsAt files tickets by address. Package tls goes by host, and each port's server has keys of its own.
type ticketsAt struct {
	all     tls.ClientSessionCache
	address string
}

func (t ticketsAt) Get(string) (*tls.ClientSessionState, bool) { return t.all.Get(t.address) }

func (t ticketsAt) Put(_ string, session *tls.ClientSessionState) { t.all.Put(t.address, session) }

// ExpectAt is Expect for one handshake, which resumes the last session with that address if it can. It never
// does with a store, whose listener may be its program's own, with checks that a session would skip.
func ExpectAt(config *tls.Config, server Server, address string) *tls.Config {
	expecting := Expect(config, server)
	if server == Replica || server == Gateway || server == Feed {
		resume(config, expecting, address)
	}
	return expecting
}
