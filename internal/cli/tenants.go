package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/server/internal/ops/keytext"
)

type tenantsCmd struct {
	clusterFlags
	rangeFlags
	OverQuota bool `env:"-" help:"List only those that hold more than their rule's --max-bytes."`
}

func (cmd *tenantsCmd) Run(ctx context.Context, env *Env) error {
	keys, err := cmd.keyRange()
	if err != nil {
		return err
	}
	return cmd.withClient(env, func(c *client.Client) error {
		list := c.Tenants
		if cmd.OverQuota {
			list = c.OverQuota
		}
		sizes, err := list(ctx, keys)
		if err != nil {
			return err
		}
		switch {
		case sizes.Unassigned > 0:
			defer fmt.Fprintf(env.Stderr, "%s count for no tenant: their keys name none, or their regions are yet to be split or measured.\n", humanize.IBytes(sizes.Unassigned))
		case len(sizes.Tenants) == 0 && !cmd.OverQuota:
			defer fmt.Fprintln(env.Stderr, `No tenant holds anything here. A rule says what tenants are, such as "quarry rule set tenants --prefix t/ --split-after /".`)
		}
		return printRows(env, "START\tEND\tSIZE\tKEYS\tREGIONS\tQUOTA\tRULE", sizes.Tenants, func(u *placement.Usage) any {
			return map[string]any{
				"start": Key(u.Range.Start), "end": Key(u.Range.End), "bytes": u.Bytes, "keys": u.Keys, "regions": u.Regions, "exact": u.Exact,
				"max_bytes": u.MaxBytes, "over_quota": u.OverQuota(), "rule": u.Rule, "position": jsonID(u.Position),
			}
		}, printUsage)
	})
}

func printUsage(w io.Writer, u *placement.Usage) {
	size, quota := humanize.IBytes(u.Bytes), "none"
	if !u.Exact {
		size += " or more"
	}
	if u.MaxBytes != 0 {
		quota = humanize.IBytes(u.MaxBytes)
	}
	if u.OverQuota() {
		quota += ", exceeded"
	}
	start, end := keytext.Bounds(u.Range)
	fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", start, end, size, count(u.Keys), count(u.Regions), quota, text(u.Rule))
}
