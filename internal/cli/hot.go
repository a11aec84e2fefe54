package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/dustin/go-humanize"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
)

const ratesHeader = "LOAD\tREADS/S\tWRITES/S\tREAD/S\tWRITTEN/S"

type hotCmd struct {
	clusterFlags
	rangeFlags
	Stores bool   `xor:"which" help:"List the busiest stores, instead of regions."`
	Store  uint64 `xor:"which" placeholder:"ID" positive:"" help:"Only the regions that this store leads."`
	Limit  uint16 `default:"20" positive:"" help:"How many to list."`
}

func (cmd *hotCmd) Run(ctx context.Context, env *Env) error {
	keys, err := cmd.keyRange()
	if err != nil {
		return err
	}
	limits := security.OwnLimits(env.TLS)
	if cmd.Stores && limits != nil {
		return fmt.Errorf("this certificate is limited to %s, and a store's load is that of all its keys", limits)
	} else if cmd.Stores && !keys.Equal(region.Range{}) {
		return errors.New("--stores can't be used together with --from, --to or --prefix")
	}
	return cmd.withClient(env, func(c *client.Client) error {
		if err := checkStoreFilter(ctx, c, cmd.Store); err != nil {
			return err
		}
		request := &quarryv1.GetLoadRequest{Store: cmd.Store}
		if !cmd.Stores {
			request.Regions = min(uint32(cmd.Limit), region.MaxBatch)
		}
		if !keys.Equal(region.Range{}) {
			request.Within = []*quarryv1.KeyRange{wire.RangeToProto(keys)}
		}
		load, err := c.Load(ctx, request)
		if err != nil {
			return err
		}
		if limits == nil && !slices.ContainsFunc(load.GetStores(), func(s *quarryv1.StoreLoad) bool { return cmd.Store == 0 || s.GetStore() == cmd.Store }) {
			fmt.Fprintln(env.Stderr, "No load has been reported in the last minute. A store needs a meter for that, and a new leader up to 10 s.")
		}
		if cmd.Stores {
			return printBusiest(env, load.GetStores(), int(cmd.Limit))
		}
		return printHottest(ctx, env, c, keys, load.GetRegions())
	})
}

func printBusiest(env *Env, stores []*quarryv1.StoreLoad, limit int) error {
	mean := math.SmallestNonzeroFloat64
	for _, s := range stores {
		mean += s.GetRates().GetLoad() / float64(len(stores))
	}
	slices.SortStableFunc(stores, func(a, b *quarryv1.StoreLoad) int { return cmp.Compare(b.GetRates().GetLoad(), a.GetRates().GetLoad()) })
	return printRows(env, "STORE\t"+ratesHeader+"\tTIMES THE MEAN\tSLOW", stores[:min(len(stores), limit)], func(row **quarryv1.StoreLoad) any {
		s := *row
		return withRates(s.GetRates(), map[string]any{
			"store": jsonID(s.GetStore()), "lasting_load": s.GetLastingLoad(), "times_mean": s.GetRates().GetLoad() / mean, "slow": s.GetSlow(),
		})
	}, func(w io.Writer, row **quarryv1.StoreLoad) {
		s := *row
		fmt.Fprintf(w, "%d\t%s\t%.2f\t%s\n", s.GetStore(), describeRates(s.GetRates()), s.GetRates().GetLoad()/mean, yesOrNo(s.GetSlow()))
	})
}

// hotRow is a hot region, with its keys and its leader in the map.
type hotRow struct {
	*quarryv1.HotRegion
	keys   region.Range
	leader uint64
}

// onePerRegion drops the reports of a region's earlier leaders, once another is there.
func onePerRegion(rows []hotRow) []hotRow {
	reporter := map[uint64]uint64{}
	for _, r := range rows {
		if reporter[r.GetId()] == 0 || r.GetStore() == r.leader {
			reporter[r.GetId()] = r.GetStore()
		}
	}
	return slices.DeleteFunc(rows, func(r hotRow) bool { return r.GetStore() != reporter[r.GetId()] })
}

func printHottest(ctx context.Context, env *Env, c *client.Client, keys region.Range, hottest []*quarryv1.HotRegion) error {
	var rows []hotRow
	for some := range slices.Chunk(hottest, 256) {
		var queries []region.Query
		for _, r := range some {
			queries = append(queries, region.Query{By: region.ByID, ID: r.GetId()})
		}
		spans, err := c.Lookup(ctx, queries)
		if err != nil {
			return err
		}
		for i, r := range some {
			// It may have been merged away since its store reported.
			if !spans[i].IsGap() && spans[i].Range.Overlaps(keys) {
				rows = append(rows, hotRow{r, spans[i].Range, spans[i].Leader})
			}
		}
	}
	return printRows(env, "REGION\tSTORE\t"+ratesHeader+"\tSTART\tEND\tWITHIN IT", onePerRegion(rows), func(r *hotRow) any {
		cuts := []Key{}
		for _, key := range r.GetSplitKeys() {
			cuts = append(cuts, key)
		}
		result := map[string]any{
			"id": jsonID(r.GetId()), "store": jsonID(r.GetStore()), "start": Key(r.keys.Start), "end": Key(r.keys.End), "lasting_load": r.GetLastingLoad(), "split_keys": cuts,
		}
		if r.GetHotKeyLoad() > 0 {
			result["hot_key"], result["hot_key_load"] = Key(r.GetHotKey()), r.GetHotKeyLoad()
		}
		return withRates(r.GetRates(), result)
	}, func(w io.Writer, r *hotRow) {
		within := "-"
		if cuts := r.GetSplitKeys(); r.GetHotKeyLoad() > 0 {
			within = fmt.Sprintf("%.0f%% is the key %s", 100*r.GetHotKeyLoad()/r.GetRates().GetLoad(), keytext.Quote(r.GetHotKey()))
		} else if len(cuts) > 0 {
			within = "split at " + keytext.Quote(cuts[len(cuts)/2])
		}
		start, end := keytext.Bounds(r.keys)
		fmt.Fprintf(w, "%d\t%d\t%s\t%s\t%s\t%s\n", r.GetId(), r.GetStore(), describeRates(r.GetRates()), start, end, within)
	})
}

func withRates(r *quarryv1.Rates, result map[string]any) map[string]any {
	result["load"], result["reads"], result["writes"] = r.GetLoad(), r.GetReads(), r.GetWrites()
	result["read_bytes"], result["written_bytes"] = r.GetReadBytes(), r.GetWrittenBytes()
	return result
}

func describeRates(r *quarryv1.Rates) string {
	whole := func(rate float64) uint64 { return uint64(math.Round(rate)) }
	return fmt.Sprintf("%s\t%s\t%s\t%s\t%s", count(whole(r.GetLoad())), count(whole(r.GetReads())), count(whole(r.GetWrites())),
		humanize.IBytes(whole(r.GetReadBytes())), humanize.IBytes(whole(r.GetWrittenBytes())))
}

func yesOrNo(holds bool) string {
	if holds {
		return "yes"
	}
	return "no"
}
