package rules

import (
	"iter"
	"net"
	"strconv"
	"strings"

	"quarry.example/quarry/internal/transport/refusal"
)

// A table's count of records and the limits on each would together allow more than a replica has. So
// records of over UsualBytes share BulkBytes. A usual one is never refused because of them.
const (
	UsualBytes = 1 << 10
	BulkBytes  = 32 << 20
)

// CheckBulk says why a table has no room for a record of this size beside the others, if it has none.
func CheckBulk(what string, size int, others iter.Seq[int]) error {
	if size <= UsualBytes {
		return nil
	}
	total := size
	for other := range others {
		if other > UsualBytes {
			total += other
		}
	}
	if total > BulkBytes {
		return refusal.Invalid.Because("%s take %d bytes, and the cluster already has its limit of %d MiB of those that take over %d", what, size, BulkBytes>>20, UsualBytes)
	}
	return nil
}

// MaxTextBytes limits an address, a name, or either half of a label.
const MaxTextBytes = 256

// MaxLabels is how many labels a store may have.
const MaxLabels = 32

// ValidateLabels refuses labels that are too many or too long.
func ValidateLabels(labels map[string]string) error {
	if len(labels) > MaxLabels {
		return refusal.Invalid.Because("%d labels are past the limit of %d", len(labels), MaxLabels)
	}
	for name, value := range labels {
		if name == "" || len(name) > MaxTextBytes || len(value) > MaxTextBytes {
			return refusal.Invalid.Because("a label has a name of 1 to %d bytes and a value of at most as many", MaxTextBytes)
		}
	}
	return nil
}

// ValidateAddress refuses an address that cannot be dialled.
func ValidateAddress(version Version, address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil || len(address) > MaxTextBytes {
		return refusal.Invalid.Because("the address %.64q is not a host:port of at most %d bytes", address, MaxTextBytes)
	}
	number, err := strconv.ParseUint(port, 10, 16)
	if version >= Version2 && (err != nil || number == 0 || strings.ContainsAny(host, " \t\r\n/")) {
		return refusal.Invalid.Because("the address %.64q needs a host name or IP address, and a port from 1 to 65535", address)
	}
	return nil
}
