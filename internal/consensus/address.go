package consensus

import (
	"net"
	"strconv"

	"quarry.example/quarry/internal/consensus/core"
)

// CheckAddress refuses what cannot be a member's address. An address is kept for life,
// and one that names no host would lead each replica to its own machine.
func CheckAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return core.Refused("%w, so it is not HOST:PORT", err)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return core.Refused("%.100q is not HOST:PORT: a port is a number from 1 to 65535", address)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return core.Refused("%q is an address to listen on: give the one at which the other replicas reach it", address)
	}
	return nil
}
