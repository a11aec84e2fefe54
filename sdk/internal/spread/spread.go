// Package spread measures how far apart a region's peers are. Planners and the judge of rules share it, so that they agree.
// A store is named by its index in the list given to NewTopology.
package spread

import (
	"fmt"
	"math/bits"
	"slices"

	"quarry.example/quarry/region"
)

// UsualLabel is the one that peers are spread over where nothing names another.
const UsualLabel = "zone"

// MaxLabels is how many labels peers can be spread over. Each has labelBits of a Crowding.
const MaxLabels, labelBits = 8, 6

// Crowding says how badly a store goes with a region's other peers. For each label, the first in the highest bits, it has
// twice the number that share the store's value, or 1 if the store lacks the label and so may share anybody's. A later label
// therefore only decides between stores that the earlier ones find equal.
type Crowding uint64

// site is where a store is.
type site struct {
	// domains numbers the store's value of each label, within its values of the earlier ones. Without the label it has a number to itself.
	domains [MaxLabels]int32
	// doubt is the part of its crowding that comes of the labels which it lacks.
	doubt Crowding
}

// Topology is where each store is, by some labels.
type Topology struct {
	levels int
	sites  []site
}

// NewTopology takes the labels to spread over, the widest first, and those of each store.
func NewTopology(over []string, stores []map[string]string) *Topology {
	t, first := &Topology{len(over), make([]site, len(stores))}, map[string]int32{}
	for i := range t.sites {
		s, path := &t.sites[i], ""
		for level, label := range over {
			value, has := stores[i][label]
			path += fmt.Sprintf("%t%q", has, value)
			if _, seen := first[path]; !seen || !has {
				first[path] = int32(i)
			}
			if s.domains[level], s.doubt = first[path], s.doubt<<labelBits; !has {
				s.doubt |= 1
			}
		}
	}
	return t
}

// KnownCrowding is Crowding without the doubt. peers may include the store.
func (t *Topology) KnownCrowding(peers []int32, store int32) (sum Crowding) {
	own := &t.sites[store].domains
	for level := range t.levels {
		sum <<= labelBits
		for _, peer := range peers {
			if peer != store && t.sites[peer].domains[level] == own[level] {
				sum += 2
			}
		}
	}
	return sum
}

// Crowding returns that of a store beside others.
func (t *Topology) Crowding(others []int32, store int32) Crowding {
	if len(others) == 0 {
		return 0
	}
	return t.KnownCrowding(others, store) + t.sites[store].doubt
}

// TotalCrowding falls with each change that spreads peers better.
func (t *Topology) TotalCrowding(peers []int32) (sum float64) {
	for _, peer := range peers {
		sum += float64(t.KnownCrowding(peers, peer))
	}
	return sum
}

// Takers are the stores of a Topology that may be given a peer.
type Takers struct {
	*Topology
	Stores []int32
	// groups has them grouped by no label, by the first, by the first two, and so on.
	groups [MaxLabels + 1][][]int32
}

// Takers chooses some stores.
func (t *Topology) Takers(stores []int32) *Takers {
	k := &Takers{Topology: t, Stores: stores}
	for levels := range t.levels + 1 {
		places := map[site]int{}
		for _, store := range stores {
			s := t.sites[store]
			clear(s.domains[levels:])
			s.doubt >>= labelBits * (t.levels - levels)
			if _, seen := places[s]; !seen {
				places[s], k.groups[levels] = len(k.groups[levels]), append(k.groups[levels], nil)
			}
			k.groups[levels][places[s]] = append(k.groups[levels][places[s]], store)
		}
	}
	return k
}

// LeastCrowding returns the least, from some on, that a taker outside of peers would have beside others.
func (k *Takers) LeastCrowding(others, peers []int32, from Crowding) (least Crowding, found bool) {
	return k.leastAmong(k.groups[k.levels], others, peers, from)
}

// leastAmong tries one store of each group.
func (k *Takers) leastAmong(groups [][]int32, others, peers []int32, from Crowding) (least Crowding, found bool) {
	for _, stores := range groups {
		if at := slices.IndexFunc(stores, func(store int32) bool { return !slices.Contains(peers, store) }); at >= 0 {
			if c := k.Crowding(others, stores[at]); c >= from && (!found || c < least) {
				least, found = c, true
			}
			if found && least == from {
				break
			}
		}
	}
	return least, found
}

// CanRelieve reports whether the peers would be further apart with a taker in the place of one of them. A peer is not
// replaced only because its store lacks a label.
func (k *Takers) CanRelieve(peers []int32, peer int32) bool {
	own := k.KnownCrowding(peers, peer)
	if own == 0 {
		return false
	}
	// Labels after the last one that the peer shares cannot make a taker better.
	levels := k.levels - bits.TrailingZeros64(uint64(own))/labelBits
	var space [2 * region.MaxPeers]int32
	others := slices.DeleteFunc(append(space[:0], peers...), func(other int32) bool { return other == peer })
	least, found := k.leastAmong(k.groups[levels], others, peers, 0)
	return found && least < own
}
