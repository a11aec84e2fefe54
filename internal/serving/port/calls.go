package port

import (
	"context"

	"google.golang.org/grpc/metadata"
)

const (
	// openCallBytes is for a port's calls that no handler accounts for, and for the metadata of all.
	openCallBytes = 128 << 20
	// maxMetadataBytes has room for a token and tracing's baggage. The first usualMetadataBytes
	// are part of any call's cost.
	maxMetadataBytes, usualMetadataBytes = 16 << 10, 2 << 10
	// metadataEntryBytes is what an entry takes in a map, beyond its text.
	metadataEntryBytes = 96
)

// charge is what one call has taken of its port's pool.
type charge struct {
	conn  *lentConn
	bytes int
}

func (c *charge) set(bytes int) {
	if bytes != c.bytes {
		c.conn.calls.Grow(bytes - c.bytes)
		c.bytes = bytes
	}
}

// unusualMetadataBytes returns what a call's metadata takes beyond the usual.
func unusualMetadataBytes(ctx context.Context) int {
	entries, _ := metadata.FromIncomingContext(ctx)
	bytes := 0
	for name, values := range entries {
		for _, value := range values {
			bytes += metadataEntryBytes + len(name) + len(value)
		}
	}
	return max(0, bytes-usualMetadataBytes)
}
