package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

type storesCmd struct {
	clusterFlags
	Silent  time.Duration `placeholder:"DURATION" help:"Only the stores not heard from for this long, such as 30s."`
	AfterID uint64        `placeholder:"ID" help:"Only the stores with a higher ID."`
	Limit   uint          `default:"50" help:"Most rows to list; 0 lists them all."`
}

func (cmd *storesCmd) Run(ctx context.Context, env *Env) error {
	return cmd.withClock(ctx, env, func(c *client.Client, agreed clusterClock) error {
		stores, err := c.Stores(ctx)
		if err != nil {
			return err
		}
		var totals []region.StoreTotal
		if !env.limited() {
			if totals, _, err = c.StoreTotals(ctx); err != nil {
				return err
			}
		}
		closure, err := c.Closure(ctx)
		if err != nil {
			return err
		}
		for i := range stores {
			// A store shows its session by taking a timestamp, which a closed cluster refuses.
			stores[i].Unowned = stores[i].Unowned && closure == nil
		}
		stores = slices.DeleteFunc(stores, func(s client.Store) bool {
			return s.ID <= cmd.AfterID || cmd.Silent != 0 && max(agreed.now().Sub(s.Heard), s.Silent) < cmd.Silent
		})
		if cmd.Limit > 0 && uint(len(stores)) > cmd.Limit {
			stores = stores[:cmd.Limit]
			defer fmt.Fprintf(env.Stderr, "There are more. For the next page: --after-id %d\n", stores[len(stores)-1].ID)
		}
		return printStores(env, agreed, stores, totals)
	})
}

func printStores(env *Env, agreed clusterClock, stores []client.Store, totals []region.StoreTotal) error {
	totalOf := make(map[uint64]region.StoreTotal, len(totals))
	for _, total := range totals {
		totalOf[total.Store] = total
	}
	limited := env.limited()
	const header = "STORE\tSTATE\tADDRESS\tLEADS\tLED SIZE\tHOLDS\tHELD SIZE\tFREE\tHEARD\tLABELS"
	return printRows(env, header, stores, func(s *client.Store) any {
		t := totalOf[s.ID]
		result := map[string]any{
			"id": jsonID(s.ID), "address": s.Address, "labels": s.Labels, "heard": s.Heard.UTC(), "state": describeState(s),
			"capacity_bytes": s.Capacity, "available_bytes": s.Available, "takes_orders": s.TakesOrders,
		}
		if !limited {
			result["leader_regions"], result["leader_bytes"], result["leader_keys"] = t.LeaderRegions, t.LeaderBytes, t.LeaderKeys
			result["peer_regions"], result["peer_bytes"], result["unconfirmed_regions"] = t.PeerRegions, t.PeerBytes, t.UnconfirmedRegions
		}
		return result
	}, func(w io.Writer, s *client.Store) {
		var labels []string
		for _, name := range slices.Sorted(maps.Keys(s.Labels)) {
			labels = append(labels, text(name)+"="+text(s.Labels[name]))
		}
		t, free := totalOf[s.ID], "-"
		if s.Capacity > 0 {
			free = humanize.IBytes(s.Available)
		}
		held := "-\t-\t-\t-"
		holds := count(t.PeerRegions)
		if t.UnconfirmedRegions > 0 {
			holds += fmt.Sprintf(" (%s unconfirmed)", count(t.UnconfirmedRegions))
		}
		if !limited {
			held = fmt.Sprintf("%s\t%s\t%s\t%s", count(t.LeaderRegions), humanize.IBytes(t.LeaderBytes), holds, humanize.IBytes(t.PeerBytes))
		}
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\t%s\t%s\n", s.ID, describeState(s), text(s.Address), held, free, agreed.ago(s.Heard), strings.Join(labels, " "))
	})
}

func describeState(s *client.Store) string {
	state := "up"
	if s.Down {
		state = "down"
	}
	if s.Draining {
		state += ",draining"
	}
	if s.Cordoned {
		state += ",cordoned"
	}
	if s.Unowned {
		state += ",unowned"
	}
	if s.Awaited {
		state += ",awaited"
	}
	return state
}
