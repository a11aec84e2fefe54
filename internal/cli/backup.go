package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/consensus/disk"
)

type backupCmd struct {
	clusterFlags
	File string `arg:"" help:"File or s3://BUCKET/PATH to write, or - for standard output. An earlier backup of the same cluster is replaced, once the new one is whole."`

	Overwrite bool          `env:"-" help:"Replace the file even if it is something else, or another cluster's backup."`
	Every     time.Duration `env:"-" positive:"" placeholder:"DURATION" help:"Keep running, and take a backup this often. The argument is then a folder, or a path in S3, and each backup is named for its cluster and time."`
	Keep      uint          `env:"-" positive:"" placeholder:"N" help:"With --every, delete all but the last N of this cluster's backups there."`
}

func (cmd *backupCmd) Validate() error {
	switch {
	case strings.TrimSpace(cmd.File) == "":
		return errors.New("the backup's file name is empty")
	case cmd.Every == 0 && cmd.Keep != 0:
		return errors.New("--keep goes with --every")
	case cmd.Every != 0 && (cmd.Every < time.Second || cmd.File == "-"):
		return errors.New("--every is at least 1s, and needs a folder or a path in S3")
	default:
		return nil
	}
}

func (cmd *backupCmd) Run(ctx context.Context, env *Env) error {
	if cmd.File == "-" {
		return cmd.toOutput(ctx, env)
	}
	to, err := openPlace(cmd.File)
	if err != nil {
		return err
	}
	if cmd.Every != 0 {
		return cmd.keepTaking(ctx, env, to)
	}
	return cmd.take(ctx, env, to, func(work func(*client.Client) error) error { return cmd.withClient(env, work) })
}

func (cmd *backupCmd) toOutput(ctx context.Context, env *Env) error {
	if out, isFile := env.Stdout.(*os.File); isFile && term.IsTerminal(int(out.Fd())) {
		return errors.New("a backup is not text: send it to a file or a program, with > or |")
	}
	return cmd.withClient(env, func(c *client.Client) error { return c.Backup(ctx, env.Stdout) })
}

// take refuses a place that cannot be written before it connects.
func (cmd *backupCmd) take(ctx context.Context, env *Env, to place, connect func(func(*client.Client) error) error) error {
	staging, err := to.stagingFolder()
	if err != nil {
		return err
	}
	earlier, err := cmd.replacedCluster(ctx, to)
	if err != nil {
		return err
	}
	scratch, err := disk.NewScratch(staging, ".quarry-backup-")
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", to, err)
	}
	defer func() { _ = scratch.Remove() }() // Otherwise the next backup does.
	file, err := os.OpenFile(filepath.Join(scratch.Path, "backup"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", to, err)
	}
	defer file.Close()
	var size int64
	keep := func() (err error) {
		if size, err = file.Seek(0, io.SeekCurrent); err != nil {
			return err
		}
		cluster, err := consensus.BackupCluster(io.NewSectionReader(file, 0, size))
		if err != nil {
			return err
		} else if earlier != 0 && earlier != cluster {
			return fmt.Errorf("%s is a backup of another cluster (%d, and this is %d): choose another name, or add --overwrite", to, earlier, cluster)
		}
		return to.replace(ctx, file, size)
	}
	if err := connect(func(c *client.Client) error { return c.BackupAndKeep(ctx, file, keep) }); err != nil {
		return err
	}
	return env.Print(map[string]any{"file": to.String(), "bytes": size}, func(w io.Writer) {
		fmt.Fprintf(w, "Saved %s to %s.\n", humanize.IBytes(uint64(size)), to)
	})
}

// replacedCluster returns the cluster whose backup the place holds, or 0 if there is nothing to keep.
func (cmd *backupCmd) replacedCluster(ctx context.Context, to place) (uint64, error) {
	if cmd.Overwrite {
		return 0, nil
	}
	file, err := to.open(ctx)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	content := bufio.NewReader(file)
	if _, err := content.Peek(1); errors.Is(err, io.EOF) {
		return 0, nil
	}
	cluster, err := consensus.BackupCluster(content)
	if err != nil {
		return 0, fmt.Errorf("%s exists and is not a backup: choose another name, or add --overwrite", to)
	}
	return cluster, nil
}
