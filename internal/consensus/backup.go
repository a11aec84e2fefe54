package consensus

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"

	"quarry.example/quarry/internal/consensus/core"
	"quarry.example/quarry/internal/disk"
)

// Backup writes to w a checksummed snapshot that holds everything acknowledged
// before the call, and returns its index. Any serving replica can do it.
func (n *Node) Backup(ctx context.Context, w io.Writer) (uint64, error) {
	if _, err := n.Barrier(ctx); err != nil {
		return 0, err
	}
	var file string
	// A pin must be given back, so the wait for it is not abandoned.
	err := n.command(context.WithoutCancel(ctx), func(done func(error)) {
		n.core.Pin(func(name string, err error) {
			file = name
			done(err)
		})
	})
	if err != nil {
		return 0, err
	}
	index, err := core.CopySnapshot(n.folder, file, w)
	n.notify(func() { n.core.Unpin(file, err) })
	return index, err
}

// ReadBackup loads what Backup wrote into a fresh machine, and returns its index.
func ReadBackup(r io.Reader, machine StateMachine) (uint64, error) {
	return core.RestoreFrom(r, machine)
}

// Salvage loads all that a stopped replica's data folder holds into a fresh
// machine, and returns the last index. It is for when a majority is lost.
func Salvage(dir string, machine StateMachine) (uint64, error) {
	if _, err := os.Stat(dir); err != nil {
		return 0, err
	}
	folder, err := disk.Lock(dir)
	if err != nil {
		return 0, err
	}
	index, err := core.Salvage(folder, machine, defaultSegmentBytes, rand.Uint64())
	return index, errors.Join(err, folder.Unlock())
}

// Seed puts an application's snapshot at index into an unused data folder. Init
// then founds a new cluster on it, with the other replicas empty.
func Seed(dir string, index uint64, state io.WriterTo) error {
	folder, err := disk.Lock(dir)
	if err != nil {
		return err
	}
	return errors.Join(core.Seed(folder, index, state), folder.Unlock())
}
