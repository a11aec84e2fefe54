package placement

import (
	"slices"
	"strings"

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
	// Crowded is peers that share a value of the first label of Spread, although a store that may hold one has a value that none has.
	Crowded
	// WrongLeader is a leader that Leaders does not choose.
	WrongLeader
	// Straddles is a region that has yet to be split at a rule's end.
	Straddles
)

func (b Breach) String() string {
	var found []string
	for i, words := range []string{"too few peers", "too many peers", "on a wrong store", "not spread", "wrong leader", "not split"} {
		if b>>i&1 != 0 {
			found = append(found, words)
		}
	}
	return strings.Join(found, ", ")
}

// Judge compares regions with their rules. It is for one goroutine.
type Judge struct {
	Index  Index
	labels map[uint64]map[string]string
	// values has, for each piece of Index that has been asked about, how many values its peers can be spread over.
	values map[int]int
}

// NewJudge takes the labels of each store that has not been removed, by its ID.
func NewJudge(rules []Rule, labels map[uint64]map[string]string) *Judge {
	return &Judge{NewIndex(rules), labels, map[int]int{}}
}

// Breaches says how a region breaks the rule of its first key. It counts every peer, healthy or not.
func (j *Judge) Breaches(r *region.Region) (found Breach) {
	first, end := j.Index.Find(r.Range)
	rule := &j.Index[first]
	for i, breaks := range [...]bool{
		len(r.Peers) < rule.Peers,
		len(r.Peers) > rule.Peers && rule.Peers != 0,
		len(rule.Require) > 0 && slices.ContainsFunc(r.Peers, func(peer uint64) bool { return !rule.Require.Matches(j.labels[peer]) }),
		len(rule.Spread) > 0 && j.isCrowded(first, r.Peers),
		len(rule.Leaders) > 0 && !rule.Leaders.Matches(j.labels[r.Leader]),
		end > first+1,
	} {
		if breaks {
			found |= 1 << i
		}
	}
	return found
}

func (j *Judge) isCrowded(piece int, peers []uint64) bool {
	var space [region.MaxPeers]string
	rule, used, shared := &j.Index[piece], space[:0], false
	for _, peer := range peers {
		if value, has := j.labels[peer][rule.Spread[0]]; has && slices.Contains(used, value) {
			shared = true
		} else if has {
			used = append(used, value)
		}
	}
	if _, counted := j.values[piece]; shared && !counted {
		values := map[string]bool{}
		for _, labels := range j.labels {
			if value, has := labels[rule.Spread[0]]; has && rule.Require.Matches(labels) {
				values[value] = true
			}
		}
		j.values[piece] = len(values)
	}
	return shared && len(used) < j.values[piece]
}
