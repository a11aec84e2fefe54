package shardplan

import (
	"bytes"
	"cmp"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/shard"
)

// Load is measured in changes a second. The other costs are converted to that.
const (
	subscriptionCost = 10
	// regionCost stands for a region's splits and moves, and places the shards before any write.
	regionCost = 0.01
	// fillerCost is spread over the first byte of keys, so that with nothing to go by every server still gets a shard.
	fillerCost = 1e-6
	// A boundary moves by stepShare of the heaviest shard at once, or by leastStep if that is more.
	stepShare, leastStep = 0.15, 25_000
	// A shard with overloadShare times its share cannot wait for steps.
	overloadShare = 1.8
	// maxTotal keeps sums finite.
	maxTotal = 1e12
)

// point is the load from one key up to the next point's.
type point struct {
	key    []byte
	weight float64
}

// demand is the work that servers have reported, and the stretches of keys that take their memory.
type demand struct{ writes, subscriptions, stretches []point }

// Report is what one server said of its load.
type Report struct {
	generation uint64
	// relayed says that its writes are some stores', and not its shard's.
	relayed bool
	// lags says that some of its shard is seconds behind.
	lags bool
	demand
}

// ReadReport takes the load out of a renewal.
func ReadReport(request *quarryv1.RenewFeedLeaseRequest) (Report, error) {
	writes, badWrites := pointsOf(request.GetWrites(), 1)
	subscriptions, badSubscriptions := pointsOf(request.GetSubscriptions(), subscriptionCost)
	stretches, badStretches := pointsOf(request.GetStretches(), regionCost)
	lags := len(request.GetProgress().GetLagging()) > 0
	return Report{request.GetGeneration(), request.GetWritesRelayed(), lags, demand{writes, subscriptions, stretches}}, cmp.Or(badWrites, badSubscriptions, badStretches)
}

func pointsOf(load *quarryv1.KeyLoad, cost float64) (points []point, err error) {
	keys, total := load.GetQuantiles(), load.GetTotal()
	if inRange := total >= 0 && total <= maxTotal; !inRange || len(keys) > shard.MaxQuantiles {
		return nil, refusal.Invalid.Because("a load is 0 to %g, with at most %d quantiles, not %g with %d", maxTotal, shard.MaxQuantiles, total, len(keys))
	}
	for _, key := range keys {
		points = append(points, newPoint(key, cost*total/float64(len(keys))))
	}
	return points, nil
}

func weightOf(points []point) (total float64) {
	for _, p := range points {
		total += p.weight
	}
	return total
}

func newPoint(key []byte, weight float64) point {
	return point{bytes.Clone(key[:min(len(key), shard.MaxBoundaryBytes)]), weight}
}

// profile is the load on all keys, in key order and with no key twice.
type profile []point

func newProfile(load demand, regions []region.Part) (merged profile) {
	var points []point
	for _, part := range regions {
		points = append(points, newPoint(part.Range.Start, regionCost*float64(part.Regions)))
	}
	// Servers follow the regions that stores own, and a map that is still being reported has only some of them.
	if weightOf(load.stretches) > weightOf(points)+leastGain {
		points = slices.Clone(load.stretches)
	}
	points = slices.Concat(points, load.writes, load.subscriptions)
	for i := range shard.MaxShards {
		points = append(points, point{[]byte{byte(i*256/shard.MaxShards + 1)}, fillerCost})
	}
	slices.SortFunc(points, func(a, b point) int { return bytes.Compare(a.key, b.key) })
	for _, p := range points {
		if n := len(merged); n > 0 && bytes.Equal(merged[n-1].key, p.key) {
			merged[n-1].weight += p.weight
		} else if p.weight > 0 {
			merged = append(merged, p)
		}
	}
	return merged
}

// cut returns the first keys of n parts of nearly equal load. Each part aims at an equal share
// of what is left, so that one hot key does not leave other servers idle.
func (p profile) cut(n int) [][]byte {
	left, part := weightOf(p), 0.0
	starts := [][]byte{nil}
	for i, next := range p {
		open := n - len(starts) + 1
		if i > 0 && open > 1 && (part+next.weight/2 > left/float64(open) || len(p)-i < open) {
			starts, left, part = append(starts, next.key), left-part, 0
		}
		part += next.weight
	}
	return starts
}

// stepFrom returns the plan to try next. Keys that move are captured twice for a while, and busy servers
// have little room for that, so each boundary moves only some of the way to an even cut.
func (p profile) stepFrom(present [][]byte) [][]byte {
	even, heaviest := p.cut(len(present)), p.heaviest(present)
	if heaviest > overloadShare*p.heaviest(even) {
		return even
	}
	plan := [][]byte{nil}
	for i := 1; i < len(present); i++ {
		next := p.towards(present[i], even[i], max(heaviest*stepShare, leastStep))
		if bytes.Compare(next, plan[i-1]) <= 0 {
			return even
		}
		plan = append(plan, next)
	}
	// Where neighbours are all heavy, a step may only pass load along.
	if !beats(plan, present, p) {
		return even
	}
	return plan
}

// find returns the index of the first point that is not before key.
func (p profile) find(key []byte) int {
	i, _ := slices.BinarySearchFunc(p, key, func(at point, key []byte) int { return bytes.Compare(at.key, key) })
	return i
}

// towards returns the key at which a boundary has passed step of load on its way, or has arrived.
func (p profile) towards(from, to []byte, step float64) []byte {
	at, end := p.find(from), p.find(to)
	for ; at < end && step > 0; at++ {
		step -= p[at].weight
	}
	for ; at > end && step > 0; at-- {
		step -= p[at-1].weight
	}
	return p[at].key
}

// heaviest returns the most load on any of the parts that have these first keys.
func (p profile) heaviest(starts [][]byte) (most float64) {
	var part float64
	for _, next := range p {
		for len(starts) > 1 && bytes.Compare(next.key, starts[1]) >= 0 {
			starts, part = starts[1:], 0
		}
		part += next.weight
		most = max(most, part)
	}
	return most
}
