package core

import "io"

// Origin is the cluster that some saved state is of, and where its members were.
type Origin struct {
	Cluster   uint64
	Addresses []string
}

// SnapshotOrigin reads it from the start of a snapshot or backup.
func SnapshotOrigin(r io.Reader) (Origin, error) {
	header, _, err := readSnapshotHeader(r)
	origin := Origin{Cluster: header.Cluster}
	for _, member := range header.Membership.Members {
		origin.Addresses = append(origin.Addresses, member.Address)
	}
	return origin, err
}
