package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/objects"
)

const (
	// seriesLayout follows the cluster's ID in the name of each of a series of backups.
	seriesLayout = "20060102T150405Z.backup"
	// seriesPause is the longest wait after a backup that has failed.
	seriesPause = 10 * time.Second
)

// keepTaking outlasts any outage. It ends if the bucket or the cluster refuses it, since the cluster may then be another.
func (cmd *backupCmd) keepTaking(ctx context.Context, env *Env, folder place) error {
	env.patient = true
	if local, is := folder.(onDisk); is {
		if _, err := local.list(ctx, ""); err != nil {
			return fmt.Errorf("--every needs a folder: %w", err)
		}
	}
	return cmd.withClient(env, func(c *client.Client) error {
		for {
			began, pause := time.Now(), cmd.Every
			switch err := cmd.takeNext(ctx, env, c, folder); {
			case err == nil || ctx.Err() != nil:
			case errors.Is(err, objects.ErrRefused), errors.Is(err, client.ErrDenied), errors.Is(err, client.ErrWrongCluster):
				return err
			default:
				began, pause = time.Now(), min(pause, seriesPause)
				env.Logger.Warn("a backup failed, and will be tried again", "error", err)
			}
			if !wake.Sleep(ctx, pause-time.Since(began)) {
				return nil
			}
		}
	})
}

// takeNext deletes a backup only once a newer one is safe, and only one that a series of this cluster has named.
func (cmd *backupCmd) takeNext(ctx context.Context, env *Env, c *client.Client, folder place) error {
	// The cluster's time names it, so that a wrong clock here cannot make a new backup sort as the oldest.
	offset, err := c.ClockOffset(ctx)
	if err != nil {
		return err
	}
	prefix := fmt.Sprint(c.ClusterID(), "-")
	newest := prefix + time.Now().Add(offset).UTC().Format(seriesLayout)
	if err := cmd.take(ctx, env, folder.join(newest), func(work func(*client.Client) error) error { return work(c) }); err != nil || cmd.Keep == 0 {
		return err
	}
	others, err := folder.list(ctx, prefix)
	if err == nil && (len(others) == 0 || others[len(others)-1] < newest) {
		err = fmt.Errorf("the listing of %s lacks the backup just saved: is that an object's name too?", folder)
	}
	// Two series that deleted each other's later backups could leave none.
	others = slices.DeleteFunc(others, func(name string) bool {
		_, err := time.Parse(seriesLayout, strings.TrimPrefix(name, prefix))
		return err != nil || name >= newest
	})
	for ; err == nil && uint(len(others)) >= cmd.Keep; others = others[1:] {
		err = folder.join(others[0]).remove(ctx)
	}
	if err != nil {
		env.Logger.Warn("old backups could not be deleted", "error", err)
	}
	return nil
}
