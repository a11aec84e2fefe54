package measure

import (
	"maps"
	"slices"
	"time"

	"quarry.example/quarry/internal/transport/hops"
)

// Hop is one part of a heartbeat's wait. The parts follow each other, and add up to the whole.
type Hop int

// The hops, in order. With no gateway, ToLeader and FromLeader are the store's own.
const (
	StoreLate Hop = iota
	EarlierTries
	Gathering
	StoreTurn
	ToGateway
	GatewayTurn
	ToLeader
	Leader
	FromLeader
	GatewayAnswer
	FromGateway
	Reading
	HopCount
)

// Parts is one heartbeat's wait, or the sum of several.
type Parts [HopCount]time.Duration

// Total adds them up.
func (p *Parts) Total() (total time.Duration) {
	for _, part := range p {
		total += part
	}
	return total
}

// Band is some heartbeats, added up.
type Band struct {
	Count int64
	Parts Parts
}

func (b *Band) add(other Band) {
	b.Count += other.Count
	for hop, part := range other.Parts {
		b.Parts[hop] += part
	}
}

// Bands has heartbeats by the histogram's bucket of their whole wait.
type Bands map[int]Band

// Add counts one heartbeat.
func (b Bands) Add(parts Parts) { b.add(bucketOf(max(parts.Total(), 0)), Band{1, parts}) }

func (b Bands) add(bucket int, more Band) {
	band := b[bucket]
	band.add(more)
	b[bucket] = band
}

// Merge adds all of other's.
func (b Bands) Merge(other Bands) {
	for bucket, band := range other {
		b.add(bucket, band)
	}
}

// Between adds up the buckets that have any heartbeat ranked between two shares, where 0 is the quickest and 1 the slowest.
func (b Bands) Between(from, to float64) (sum Band) {
	var all, passed float64
	for _, band := range b {
		all += float64(band.Count)
	}
	for _, bucket := range slices.Sorted(maps.Keys(b)) {
		end := passed + float64(b[bucket].Count)
		if end > from*all && passed < to*all {
			sum.add(b[bucket])
		}
		passed = end
	}
	return sum
}

// skewLife is how long a trip shows how two clocks differ. They drift apart by under 0.1 ms meanwhile.
const skewLife = time.Second

// skew is how far a server's clock is ahead of its client's, if the quickest recent trip took as long each way.
type skew struct{ ahead, travel, at time.Duration }

// split divides a leg's time outside its server. An error in the skew moves time between the two ways, and leaves their sum.
func (s *skew) split(leg hops.Leg) (there, back time.Duration) {
	travel := leg.Returned - leg.Sent - (leg.Left - leg.Arrived)
	there = leg.Arrived - leg.Sent - s.ahead
	// A server that has restarted has another clock.
	if s.at == 0 || travel <= s.travel || there < -skewLife || there > travel+skewLife {
		*s, there = skew{leg.Arrived - leg.Sent - travel/2, travel, leg.Sent}, travel/2
	} else if leg.Sent-s.at > skewLife {
		s.travel, s.at = s.travel+s.travel/8, leg.Sent
	}
	there = min(max(there, 0), travel)
	return there, travel - there
}

// Skews has those of a store host's ways: of the near leg and the far one, by the addresses of replica and gateway.
type Skews map[[2]string]*[2]skew

// Divide returns the parts of a path, other than StoreLate. It reports false if a server on the way gave no stamps.
func (s Skews) Divide(path *hops.Path) (parts Parts, whole bool) {
	near, far := path.Near, path.Far
	if near.Returned == 0 || path.Gateway != "" && far.Returned == 0 {
		return parts, false
	}
	way := [2]string{path.Replica, path.Gateway}
	if s[way] == nil {
		s[way] = new([2]skew)
	}
	if due := min(max(path.Due, path.Given), near.Sent); path.Resent {
		parts[EarlierTries] = near.Sent - path.Given
	} else {
		parts[Gathering], parts[StoreTurn] = due-path.Given, near.Sent-due
	}
	last := near
	if path.Gateway != "" {
		parts[ToGateway], parts[FromGateway] = s[way][0].split(near)
		parts[GatewayTurn], parts[GatewayAnswer], last = far.Sent-near.Arrived, near.Left-far.Returned, far
	}
	parts[ToLeader], parts[FromLeader] = s[way][1].split(last)
	parts[Leader], parts[Reading] = last.Left-last.Arrived, path.Delivered-near.Returned
	return parts, true
}
