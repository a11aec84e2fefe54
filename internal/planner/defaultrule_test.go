package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

func TestANumberOfPeersIsSavedOnlyIfTheMapMakesItEvident(t *testing.T) {
	for name, c := range map[string]struct {
		peers []int
		spoil func(*layout, *Options)
		saved int
	}{
		"all have three":                 {peers: []int{3, 3, 3}, saved: 3},
		"one lacks, one has an extra":    {peers: []int{1, 3, 3, 3, 4}, saved: 3},
		"all have five":                  {peers: []int{5, 5, 6}, saved: 5},
		"one may be meant to have five":  {peers: []int{3, 3, 5}},
		"one may be meant to have three": {peers: []int{3, 5, 5}},
		"most have an extra":             {peers: []int{3, 4, 4}},
		"half have an extra":             {peers: []int{3, 4}},
		"it outlasts no loss":            {peers: []int{1, 1, 2}},
		"no region":                      {},
		"a gap may hide more":            {peers: []int{3}, spoil: func(l *layout, _ *Options) { l.gaps = 1 }},
		"so may other keys":              {peers: []int{3}, spoil: func(_ *layout, o *Options) { o.Range.End = []byte("m") }},
		"only a backup says so":          {peers: []int{3}, spoil: func(l *layout, _ *Options) { l.regions[0].unconfirmed = true }},
		"it is two, and moving":          {peers: []int{3}, spoil: func(l *layout, _ *Options) { l.orders = []client.Order{{Region: region.Region{ID: 1}}} }},
		"a store keeps claims":           {peers: []int{3}, spoil: func(l *layout, _ *Options) { l.stores[0].KeepsClaims = true }},
		"a rule has one":                 {peers: []int{3}, spoil: func(l *layout, _ *Options) { l.index[0].Peers = 3 }},
		"it is given":                    {peers: []int{3, 5}, spoil: func(_ *layout, o *Options) { o.Peers = 2 }, saved: 2},
	} {
		w, options := newWorld(t, 6, 0, 0), usual
		for _, count := range c.peers {
			w.put(1000, []uint64{1, 2, 3, 4, 5, 6}[:count]...)
		}
		l := w.layout()
		if c.spoil != nil {
			c.spoil(l, &options)
		}
		rule, differs := l.defaultRule(&options)
		require.Equal(t, c.saved, rule.Peers, name)
		require.Equal(t, c.saved != 0, differs, name)
	}
}

func TestASavedNumberOfPeersChangesOnlyIfAnotherIsGiven(t *testing.T) {
	l, options := newWorld(t, 6, 0, 3).layout(), usual
	l.assume(placement.Rule{Name: placement.DefaultName, Peers: 5, Spread: []string{"rack"}})
	_, differs := l.defaultRule(&options)
	require.False(t, differs)
	options.Peers = 3
	rule, _ := l.defaultRule(&options)
	require.Equal(t, placement.Rule{Name: placement.DefaultName, Peers: 3, Spread: []string{"rack"}}, rule)
}
