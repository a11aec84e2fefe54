package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/server/internal/planner"
)

type storeCmd struct {
	Label    storeLabelCmd    `cmd:"" help:"Set or delete labels of a store, until it next starts."`
	Cordon   storeCordonCmd   `cmd:"" help:"Move a store's leaders away and give it nothing new, and wait until it can be stopped."`
	Uncordon storeUncordonCmd `cmd:"" help:"Let a store lead and take regions again."`
	Drain    storeDrainCmd    `cmd:"" help:"Mark a store as one that \"quarry rebalance\" is to empty."`
	Remove   storeRemoveCmd   `cmd:"" help:"Remove for good a store that has been drained, or give up one that is down."`
}

type storeArgument struct {
	clusterFlags
	ID uint64 `arg:"" help:"The store, as \"quarry stores\" numbers it."`
}

// change makes one change to the store, and says what has become of it.
func (a *storeArgument) change(ctx context.Context, env *Env, change func(*client.Client, context.Context, uint64) error, result string) error {
	return a.withClient(env, func(c *client.Client) error {
		if err := change(c, ctx, a.ID); err != nil {
			return err
		}
		return env.Print(map[string]jsonID{"id": jsonID(a.ID)}, func(w io.Writer) { fmt.Fprintf(w, "Store %d %s.\n", a.ID, result) })
	})
}

// checkStoreFilter refuses a --store that the cluster has never had, which would pass for one that holds nothing. 0 is none.
func checkStoreFilter(ctx context.Context, c *client.Client, id uint64) error {
	if id == 0 {
		return nil
	}
	// Regions can still name a store that has been removed.
	stores, err := c.AllStores(ctx)
	if err == nil && !slices.ContainsFunc(stores, func(s client.Store) bool { return s.ID == id }) {
		return fmt.Errorf(`there is no store %d: "quarry stores" lists them`, id)
	}
	return err
}

type storeLabelCmd struct {
	storeArgument
	Labels []string `arg:"" sep:"none" help:"NAME=VALUE sets a label, and NAME= deletes it. Give several apart, or between commas."`
}

func (cmd *storeLabelCmd) Run(ctx context.Context, env *Env) error {
	return cmd.change(ctx, env, func(c *client.Client, ctx context.Context, id uint64) error {
		labels := map[string]string{}
		for _, label := range cmd.Labels {
			if err := placement.ParseLabels(labels, label); err != nil {
				return err
			}
		}
		return c.ChangeStoreLabels(ctx, id, labels)
	}, "has its new labels, until it next starts")
}

type storeCordonCmd struct {
	storeArgument
	waitFlags
	NoWait   bool `env:"-" help:"Only save the cordon, and leave the rest to a running planner."`
	TrustMap bool `env:"-" help:"Go by the map alone, for a store that cannot check it: one that is down, cut off, or older than v0.8.0."`
}

func (cmd *storeCordonCmd) Run(ctx context.Context, env *Env) error {
	if cmd.NoWait {
		return cmd.change(ctx, env, (*client.Client).CordonStore, "is cordoned")
	}
	return cmd.change(ctx, env, func(c *client.Client, ctx context.Context, id uint64) error {
		if err := c.CordonStore(ctx, id); err != nil {
			return err
		}
		err := cmd.await(ctx, env, func(ctx context.Context, waiting func(string)) error {
			return planner.AwaitCordon(ctx, c, id, cmd.TrustMap, waiting)
		})
		if err != nil {
			return fmt.Errorf("store %d was cordoned, but is not ready to be stopped: %w", id, err)
		}
		return nil
	}, `is cordoned, leads nothing, and can be stopped. "quarry store uncordon" ends that`)
}

type storeUncordonCmd struct{ storeArgument }

func (cmd *storeUncordonCmd) Run(ctx context.Context, env *Env) error {
	return cmd.change(ctx, env, (*client.Client).UncordonStore, "leads and takes regions again")
}

type storeDrainCmd struct {
	storeArgument
	Cancel bool `env:"-" help:"End the drain, so that the store takes regions again."`
}

func (cmd *storeDrainCmd) Run(ctx context.Context, env *Env) error {
	if cmd.Cancel {
		return cmd.change(ctx, env, (*client.Client).CancelDrain, "takes regions again")
	}
	return cmd.change(ctx, env, (*client.Client).DrainStore, `is draining. "quarry rebalance --apply" moves its regions, and then "quarry store remove" removes it`)
}

type storeRemoveCmd struct {
	storeArgument
	GiveUpKeys bool `env:"-" help:"Accept the loss of the keys of which it has the last copy. A store that is down needs this."`
}

func (cmd *storeRemoveCmd) Run(ctx context.Context, env *Env) error {
	if cmd.GiveUpKeys {
		return cmd.change(ctx, env, (*client.Client).GiveUpStore, `is removed. If it had the last copy of some keys, "quarry survey" lists them, and says how to make them anew`)
	}
	return cmd.change(ctx, env, (*client.Client).RemoveStore, "is removed. Stop its process and delete its data")
}
