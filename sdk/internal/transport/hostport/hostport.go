// Package hostport checks the addresses that people and programs give for servers. It resolves nothing.
package hostport

import (
	"net"
	"strconv"
	"strings"
	"unicode"

	"quarry.example/quarry/internal/transport/refusal"
)

// Check refuses an address that can never be dialled.
func Check(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil || strings.ContainsFunc(host, notInHost) {
		return refusal.Invalid.Because("the address %.64q is not HOST:PORT", address)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return refusal.Invalid.Because("the address %.64q needs a port from 1 to 65535", address)
	}
	return nil
}

func notInHost(r rune) bool { return !unicode.IsPrint(r) || strings.ContainsRune(` ,/@"'`, r) }

// CheckAdvertised is Check for an address that is handed to other machines, and so must name a host.
func CheckAdvertised(address string) error {
	if host, _, err := net.SplitHostPort(address); err == nil && IsAnyHost(host) {
		return refusal.Invalid.Because("%.64q is an address to listen on: it names no host at which others can reach the server", address)
	}
	return Check(address)
}

// IsAnyHost reports whether host stands for every interface, as it does to a listener.
func IsAnyHost(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
