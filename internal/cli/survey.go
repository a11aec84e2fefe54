package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/ops/health"
	"quarry.example/quarry/server/internal/ops/keytext"
)

type surveyCmd struct {
	clusterFlags
	Stores           storeIDs        `env:"-" placeholder:"IDS" help:"After a restore: every store that is left, such as 1-600,700. It states that the old cluster is stopped for good, and that each is on its newest folder: an older one may pass unnoticed."`
	KeepFeeds        *bool           `env:"-" help:"With --stores: state that each is on its newest folder and was never given up, so that feeds may go on. It holds until you give --keep-feeds=false."`
	GiveUpKeys       bool            `env:"-" help:"Accept the loss of the keys that have no owner, which are made anew. It implies --yes."`
	Prefer           []preferredCopy `env:"-" placeholder:"STORE[:REGION]" help:"With --give-up-keys: where several stores have copies of a lost key, start from the first of these that has it."`
	Yes              bool            `env:"-" help:"With --stores: confirm that every other store is gone for good."`
	AcceptOldFolders bool            `env:"-" help:"With --stores: let in folders with claims that are refused as old, and accept the loss of what they lack."`
	AcceptCluster    []uint64        `env:"-" placeholder:"ID" help:"With --stores: state that this cluster is another restore of the same one, and let in its folders."`
	Unrelated        []string        `env:"-" placeholder:"ADDRESS" help:"State that the server at this old replica's address, which does not identify itself, is no replica of the old cluster."`
	Wait             time.Duration   `default:"1m" help:"How long to wait for the stores. No region moves meanwhile."`
}

type preferredCopy client.PreferredCopy

func (p *preferredCopy) UnmarshalText(text []byte) (err error) {
	store, region, hasRegion := strings.Cut(string(text), ":")
	if p.Store, err = strconv.ParseUint(store, 10, 64); err == nil && hasRegion {
		p.Region, err = strconv.ParseUint(region, 10, 64)
	}
	if err != nil || p.Store == 0 {
		return fmt.Errorf("%q is neither a store's ID, such as 3, nor one with a region's, such as 3:12", text)
	}
	return nil
}

func (cmd *surveyCmd) Validate() error {
	keepFeeds := cmd.KeepFeeds != nil && *cmd.KeepFeeds
	if keepFeeds && len(cmd.Stores) == 0 {
		return errors.New("--keep-feeds goes with --stores")
	}
	if cmd.AcceptOldFolders && (len(cmd.Stores) == 0 || keepFeeds) {
		return errors.New("--accept-old-folders goes with --stores, and not with --keep-feeds")
	}
	if len(cmd.AcceptCluster) > 0 && len(cmd.Stores) == 0 {
		return errors.New("--accept-cluster goes with --stores")
	}
	if len(cmd.Prefer) > 0 && !cmd.GiveUpKeys {
		return errors.New("--prefer goes with --give-up-keys")
	}
	if cmd.Wait < time.Second || cmd.Wait > time.Hour {
		return errors.New("--wait is from 1s to 1h")
	}
	return nil
}

func (cmd *surveyCmd) Run(ctx context.Context, env *Env) error {
	return cmd.withClient(env, func(c *client.Client) error {
		progress := &awaiting{to: env.Stderr, shown: time.Now()}
		closure, err := c.Closure(ctx)
		restored := closure != nil
		if restored && *cmp.Or(cmd.KeepFeeds, &closure.KeepFeeds) && !cmd.AcceptOldFolders {
			defer noteExpiry(ctx, env, c)
		}
		switch {
		case err != nil:
		case restored:
			closure, err = cmd.gather(ctx, c, closure, progress)
		case len(cmd.Stores) > 0:
			err = errors.New("the cluster is open, so a survey asks every store that has not been removed: leave out --stores")
		case len(cmd.Unrelated) > 0 && !cmd.GiveUpKeys:
			var stores []client.Store
			stores, err = c.Stores(ctx)
			if err == nil && !slices.ContainsFunc(stores, func(s client.Store) bool { return s.KeepsClaims }) {
				return cmd.noteUnrelated(ctx, env, c)
			}
		}
		if err != nil {
			return err
		}
		if restored && closure == nil && !cmd.GiveUpKeys {
			return env.Print(map[string]any{"opened": true}, func(w io.Writer) {
				fmt.Fprintln(w, "The cluster is open: it waits for no other store, and none keeps claims.")
			})
		}
		waiting, stop := context.WithCancelCause(ctx)
		defer stop(nil)
		var prefer []client.PreferredCopy
		for _, given := range cmd.Prefer {
			prefer = append(prefer, client.PreferredCopy(given))
		}
		deadline := time.Now().Add(cmd.Wait)
		status, err := c.Survey(waiting, client.SurveyConfig{Wait: cmd.Wait, GiveUpKeys: cmd.GiveUpKeys, Prefer: prefer, Unrelated: cmd.Unrelated, OnStatus: func(status client.SurveyStatus) {
			// A closed cluster would wait for good.
			if progress.show("answer", status.Awaited); closure != nil && len(status.Awaited) > 0 && time.Now().After(deadline) {
				stop(client.ErrUnanswered)
			}
		}})
		if err != nil {
			return explainSurvey(err, status, closure != nil)
		}
		return printPlan(env, status, restored)
	})
}

// noteUnrelated is for an open cluster without claims. A survey there would wait for the very store that this lets in.
func (cmd *surveyCmd) noteUnrelated(ctx context.Context, env *Env, c *client.Client) error {
	if err := c.Name(ctx, client.Naming{Unrelated: cmd.Unrelated}); err != nil {
		return err
	}
	return env.Print(map[string]any{"unrelated": cmd.Unrelated}, func(w io.Writer) {
		fmt.Fprintln(w, "No old replica is looked for there any more. Start any store again that was refused.")
	})
}

// noteExpiry tells an operator who meant to keep feeds if the cluster has opened, and they expire all the same.
func noteExpiry(ctx context.Context, env *Env, c *client.Client) {
	if closure, err := c.Closure(ctx); err != nil || closure != nil {
		return
	}
	if limits, err := c.RetentionLimits(ctx); err == nil && limits.DoubtfulUntil != 0 {
		fmt.Fprintf(env.Stderr, "In spite of --keep-feeds, feeds from before timestamp %d expire, and must start again from their contents. "+
			"A store has not set InheritsExpiry for long enough, or an earlier restore has expired them.\n", limits.DoubtfulUntil)
	}
}

// gather names a closed cluster's stores, and waits for them to register. It returns nil if that has opened the cluster.
func (cmd *surveyCmd) gather(ctx context.Context, c *client.Client, found *client.Closure, progress *awaiting) (*client.Closure, error) {
	switch {
	case len(cmd.Stores) > 0:
		naming := client.Naming{Stores: cmd.Stores, OthersGone: cmd.Yes || cmd.GiveUpKeys, AcceptOldFolders: cmd.AcceptOldFolders, AcceptClusters: cmd.AcceptCluster, Unrelated: cmd.Unrelated}
		naming.KeepFeeds = *cmp.Or(cmd.KeepFeeds, &found.KeepFeeds) && !cmd.AcceptOldFolders
		if err := checkLeftOut(ctx, c, naming, found.Gone); err != nil {
			return nil, err
		}
		if err := c.Name(ctx, naming); err != nil {
			return nil, err
		}
	case found.Vouched:
		return nil, c.Name(ctx, client.Naming{Unrelated: cmd.Unrelated})
	case len(cmd.Unrelated) > 0 && !found.Claims:
		// No plan follows, so only a naming can pass it on.
		return nil, errors.New("in this cluster --unrelated goes with --stores: name the stores again, and add it")
	}
	for deadline := time.Now().Add(cmd.Wait); ; {
		closure, err := c.Closure(ctx)
		if closure == nil {
			return nil, err
		}
		if closure.Named > 0 && len(closure.Awaited)+len(closure.Omitted)+len(closure.Rivals) == 0 {
			return closure, nil
		}
		if len(closure.Awaited) == 0 || slices.Contains(closure.Awaited, closure.AheadStore) || time.Now().After(deadline) {
			stores, err := c.Stores(ctx)
			return nil, cmp.Or(err, errors.New(health.ClosureAdvice(closure, stores)))
		}
		if progress.show("register", closure.Awaited); !wake.Sleep(ctx, 100*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
}

// checkLeftOut asks for consent even if no key would be left without an owner, since an older copy may stand in for a newer one.
func checkLeftOut(ctx context.Context, c *client.Client, naming client.Naming, gone []uint64) error {
	stores, err := c.Stores(ctx)
	var left []uint64
	for _, s := range stores {
		if _, named := slices.BinarySearch(naming.Stores, s.ID); !named && !slices.Contains(gone, s.ID) {
			left = append(left, s.ID)
		}
	}
	if err != nil || len(left) == 0 || naming.OthersGone {
		return err
	}
	naming.Stores = slices.Sorted(slices.Values(slices.Concat(left, naming.Stores)))
	return fmt.Errorf("nothing is changed, since --stores leaves out these stores: %s. Whatever only they hold would be lost.\n"+
		"Name them too, with \"%s\", or if they are gone for good, add --yes",
		health.StoreList(left), health.NamingCommand(naming))
}

// awaiting says now and then which stores are being waited for.
type awaiting struct {
	to    io.Writer
	shown time.Time
}

func (a *awaiting) show(what string, stores []uint64) {
	if len(stores) > 0 && time.Since(a.shown) > 3*time.Second {
		a.shown = time.Now()
		fmt.Fprintf(a.to, "Waiting for %s to %s: %s\n", plural(uint64(len(stores)), "store"), what, health.StoreList(stores))
	}
}

// explainSurvey says why there is no plan, and names the next command.
func explainSurvey(err error, status client.SurveyStatus, closed bool) error {
	outcome, mend := "nothing has changed", `start it, and run "quarry survey" again`
	if closed {
		outcome, mend = "the cluster is still closed", "add it to --stores"
	}
	switch {
	case errors.Is(err, client.ErrKeysLost):
		return fmt.Errorf("%s, since no store owns the keys of %s:\n%s"+
			"If a store that has them is missing, %s. Otherwise accept their loss with \"quarry survey --give-up-keys\": their feeds then expire",
			outcome, plural(uint64(status.Plan.Lost), "range"), listLost(status.Plan, "would go"), mend)
	case !errors.Is(err, client.ErrUnanswered):
		return err
	case len(status.Unable) > 0:
		return fmt.Errorf("%s, since the program of these stores answers no surveys: %s. Upgrade or remove them", outcome, health.StoreList(status.Unable))
	case len(status.Awaited) > 0:
		return fmt.Errorf("%s, since these stores have not answered: %s. Start them and run \"quarry survey\" again, or if one is gone for good, \"quarry store remove %d --give-up-keys\" first",
			outcome, health.StoreList(status.Awaited), status.Awaited[0])
	default:
		return fmt.Errorf("%s, since the survey ended before its plan was saved: run it again, with a longer --wait", outcome)
	}
}

func listLost(plan *client.PlanSummary, verb string) string {
	var lines strings.Builder
	for _, lost := range plan.FirstLost {
		if lost.Contested {
			fmt.Fprintf(&lines, "  %s has copies on several stores, and you will be asked to pick one\n", keytext.Range(lost.Range))
			continue
		}
		start := "empty"
		if lost.FromSpare {
			start = "from its copy, which may be old"
		}
		fmt.Fprintf(&lines, "  %s %s to store %d, %s\n", keytext.Range(lost.Range), verb, lost.Store, start)
	}
	if more := plan.Lost - len(plan.FirstLost); more > 0 {
		fmt.Fprintf(&lines, "  and %s more\n", count(uint64(more)))
	}
	return lines.String()
}

// listStuck says which keys the plan leaves unserved, and what to do.
func listStuck(plan *client.PlanSummary) string {
	if len(plan.FirstStuck) == 0 {
		return ""
	}
	var lines strings.Builder
	lines.WriteString("Nobody serves these keys, since their copies have no leader, and too few peers are left to elect one:\n")
	for _, stuck := range plan.FirstStuck {
		fmt.Fprintf(&lines, "  %s on store %d\n", keytext.Range(stuck.Range), stuck.Store)
	}
	if more := plan.Stuck - len(plan.FirstStuck); more > 0 {
		fmt.Fprintf(&lines, "  and %s more\n", count(uint64(more)))
	}
	fmt.Fprintf(&lines, "No survey deletes such a copy, which may be the last. If the next lists it too, move its store's other regions away, as with \"quarry store drain %d\". "+
		"Then stop that store, keep its folder, give it up, and survey again. That loses these keys, and any region that could not move and needs its vote.\n", plan.FirstStuck[0].Store)
	return lines.String()
}

func printPlan(env *Env, status client.SurveyStatus, opened bool) error {
	if status.Plan == nil {
		return fmt.Errorf("another command has finished survey %d, and only that one shows what its plan did", status.Generation)
	}
	plan, lost := status.Plan, []map[string]any{}
	for _, keys := range plan.FirstLost {
		lost = append(lost, map[string]any{"start": Key(keys.Range.Start), "end": Key(keys.Range.End), "store": jsonID(keys.Store), "from_spare": keys.FromSpare})
	}
	stuck := []map[string]any{}
	for _, keys := range plan.FirstStuck {
		stuck = append(stuck, map[string]any{"start": Key(keys.Range.Start), "end": Key(keys.Range.End), "store": jsonID(keys.Store)})
	}
	result := map[string]any{
		"generation": jsonID(status.Generation), "opened": opened, "stores": status.Stores, "kept": plan.Kept, "outranked": plan.Outranked, "lost": plan.Lost, "first_lost": lost,
		"stuck": plan.Stuck, "first_stuck": stuck,
	}
	return env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Survey %d asked %s. Its plan keeps %s as they are, and makes spares of %s.\n",
			status.Generation, plural(uint64(status.Stores), "store"), plural(uint64(plan.Kept), "region"), count(uint64(plan.Outranked)))
		if plan.Lost > 0 {
			fmt.Fprintf(w, "These keys are made anew, and their feeds expire:\n%s", listLost(plan, "goes"))
		}
		if fmt.Fprint(w, listStuck(plan)); opened {
			fmt.Fprintln(w, "The cluster is open.")
		}
	})
}
