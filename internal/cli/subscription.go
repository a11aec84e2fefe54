package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/sink"
)

type subscriptionCmd struct {
	Create    subscriptionCreateCmd    `cmd:"" help:"Create a named subscription, for \"quarry watch --name\" or a client to resume."`
	List      subscriptionListCmd      `cmd:"" help:"List the named subscriptions and their checkpoints."`
	Confirm   subscriptionConfirmCmd   `cmd:"" help:"Move a checkpoint, once everything before a receipt from \"quarry watch --consume\" has been dealt with."`
	Drop      subscriptionDropCmd      `cmd:"" help:"Delete a named subscription, so that it no longer holds back the retention point."`
	Retention subscriptionRetentionCmd `cmd:"" help:"Show the retention point, or set the least and the most history that is kept."`
}

type subscriptionCreateCmd struct {
	clusterFlags
	feedFlags
	originFlag
	Name     string        `arg:""`
	After    moment        `placeholder:"WHEN" help:"Start after this: a timestamp, a time, or how long ago. Default: now."`
	Contents *bool         `help:"Have its sink or subscriber begin with the range as it stands at the start."`
	Parts    uint          `xor:"parts" placeholder:"N" help:"Cut the range into this many parts of equal size, at most 64, for several sinks or workers to share."`
	SplitAt  []Key         `xor:"parts" sep:"none" placeholder:"KEY" help:"Or cut it at this key. It may be repeated."`
	TTL      time.Duration `name:"ttl" default:"24h" placeholder:"DURATION" help:"Drop it after this long without a subscriber. Default: ${default}."`
	Owner    string        `placeholder:"NAME" help:"With TLS, the name of the certificate that may consume it, which is that of the folder it was issued to. Default: your own."`
}

func (cmd *subscriptionCreateCmd) Validate() error {
	switch {
	case cmd.TTL < time.Second:
		return fmt.Errorf("--ttl is at least 1s, not %v", cmd.TTL)
	case cmd.Parts > region.MaxSubscriptionParts:
		return fmt.Errorf("--parts is at most %d, not %d", region.MaxSubscriptionParts, cmd.Parts)
	case strings.TrimSpace(cmd.Name) == "":
		return errors.New("the name is empty")
	default:
		return nil
	}
}

func (cmd *subscriptionCreateCmd) cut(ctx context.Context, c *client.Client, ranges []region.Range) (parts []client.SubscriptionPart, err error) {
	keys, ends := keymap.Hull(ranges), slices.SortedFunc(slices.Values(cmd.SplitAt), func(a, b Key) int { return bytes.Compare(a, b) })
	if cmd.Parts > 1 {
		if ends, err = equalCuts(ctx, c, ranges, int(cmd.Parts)); err != nil {
			return nil, err
		}
	}
	if len(ends) > 0 || cmd.Parts == 1 {
		for _, end := range append(ends, keys.End) {
			parts, keys.Start = append(parts, client.SubscriptionPart{Range: region.Range{Start: keys.Start, End: end}}), end
		}
	}
	return parts, nil
}

// equalCuts returns the keys between n parts of about equal size. Each range is cut into n, and the smallest neighbours are joined.
func equalCuts(ctx context.Context, c *client.Client, ranges []region.Range, n int) (cuts []Key, _ error) {
	var pieces []region.Part
	for _, keys := range ranges {
		equal, _, err := c.Cut(ctx, keys, n)
		if err != nil {
			return nil, err
		}
		pieces = append(pieces, equal...)
	}
	if len(pieces) < n {
		return nil, fmt.Errorf("the range has too few regions for %d parts: ask for fewer, or name the keys with --split-at", n)
	}
	for len(pieces) > n {
		least := 1
		for i := 2; i < len(pieces); i++ {
			if pieces[i-1].Bytes+pieces[i].Bytes < pieces[least-1].Bytes+pieces[least].Bytes {
				least = i
			}
		}
		pieces[least-1].Bytes += pieces[least].Bytes
		pieces = slices.Delete(pieces, least, least+1)
	}
	for i := 1; i < n; i++ {
		cuts = append(cuts, shortCut(pieces, i, ranges))
	}
	return cuts, nil
}

// shortCut returns the start of a piece, without what follows long after the point at which it differs from its neighbours'.
// Every answer to a worker has all the cuts, and a subscription has room for only so many long ones.
func shortCut(pieces []region.Part, i int, ranges []region.Range) Key {
	const spare = 256
	border := pieces[i].Range.Start
	shared := max(sharedBytes(border, pieces[i-1].Range.Start), sharedBytes(border, pieces[i].Range.End))
	short := border[:min(shared+spare, len(border))]
	if !slices.ContainsFunc(ranges, func(keys region.Range) bool { return keys.Contains(short) }) {
		return border
	}
	return short
}

func sharedBytes(a, b []byte) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

// wantsContents assumes nothing of a subscription that starts where another still owes its contents, since it may be meant to replace that.
func (cmd *subscriptionCreateCmd) wantsContents(ctx context.Context, c *client.Client, keys region.Range, after region.Timestamp) (bool, error) {
	if cmd.Contents != nil || after == 0 {
		return *cmp.Or(cmd.Contents, new(false)), nil
	}
	all, err := c.Subscriptions(ctx)
	for _, other := range all {
		if other.WithContents && other.Checkpoint == after && other.Range.Overlaps(keys) {
			return false, fmt.Errorf("%s has that checkpoint, and its contents have not all been sent: "+
				"add --contents to take its place, or --contents=false for only the later changes", text(other.Name))
		}
	}
	return false, err
}

func (cmd *subscriptionCreateCmd) Run(ctx context.Context, env *Env) error {
	keys, err := cmd.keyRanges()
	if err != nil {
		return err
	}
	cmd.only = cmd.Cluster
	return cmd.withClock(ctx, env, func(c *client.Client, agreed clusterClock) error {
		after, err := cmd.After.start(ctx, c)
		if err != nil {
			return err
		}
		contents, err := cmd.wantsContents(ctx, c, keymap.Hull(keys), after)
		if err != nil {
			return err
		}
		parts, err := cmd.cut(ctx, c, keys)
		if err != nil {
			return err
		}
		saved, err := c.CreateSubscription(ctx, client.NamedSubscription{
			Name: cmd.Name, Ranges: keys, PreviousValues: cmd.Diff, Checkpoint: after, TTL: cmd.TTL, Owner: cmd.Owner, WithContents: contents, Parts: parts,
			ClusterID: cmd.After.origin(c),
		})
		if err != nil {
			return err
		}
		if limits, err := c.RetentionLimits(ctx); err == nil && limits.MaxHold > 0 && cmd.TTL > limits.LongestHold() {
			fmt.Fprintf(env.Stderr, "Whatever its TTL, it loses its history if it falls %s behind, which is the cluster's --max-hold.\n", limits.LongestHold())
		}
		return printSubscriptions(env, agreed, []client.NamedSubscription{saved})
	})
}

type subscriptionListCmd struct {
	clusterFlags
	AfterName string `placeholder:"NAME" help:"Only the names that sort after this one."`
	Limit     uint   `default:"50" help:"Most rows to list; 0 lists them all."`
}

func (cmd *subscriptionListCmd) Run(ctx context.Context, env *Env) error {
	return cmd.withClock(ctx, env, func(c *client.Client, agreed clusterClock) error {
		all, err := c.Subscriptions(ctx)
		if err != nil {
			return err
		}
		all = slices.DeleteFunc(all, func(s client.NamedSubscription) bool { return s.Name <= cmd.AfterName })
		if cmd.Limit > 0 && uint(len(all)) > cmd.Limit {
			all = all[:cmd.Limit]
			defer fmt.Fprintf(env.Stderr, "There are more. For the next page: --after-name=%s\n", shellWord(all[len(all)-1].Name))
		}
		return printSubscriptions(env, agreed, all)
	})
}

func printSubscriptions(env *Env, agreed clusterClock, all []client.NamedSubscription) error {
	return printRows(env, "NAME\tRANGE\tCHECKPOINT\tBEHIND\tEXPIRES IN\tOWNER\tHISTORY\tWORKERS", all, func(s *client.NamedSubscription) any {
		parts, ranges := []any{}, []any{}
		for _, keys := range s.Keys() {
			ranges = append(ranges, map[string]any{"start": Key(keys.Start), "end": Key(keys.End)})
		}
		for _, p := range s.Parts {
			parts = append(parts, map[string]any{"start": Key(p.Range.Start), "end": Key(p.Range.End), "checkpoint": jsonID(p.Checkpoint), "worker": p.Worker})
		}
		return map[string]any{
			"name": s.Name, "start": Key(s.Range.Start), "end": Key(s.Range.End), "checkpoint": jsonID(s.Checkpoint),
			"ttl_ms": s.TTL.Milliseconds(), "expires": s.Expires.UTC(), "owner": s.Owner, "history_expired": s.HistoryExpired, "held_ms": s.Held.Milliseconds(),
			"ranges": ranges, "diff": s.PreviousValues, "parts": parts, "workers": append([]string{}, s.Workers...),
		}
	}, func(w io.Writer, s *client.NamedSubscription) {
		history, now := "-", region.TimestampAt(agreed.now())
		if s.HistoryExpired {
			history = "expired"
		}
		var what []string
		for _, keys := range s.Keys() {
			what = append(what, keytext.Range(keys))
		}
		if s.PreviousValues {
			what = append(what, "--diff")
		}
		fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%s\t%s\t%s\t%d\n", text(s.Name), strings.Join(what, ", "), s.Checkpoint,
			behind(s.Checkpoint, now), s.Expires.Sub(agreed.now()).Round(time.Second), text(cmp.Or(s.Owner, "-")), history, len(s.Workers))
		for _, p := range s.Parts {
			fmt.Fprintf(w, "  part %d\t%s\t%d\t%s\t\t\t\t%s\n", p.Index, keytext.Range(p.Range), p.Checkpoint, behind(p.Checkpoint, now), text(cmp.Or(p.Worker, "-")))
		}
	})
}

type subscriptionConfirmCmd struct {
	clusterFlags
	Name    string       `arg:""`
	Receipt sink.Receipt `arg:""`
}

func (cmd *subscriptionConfirmCmd) Run(ctx context.Context, env *Env) error {
	return cmd.withClient(env, func(c *client.Client) error { return cmd.Receipt.Confirm(ctx, c, cmd.Name) })
}

type subscriptionDropCmd struct {
	clusterFlags
	Name string `arg:""`
}

func (cmd *subscriptionDropCmd) Run(ctx context.Context, env *Env) error {
	return cmd.withClient(env, func(c *client.Client) error {
		if err := c.DropSubscription(ctx, cmd.Name); err != nil {
			return err
		}
		return env.Print(map[string]any{"dropped": cmd.Name}, func(w io.Writer) { fmt.Fprintf(w, "Dropped %s.\n", text(cmd.Name)) })
	})
}

type subscriptionRetentionCmd struct {
	clusterFlags
	Window  *time.Duration `arg:"" optional:"" help:"The least history to keep from now on, such as 1h."`
	MaxWait *time.Duration `env:"-" help:"How much longer to keep it, at most, for a range that feed servers have not captured."`
	MaxHold *time.Duration `env:"-" help:"How old a named subscription's checkpoint may grow before its history expires. 0 is no limit."`
	Yes     bool           `env:"-" help:"With --max-hold, let the history of the subscriptions that are older expire at once."`
}

func (cmd *subscriptionRetentionCmd) set(ctx context.Context, c *client.Client) error {
	if cmd.MaxHold != nil {
		if err := c.SetMaxHold(ctx, *cmd.MaxHold, cmd.Yes); err != nil {
			return err
		}
	}
	switch {
	case cmd.MaxWait != nil && cmd.Window != nil:
		return c.SetRetentionLimits(ctx, *cmd.Window, *cmd.MaxWait)
	case cmd.MaxWait != nil:
		return c.SetMaxWait(ctx, *cmd.MaxWait)
	case cmd.Window != nil:
		return c.SetRetention(ctx, *cmd.Window)
	default:
		return nil
	}
}

func (cmd *subscriptionRetentionCmd) Run(ctx context.Context, env *Env) error {
	return cmd.withClient(env, func(c *client.Client) error {
		if err := cmd.set(ctx, c); err != nil {
			return err
		}
		point, window, err := c.Retention(ctx)
		if err != nil {
			return err
		}
		limits, err := c.RetentionLimits(ctx)
		if err != nil {
			return err
		}
		wholeAfter, _, err := c.WholeAfter(ctx)
		if err != nil {
			return err
		}
		answer := map[string]any{"point": jsonID(point), "whole_after": jsonID(wholeAfter), "window_ms": window.Milliseconds(), "max_wait_ms": limits.MaxWait.Milliseconds()}
		answer["max_hold_ms"] = limits.MaxHold.Milliseconds()
		if limits.RestoredAt != 0 {
			answer["restored_at"] = jsonID(limits.RestoredAt)
		}
		return env.Print(answer, func(w io.Writer) {
			fmt.Fprintf(w, "Stores keep every change after %s.\n", dated(max(point, limits.RestoredAt)))
			if limits.RestoredAt != 0 {
				fmt.Fprintf(w, "That is when the cluster was restored. The lost one may have let stores discard any earlier change.\n")
				fmt.Fprintf(w, "They keep what they still have after the retention point, %s.\n", dated(point))
				fmt.Fprintf(w, "Feeds can start from %s.\n", dated(wholeAfter))
			}
			fmt.Fprintf(w, "The retention point trails by %s, or by more while a named subscription needs it.\n", window)
			fmt.Fprintf(w, "It also waits up to %s for a range that has not been captured.\n", limits.MaxWait)
			if limits.MaxHold == 0 {
				fmt.Fprintln(w, "A named subscription can hold it for ever. --max-hold sets a limit.")
			} else {
				fmt.Fprintf(w, "A named subscription that falls %s behind loses its history.\n", limits.LongestHold())
			}
		})
	})
}

func dated(ts region.Timestamp) string {
	return fmt.Sprintf("%d (%s)", ts, ts.Time().UTC().Format(time.RFC3339))
}
