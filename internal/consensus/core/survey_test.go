package core

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/wal"
)

func TestWhoFoundsALineage(t *testing.T) {
	// log has all its entries committed, and lists the first of each term and then the last.
	log := func(lineage Lineage, entries ...wal.Position) *History {
		last := entries[len(entries)-1]
		return &History{
			Standing: Standing{LineageID: lineage.ID(), Term: last.Term, Last: last, Commit: last},
			Lineage:  lineage, Terms: entries, Memberships: []Membership{voters(3)},
		}
	}
	at := func(term, index uint64) wal.Position { return wal.Position{Term: term, Index: index} }
	forked, rival := Lineage{{ID: 7, Term: 3}}, Lineage{{ID: 8, Term: 3}}
	var (
		empty   = &History{Memberships: []Membership{{}}}
		behind  = log(nil, at(2, 1), at(2, 10))
		ahead   = log(nil, at(2, 1), at(2, 20))
		lost    = log(nil, at(2, 1), at(9, 11), at(9, 99))
		later   = log(forked, at(2, 1), at(4, 11), at(4, 15))
		cutOff  = log(forked, at(2, 1), at(2, 10))
		serving = log(nil, at(2, 1), at(2, 20))
	)
	serving.Led = true
	for name, c := range map[string]struct {
		answers  survey
		source   uint64
		founders []uint64
		refusal  string
	}{
		"an empty replica outranks nobody":       {answers: survey{1: empty, 2: behind}, source: 2, founders: []uint64{1, 2}},
		"a fork without entries outranks nobody": {answers: survey{1: cutOff, 2: ahead}, source: 2, founders: []uint64{1, 2}},
		"later writes outrank a higher term":     {answers: survey{1: lost, 2: later, 3: behind}, source: 2, founders: []uint64{2, 3}},
		"a majority needs a lost history":        {answers: survey{1: lost, 2: later}, refusal: "replica 1 holds a history"},
		"it needs commits that were lost":        {answers: survey{1: ahead, 2: later}, refusal: "replica 1 holds a history"},
		"two forks have writes":                  {answers: survey{1: later, 2: log(rival, at(2, 1), at(5, 11)), 3: empty}, refusal: "different forced recoveries"},
		"an earlier release":                     {answers: survey{1: behind, 2: empty, 3: nil}, refusal: "replicas [3] run an earlier release"},
		"there is a leader":                      {answers: survey{1: behind, 2: serving}, refusal: "replica 2 has a leader"},
		"no state":                               {answers: survey{1: empty, 2: empty}, refusal: "holds any state"},
		"a minority":                             {answers: survey{1: ahead}, refusal: "fewer than a majority"},
	} {
		t.Run(name, func(t *testing.T) {
			offer, err := c.answers.offer(99, voters(3))
			if c.refusal != "" {
				require.ErrorContains(t, err, c.refusal)
				return
			}
			require.NoError(t, err)
			require.Equal(t, c.founders, slices.Sorted(maps.Keys(offer.Founders)))
			require.Equal(t, c.answers[c.source].Last, offer.Lineage.last().Base)
		})
	}
}
