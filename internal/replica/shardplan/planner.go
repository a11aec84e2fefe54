// Package shardplan decides which feed server captures which keys: one contiguous range each, of
// nearly equal load. It runs on the leader, outside the replicated state, and reads no clock.
//
// A plan is made from one second's load and adopted only if it also wins on the seconds that follow.
// So noise, bursts and a hot spot that moves, such as inserts in key order, move no shard.
package shardplan

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/shard"
)

const (
	// trials is how many later loads a plan must win on. New servers would have to read a backlog as history, so it takes
	// backlogTrials while there is one, or a surge: writes of over easyLoad that are surge times those of the last surgePlans.
	trials, backlogTrials = 2, 30
	surge, surgePlans     = 1.5, 8
	// To win, a plan takes leastGainShare off the heaviest shard, and no less than leastGain.
	leastGainShare = 0.1
	leastGain      = 200
	// A region that moves costs its new servers and its store as much as a hundred changes. moveCost repays that in five minutes.
	// A shard with over easyLoad is relieved whatever that costs.
	moveCost, easyLoad = 1.0 / 3, 100_000
	// Keys that move leave their log behind. So for awaitPlans after a server is lost, as in a restart, the boundaries
	// stay for its return, unless that gives a shard over busyLoad.
	awaitPlans, busyLoad = 120, 300_000
	// A map of largeMap regions takes seconds to attach. One that gains loadingRegions from one plan to the next is still being reported.
	largeMap, loadingRegions = 500_000, 50_000
	// A shard that has grown past crowdedRegions, and far past its share, may fill a server, which has two. It is cut without a trial.
	crowdedRegions = 2_500_000
)

// Planner is safe for concurrent use. The zero value is ready.
type Planner struct {
	mu      sync.Mutex
	reports map[string]Report
	// load is from the last time that every holder had reported on the present shards.
	load demand
	// written is that load's writes to each holder's shard. mixed says that it is of both kinds of report, which do not add up.
	written map[string]float64
	mixed   bool
	// usual is the writes a second, on average.
	usual float64
	// candidate is the first keys of the plan on trial, and wins is how often it has won.
	candidate [][]byte
	wins      int
	// known and tried are the weights of the regions that the shards and the candidate were made for.
	known, tried float64
	// whole is the shards from before a server was lost, and awaiting counts down the plans for which they are kept.
	whole    *quarryv1.FeedShards
	awaiting int
	// mapped is how many regions the map had at the last plan.
	mapped uint64
}

// Note keeps a server's latest report.
func (p *Planner) Note(address string, report Report) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.reports == nil {
		p.reports = map[string]Report{}
	}
	p.reports[address] = report
}

// Written returns the changes a second in a server's shard.
func (p *Planner) Written(address string) float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.written[address]
}

// Plan returns the shards that should replace the directory's, or nil. Call it about as often as
// servers report. regions is the map, cut into parts.
func (p *Planner) Plan(directory *quarryv1.ListFeedServersResponse, regions []region.Part) *quarryv1.FeedShards {
	p.mu.Lock()
	defer p.mu.Unlock()
	table := directory.GetShards()
	servers, vacant := lineUp(directory)
	complete := p.gather(table, servers)
	loading := p.mapped > 0 && directory.GetRegions() > p.mapped+loadingRegions
	if p.mapped = directory.GetRegions(); len(servers) == 0 {
		return nil
	}
	load, idle := newProfile(p.load, regions), newProfile(demand{stretches: p.load.stretches}, regions)
	if plan, kept := p.keepBoundaries(table, servers, vacant, load); kept {
		return plan
	}
	catchingUp := slices.ContainsFunc(table.GetShards(), func(held *quarryv1.FeedShard) bool { return isCatchingUp(directory, held) })
	// A cut wastes what its servers have attached so far. So newcomers wait for that, unless they would at least halve the work.
	waits := catchingUp && p.mapped >= largeMap && len(servers) < 2*len(table.GetShards())
	if vacant || complete && len(servers) > len(table.GetShards()) && !waits {
		p.known = weightOf(idle)
		return p.adopt(table, load.cut(len(servers)), servers)
	}
	p.known = cmp.Or(p.known, weightOf(idle))
	// Shards that were cut from part of a map are not worth catching up with.
	grown := weightOf(idle) > (1+leastGainShare)*p.known+leastGain
	var present [][]byte
	for _, held := range table.GetShards() {
		present = append(present, held.GetRange().GetStart())
	}
	if even := load.cut(len(servers)); grown && idle.heaviest(present) > max(crowdedRegions*regionCost, overloadShare*idle.heaviest(even)) {
		p.known = weightOf(idle)
		return p.adopt(table, even, servers)
	}
	if !complete || p.mixed || loading || len(servers) > len(table.GetShards()) || !grown && catchingUp {
		return nil
	}
	if len(p.candidate) != len(servers) || !beats(p.candidate, present, load) || !repays(p.candidate, present, load, idle) {
		p.candidate, p.wins, p.tried = load.stepFrom(present), 0, weightOf(idle)
		return nil
	}
	if p.wins++; p.wins < trials || p.wins < backlogTrials && !grown && p.mayHaveBacklog() {
		return nil
	}
	p.known = p.tried
	return p.adopt(table, p.candidate, servers)
}

func (p *Planner) mayHaveBacklog() bool {
	return weightOf(p.load.writes) > max(surge*p.usual, easyLoad) || slices.ContainsFunc(slices.Collect(maps.Values(p.reports)), func(r Report) bool { return r.lags })
}

// keepBoundaries gives each shard of a server that is away to its neighbour, so that no other server loses a key, and gives
// it back on its return. It reports false if the shards should be placed afresh. The plan is nil if it changes nothing.
func (p *Planner) keepBoundaries(table *quarryv1.FeedShards, servers []string, vacant bool, load profile) (plan *quarryv1.FeedShards, kept bool) {
	if p.awaiting == 0 && vacant {
		p.whole, p.awaiting = table, awaitPlans
	}
	var starts [][]byte
	var holders []string
	for _, held := range p.whole.GetShards() {
		if slices.Contains(servers, held.GetServer()) {
			starts, holders = append(starts, held.GetRange().GetStart()), append(holders, held.GetServer())
			starts[0] = nil
		}
	}
	same := slices.EqualFunc(table.GetShards(), holders, func(held *quarryv1.FeedShard, holder string) bool { return held.GetServer() == holder })
	allBack := same && len(holders) == len(p.whole.GetShards())
	if p.awaiting--; p.awaiting <= 0 || allBack || len(holders) < len(servers) || load.heaviest(starts) > busyLoad {
		p.whole, p.awaiting = nil, 0
		return nil, false
	}
	if same {
		return nil, true
	}
	return p.adopt(table, starts, holders), true
}

// isCatchingUp says whether a holder is still taking up its last shard. Its load is then not what it will be.
func isCatchingUp(directory *quarryv1.ListFeedServersResponse, held *quarryv1.FeedShard) bool {
	return slices.ContainsFunc(directory.GetServers(), func(s *quarryv1.FeedServer) bool { return s.GetAddress() == held.GetServer() && !s.GetCaughtUp() })
}

// lineUp returns the servers that may hold a shard, and whether some keys lack a live holder. Holders
// keep their order and newcomers go in the middle, which moves the fewest keys.
func lineUp(directory *quarryv1.ListFeedServersResponse) (servers []string, vacant bool) {
	idle := map[string]bool{}
	for _, server := range directory.GetServers() {
		if server.GetLeased() {
			idle[server.GetAddress()] = true
		}
	}
	shards := directory.GetShards().GetShards()
	for _, held := range shards {
		if idle[held.GetServer()] {
			servers = append(servers, held.GetServer())
			delete(idle, held.GetServer())
		}
	}
	vacant = len(shards) == 0 || len(servers) < len(shards)
	newcomers := slices.Sorted(maps.Keys(idle))
	return slices.Insert(servers, len(servers)/2, newcomers[:min(len(newcomers), shard.MaxShards-len(servers))]...), vacant
}

// gather updates p.load, if every holder has reported on the present shards.
func (p *Planner) gather(table *quarryv1.FeedShards, servers []string) (complete bool) {
	maps.DeleteFunc(p.reports, func(_ string, r Report) bool { return r.generation != table.GetGeneration() })
	var load demand
	for _, held := range table.GetShards() {
		if _, reported := p.reports[held.GetServer()]; !reported {
			return false
		}
	}
	kinds := map[bool]bool{}
	for address, report := range p.reports {
		holds := slices.ContainsFunc(table.GetShards(), func(s *quarryv1.FeedShard) bool { return s.GetServer() == address })
		if holds || slices.Contains(servers, address) {
			load = demand{append(load.writes, report.writes...), append(load.subscriptions, report.subscriptions...), append(load.stretches, report.stretches...)}
			kinds[report.relayed] = true
		} else {
			delete(p.reports, address)
		}
	}
	p.usual = cmp.Or(p.usual, weightOf(load.writes))
	p.usual += (weightOf(load.writes) - p.usual) / surgePlans
	p.load, p.mixed, p.written = load, len(kinds) > 1, map[string]float64{}
	for _, held := range table.GetShards() {
		keys := wire.RangeFromProto(held.GetRange())
		for _, at := range load.writes {
			if keys.Contains(at.key) {
				p.written[held.GetServer()] += at.weight
			}
		}
	}
	return true
}

// repays says whether a plan gains enough for the regions that it moves. One that evens those out does, since they take memory.
func repays(plan, present [][]byte, load, regions profile) bool {
	var moved float64
	for i := range plan {
		from, to := regions.find(present[i]), regions.find(plan[i])
		moved += weightOf(regions[min(from, to):max(from, to)]) / regionCost
	}
	before := load.heaviest(present)
	return before > easyLoad || before-load.heaviest(plan) >= moveCost*moved || beats(plan, present, regions)
}

// beats says whether a plan is clearly better.
func beats(plan, present [][]byte, load profile) bool {
	before, after := load.heaviest(present), load.heaviest(plan)
	return before-after >= max(leastGainShare*before, leastGain)
}

func (p *Planner) adopt(table *quarryv1.FeedShards, starts [][]byte, servers []string) *quarryv1.FeedShards {
	p.candidate, p.wins = nil, 0
	plan := &quarryv1.FeedShards{Generation: table.GetGeneration()}
	for i, start := range starts {
		keys := &quarryv1.KeyRange{Start: start}
		if i+1 < len(starts) {
			keys.End = starts[i+1]
		}
		plan.Shards = append(plan.Shards, &quarryv1.FeedShard{Range: keys, Server: servers[i]})
	}
	return plan
}
