package core

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"quarry.example/quarry/internal/blockfile"
	"quarry.example/quarry/internal/disk"
	"quarry.example/quarry/internal/wal"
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

// SaveSnapshot checks and saves a snapshot at index that another replica sends.
// It needs no Core, and may block. nonce must be random.
func SaveSnapshot(folder disk.Folder, r io.Reader, index, nonce uint64, pace disk.Pace) (file SnapshotFile, err error) {
	file.name = snapshotName(index, nonce)
	file.bytes, err = blockfile.SaveLarge(folder, file.name, pace, func(w io.Writer) error {
		return blockfile.Copy(w, r, &file.snapshotHeader)
	})
	return file, err
}

// CopySnapshot checks the named snapshot while writing it to w, and returns its
// index. It needs no Core, and may block.
func CopySnapshot(folder disk.Folder, name string, w io.Writer) (uint64, error) {
	var header snapshotHeader
	_, err := blockfile.Load(folder, name, func(r io.Reader) error { return blockfile.Copy(w, r, &header) })
	return header.Index, err
}

// RestoreFrom loads a snapshot or backup into machine and returns its index.
func RestoreFrom(r io.Reader, machine StateMachine) (uint64, error) {
	var header snapshotHeader
	payload, err := blockfile.NewReader(r, &header)
	if err != nil {
		return 0, err
	}
	if header.Index == 0 {
		return 0, fmt.Errorf("%w: it is not a snapshot", disk.ErrDamaged)
	}
	if header.Blank {
		machine.Apply(header.Index, nil, nil)
	} else if err := machine.Restore(header.Index, bufio.NewReaderSize(payload, restoreBufferBytes)); err != nil {
		return 0, fmt.Errorf("restore the snapshot at index %d: %w", header.Index, err)
	}
	_, err = io.Copy(io.Discard, payload)
	return header.Index, err
}

// stored is what a folder holds.
type stored struct {
	snapshot SnapshotFile
	log      *wal.Log
	wal.Contents
}

func openStored(folder disk.Folder, segmentBytes int64, salt uint64, onDamage func(error) error) (s stored, err error) {
	if s.snapshot, err = keepNewestSnapshot(folder, onDamage); err != nil {
		return s, err
	}
	s.log, s.Contents, err = wal.Open(folder, wal.Options{Snapshot: s.snapshot.Position, SegmentBytes: segmentBytes, Salt: salt, OnDamage: onDamage})
	return s, err
}

// keepNewestSnapshot returns the newest sound snapshot, if there is one, and
// removes the others and all unfinished files.
func keepNewestSnapshot(folder disk.Folder, onDamage func(error) error) (newest SnapshotFile, err error) {
	// A killed process may have renamed a file without making that durable.
	if err := folder.Sync(); err != nil {
		return newest, err
	}
	names, err := folder.List()
	if err != nil {
		return newest, err
	}
	var rubbish []string
	for _, name := range slices.Backward(names) {
		switch {
		case strings.HasSuffix(name, blockfile.PartialSuffix):
			rubbish = append(rubbish, name)
		case !strings.HasPrefix(name, snapshotPrefix):
		case newest.name != "":
			rubbish = append(rubbish, name)
		default:
			file := SnapshotFile{name: name}
			if file.bytes, err = blockfile.Check(folder, name, &file.snapshotHeader); err == nil {
				newest = file
				continue
			}
			// The identity file has already vouched for the folder's format.
			if !errors.Is(err, disk.ErrDamaged) && !errors.Is(err, disk.ErrNewerFormat) {
				return newest, err
			}
			if err := onDamage(err); err != nil {
				return newest, err
			}
			rubbish = append(rubbish, name)
		}
	}
	return newest, removeAll(folder, rubbish)
}

func removeAll(folder disk.Folder, names []string) error {
	for _, name := range names {
		if err := folder.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return folder.Sync()
}

// Salvage applies all that a stopped replica's folder holds to machine, even
// entries not known to be committed, since they may have been acknowledged. It
// returns the last index. Damage is an error, and is left as it is.
func Salvage(folder disk.Folder, machine StateMachine, segmentBytes int64, salt uint64) (last uint64, err error) {
	if _, err := blockfile.Check(folder, identityFile, &identity{}); err != nil {
		return 0, fmt.Errorf("this is not a replica's data folder: %w", err)
	}
	s, err := openStored(folder, segmentBytes, salt, func(cause error) error { return cause })
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, s.log.Close()) }()
	if s.snapshot.name == "" {
		return 0, errors.New("the replica never received any state")
	}
	_, err = blockfile.Load(folder, s.snapshot.name, func(r io.Reader) (err error) {
		last, err = RestoreFrom(r, machine)
		return err
	})
	for err == nil && last < s.Last.Index {
		entries, err := s.log.Read(last+1, s.Last.Index+1, maxApplyingBytes)
		if err != nil {
			return 0, err
		}
		for _, e := range entries {
			last = e.GetIndex()
			machine.Apply(last, payload(e), nil)
		}
	}
	return last, err
}
