package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

type locateCmd struct {
	clusterFlags
	Key    *Key   `arg:"" optional:"" help:"Text, or hex after 0x."`
	Before bool   `help:"Find the region before the one that holds the key."`
	Region uint64 `placeholder:"ID" positive:"" help:"Find a region by its ID instead."`
}

func (cmd *locateCmd) Validate() error {
	if (cmd.Key == nil) == (cmd.Region == 0) || cmd.Before && cmd.Key == nil {
		return errors.New("give either a key, or --region with an ID above 0")
	}
	return nil
}

func (cmd *locateCmd) Run(ctx context.Context, env *Env) error {
	return cmd.withClock(ctx, env, func(c *client.Client, agreed clusterClock) (err error) {
		var span region.Span
		switch {
		case cmd.Key == nil:
			span, err = findRegion(ctx, c, cmd.Region)
		case cmd.Before:
			span, err = c.Previous(ctx, *cmd.Key)
		default:
			span, err = c.Locate(ctx, *cmd.Key)
		}
		if err != nil {
			return err
		}
		if span.IsGap() {
			if saved := findUnconfirmed(ctx, c, span.Range, func(*region.Span) bool { return true }); saved != nil {
				defer fmt.Fprintf(env.Stderr, "These keys have no route yet, since %s.\n", describeUnconfirmed(saved))
			}
		}
		return printSpans(env, agreed, []region.Span{span})
	})
}

// findRegion is RegionByID, which also explains a region that only a backup has.
func findRegion(ctx context.Context, c *client.Client, id uint64) (region.Span, error) {
	span, err := c.RegionByID(ctx, id)
	if !errors.Is(err, client.ErrNotFound) {
		return span, err
	}
	if saved := findUnconfirmed(ctx, c, region.Range{}, func(s *region.Span) bool { return s.ID == id }); saved != nil {
		err = refusal.NotFound.Because("%s", describeUnconfirmed(saved))
	}
	return span, err
}

// findUnconfirmed returns the first wanted region that has had no report since a restore, or nil. It only explains an
// answer, so a scan that fails finds none.
func findUnconfirmed(ctx context.Context, c *client.Client, keys region.Range, wanted func(*region.Span) bool) *region.Span {
	neverHeard := region.Filter{HeardBeforeMillis: time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()}
	for span, err := range c.Scan(ctx, keys, neverHeard) {
		if err == nil && span.Unconfirmed() && wanted(span) {
			return new(span.CloneSpan())
		}
	}
	return nil
}

func describeUnconfirmed(s *region.Span) string {
	return fmt.Sprintf("region %d is known only from the backup, in which store %d led it, and no store has reported it since the restore", s.ID, s.Leader)
}
