// Package plantest makes plans from answers that are in memory, for tests.
package plantest

import (
	"bytes"
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/plan"
)

// Answer is a plan.Answer with its claims. Leaderless and Swapping have, by ID, their Peers and Swapping.
type Answer struct {
	Store                       uint64
	KeepsClaims, Draining, Gone bool
	Plan                        plan.Name
	Claims                      []plan.Claim
	Leaderless, Swapping        map[uint64][]uint64
}

// Plan is a plan.Plan whose lists have been run.
type Plan struct {
	Kept, Outranked []plan.Held
	Grants          []plan.Grant
	Stuck           []plan.Stuck
}

// Claims lends each claim in the same memory, so that whoever keeps one finds it overwritten.
func Claims(answers []Answer) plan.Claims {
	var all []plan.Held
	for _, a := range answers {
		for _, c := range a.Claims {
			c.Peers, c.Swapping = a.Leaderless[c.ID], a.Swapping[c.ID]
			all = append(all, plan.Held{Claim: &c, Store: a.Store})
		}
	}
	slices.SortStableFunc(all, func(a, b plan.Held) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
	return func(yield func(plan.Held) bool) {
		lent := new(plan.Claim)
		for _, h := range all {
			if !yield(h.CopyTo(lent)) {
				return
			}
		}
	}
}

// Make is plan.Make.
func Make(answers []Answer, intactFrom region.Timestamp, preferred ...plan.Pick) (*Plan, error) {
	var heads []plan.Answer
	for _, a := range answers {
		heads = append(heads, plan.Answer{Store: a.Store, KeepsClaims: a.KeepsClaims, Draining: a.Draining, Gone: a.Gone, Plan: a.Plan, Listed: len(a.Claims)})
	}
	p, err := plan.Make(heads, Claims(answers), intactFrom, preferred...)
	if err != nil {
		return nil, err
	}
	return &Plan{collect(p.Kept), collect(p.Outranked), slices.Collect(p.Grants), slices.Collect(p.Stuck)}, nil
}

func collect(claims plan.Claims) (all []plan.Held) {
	for h := range claims {
		all = append(all, h.Clone())
	}
	return all
}
