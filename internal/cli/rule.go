package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
)

type ruleCmd struct {
	List ruleListCmd `cmd:"" default:"withargs" help:"List the rules, and count the regions that do not meet them."`
	Set  ruleSetCmd  `cmd:"" help:"Save a rule for a range, in place of any of its name."`
	Drop ruleDropCmd `cmd:"" help:"Delete a rule."`
}

// ruleRange does not take a range that was forgotten for all keys.
type ruleRange struct {
	rangeFlags
	All bool `env:"-" help:"The range of all keys."`
}

func (f *ruleRange) keyRange() (region.Range, error) {
	keys, err := f.rangeFlags.keyRange()
	if err == nil && keys.Equal(region.Range{}) != f.All {
		err = errors.New("give either a range, with --prefix, --from or --to, or else --all")
	}
	return keys, err
}

// A planner's config file may have settings of these names, so they must be typed.
type ruleSetCmd struct {
	clusterFlags
	Name string `arg:"" help:"The rule's name."`
	ruleRange
	Peers      uint8         `env:"-" positive:"" placeholder:"N" help:"How many peers each region has."`
	Require    []string      `env:"-" sep:"none" placeholder:"LABEL=VALUE,..." help:"Keep peers on stores that have one of these values. Repeat it for more labels."`
	Spread     []string      `env:"-" placeholder:"LABEL" help:"Spread each region's peers over the values of these labels, the widest first."`
	Leaders    []string      `env:"-" sep:"none" placeholder:"LABEL=VALUE,..." help:"Prefer leaders on stores that have one of these values. Repeat it for more labels."`
	NoMerge    bool          `env:"-" help:"Merge no regions."`
	Scatter    bool          `env:"-" help:"Merge no regions, and give stores equal numbers of them, whatever their sizes."`
	SplitAfter *Key          `env:"-" placeholder:"SEPARATOR" help:"Give each tenant regions of its own. A tenant's name follows the prefix, and ends with this."`
	MaxBytes   *anySize      `env:"-" placeholder:"SIZE" help:"A quota for each tenant, or without --split-after for the range. \"quarry tenants --over-quota\" lists those past it, for stores to enforce."`
	For        time.Duration `env:"-" positive:"" placeholder:"DURATION" help:"Drop the rule after this long."`
	AllowUnmet bool          `env:"-" help:"Save the rule even if today's stores cannot meet it."`
}

func (cmd *ruleSetCmd) rule() (placement.Rule, error) {
	keys, keysErr := cmd.keyRange()
	require, requireErr := parseSelector(cmd.Require)
	leaders, err := parseSelector(cmd.Leaders)
	if cmd.SplitAfter != nil && len(*cmd.SplitAfter) == 0 {
		err = errors.New("--split-after needs the separator that ends a tenant's name, such as /")
	}
	if cmd.MaxBytes != nil && *cmd.MaxBytes == 0 {
		err = errors.New("--max-bytes must be at least 1: leave it out for no quota")
	}
	return placement.Rule{
		Name: cmd.Name, Range: keys, Peers: int(cmd.Peers), Require: require, Spread: trimmed(cmd.Spread), Leaders: leaders,
		NoMerge: cmd.NoMerge, Scatter: cmd.Scatter, SplitAfter: *cmp.Or(cmd.SplitAfter, new(Key)), MaxBytes: uint64(*cmp.Or(cmd.MaxBytes, new(anySize))), TTL: cmd.For,
	}, cmp.Or(keysErr, requireErr, err)
}

// parseSelector takes an empty term for any store.
func parseSelector(terms []string) (s placement.Selector, _ error) {
	if terms != nil {
		s = placement.Selector{}
	}
	for _, term := range terms {
		label, values, _ := strings.Cut(term, "=")
		switch label = strings.TrimSpace(label); {
		case term == "":
		case strings.Count(term, "=") != 1:
			return nil, fmt.Errorf("%q is not LABEL=VALUE or LABEL=VALUE,VALUE: for another label, repeat the flag", term)
		default:
			s[label] = append(s[label], trimmed(strings.Split(values, ","))...)
		}
	}
	return s, nil
}

func (cmd *ruleSetCmd) Run(ctx context.Context, env *Env) error {
	rule, err := cmd.rule()
	if err != nil {
		return err
	}
	return cmd.withClient(env, func(c *client.Client) error {
		save := c.SaveRule
		if cmd.AllowUnmet {
			save = c.SaveUnmetRule
		}
		if err := save(ctx, rule); err != nil {
			return err
		}
		if planners, err := c.Planners(ctx); err == nil && !planners.Active() {
			defer fmt.Fprintln(env.Stderr, noPlanner)
		}
		return env.Print(ruleResult(&rule), func(w io.Writer) {
			fmt.Fprintf(w, "The rule %s is saved. \"quarry rule list\" shows when it is met.\n", text(rule.Name))
		})
	})
}

func ruleResult(r *placement.Rule) map[string]any {
	return map[string]any{
		"name": r.Name, "start": Key(r.Range.Start), "end": Key(r.Range.End), "peers": r.Peers, "require": r.Require, "spread": r.Spread, "leaders": r.Leaders,
		"no_merge": r.NoMerge, "scatter": r.Scatter, "split_after": Key(r.SplitAfter), "max_bytes": r.MaxBytes, "ttl_seconds": r.TTL.Seconds(),
	}
}

type ruleDropCmd struct {
	clusterFlags
	Name string `arg:"" help:"The rule's name."`
}

func (cmd *ruleDropCmd) Run(ctx context.Context, env *Env) error {
	return cmd.withClient(env, func(c *client.Client) error {
		if err := c.DropRule(ctx, cmd.Name); err != nil {
			return err
		}
		return env.Print(map[string]string{"name": cmd.Name}, func(w io.Writer) { fmt.Fprintf(w, "The rule %s is dropped.\n", text(cmd.Name)) })
	})
}

type ruleListCmd struct{ clusterFlags }

// compliance counts some regions, and those of them that break their rule.
type compliance struct {
	regions, unmet, example uint64
	how                     placement.Breach
}

func (n *compliance) add(other compliance) {
	*n = compliance{n.regions + other.regions, n.unmet + other.unmet, cmp.Or(n.example, other.example), n.how | other.how}
}

// judgeRegions returns a function that counts the regions which share keys with one of the rules.
func judgeRegions(ctx context.Context, c *client.Client, rules []placement.Rule) (func(*placement.Rule) compliance, error) {
	stores, err := c.Stores(ctx)
	if err != nil || len(rules) == 0 {
		return nil, err
	}
	labels := map[uint64]map[string]string{}
	for _, s := range stores {
		labels[s.ID] = s.Labels
	}
	judge := placement.NewJudge(rules, labels)
	for _, s := range stores {
		judge.KeepsClaims[s.ID] = s.KeepsClaims
	}
	// These have the regions that start in each piece of the index, and those that reach into it.
	// The second of each pair is for a rule with tenants, which alone is broken by a region that they share.
	starting, reaching := make([][2]compliance, len(judge.Index)), make([][2]compliance, len(judge.Index))
	for span, err := range c.Scan(ctx, region.Range{}, region.Filter{}) {
		if err != nil {
			return nil, err
		}
		if span.IsGap() || span.Unconfirmed() {
			continue
		}
		breaches := judge.Breaches(&span.Region)
		first, end := judge.Index.Find(span.Range)
		for kind, how := range [...]placement.Breach{breaches &^ placement.Shared, breaches} {
			one := compliance{regions: 1, how: how}
			if how != 0 {
				one.unmet, one.example = 1, span.ID
			}
			starting[first][kind].add(one)
			for i := first + 1; i < end; i++ {
				reaching[i][kind].add(one)
			}
		}
	}
	return func(r *placement.Rule) compliance {
		first, end := judge.Index.Find(r.Range)
		kind := min(len(r.SplitAfter), 1)
		sum := reaching[first][kind]
		for _, n := range starting[first:end] {
			sum.add(n[kind])
		}
		return sum
	}, nil
}

func (cmd *ruleListCmd) Run(ctx context.Context, env *Env) error {
	return cmd.withClient(env, func(c *client.Client) error {
		saved, err := c.Placement(ctx)
		if err != nil {
			return err
		}
		complianceWith, err := judgeRegions(ctx, c, saved.Rules)
		if err != nil {
			return err
		}
		return printRows(env, "RULE\tSTART\tEND\tASKS FOR\tREGIONS\tSTATE", saved.Rules, func(r *placement.Rule) any {
			n, result := complianceWith(r), ruleResult(r)
			result["regions"], result["unmet"], result["example"], result["why"] = n.regions, n.unmet, jsonID(n.example), n.how.String()
			return result
		}, func(w io.Writer, r *placement.Rule) {
			n, state := complianceWith(r), "met"
			if n.unmet > 0 {
				state = fmt.Sprintf("unmet by %s, such as %d: %s", count(n.unmet), n.example, n.how)
			}
			start, end := keytext.Bounds(r.Range)
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", text(r.Name), start, end, text(describeRule(r)), count(n.regions), state)
		})
	})
}

func describeRule(r *placement.Rule) string {
	var asks []string
	ask := func(set bool, words ...any) {
		if set {
			asks = append(asks, fmt.Sprint(words...))
		}
	}
	ask(r.Peers != 0, plural(uint64(r.Peers), "peer"))
	ask(r.Require != nil, "on ", cmp.Or(r.Require.String(), "any store"))
	ask(r.Spread != nil, "spread over ", cmp.Or(strings.Join(r.Spread, ","), "nothing"))
	ask(r.Leaders != nil, "leaders on ", cmp.Or(r.Leaders.String(), "any store"))
	ask(r.NoMerge, "no merges")
	ask(r.Scatter, "scattered")
	ask(len(r.SplitAfter) > 0, "tenants that end with ", keytext.Quote(r.SplitAfter))
	ask(r.MaxBytes != 0, "a quota of ", humanize.IBytes(r.MaxBytes))
	ask(r.TTL != 0, "for ", r.TTL)
	return cmp.Or(strings.Join(asks, "; "), "regions of its own")
}
