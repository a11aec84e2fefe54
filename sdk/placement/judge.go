package placement

import (
	"fmt"
	"slices"
	"strings"

	"quarry.example/quarry/internal/spread"
	"quarry.example/quarry/region"
)

// Breach is a set of ways in which a region breaks its rule.
type Breach uint8

// The breaches.
const (
	TooFewPeers Breach = 1 << iota
	TooManyPeers
	// WrongStore is a peer on a store that Require does not choose.
	WrongStore
	// Crowded is peers that would be further apart, by the labels of Spread, with one of them on another store that Require chooses.
	Crowded
	// WrongLeader is a leader that Leaders does not choose.
	WrongLeader
	// Straddles is a region that has yet to be split at a rule's end.
	Straddles
	// OneCopy is a rule of several peers for a region whose store keeps the only copy, however many peers it names.
	OneCopy
	// Shared is a region among tenants that has keys, and is not one tenant's.
	Shared
)

func (b Breach) String() string {
	var found []string
	for i, words := range []string{"too few peers", "too many peers", "on a wrong store", "not spread", "wrong leader", "not split", "its store keeps the only copy", "has keys outside any tenant's own regions"} {
		if b>>i&1 != 0 {
			found = append(found, words)
		}
	}
	return strings.Join(found, ", ")
}

// Judge compares regions with their rules. It is for one goroutine.
type Judge struct {
	Index Index
	// KeepsClaims is for the caller to fill, by store.
	KeepsClaims map[uint64]bool

	labels map[uint64]map[string]string
	// places has each store's index in stores, which has their labels.
	places map[uint64]int32
	stores []map[string]string
	// takers has those of each piece of Index that has been asked about. Pieces that ask for the same labels share them.
	takers []*spread.Takers
	shared map[string]*spread.Takers
}

// NewJudge takes the labels of each store that has not been removed, by its ID.
func NewJudge(rules []Rule, labels map[uint64]map[string]string) *Judge {
	j := &Judge{Index: NewIndex(rules), KeepsClaims: map[uint64]bool{}, labels: labels, places: map[uint64]int32{}, shared: map[string]*spread.Takers{}}
	j.takers = make([]*spread.Takers, len(j.Index))
	for id, own := range labels {
		j.places[id], j.stores = int32(len(j.stores)), append(j.stores, own)
	}
	return j
}

// Breaches says how a region breaks the rule of its first key. It counts every peer, healthy or not, but one on a removed store
// makes up no number.
func (j *Judge) Breaches(r *region.Region) (found Breach) {
	first, end := j.Index.Find(r.Range)
	rule := &j.Index[first]
	for i, breaks := range [...]bool{
		j.countPresent(r.Peers) < rule.Peers,
		len(r.Peers) > rule.Peers && rule.Peers != 0,
		len(rule.Require) > 0 && slices.ContainsFunc(r.Peers, func(peer uint64) bool { return !rule.Require.Matches(j.labels[peer]) }),
		len(rule.Spread) > 0 && j.isCrowded(first, r.Peers),
		len(rule.Leaders) > 0 && !rule.Leaders.Matches(j.labels[r.Leader]),
		end > first+1,
		rule.Peers > 1 && j.KeepsClaims[r.Leader],
		rule.Shares(r),
	} {
		if breaks {
			found |= 1 << i
		}
	}
	return found
}

func (j *Judge) countPresent(peers []uint64) (count int) {
	for _, peer := range peers {
		if _, present := j.places[peer]; present {
			count++
		}
	}
	return count
}

func (j *Judge) isCrowded(piece int, peers []uint64) bool {
	var space [region.MaxPeers]int32
	places, takers := space[:0], j.takersOf(piece)
	for _, peer := range peers {
		if place, known := j.places[peer]; known {
			places = append(places, place)
		}
	}
	return slices.ContainsFunc(places, func(peer int32) bool { return takers.CanRelieve(places, peer) })
}

func (j *Judge) takersOf(piece int) *spread.Takers {
	if j.takers[piece] != nil {
		return j.takers[piece]
	}
	rule := &j.Index[piece]
	name := fmt.Sprintf("%q%q", rule.Spread, map[string][]string(rule.Require))
	if j.shared[name] == nil {
		var chosen []int32
		for place, labels := range j.stores {
			if rule.Require.Matches(labels) {
				chosen = append(chosen, int32(place))
			}
		}
		j.shared[name] = spread.NewTopology(rule.Spread, j.stores).Takers(chosen)
	}
	j.takers[piece] = j.shared[name]
	return j.takers[piece]
}
