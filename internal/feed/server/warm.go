package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Attaching a range costs a visit to each of its regions, so a server also keeps spare keys captured, which
// it neither holds nor has subscribers for. First subscribers, new shards and failover then find them warm.
const (
	// spareRate is the most changes a second that spare keys may cost, and spareBurst how far that may be overdrawn.
	spareRate, spareBurst = 25_000, 12_500
	// maxWarmRegions is the largest map whose frontier fits the reserve for capture.
	maxWarmRegions = 2_500_000
	// Until it has shed, each of n servers takes n times its share of a surge. Past fewServers that is
	// worth risking only for a map that takes long to attach.
	fewServers, quickRegions = 2, 500_000
	// shedEvery is short, because until a server sheds, a surge of writes reaches it whole.
	shedEvery = 50 * time.Millisecond
	// coolingSweeps is how long after shedding no keys are taken back.
	coolingSweeps = 10
	// spareSampleKeys is the size of the sample that finds the hot shards.
	spareSampleKeys = 256
)

// shards returns the shards, or one of all keys if there are none.
func (v *view) shards() []*quarryv1.FeedShard {
	if shards := v.directory.GetShards().GetShards(); len(shards) > 0 {
		return shards
	}
	return []*quarryv1.FeedShard{{}}
}

// warmUp takes up the coolest shards, by their holders' word, while they cost under half the rate
// allowed: all of them at the start, and later one a sweep. The caller holds s.mu.
func (s *source) warmUp(v *view) {
	if regions := v.directory.GetRegions(); regions > maxWarmRegions || regions < quickRegions && len(v.shards()) > fewServers {
		s.warm.Set(region.Range{}, false)
		return
	}
	if s.sweeps < s.coolAt {
		return
	}
	starting := s.coolAt == 0
	s.coolAt = s.sweeps
	holders := map[string]*quarryv1.FeedServer{}
	for _, server := range v.directory.GetServers() {
		holders[server.GetAddress()] = server
	}
	rate := func(held *quarryv1.FeedShard) uint64 { return holders[held.GetServer()].GetChangesPerSecond() }
	var total uint64
	for _, held := range slices.SortedFunc(slices.Values(v.shards()), func(a, b *quarryv1.FeedShard) int { return cmp.Compare(rate(a), rate(b)) }) {
		keys := wire.RangeFromProto(held.GetRange())
		if held.GetServer() != s.address {
			total += rate(held)
		}
		known := starting || held.GetServer() == "" || holders[held.GetServer()].GetCaughtUp()
		if total > spareRate/2 || !known || s.isWarm(keys) {
			continue
		}
		s.warm.Set(keys, true)
		if s.startUncaptured(keys, v.resumePoint(held.GetProgress()), spare) > 0 && !starting {
			return
		}
	}
}

func (s *source) isWarm(keys region.Range) bool {
	for _, warm := range s.warm.Pieces(keys) {
		if !warm {
			return false
		}
	}
	return true
}

// shed stops capturing spare keys, the hottest shards first, whenever they cost too much, until ctx ends.
func (s *source) shed(ctx context.Context) {
	var debt float64
	for last := time.Now(); sleep(ctx, shedEvery); {
		elapsed := time.Since(last).Seconds()
		last = time.Now()
		shards := s.view.Load().shards()
		costs, total := s.spareCosts(shards)
		if debt = max(debt+total-spareRate*elapsed, 0); debt <= spareBurst {
			continue
		}
		for debt = 0; total > spareRate/2*elapsed; {
			hottest := slices.Index(costs, slices.Max(costs))
			total, costs[hottest] = total-costs[hottest], 0
			s.cool(wire.RangeFromProto(shards[hottest].GetRange()))
		}
	}
}

// spareCosts returns how many changes to spare keys each shard has had since the last call.
func (s *source) spareCosts(shards []*quarryv1.FeedShard) (costs []float64, total float64) {
	keys, each, _ := s.recent.take()
	costs = make([]float64, len(shards))
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range keys {
		at := slices.IndexFunc(shards, func(held *quarryv1.FeedShard) bool { return wire.RangeFromProto(held.GetRange()).Contains(key) })
		if at >= 0 && s.needed.At(key) == spare {
			costs[at], total = costs[at]+each, total+each
		}
	}
	return costs, total
}

func (s *source) cool(keys region.Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.warm.Set(keys, false)
	s.coolAt = s.sweeps + coolingSweeps
	s.stopSpare(keys)
}
