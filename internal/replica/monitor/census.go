package monitor

import (
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

const (
	// regionSilence is how long a region may go unreported.
	regionSilence = 5 * time.Minute
	// maxSuspects is more than the orders that a census can be told of.
	maxSuspects = 1 << 14
)

// Census counts the regions that are at risk, as it is shown each one. It is for one goroutine.
type Census struct {
	// judge is nil if there are no rules.
	judge *placement.Judge
	// dead is false for a store that is down and takes no orders. It need not report on itself, so it is dead only where it lags too.
	dead, moving map[uint64]bool
	silentBefore int64
	// claiming has the stores that keep claims.
	claiming map[uint64]bool
	// unruled counts, by their peers and live copies, the regions whose number of peers no rule sets. byPeers counts those that are not moving.
	unruled [region.MaxPeers + 1][region.MaxPeers + 1]tally
	byPeers [region.MaxPeers + 1]uint64
	// suspects break a rule only as a region does half way through a move.
	suspects []suspect

	lacking, lastCopy, noMajority, lagging, breaking, silent, unconfirmed tally
}

// suspect is a region, and its number of peers if no rule sets that.
type suspect struct {
	id           uint64
	unruledPeers int
}

type tally struct{ regions, example uint64 }

func (t *tally) addIf(condition bool, more tally) {
	if condition && more.regions > 0 {
		t.regions, t.example = t.regions+more.regions, more.example
	}
}

func (t *tally) count() *quarryv1.GetRiskResponse_Count {
	return &quarryv1.GetRiskResponse_Count{Regions: t.regions, Example: t.example}
}

// NewCensus takes every store, removed ones too, and the pending orders.
func NewCensus(stores []*quarryv1.Store, orders []*quarryv1.Order, rules []placement.Rule) *Census {
	c := &Census{dead: map[uint64]bool{}, moving: map[uint64]bool{}, claiming: map[uint64]bool{}, silentBefore: time.Now().Add(-regionSilence).UnixMilli()}
	labels := map[uint64]map[string]string{}
	for _, s := range stores {
		if s.GetRemoved() || s.GetDown() {
			c.dead[s.GetId()] = s.GetRemoved() || s.GetTakesOrders()
		}
		if s.GetKeepsClaims() {
			c.claiming[s.GetId()] = true
		}
		if !s.GetRemoved() {
			labels[s.GetId()] = s.GetLabels()
		}
	}
	c.NoteOrders(orders)
	if len(rules) > 0 {
		c.judge = placement.NewJudge(rules, labels)
		c.judge.KeepsClaims = c.claiming
	}
	return c
}

// NoteOrders takes orders that were pending at some time during the count.
func (c *Census) NoteOrders(orders []*quarryv1.Order) {
	for _, o := range orders {
		c.moving[o.GetRegion().GetId()] = true
	}
}

// Count takes one span, and does not keep it.
func (c *Census) Count(span *region.Span) {
	if span.IsGap() {
		return
	}
	one, live, lags, copies := tally{1, span.ID}, 0, false, span.Peers
	// A claim has one copy. A second peer only names the other end of a move, and stays if that is cancelled.
	if c.claiming[span.Leader] {
		copies = []uint64{span.Leader}
	}
	for _, peer := range copies {
		if dead, down := c.dead[peer]; !down || !dead && span.CaughtUp(peer) {
			live, lags = live+1, lags || span.Roles != nil && !span.CaughtUp(peer)
		}
	}
	c.noMajority.addIf(2*live <= len(copies), one)
	c.lagging.addIf(lags, one)
	c.silent.addIf(span.HeardMillis < c.silentBefore, one)
	c.unconfirmed.addIf(span.Unconfirmed(), one)

	wanted, breaches := 0, placement.Breach(0)
	if c.judge != nil {
		first, _ := c.judge.Index.Find(span.Range)
		// Keys that name no tenant are shared for good, and put nothing at risk.
		wanted, breaches = c.judge.Index[first].Peers, c.judge.Breaches(&span.Region)&^(placement.TooFewPeers|placement.Shared)
	}
	// Half way through a move a region has one peer more, which may be beside the one that it replaces.
	switch {
	case breaches == 0:
	case breaches&^(placement.TooManyPeers|placement.Crowded) != 0, wanted != 0 && len(span.Peers) != wanted+1, len(c.suspects) == maxSuspects:
		c.breaking.addIf(true, one)
	case wanted != 0:
		c.suspects = append(c.suspects, suspect{id: span.ID})
	default:
		c.suspects = append(c.suspects, suspect{span.ID, len(span.Peers)})
	}
	if wanted != 0 {
		c.countCopies(one, live, wanted)
		return
	}
	c.unruled[len(copies)][live].addIf(true, one)
	if !c.moving[span.ID] {
		c.byPeers[len(copies)]++
	}
}

func (c *Census) countCopies(regions tally, live, wanted int) {
	c.lacking.addIf(live < wanted, regions)
	c.lastCopy.addIf(live < wanted && live <= 1, regions)
}

// Finish returns the counts, and may be called once. Where no rule says, a region should have as many peers as most do,
// but one that has a safe number needs no more.
func (c *Census) Finish() *quarryv1.GetRiskResponse {
	usual := 1
	for peers, regions := range c.byPeers {
		if regions > 0 && regions >= c.byPeers[usual] {
			usual = peers
		}
	}
	for n := range c.unruled {
		for live, regions := range c.unruled[n] {
			c.countCopies(regions, live, min(usual, max(n, placement.SafePeers)))
		}
	}
	for _, s := range c.suspects {
		c.breaking.addIf(!c.moving[s.id] || s.unruledPeers != 0 && s.unruledPeers != usual+1, tally{1, s.id})
	}
	return &quarryv1.GetRiskResponse{
		LackingCopies: c.lacking.count(), LastCopy: c.lastCopy.count(), NoMajority: c.noMajority.count(),
		Lagging: c.lagging.count(), BreakingRules: c.breaking.count(), Silent: c.silent.count(), Unconfirmed: c.unconfirmed.count(),
	}
}
