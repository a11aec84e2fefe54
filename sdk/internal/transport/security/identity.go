// Package security decides who may do what. A caller's role comes from its certificate, and one
// table (policy.go) lists the roles that may perform each operation. Another (tenants.go) says what
// becomes of each for a certificate that is limited to some keys.
//
// Every listener must pass its address to CheckListen. It then establishes each caller's Identity:
// Admit with TLS, or Unchecked if it was configured without. Whatever tells the process of revocations calls SetGate.
// A handler gets the caller from PeerOf and calls Identity.May, and Identity.SpeaksFor before it accepts a store's word.
// A dialler passes its TLS config through Expect, and its connection to OnDistrust.
package security

import (
	"bytes"
	"crypto/x509"
	"encoding/asn1"
	"fmt"
	"math"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/internal/transport/refusal"
)

// Role is what a certificate's holder is to the cluster.
type Role string

// The roles.
const (
	Replica    Role = "replica"
	Store      Role = "store"
	Feed       Role = "feed"
	Gateway    Role = "gateway"
	Reader     Role = "reader"
	Subscriber Role = "subscriber"
	Admin      Role = "admin"
)

// Roles lists every role.
var Roles = []Role{Replica, Store, Feed, Gateway, Reader, Subscriber, Admin}

// Stores is an inclusive range of store IDs.
type Stores struct{ First, Last uint64 }

// AllStores holds every store ID.
var AllStores = Stores{First: 1, Last: math.MaxUint64}

// UnmarshalText reads "7" or "1-600".
func (s *Stores) UnmarshalText(text []byte) error {
	first, last, isRange := strings.Cut(string(text), "-")
	if !isRange {
		last = first
	}
	low, errLow := strconv.ParseUint(first, 10, 64)
	high, errHigh := strconv.ParseUint(last, 10, 64)
	if errLow != nil || errHigh != nil || low == 0 || high < low {
		return fmt.Errorf("%q is neither a store ID, such as 7, nor a range of them, such as 1-600", text)
	}
	*s = Stores{First: low, Last: high}
	return nil
}

// String writes the range as UnmarshalText reads it.
func (s Stores) String() string {
	if s.First == s.Last {
		return strconv.FormatUint(s.First, 10)
	}
	return fmt.Sprintf("%d-%d", s.First, s.Last)
}

// Identity is who is at the other end of a connection. The zero Identity may do nothing.
type Identity struct {
	Role Role
	// Stores are the stores that a holder of the Store role speaks for.
	Stores Stores
	// Limits, unless nil, are the only keys that a Reader or Subscriber may know of.
	Limits *Limits
	// name is the certificate's common name.
	name string
	// certificate is set if a handshake verified it.
	certificate *x509.Certificate
	// unchecked marks a caller on a listener without TLS.
	unchecked bool
	// revoked says why the holder has no role.
	revoked bool
	// unvetted, if set, is the other reason for that: the process does not know yet whether it is revoked.
	unvetted *refusal.Error
	// claimant is set with certificate.
	claimant fairshare.Claimant
	// agent is set if a feed server calls for the holder.
	agent *agency
}

// A certificate names its role in a URI, such as quarry://reader or quarry://store/7.
const uriScheme = "quarry"

// A limited one has a URI such as quarry://limited-reader?prefix=t%2Facme%2F. Releases that know no limits would pass
// over the query, so it names a role that they do not know, and they let its holder do nothing.
const limitedMark, prefixParameter = "limited-", "prefix"

// MayBeLimited reports whether a certificate with the role can have Limits.
func (r Role) MayBeLimited() bool { return r == Reader || r == Subscriber }

// URI returns the name by which a certificate carries the identity.
func (id Identity) URI() *url.URL {
	uri := &url.URL{Scheme: uriScheme, Host: string(id.Role)}
	if id.Role == Store {
		uri.Path = "/" + id.Stores.String()
	}
	if id.Limits != nil {
		query := url.Values{}
		for _, prefix := range id.Limits.prefixes {
			query.Add(prefixParameter, string(prefix))
		}
		uri.Host, uri.RawQuery = limitedMark+uri.Host, query.Encode()
	}
	return uri
}

// IdentityIn returns the identity that a certificate claims, without checking who signed it.
func IdentityIn(certificate *x509.Certificate) Identity {
	if slices.ContainsFunc(certificate.URIs, hasStrayPart) || hasHash(certificate) {
		return Identity{}
	} else if slices.ContainsFunc(certificate.URIs, meansLimits) {
		return limitedIdentityIn(certificate)
	}
	for _, uri := range certificate.URIs {
		id := Identity{Role: Role(uri.Host), name: certificate.Subject.CommonName}
		if uri.Scheme != uriScheme || !slices.Contains(Roles, id.Role) {
			continue
		}
		if id.Role != Store || id.Stores.UnmarshalText([]byte(strings.TrimPrefix(uri.Path, "/"))) == nil {
			return id
		}
	}
	return Identity{}
}

// hasStrayPart is true of a role's URI with anything that would be passed over. Whoever wrote that meant fewer rights by it.
func hasStrayPart(uri *url.URL) bool {
	role, limited := strings.CutPrefix(uri.Host, limitedMark)
	if uri.Scheme != uriScheme || !slices.Contains(Roles, Role(role)) {
		return false
	}
	strayPath := Role(role) != Store && uri.Path != "" && uri.Path != "/"
	strayQuery := uri.RawQuery != "" && (!limited || slices.Contains(strings.Split(uri.RawQuery, "&"), ""))
	return strayPath || strayQuery || uri.User != nil || uri.Fragment != ""
}

// hasHash looks at the URIs as they were written, since parsing drops a # at the end.
func hasHash(certificate *x509.Certificate) bool {
	const uriTag = 6
	var names []asn1.RawValue
	for _, extension := range certificate.Extensions {
		if extension.Id.Equal(asn1.ObjectIdentifier{2, 5, 29, 17}) {
			_, _ = asn1.Unmarshal(extension.Value, &names) // Package x509 has read it.
		}
	}
	return slices.ContainsFunc(names, func(name asn1.RawValue) bool {
		return name.Tag == uriTag && bytes.HasPrefix(bytes.ToLower(name.Bytes), []byte(uriScheme+":")) && bytes.HasSuffix(name.Bytes, []byte("#"))
	})
}

func meansLimits(uri *url.URL) bool {
	return uri.Scheme == uriScheme && (strings.HasPrefix(uri.Host, limitedMark) || strings.Contains(uri.RawQuery, prefixParameter))
}

// limitedIdentityIn gives no role to a certificate that any release could read as having more than its limits.
func limitedIdentityIn(certificate *x509.Certificate) Identity {
	own := slices.DeleteFunc(slices.Clone(certificate.URIs), func(uri *url.URL) bool { return uri.Scheme != uriScheme })
	role, marked := strings.CutPrefix(own[0].Host, limitedMark)
	query, err := url.ParseQuery(own[0].RawQuery)
	if len(own) > 1 || !marked || !Role(role).MayBeLimited() || err != nil || len(query) != 1 {
		return Identity{}
	}
	var prefixes [][]byte
	for _, prefix := range query[prefixParameter] {
		prefixes = append(prefixes, []byte(prefix))
	}
	limits, _ := NewLimits(prefixes...)
	if limits == nil {
		return Identity{}
	}
	return Identity{Role: Role(role), Limits: limits, name: certificate.Subject.CommonName}
}

// HasRole reports whether there is anything that the holder may do.
func (id Identity) HasRole() bool { return id.unchecked || id.Role != "" }

// SpeaksFor says why the holder may not act as the given store, if it may not. It is cheap enough
// to call for every report. A gateway speaks for any, having made this check of its own clients.
func (id Identity) SpeaksFor(store uint64) error {
	if id.unchecked || id.Role == Admin || id.Role == Gateway || id.isStore(store) {
		return nil
	}
	return refusal.Denied.Because("%s cannot speak for store %d", id, store)
}

// Covers reports whether the holder's certificate is for the host of an address.
func (id Identity) Covers(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return id.unchecked || id.certificate != nil && id.certificate.VerifyHostname(host) == nil
}

// OwnerName returns the name under which the holder owns subscriptions. It is empty for a caller
// that may act on anyone's.
func (id Identity) OwnerName() (string, error) {
	switch {
	case id.unchecked || id.Role == Admin:
		return "", nil
	case id.name == "":
		return "", refusal.Denied.Because("%s has no common name, so it cannot own a subscription", id)
	default:
		return id.name, nil
	}
}

func (id Identity) isStore(store uint64) bool {
	return id.Role == Store && id.Stores.First <= store && store <= id.Stores.Last
}

// String describes the identity for a refusal.
func (id Identity) String() string {
	if id.Limits != nil {
		return fmt.Sprintf("a certificate with the role %s for %s", id.Role, id.Limits)
	}
	switch id.Role {
	case "":
		if id.revoked {
			return describeRevoked(id.name)
		}
		return "a certificate that names no role, or has a stray # or other part in that URI"
	case Store:
		return "the certificate of store " + id.Stores.String()
	default:
		return "a certificate with the role " + string(id.Role)
	}
}
