package sim

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/workload"
)

func (r *run) hitsFeedServers() bool {
	return slices.ContainsFunc(r.Workload.Events, func(e workload.Event) bool { return e.HitsFeedServer() })
}

// storesToCut returns the addresses of the stores that events may cut a process off from, or slow its way to, by ID.
func (r *run) storesToCut(p *process) map[uint64]string {
	addresses := map[uint64]string{}
	for i := range r.Workload.Events {
		if e := &r.Workload.Events[i]; p.role == localcluster.RoleFeed && (e.CutsStores() || e.HitsFeedServer() && e.AilsNetwork()) {
			keys := keyspace.New(r.Workload, 0)
			for _, store := range keys.StoresHit(i) {
				addresses[store] = r.crew.hosts[keys.HostOf(store)].address
			}
		}
	}
	return addresses
}

// victimsOf finds the servers that an event is done to.
func (d *director) victimsOf(ctx context.Context, index int, rng *rand.Rand) ([]*process, error) {
	event := &d.Workload.Events[index]
	if event.Target == workload.TargetCapturer {
		if capturer := d.findCapturer(ctx, event.Span); capturer != nil {
			return []*process{capturer}, nil
		}
		d.notef("events[%d] found no feed server that captures its span, and hit another", index)
	}
	return d.resolve(ctx, event.Target, rng)
}

func (d *director) afflictFeedServer(ctx context.Context, index int, rng *rand.Rand) (happening, error) {
	event := &d.Workload.Events[index]
	victims, err := d.victimsOf(ctx, index, rng)
	if err != nil {
		return happening{}, err
	}
	if !event.CutsStores() {
		return d.afflict(event.Do, victims)
	}
	victim, stores := victims[0], d.keys.StoresHit(index)
	return happening{
		hit:          fmt.Sprintf("%s from %d stores", victim.name, len(stores)),
		undo:         func() error { return d.changeCuts(victim, func(cuts map[int][]uint64) { delete(cuts, index) }) },
		blocksChecks: func() bool { return d.tooFewRun(localcluster.RoleFeed) },
	}, d.changeCuts(victim, func(cuts map[int][]uint64) { cuts[index] = stores })
}

// findCapturer returns the feed server that holds the shard in the middle of a span, or nil.
func (d *director) findCapturer(ctx context.Context, span workload.Span) *process {
	ctx, cancel := context.WithTimeout(ctx, electionWait)
	defer cancel()
	directory, _ := d.client.FeedDirectory(ctx) // Without it, no server is known to be the one.
	low, high := d.keys.Slots(span)
	key := d.keys.AppendStart(nil, (low+high)/2)
	for _, shard := range directory.GetShards().GetShards() {
		i := slices.IndexFunc(d.crew.feeds, func(p *process) bool { return p.address == shard.GetServer() })
		if i >= 0 && wire.RangeFromProto(shard.GetRange()).Contains(key) {
			return d.crew.feeds[i]
		}
	}
	return nil
}

// changeCuts changes which stores a feed server is cut off from.
func (d *director) changeCuts(p *process, change func(map[int][]uint64)) error {
	f := d.faults[p]
	f.changing.Lock()
	defer f.changing.Unlock()
	d.faultsMu.Lock()
	if f.cuts == nil {
		f.cuts = map[int][]uint64{}
	}
	change(f.cuts)
	stores := slices.Concat(slices.Collect(maps.Values(f.cuts))...)
	d.faultsMu.Unlock()
	return d.crew.tolerate([]*process{p}, func(p *process) error { return p.tell(d.ctx, "CutOff", stores, nil) })
}
