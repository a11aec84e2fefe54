package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/google/renameio/v2"

	"quarry.example/quarry/client"
)

type backupCmd struct {
	clusterFlags
	File string `arg:"" help:"File to write. An earlier one is replaced only once the new one is whole."`
}

func (cmd *backupCmd) Run(ctx context.Context, env *Env) error {
	if info, err := os.Stat(cmd.File); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is a folder or a device, and a backup is a file", cmd.File)
	}
	file, err := renameio.NewPendingFile(cmd.File, renameio.WithPermissions(0o600))
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", cmd.File, err)
	}
	defer func() { _ = file.Cleanup() }()
	if err := cmd.withClient(env, func(c *client.Client) error { return c.Backup(ctx, file) }); err != nil {
		return err
	}
	size, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return env.Print(map[string]any{"file": cmd.File, "bytes": size}, func(w io.Writer) {
		fmt.Fprintf(w, "Saved %s to %s.\n", humanize.IBytes(uint64(size)), cmd.File)
	})
}
