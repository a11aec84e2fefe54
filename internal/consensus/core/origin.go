package core

import (
	"io"
	"slices"

	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/wal"
)

// Origin is the cluster that some saved state is of, and where its members were.
type Origin struct {
	Cluster   uint64
	Addresses []string
}

// SnapshotOrigin reads it from the start of a snapshot or backup.
func SnapshotOrigin(r io.Reader) (Origin, error) {
	header, _, err := readSnapshotHeader(r)
	origin := Origin{Cluster: header.Cluster}
	origin.add(header.Membership)
	return origin, err
}

func (o *Origin) add(m Membership) {
	for _, member := range m.Members {
		if !slices.Contains(o.Addresses, member.Address) {
			o.Addresses = append(o.Addresses, member.Address)
		}
	}
}

// addLogged adds the members that a data folder's log names after its snapshot.
func (o *Origin) addLogged(folder disk.Folder) error {
	snapshot, _, err := findNewestSnapshot(folder, func(cause error) error { return cause })
	if err != nil {
		return err
	}
	log, contents, err := wal.OpenWhatIsLeft(folder, snapshot.Position)
	if err != nil {
		return err
	}
	for _, change := range contents.ConfChanges {
		_, members := decodeConfChange(change)
		o.add(members)
	}
	return log.Close()
}
