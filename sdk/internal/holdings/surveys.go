package holdings

import (
	"fmt"
	"slices"

	"quarry.example/quarry/client"
)

// Standing is client.Holder's.
func (l Ledger) Standing() client.Standing {
	standing := client.Standing{KeepsClaims: true, Cluster: l.Cluster, Survey: l.Survey, Paused: l.Paused, Plan: l.Plan}
	for _, c := range l.Claims {
		if c.State == Leaving && !slices.Contains(standing.Takers, c.Leader) {
			standing.Takers = append(standing.Takers, c.Leader)
		}
		standing.Doubts = standing.Doubts || c.State == Doubted
		standing.Spares = standing.Spares || c.State == Spare
	}
	return standing
}

// Join comes before the store lists its claims. From then on the folder belongs to this process's cluster.
func (l Ledger) Join(survey uint64) (Edit, error) {
	if survey < l.Survey || survey == l.Survey && l.Cluster != l.Session.Cluster {
		return Edit{}, fmt.Errorf("store %d has joined survey %d, and cannot answer survey %d", l.Session.Store, l.Survey, survey)
	}
	l.Store, l.Cluster, l.Registration = l.Session.Store, l.Session.Cluster, l.Session.Registration
	l.Survey, l.Paused = survey, true
	return Edit{Next: l}, nil
}

// List is the store's answer.
func (l Ledger) List() []client.Claim {
	list := make([]client.Claim, len(l.Claims))
	for i, c := range l.Claims {
		switch list[i].Region, list[i].Released = c.Region, c.Released; c.State {
		case Leaving:
			list[i].Taker, list[i].Generation = c.Leader, c.Generation
		case Spare:
			if list[i].Spare, list[i].Generation, list[i].Rejoined = true, c.Generation, c.Rejoined; c.Move != 0 {
				list[i].Taker = c.Leader
			}
		default:
			if list[i].Doubted = c.State == Doubted; c.Move != 0 {
				list[i].Taker = c.Leader
			}
		}
	}
	return list
}

// Resume follows a survey that has ended with no plan.
func (l Ledger) Resume() Edit {
	l.Paused = false
	return Edit{Next: l}
}

// Adopt carries out a plan. No claim outlasts one that it was not listed for.
func (l Ledger) Adopt(plan *client.Plan) Edit {
	outranked := map[*Claim]bool{}
	for _, keys := range plan.Outranked {
		for _, c := range l.Overlapping(keys) {
			outranked[c] = true
		}
	}
	listed := l.Cluster == plan.Cluster && l.Survey == plan.Generation
	edit := Edit{Next: l.each(func(c *Claim) *Claim {
		if c.State == Spare || c.State == Doubted || outranked[c] || !listed {
			return c.asSpare(l.Plan.Generation)
		}
		if c.State == Leaving && !slices.Contains(plan.Roster, c.Leader) {
			c = &Claim{Region: c.Region, State: Owned, Released: c.Released, Horizons: c.Horizons}
			c.Leader, c.Term = l.Session.Store, c.Term+1
		}
		return c.among(plan.Roster)
	})}
	for _, grant := range plan.Grants {
		keys := grant.Region.Range
		c := &Claim{Region: grant.Region, State: Owned, Horizons: horizonsOf(keys, 0, []Horizon{{keys, plan.LostBefore}})}
		if grant.Spare == 0 {
			edit.Clear = append(edit.Clear, l.spares(keys)...)
		}
		edit.Next = edit.Next.put(keys, c)
	}
	next := &edit.Next
	next.Store, next.Registration = l.Session.Store, l.Session.Registration
	next.Cluster, next.Home, next.Paused, next.Plan = plan.Cluster, plan.Cluster, false, plan.PlanName
	return edit
}

// among returns c without peers that are off a roster, since the map takes no report of a store that it does not know.
func (c *Claim) among(roster []uint64) *Claim {
	next := *c
	next.Peers = slices.DeleteFunc(slices.Clone(c.Peers), func(peer uint64) bool { return peer != c.Leader && !slices.Contains(roster, peer) })
	if len(next.Peers) == len(c.Peers) {
		return c
	}
	next.Epoch.ConfVer++
	return &next
}
