package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/google/renameio/v2"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/consensus/disk"
)

type backupCmd struct {
	clusterFlags
	File string `arg:"" help:"File to write. An earlier backup of the same cluster is replaced, once the new one is whole."`

	Overwrite bool `env:"-" help:"Replace the file even if it is something else, or another cluster's backup."`
}

func (cmd *backupCmd) Run(ctx context.Context, env *Env) error {
	if err := checkBackupPath(cmd.File); err != nil {
		return err
	}
	path, err := disk.FollowLinks(cmd.File)
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", cmd.File, err)
	}
	if consensus.OwnsFile(path) {
		return fmt.Errorf("%s is a name that the replica in that folder uses; save the backup elsewhere", path)
	}
	earlier, err := cmd.replacedCluster()
	if err != nil {
		return err
	}
	scratch, err := disk.NewScratch(filepath.Dir(path), ".quarry-backup-")
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", cmd.File, err)
	}
	defer func() { _ = scratch.Remove() }() // Otherwise the next backup does.
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o600), renameio.WithTempDir(scratch.Path))
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", cmd.File, err)
	}
	defer func() { _ = file.Cleanup() }()
	var size int64
	keep := func() (err error) {
		size, err = cmd.keep(file, filepath.Dir(path), earlier)
		return err
	}
	if err := cmd.withClient(env, func(c *client.Client) error { return c.BackupAndKeep(ctx, file, keep) }); err != nil {
		return err
	}
	return env.Print(map[string]any{"file": cmd.File, "bytes": size}, func(w io.Writer) {
		fmt.Fprintf(w, "Saved %s to %s.\n", humanize.IBytes(uint64(size)), cmd.File)
	})
}

// keep puts a whole backup in the place of the earlier cluster's, and returns its size.
func (cmd *backupCmd) keep(file *renameio.PendingFile, folder string, earlier uint64) (int64, error) {
	size, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return 0, err
	}
	cluster, err := consensus.BackupCluster(io.NewSectionReader(file, 0, size))
	if err != nil {
		return 0, err
	}
	if earlier != 0 && earlier != cluster {
		return 0, fmt.Errorf("%s is a backup of another cluster (%d, and this is %d): choose another name, or add --overwrite", cmd.File, earlier, cluster)
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return 0, err
	}
	if err := disk.SyncDir(folder); err != nil {
		return 0, fmt.Errorf("%s may not outlast a loss of power: %w", cmd.File, err)
	}
	return size, nil
}

// replacedCluster returns the cluster whose backup the file holds, or 0 if there is nothing to keep.
func (cmd *backupCmd) replacedCluster() (uint64, error) {
	if info, err := os.Stat(cmd.File); cmd.Overwrite || err != nil || info.Size() == 0 {
		return 0, nil //nolint:nilerr // Writing the file says what is wrong with its path.
	}
	file, err := os.Open(cmd.File)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	cluster, err := consensus.BackupCluster(file)
	if err != nil {
		return 0, fmt.Errorf("%s exists and is not a backup: choose another name, or add --overwrite", cmd.File)
	}
	return cluster, nil
}

func checkBackupPath(path string) error {
	info, err := os.Stat(path)
	switch {
	case strings.TrimSpace(path) == "":
		return errors.New("the backup's file name is empty")
	case path == "-":
		return errors.New(`a backup is written to a file, not to standard output: name one, or write "./-"`)
	case strings.HasSuffix(path, "/") || err == nil && !info.Mode().IsRegular():
		return fmt.Errorf("%s is a folder or a device, and a backup is a file", path)
	default:
		return nil
	}
}
