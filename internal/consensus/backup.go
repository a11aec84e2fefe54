package consensus

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk"
)

// Backup writes to w a checksummed snapshot that holds everything acknowledged
// before the call, and returns its index. Any serving replica can do it.
func (n *Node) Backup(ctx context.Context, w io.Writer) (uint64, error) {
	err, answered := unlessCoreHangs(n, func() error { _, err := n.Barrier(ctx); return err })
	if !answered {
		return 0, errNoBackup
	}
	if err != nil {
		return 0, err
	}
	var file string
	// A pin must be given back, so the wait for it is not abandoned.
	err = n.command(context.WithoutCancel(ctx), func(done func(error)) {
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

// BackupCluster reads from the start of a backup which cluster it is of.
func BackupCluster(r io.Reader) (uint64, error) { return core.SnapshotCluster(r) }

// Origin is the cluster that some saved state is of, and where its members were.
type Origin = core.Origin

// BackupOrigin reads it from the start of a backup.
func BackupOrigin(r io.Reader) (Origin, error) { return core.SnapshotOrigin(r) }

// FolderOrigin reads it from a stopped replica's data folder.
func FolderOrigin(dir string) (Origin, error) {
	folder, err := disk.LockForReading(dir)
	if err != nil {
		return Origin{}, err
	}
	origin, err := core.FolderOrigin(folder)
	return origin, errors.Join(err, folder.Unlock())
}

// Acceptance is the worst folder that Salvage takes.
type Acceptance = core.Acceptance

// The values of Acceptance.
const (
	AcceptNewest      = core.AcceptNewest
	AcceptMayBeBehind = core.AcceptMayBeBehind
	AcceptIncomplete  = core.AcceptIncomplete
)

// Salvage loads all that a stopped replica's data folder holds into a fresh machine, and returns the last index.
// It leaves the folder exactly as it is. One that is worse than accepted gives ErrMayBeBehind or ErrIncomplete.
// It looks for the member file beside the folder and where the folder last had it. One that is named must be there.
func Salvage(dir string, machine StateMachine, accepted Acceptance, namedMemberFile string) (uint64, error) {
	beside, err := findMemberFile(Config{Dir: dir})
	if err != nil {
		return 0, err
	}
	folder, err := disk.LockForReading(dir)
	if err != nil {
		return 0, err
	}
	survivor := core.Survivor{
		Folder: folder, Beside: beside.String(), Named: namedMemberFile,
		MemberFileAt: func(path string) core.MemberFile { return memberFile(path) },
	}
	index, err := survivor.Salvage(machine, accepted)
	return index, errors.Join(err, folder.Unlock())
}

// Seed puts an application's snapshot at index into an unused data folder. Init
// then founds a new cluster on it, with the other replicas empty.
func Seed(dir string, index uint64, state io.WriterTo) error {
	// Locking would leave a file in a folder that is then refused.
	if err := CheckUnused(dir); err != nil {
		return err
	}
	folder, err := disk.Lock(dir)
	if err != nil {
		return err
	}
	return errors.Join(core.Seed(folder, index, state), folder.Unlock())
}

// Restoring runs restore, which is to end by calling Seed on dir. If the process dies first, no replica starts on
// dir, which would otherwise pass for a new one. If restore fails, dir is left as it was.
func Restoring(dir string, restore func() error) error {
	mark := filepath.Join(dir, core.UnfinishedSeed)
	var made []string
	for path := mark; !exists(path); path = filepath.Dir(path) {
		made = append(made, path)
	}
	if err := disk.MakeDir(dir); err != nil {
		return err
	}
	if len(made) > 0 {
		if err := disk.WriteFile(mark, nil, 0o600); err != nil {
			return err
		}
	}
	err := restore()
	if err != nil {
		for _, path := range made {
			_ = os.Remove(path) // Seed may have removed the mark, or left its lock.
		}
	}
	return err
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// CheckUnused says why Seed would refuse dir, if it would. It writes nothing.
func CheckUnused(dir string) error {
	folder, err := disk.LockForReading(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return errors.Join(core.CheckUnused(folder), folder.Unlock())
}

// OwnsFile reports whether path is in a replica's data folder, under a name that
// the replica reads, replaces or removes.
func OwnsFile(path string) bool {
	_, err := os.Stat(filepath.Join(filepath.Dir(path), disk.LockFile))
	return err == nil && core.OwnsName(filepath.Base(path))
}
