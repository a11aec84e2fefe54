package holdings

import (
	"errors"
	"fmt"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// Manifest goes with a region's data to its taker.
type Manifest struct {
	Claim
	// Cluster and Plan are the giver's cluster and generation when it was sent.
	Cluster, Plan uint64
}

// ErrNoTrace is client.ErrOutdated from a store that has no claim to the keys.
var ErrNoTrace = fmt.Errorf("%w: the store has none of the region's keys", client.ErrOutdated)

// SameState says whether two regions are one, at one epoch and term.
func SameState(a, b *region.Region) bool { return a.ID == b.ID && a.CompareState(b) == 0 }

// settled fails while the store's claims must stay as they are.
func (l Ledger) settled() error {
	if l.Paused || !l.Active() {
		return wait("store %d waits for a survey to end", l.Session.Store)
	}
	return nil
}

// Guard fails unless the store owns each region in just that state, and may change it.
func (l Ledger) Guard(guards ...region.Region) error {
	for i := range guards {
		here := l.Overlapping(guards[i].Range)
		switch {
		case !slices.ContainsFunc(here, func(c *Claim) bool { return c.State != Spare }):
			return ErrNoTrace
		case here[0].State != Owned || !SameState(&here[0].Region, &guards[i]):
			return client.ErrOutdated
		}
	}
	return l.settled()
}

// Reshape replaces regions by others with the same keys. Both are neighbours in key order.
func (l Ledger) Reshape(old, next []region.Region) (Edit, error) {
	if err := l.Guard(old...); err != nil {
		return Edit{}, err
	}
	claims := make([]*Claim, len(next))
	for i, r := range next {
		claims[i] = &Claim{Region: r, State: Owned, Horizons: l.horizons(r.Range)}
		for _, parent := range l.Overlapping(r.Range) {
			claims[i].Released = max(claims[i].Released, parent.Released)
		}
	}
	return Edit{Next: l.put(region.Range{Start: next[0].Range.Start, End: next[len(next)-1].Range.End}, claims...)}, nil
}

// Offer returns the manifest with which a region would be released to a taker.
func (l Ledger) Offer(guard region.Region, taker uint64) (Manifest, error) {
	edit, err := l.Release(guard, taker, 0, 0)
	if err != nil {
		return Manifest{}, err
	}
	return edit.Next.Send(edit.Next.Overlapping(guard.Range)[0])
}

// Release begins a move. It is never undone, except by a plan. now must have been taken since the region came here.
func (l Ledger) Release(guard region.Region, taker, move uint64, now region.Timestamp) (Edit, error) {
	if err := l.Guard(guard); err != nil {
		return Edit{}, err
	}
	c := *l.Overlapping(guard.Range)[0]
	c.Leader, c.Term, c.State, c.Move, c.Generation = taker, c.Term+1, Leaving, move, l.Plan.Generation
	c.Released = now
	return Edit{Next: l.put(c.Range, &c)}, nil
}

// Has says whether a claim is still as it was.
func (l Ledger) Has(c *Claim) bool { return slices.Contains(l.Overlapping(c.Range), c) }

// Send returns the manifest of a claim that is leaving. Its data must have been read before.
func (l Ledger) Send(c *Claim) (Manifest, error) {
	if !l.Has(c) {
		return Manifest{}, errors.New("the move has ended")
	}
	m := Manifest{Claim: *c, Cluster: l.Cluster, Plan: l.Plan.Generation}
	m.Horizons = horizonsOf(c.Range, 0, c.Horizons, []Horizon{{c.Range, l.Discarded}})
	return m, l.settled()
}

// Admit says why the store cannot take a region now. Spares are no obstacle.
func (l Ledger) Admit(m *Manifest) error {
	if err := errors.Join((&region.Report{Region: m.Region}).Validate(), l.settled()); err != nil {
		return err
	}
	switch {
	case m.Leader != l.Store:
		return fmt.Errorf("region %d is for store %d, and this is store %d", m.ID, m.Leader, l.Store)
	case m.Cluster != l.Cluster || m.Plan < max(l.Plan.Generation, 1):
		return fmt.Errorf("region %d was sent in another cluster, or before the last survey", m.ID)
	case m.Plan > l.Plan.Generation:
		return wait("store %d has yet to save the last survey's plan", l.Store)
	}
	for _, c := range l.Overlapping(m.Range) {
		if c.State == Leaving {
			return wait("some of the keys have yet to leave store %d, in region %d", l.Store, c.ID)
		} else if c.State != Spare {
			return fmt.Errorf("store %d owns some of the keys, in region %d", l.Store, c.ID)
		}
	}
	return nil
}

// Take ends in the receipt for a move. taken says that the folder has that already.
func (l Ledger) Take(m *Manifest, taken bool) (Edit, error) {
	if taken && m.Leader == l.Store {
		return Edit{Next: l}, nil
	}
	if err := l.Admit(m); err != nil {
		return Edit{}, err
	}
	c := &Claim{Region: m.Region, State: Owned, Released: m.Released, Horizons: m.Horizons}
	return Edit{Next: l.put(c.Range, c), Clear: l.spares(c.Range), Receipts: []uint64{m.Move}}, nil
}

// spares returns keys if the store has any data there.
func (l Ledger) spares(keys region.Range) []region.Range {
	if len(l.Overlapping(keys)) == 0 {
		return nil
	}
	return []region.Range{keys}
}

// Forget follows the taker's receipt. If a plan has kept the claim, the receipt may be an old one, and every later copy
// lost. It then stays as a spare, with the rank that it left with, for the next survey.
func (l Ledger) Forget(c *Claim) (Edit, error) {
	switch err := l.settled(); {
	case !l.Has(c):
		return Edit{Next: l}, nil
	case err != nil:
		return Edit{}, err
	case c.Generation != l.Plan.Generation:
		return Edit{Next: l.put(c.Range, c.asSpare(c.Generation))}, nil
	default:
		return Edit{Next: l.put(c.Range), Clear: []region.Range{c.Range}}, nil
	}
}
