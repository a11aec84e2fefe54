package core

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"syscall"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/wal"
)

const (
	snapshotPrefix     = "snapshot-"
	restoreBufferBytes = 64 << 10
)

// snapshotHeader starts a snapshot, a backup or a seed.
type snapshotHeader struct {
	wal.Position
	Cluster    uint64
	Membership Membership
	// Blank marks the snapshot that founds a cluster on no state at all.
	Blank bool
}

// SnapshotFile is a snapshot that is durable in the folder.
type SnapshotFile struct {
	snapshotHeader
	name  string
	bytes int64
}

// snapshotName sorts by index, and never names two files alike.
func snapshotName(index, nonce uint64) string {
	return fmt.Sprintf("%s%020d-%016x", snapshotPrefix, index, nonce)
}

// isSnapshot matches what snapshotName returns and no more, since the folder may hold others' files.
var isSnapshot = regexp.MustCompile(`^` + snapshotPrefix + `\d{20}-[0-9a-f]{16}$`).MatchString

// DiskError is a failure of this replica's own disk, on which it must stop.
type DiskError struct{ error }

func (e DiskError) Unwrap() error { return e.error }

// SaveSnapshot checks and saves a snapshot at index that another replica sends. It returns
// a DiskError unless the fault is the sender's, the connection's or pace's.
// It needs no Core, and may block. nonce must be random.
func SaveSnapshot(folder disk.Folder, r io.Reader, index, nonce uint64, pace disk.Pace) (file SnapshotFile, err error) {
	file.name = snapshotName(index, nonce)
	file.bytes, err = blockfile.SaveLarge(folder, file.name, pace, func(w io.Writer) error {
		return blockfile.Copy(w, r, &file.snapshotHeader)
	})
	if errors.As(err, new(*fs.PathError)) || errors.As(err, new(*os.LinkError)) {
		err = DiskError{fmt.Errorf("save the leader's snapshot: %w", err)}
	}
	return file, err
}

// CopySnapshot checks the named snapshot while writing it to w, and returns its
// index. A file that is gone or unreadable counts as damaged. It needs no Core, and may block.
func CopySnapshot(folder disk.Folder, name string, w io.Writer) (uint64, error) {
	var header snapshotHeader
	_, err := blockfile.Load(folder, name, func(r io.Reader) error { return blockfile.Copy(w, r, &header) })
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EIO) || errors.Is(err, disk.ErrNewerFormat) {
		err = fmt.Errorf("%w: %w", disk.ErrDamaged, err)
	}
	return header.Index, err
}

// SnapshotCluster reads from the start of a snapshot or backup which cluster it is of.
func SnapshotCluster(r io.Reader) (uint64, error) {
	header, _, err := readSnapshotHeader(r)
	return header.Cluster, err
}

func readSnapshotHeader(r io.Reader) (header snapshotHeader, payload io.Reader, err error) {
	payload, err = blockfile.NewReader(r, &header)
	if err == nil && header.Index == 0 {
		err = fmt.Errorf("%w: it is not a snapshot", disk.ErrDamaged)
	}
	return header, payload, err
}

// RestoreFrom loads a snapshot or backup into machine and returns its index.
func RestoreFrom(r io.Reader, machine StateMachine) (uint64, error) {
	header, payload, err := readSnapshotHeader(r)
	if err != nil {
		return 0, err
	}
	if header.Blank {
		err = machine.Apply(header.Index, nil, nil)
	} else {
		err = machine.Restore(header.Index, bufio.NewReaderSize(payload, restoreBufferBytes))
	}
	if err != nil {
		return 0, fmt.Errorf("restore the snapshot at index %d: %w", header.Index, err)
	}
	_, err = io.Copy(io.Discard, payload)
	return header.Index, err
}

func (f SnapshotFile) restoreInto(machine StateMachine, folder disk.Folder) error {
	_, err := blockfile.Load(folder, f.name, func(r io.Reader) error {
		_, err := RestoreFrom(r, machine)
		return err
	})
	return err
}
