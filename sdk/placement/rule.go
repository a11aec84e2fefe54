// Package placement holds the rules that say where regions belong, and the settings of the planners that move them there.
// It does no I/O, and neither copies nor changes what it is given.
package placement

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/spread"
	"quarry.example/quarry/region"
)

// Limits on one rule.
const (
	// MaxPeers leaves room for the one more that a move takes.
	MaxPeers = region.MaxPeers - 1
	// SafePeers is the fewest that outlast the loss of one. A region is given more only if that is asked for, and after any repairs.
	SafePeers = 3
	// MaxSpread is how many labels peers can be spread over.
	MaxSpread = spread.MaxLabels

	maxTextBytes, maxSeparatorBytes = 256, 16
)

// Rule says how the regions of a range are to be placed. They are split at its ends.
//
// A key takes each of Peers, Require, Spread and Leaders from the narrowest rule that sets it. 0 and nil set nothing,
// and an empty list or selector lifts what a wider rule has set.
type Rule struct {
	Name  string
	Range region.Range
	// Peers is how many each region has.
	Peers int
	// Require chooses the stores that may hold a peer.
	Require Selector
	// Spread is the labels over whose values each region's peers are spread, the widest first.
	Spread []string
	// Leaders chooses the stores that lead, when one of them can.
	Leaders Selector
	// NoMerge keeps planners from merging regions, and Scatter also has them give stores equal numbers of regions, whatever
	// their sizes. No narrower rule lifts either.
	NoMerge, Scatter bool
	// SplitAfter divides the range, which must be all the keys with some prefix, into [Tenants]. Planners give each regions of its own.
	SplitAfter []byte
	// MaxBytes is a quota for each of those tenants, or without SplitAfter for the whole range. If that is a tenant, it replaces the wider rule's.
	MaxBytes uint64
	// TTL is for how much longer the rule holds, in the cluster's uptime. 0 is for good.
	TTL time.Duration

	// prefix is that of the tenants, in a piece of an Index.
	prefix *[]byte
}

// DefaultName is that of the rule which planners save, with the number of peers and their spread. It sorts before
// names that people choose, since of two rules for the same keys a planner of v0.7.0 lets the later name win.
const DefaultName = "+default"

// IsDefault reports whether r is that rule. From cluster version 8 it counts as wider than any other, even one for all keys.
func (r *Rule) IsDefault() bool {
	return r.Name == DefaultName && r.Range.Equal(region.Range{}) && r.Require == nil && r.Leaders == nil && len(r.SplitAfter) == 0 && r.MaxBytes == 0
}

// Tenants says how the rule's keys name their tenants.
func (r *Rule) Tenants() Tenants {
	return Tenants{Prefix: *cmp.Or(r.prefix, &r.Range.Start), Separator: r.SplitAfter}
}

// Selector chooses the stores that have, for each of its labels, one of the values.
type Selector map[string][]string

// Matches reports whether s chooses a store with these labels.
func (s Selector) Matches(labels map[string]string) bool {
	for label, values := range s {
		if value, has := labels[label]; !has || !slices.Contains(values, value) {
			return false
		}
	}
	return true
}

func (s Selector) String() string {
	var terms []string
	for _, label := range slices.Sorted(maps.Keys(s)) {
		terms = append(terms, label+"="+strings.Join(s[label], ","))
	}
	return strings.Join(terms, " ")
}

// Validate says why no cluster can have the rule, if none can.
func (r *Rule) Validate() error {
	words := append([]string{r.Name}, r.Spread...)
	for _, s := range []Selector{r.Require, r.Leaders} {
		for label, values := range s {
			if words = append(append(words, label), values...); len(values) == 0 {
				return errors.New("each label that chooses stores needs a value")
			}
		}
	}
	switch {
	case slices.ContainsFunc(words, func(word string) bool { return word == "" || len(word) > maxTextBytes || !utf8.ValidString(word) }):
		return fmt.Errorf("a rule's name, and each of its labels and values, is 1 to %d bytes of UTF-8", maxTextBytes)
	case r.Peers < 0 || r.Peers > MaxPeers:
		return fmt.Errorf("a rule asks for at most %d peers, since a move takes one more", MaxPeers)
	case len(r.Spread) > MaxSpread:
		return fmt.Errorf("peers can be spread over at most %d labels", MaxSpread)
	case len(r.SplitAfter) > maxSeparatorBytes:
		return fmt.Errorf("the separator that ends a tenant's name has at most %d bytes", maxSeparatorBytes)
	case len(r.SplitAfter) > 0 && !r.Range.Equal(keymap.Prefix(r.Range.Start)):
		return errors.New("a rule that splits after tenants' names is for the keys with some prefix, or for all keys")
	case r.TTL < 0:
		return errors.New("a rule's time cannot be negative")
	default:
		return r.Range.Validate()
	}
}

// CheckBeside says why a cluster cannot have both rules, if it cannot: some keys would have two, and neither is the narrower.
func (r *Rule) CheckBeside(other *Rule) error {
	if len(r.SplitAfter) > 0 && len(other.SplitAfter) > 0 && r.Range.Overlaps(other.Range) {
		return fmt.Errorf("the rule %q already divides some of these keys into tenants, and a key can have only one: change that rule, or drop it", other.Name)
	}
	both := slices.Index([]bool{
		r.Peers != 0 && other.Peers != 0, r.Require != nil && other.Require != nil, r.Spread != nil && other.Spread != nil, r.Leaders != nil && other.Leaders != nil,
		r.MaxBytes != 0 && other.MaxBytes != 0 && len(r.SplitAfter)+len(other.SplitAfter) == 0 && r.Range.Equal(other.Range),
	}, true)
	if both < 0 || !r.Range.Overlaps(other.Range) || r.Range.Covers(other.Range) != other.Range.Covers(r.Range) {
		return nil
	}
	return fmt.Errorf("the rule %q also sets %q for some of these keys, and neither range is a smaller part of the other: change that rule, or drop it",
		other.Name, []string{"peers", "require", "spread", "leaders", "max-bytes"}[both])
}

func compareEnds(a, b region.Range) int {
	if len(a.End) == 0 || len(b.End) == 0 {
		return cmp.Compare(len(b.End), len(a.End))
	}
	return slices.Compare(a.End, b.End)
}

// CheckStores says why stores with these labels cannot meet the rule, if they cannot.
func (r *Rule) CheckStores(stores []map[string]string) error {
	chosen := slices.DeleteFunc(slices.Clone(stores), func(labels map[string]string) bool { return !r.Require.Matches(labels) })
	unused := slices.IndexFunc(r.Spread, func(label string) bool {
		return !slices.ContainsFunc(stores, func(labels map[string]string) bool { _, has := labels[label]; return has })
	})
	switch {
	case len(r.Require) > 0 && len(chosen) == 0:
		return fmt.Errorf("no store has the labels %q", r.Require)
	case len(chosen) < r.Peers:
		return fmt.Errorf("%d peers need as many stores, and only %d may hold one", r.Peers, len(chosen))
	case len(r.Leaders) > 0 && !slices.ContainsFunc(chosen, r.Leaders.Matches):
		return fmt.Errorf("no store that may hold a peer has the leaders' labels, %q", r.Leaders)
	case unused >= 0:
		return fmt.Errorf("no store has the label %q, so peers cannot be spread over it", r.Spread[unused])
	default:
		return nil
	}
}
