package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/alecthomas/kong"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sink"
)

type watchCmd struct {
	clusterFlags
	feedFlags
	originFlag
	After         moment        `placeholder:"WHEN" help:"Start after this: a timestamp, a time such as 2027-01-02T15:04:05Z, or how long ago, such as 5m. Default: now, or the checkpoint of --name."`
	Until         ending        `placeholder:"WHEN" help:"Stop once resolved this far, leaving out later changes. Takes what --after does; 0s is now. In both, a time includes the changes of its millisecond."`
	Name          *string       `help:"Print a named subscription's changes from its checkpoint. Without --consume this only looks."`
	Consume       bool          `env:"-" help:"Take the named subscription over, and add to each resolved line a receipt for \"quarry subscription confirm\"."`
	Contents      bool          `help:"First print the range as it stands at the start. That is --until if it has passed, unless --after or --name is given."`
	ResolvedEvery time.Duration `default:"1s" placeholder:"DURATION" help:"Least time between two resolved timestamps. Default: ${default}."`
	ChangesOnly   bool          `help:"Print no resolved timestamps."`
	Repeats       bool          `help:"Print a change again if it is delivered again, as after a reconnect."`
}

func (cmd *watchCmd) Validate(ctx *kong.Context) error {
	switch {
	case cmd.Consume && cmd.After.given() && sourceOf(ctx, "after") != fromCommandLine:
		return errors.New("with --consume, --after moves the checkpoint past unread changes, so it can be given only on the command line")
	case cmd.Name != nil && *cmd.Name == "":
		return errors.New("--name is empty")
	case cmd.Consume && cmd.Name == nil:
		return errors.New("--consume needs --name")
	case cmd.Consume && cmd.ChangesOnly:
		return errors.New("--consume cannot be used with --changes-only, because the resolved lines carry the receipts")
	default:
		return nil
	}
}

func (cmd *watchCmd) Run(ctx context.Context, env *Env) error {
	keys, err := cmd.keyRanges()
	if err != nil {
		return err
	}
	options := client.SubscribeOptions{
		Ranges: keys, PreviousValues: cmd.Diff, Contents: cmd.Contents, ResolvedEvery: cmd.ResolvedEvery, Deduplicate: !cmd.Repeats,
		OnLost: func(err error) { env.Logger.Warn("lost the feed server; trying again", "error", err) },
	}
	if cmd.Name != nil {
		// A line that has been written may never be read, so printing confirms nothing.
		options.Name, options.ManualCheckpoint, options.Peek = *cmd.Name, true, !cmd.Consume
	}
	cmd.only = cmd.Cluster
	err = cmd.withClient(env, func(c *client.Client) error {
		feed, until, err := cmd.subscribe(ctx, c, options)
		if err != nil {
			return err
		}
		fmt.Fprintf(env.Stderr, "Watching for changes after %d. To resume, give --cluster %d with --after.\n", feed.After(), c.ClusterID())
		if options.Peek {
			fmt.Fprintln(env.Stderr, "This only looks: it neither moves the checkpoint nor keeps the subscription from expiring. To do so, use --consume and \"quarry subscription confirm\".")
		}
		switch err = cmd.print(env, feed, until); {
		case err == nil || ctx.Err() == nil:
		case cmd.Until.given():
			err = errors.New("stopped before --until, so changes may be missing")
		default:
			err = nil
		}
		return errors.Join(err, feed.Close())
	})
	if errors.Is(err, client.ErrExpired) {
		return fmt.Errorf("%w (see --after and --contents)", err)
	}
	return err
}

// subscribe also returns the timestamp at which to stop.
func (cmd *watchCmd) subscribe(ctx context.Context, c *client.Client, options client.SubscribeOptions) (*client.Subscription, region.Timestamp, error) {
	err := cmd.Until.check(ctx, c)
	if err == nil {
		options.After, err = cmd.After.start(ctx, c)
	}
	if err != nil {
		return nil, 0, err
	}
	options.ClusterID = cmd.After.origin(c)
	until := region.Timestamp(math.MaxUint64)
	if cmd.Until.given() {
		now, err := c.Timestamp(ctx)
		if err != nil {
			return nil, 0, err
		}
		if until, err = cmd.Until.seenFrom(ctx, c, now); err != nil {
			return nil, 0, err
		}
		if cmd.Contents && cmd.Name == nil {
			options.After = cmp.Or(options.After, min(now, until))
		}
	}
	feed, err := c.Subscribe(ctx, options)
	switch {
	case err != nil:
		return nil, 0, err
	case until >= feed.After() || cmd.Name != nil && !cmd.Contents:
		// A subscription that is past --until has nothing left to print.
		return feed, max(until, feed.After()), nil
	default:
		return nil, 0, errors.Join(errEndsBeforeStart, feed.Close())
	}
}

var errEndsBeforeStart = errors.New("--until is earlier than the start, which is now unless --after or --name is given; a duration means that long ago")

func (cmd *watchCmd) print(env *Env, feed *client.Subscription, until region.Timestamp) error {
	out := bufio.NewWriterSize(env.Stdout, 64<<10)
	lines := sink.NewEncoder(out)
	for {
		batch, err := feed.Next()
		if err != nil {
			return err
		}
		// A failed write sticks in out, and Flush returns it.
		for _, c := range batch.Changes {
			if c.Timestamp <= until {
				sink.WriteChange(out, &c)
			}
		}
		resolved := min(batch.Resolved, until)
		if resolved != 0 && !cmd.ChangesOnly {
			line := sink.ResolvedLine(resolved)
			if cmd.Consume {
				line.Receipt = &sink.Receipt{Checkpoint: resolved, Token: feed.FencingToken()}
			}
			_ = lines.Encode(line)
		}
		if err := out.Flush(); err != nil || resolved == until {
			return err
		}
	}
}
