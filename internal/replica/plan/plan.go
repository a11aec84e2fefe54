// Package plan decides who owns each key, from every store's answer to a survey. It is pure, and knows nothing of the map.
//
// The caller must have an answer from each store that has not been removed, all given while no store takes a copy of
// keys that it did not list.
package plan

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"quarry.example/quarry/region"
)

// Answer is what one store holds.
type Answer struct {
	Store uint64
	// KeepsClaims says that it has the only copy of what it owns. Otherwise its claims are copies, of which no plan picks one.
	KeepsClaims bool
	// Draining, which a cordon sets too, keeps it from being granted keys that it has no spare of.
	Draining bool
	// Gone says that it was removed before a restore, so that others may have taken its keys over.
	Gone bool
	// Plan is the last that it saved.
	Plan Name
	// Listed is how many claims it has.
	Listed int
}

// Name names an earlier plan, and has the IDs of the stores that it asked, in order.
type Name struct {
	Cluster, Generation uint64
	Roster              []uint64
}

// Claim is a store's record that it has some keys.
type Claim struct {
	Range region.Range
	ID    uint64
	// Generation is that of the store's last plan, or for a spare or one that is leaving, that under which it was last served.
	Generation uint64
	// Released is when any of its keys last left a store, or 0.
	Released region.Timestamp
	Epoch    region.Epoch
	Term     uint64
	// Taker is the store to which it is leaving, or was when it became a spare, or 0.
	Taker uint64
	// Rejoined is the mark with which a spare's folder came back under a new ID, if it did. It is only for the operator to see.
	Rejoined region.Mark
	// Peers are those of a copy that has no leader, and Swapping the two that it is exchanging, if it is.
	Peers, Swapping []uint64
	// Spare says that nobody serves it. Doubted says that its store has reason to think that a newer copy exists, or did.
	Spare, Doubted bool
	// Recent says that it began to leave under the store's last plan, and Missed that its taker was given up without having served it.
	Recent, Missed bool
	// Superseded says, of a store that keeps no claims, that the region went on without it.
	Superseded bool
}

// Grant gives a store keys that have no owner.
type Grant struct {
	Range region.Range
	Store uint64
	// From is the store's copy that they start from, or nil.
	From *Claim
	// Rivals has a copy of some of them from each other store that has one, unless the operator has picked From.
	// A plan with any must not be committed: writes change no claim, so no rank says which copy has the last.
	Rivals []Held
}

// Pick names a store's copy of a region, or with Region 0, all its copies.
type Pick struct{ Store, Region uint64 }

// Plan is the outcome of a survey. Its lists are in key order, and are worked out from the claims each time that they are run.
type Plan struct {
	// Kept stay as they are, but one whose taker has been removed returns to its giver. Outranked become spares, or without claims, are deleted.
	Kept, Outranked Claims
	// Grants cover the keys that Kept does not. They need the operator's consent.
	Grants iter.Seq[Grant]
	// Stuck are among Kept, and in the same order. They are only for the operator to see.
	Stuck iter.Seq[Stuck]
}

// Make returns the plan for answers, which are in order of store, and all their claims. An error says what the operator must do first.
// No store that was removed since their last plan may have served a claim that was released at intactFrom or later.
// A lost key starts from the first of preferred that has it.
func Make(answers []Answer, all Claims, intactFrom region.Timestamp, preferred ...Pick) (*Plan, error) {
	if err := cmp.Or(checkOneKind(answers), checkNoRivals(answers)); err != nil {
		return nil, err
	}
	p, claims := &Plan{Stuck: none[Stuck]}, where(all, func(_ int, h Held) bool { return !h.Spare })
	var lost []region.Range
	// outranked has the places among claims of those that lost keys may start from.
	var outranked marks
	if answers[0].KeepsClaims {
		var err error
		if outranked, err = judge(claims, answers, intactFrom); err != nil {
			return nil, err
		}
		p.Kept, p.Outranked = outranked.divide(claims)
		lost = uncovered(p.Kept)
	} else {
		lost = p.judgeCopies(claims, answers)
	}
	spares := func(yield func(Held) bool) {
		at := -1
		for h := range all {
			if !h.Spare {
				at++
			}
			if (h.Spare || outranked.has(at)) && !yield(h) {
				return
			}
		}
	}
	p.Grants = grant(lost, spares, answers, preferred)
	return p, nil
}

// compare ranks two copies of a key. Epochs come last, since they repeat after a loss, and a folder that was set aside may
// have a split that never counted. Of a region that is on both its giver and its taker, the taker's is better.
func compare(a, b Held) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Released, b.Released), a.Epoch.Compare(b.Epoch), cmp.Compare(a.Term, b.Term),
		cmp.Compare(min(b.Taker, 1), min(a.Taker, 1)), cmp.Compare(b.Store, a.Store))
}

// judge finds the claims that are outranked. One that is for any key has been succeeded for all of them, so
// none is kept in part. Nor is one kept that leads nowhere, though it still shows that worse ones are old.
func judge(claims Claims, answers []Answer, intactFrom region.Timestamp) (outranked marks, err error) {
	sweep(claims, func(a, b *open) {
		if a.Store == b.Store && err == nil {
			err = fmt.Errorf("store %d claims the same keys for regions %d and %d: mend it, or give it up", a.Store, b.ID, a.ID)
		}
		if compare(a.Held, b.Held) > 0 {
			outranked.add(b.at)
		}
	}, func(c *open) {
		_, awaited := find(answers, c.Taker)
		own, _ := find(answers, c.Store)
		// Had it been taken, one of these stores would still have its successor, or its taker would have said so.
		untaken := c.Recent && (c.Released >= intactFrom || c.Missed)
		if c.Doubted || answers[own].Gone || c.Taker != 0 && !awaited && !untaken {
			outranked.add(c.at)
		}
	})
	return outranked, err
}

func find(answers []Answer, store uint64) (at int, found bool) {
	return slices.BinarySearchFunc(answers, store, func(a Answer, store uint64) int { return cmp.Compare(a.Store, store) })
}

func checkOneKind(answers []Answer) error {
	if len(answers) == 0 {
		return errors.New("there is no store to ask: start one")
	}
	with := slices.IndexFunc(answers, func(a Answer) bool { return a.KeepsClaims })
	without := slices.IndexFunc(answers, func(a Answer) bool { return !a.KeepsClaims })
	if with >= 0 && without >= 0 {
		return fmt.Errorf("store %d keeps claims and store %d does not: remove the stores of one kind", answers[with].Store, answers[without].Store)
	}
	return nil
}

// checkNoRivals refuses two stores that have gone on apart, each under a plan that left the other out. Both may have
// confirmed writes to the same keys, and no rank says which matter. One cluster's plans follow each other.
func checkNoRivals(answers []Answer) error {
	for i, a := range answers {
		for _, b := range answers[:i] {
			if a.Plan.Cluster != b.Plan.Cluster && a.Plan.omits(b.Store) && b.Plan.omits(a.Store) {
				return fmt.Errorf("stores %d and %d have gone on apart, in clusters %d and %d, each without the other: leave one side out of --stores",
					b.Store, a.Store, b.Plan.Cluster, a.Plan.Cluster)
			}
		}
	}
	return nil
}

func (n Name) omits(store uint64) bool {
	_, asked := slices.BinarySearch(n.Roster, store)
	return n.Generation != 0 && !asked
}
