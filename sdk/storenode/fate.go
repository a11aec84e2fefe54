package storenode

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// fate is what has become of a leaving region.
type fate int

const (
	undecided fate = iota
	handedOver
	// The taker has been removed, and with maybeServed some writes may have been lost with it.
	neverServed
	maybeServed
)

var (
	errNotWhole = errors.New("since a reset, restore or forced recovery, some store has yet to report or a give-up to be repeated: see `quarry stores`")
	errUnproven = errors.New("the map has other regions there, and nothing shows that they came from this one: if they are wrong, reset the range")
)

// askFate decides on positive records alone, or says what it waits for.
func (n *Node) askFate(r *region.Region, receipt bool) (fate, error) {
	// The stores come first: once the taker has been removed, no report of it can change the map.
	stores, err := n.config.Client.AllStores(n.life)
	if err != nil {
		return undecided, err
	}
	removed := slices.ContainsFunc(stores, func(s client.Store) bool { return s.ID == r.Leader && s.Removed })
	if !receipt && !removed {
		return undecided, fmt.Errorf("store %d has given no receipt, and has not been removed", r.Leader)
	}
	back := neverServed
	// Only a store that answers roll calls is known to wait for the map.
	if receipt || !slices.ContainsFunc(stores, func(s client.Store) bool { return s.ID == r.Leader && s.AnswersRollCalls }) {
		back = maybeServed
	}
	shown, err := n.lookFor(r)
	switch {
	case err != nil:
		return undecided, err
	case receipt && shown.confirmed, shown.descendant && !shown.forgotten && !shown.behind:
		return handedOver, nil
	case shown.unmoved && removed:
		return back, nil
	case shown.unmoved:
		return undecided, fmt.Errorf("the map does not show store %d as its leader yet", r.Leader)
	}
	// The map has forgotten, perhaps since the first list.
	again, err := n.storesSince(stores)
	switch {
	case err != nil || !client.MapIsWhole(stores) || !client.MapIsWhole(again):
		return undecided, cmp.Or(err, errNotWhole)
	case receipt && (shown.later || !removed):
		// The taker has served it, and whoever had the missing keys last has been given up.
		return handedOver, nil
	case shown.current:
		return undecided, errUnproven
	case slices.ContainsFunc(stores, func(s client.Store) bool { return s.GivenUp }):
		back = maybeServed
	case shown.later, stores[0].Restored:
		// They may be on a store that the list lacks. The backup need not show the move, and a reset wipes out what it does show.
		return undecided, fmt.Errorf("it may have moved on to a store that a restore or forced recovery has lost: start the stores that are left, "+
			"and if none has it, run `quarry store remove %d --give-up-keys`", r.Leader)
	}
	if err := n.checkNewest(r, stores); err != nil {
		return undecided, err
	}
	return back, nil
}

// checkNewest fails if another store has named a copy of some of r's keys that is no older. The map shows no such copy.
func (n *Node) checkNewest(r *region.Region, stores []client.Store) error {
	for i := range stores {
		s := &stores[i]
		if s.ID != n.config.Store.ID && slices.ContainsFunc(s.Kept, func(kept region.Region) bool { return kept.Range.Overlaps(r.Range) && kept.CompareState(r) >= 0 }) {
			return errNewerCopy(s.ID)
		}
	}
	return nil
}

func errNewerCopy(store uint64) error {
	return fmt.Errorf("store %d has a newer copy of some of its keys", store)
}

// showing is what the map has of a leaving region's keys.
type showing struct {
	// unmoved says that it has the region as it was before its release, and knows that to be current.
	unmoved bool
	// later says that it has seen some of them in the state that was handed over, or a later one. current says that not
	// only an unconfirmed region shows that, and confirmed that a store has reported them so. A wrong report can do all three.
	later, current, confirmed bool
	// descendant says that such a report had the region's own ID, or was the taker's.
	descendant bool
	// forgotten says that a reset or restore has left some without a report. behind says that others are in an
	// earlier state, or are what is left of a region.
	forgotten, behind bool
}

func (n *Node) lookFor(r *region.Region) (shown showing, _ error) {
	before := *r
	before.Term--
	for span, err := range n.config.Client.Scan(n.life, r.Range, region.Filter{}) {
		if err != nil {
			return shown, err
		}
		later := span.Epoch.Version > r.Epoch.Version || span.IsGap() && span.Epoch.Version == r.Epoch.Version ||
			span.ID == r.ID && span.CompareState(r) >= 0
		shown.later, shown.current = shown.later || later, shown.current || later && !span.Unconfirmed()
		switch {
		case span.Unconfirmed() || span.IsGap() && span.Epoch.Version == 0:
			shown.forgotten = true
		case span.IsGap() || !later:
			shown.behind, shown.unmoved = true, sameState(&span.Region, &before)
		default:
			shown.confirmed, shown.descendant = true, shown.descendant || span.ID == r.ID || span.Leader == r.Leader
		}
	}
	return shown, nil
}
