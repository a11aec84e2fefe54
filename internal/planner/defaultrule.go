package planner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

var errDefaultForRange = fmt.Errorf(`%w: --peers and --spread are saved for all keys, so for a range give them to "quarry rule set"`, client.ErrInvalid)

// readWithDefault is readLayout with the cluster's default rule as the options would have it. If they say so it saves that
// first, so that replicas judge drains and risks by what planners do. inForce says that the options add nothing to the saved rules.
func readWithDefault(ctx context.Context, c *client.Client, options *Options) (_ *layout, inForce bool, _ error) {
	if options.SaveDefault && !options.Range.Equal(region.Range{}) && (options.Peers != 0 || options.Spread != nil) {
		return nil, false, errDefaultForRange
	}
	l, err := readLayout(ctx, c, options.Range)
	if err != nil {
		return nil, false, err
	}
	rule, differs := l.defaultRule(options)
	if !differs {
		return l, rule.IsDefault(), nil
	} else if !options.SaveDefault {
		l.assume(rule)
		return l, false, nil
	} else if err := (&planner{layout: l, Options: *options}).chooseLabels(); err != nil {
		return nil, false, err
	}
	// Repairs go on while the cluster cannot take the rule.
	if err := c.SaveUnmetRule(ctx, rule); errors.Is(err, client.ErrInvalid) {
		return l, false, nil
	} else if err != nil {
		return nil, false, err
	}
	l, err = readLayout(ctx, c, options.Range)
	return l, true, err
}

// leaveToTheRule forgets what has been saved, or two planners could each undo the other's for ever.
func (o *Options) leaveToTheRule() { o.Peers, o.Spread = 0, nil }

// defaultRule returns what the cluster's default rule is to be, and whether that differs from the saved one.
func (l *layout) defaultRule(options *Options) (rule placement.Rule, differs bool) {
	saved := placement.Rule{Name: placement.DefaultName}
	if at := slices.IndexFunc(l.saved.Rules, func(r placement.Rule) bool { return r.Name == placement.DefaultName }); at >= 0 {
		saved = l.saved.Rules[at]
	}
	if rule = saved; !saved.IsDefault() || options.Only != 0 {
		return saved, false
	}
	if !l.keepOneCopy() {
		rule.Peers = cmp.Or(options.Peers, saved.Peers)
	}
	if rule.Peers == 0 && options.Range.Equal(region.Range{}) {
		rule.Peers = l.evidentPeers()
	}
	if options.Spread != nil {
		rule.Spread = options.Spread
	}
	return rule, rule.Peers != saved.Peers || (rule.Spread == nil) != (saved.Spread == nil) || !slices.Equal(rule.Spread, saved.Spread)
}

// assume takes a default rule as saved. It has no ends, so the index keeps its pieces.
func (l *layout) assume(rule placement.Rule) {
	l.saved.Rules = append(slices.DeleteFunc(slices.Clone(l.saved.Rules), func(r placement.Rule) bool { return r.Name == rule.Name }), rule)
	l.index = placement.NewIndex(l.saved.Rules)
}

// keepOneCopy says whether there are stores, and all keep claims.
func (l *layout) keepOneCopy() bool {
	return len(l.stores) > 0 && !slices.ContainsFunc(l.stores, func(s client.Store) bool { return !s.KeepsClaims })
}

// evidentPeers returns the number of peers that the regions without a rule are plainly meant to have, or 0.
//
// The map must be whole. Most regions at rest must have that number, which is odd and outlasts the loss of one, and
// none may have more than the one extra that an unfinished move leaves. Nor is any raised past what is safe.
func (l *layout) evidentPeers() int {
	if l.gaps > 0 || slices.ContainsFunc(l.stores, func(s client.Store) bool { return s.KeepsClaims }) {
		return 0
	}
	moving := map[uint64]bool{}
	for i := range l.orders {
		moving[l.orders[i].Region.ID] = true
	}
	var atRest [region.MaxPeers + 1]int
	counted, fewest, most := 0, region.MaxPeers, 0
	for i := range l.regions {
		r := &l.regions[i]
		if r.unconfirmed {
			return 0
		} else if !slices.ContainsFunc(l.index[r.piece:][:int(r.edges)+1], func(rule placement.Rule) bool { return rule.Peers == 0 }) {
			continue
		}
		if fewest, most = min(fewest, int(r.count)), max(most, int(r.count)); !moving[r.id] {
			atRest[r.count]++
			counted++
		}
	}
	usual := slices.IndexFunc(atRest[:], func(regions int) bool { return 2*regions > counted })
	if usual < placement.SafePeers || usual%2 == 0 || most > usual+1 || usual > placement.SafePeers && fewest < usual {
		return 0
	}
	return usual
}
