package regiontree

import "fmt"

// A store's account bounds how fast it grows the map, and its holdings bound how far. They are the price of what the
// map keeps for it now, so time takes nothing off them, and whoever merges or takes over its regions does.
//
// A region is held by its leader. From Rules5 on a gap is held by the store that led it or whose report
// began it, and a report that adds to the map is refused if its store would then hold more than the allowance.
//
// Takeovers and upgrades can leave a store with more. So it also has a claim, up to which it is never refused: the
// most that it has held, plus the regions that it has since taken over, less those taken over from it. Merges and resets
// leave that alone, since a wrong report looks like a merge, and what they remove must be able to return.

// runPrice is about what a stretch of unused IDs takes for good.
const runPrice = 32

// holderOf returns the store that a span counts against, or 0 for none.
func (t *Tree) holderOf(span *record) storeNumber {
	if span.peers.Len() == 0 {
		return span.counter
	}
	return t.leaderNumber(span)
}

// gapHolder is 0 under earlier rules, whose snapshots cannot say who holds a gap.
func (t *Tree) gapHolder(store storeNumber) storeNumber { return store * bit(t.rules >= Rules5) }

// priceOfSpan is 0 for the first, which no report has added.
func priceOfSpan(keyBytes int) uint64 { return bit(keyBytes > 0)*spanPrice + priceOfKey(keyBytes) }

func (r *record) price() uint64 { return priceOfSpan(int(r.keyBytes)) }

// handOver moves the price of a span, which is about to change, to a store, and returns the books of both.
func (t *Tree) handOver(span *record, store storeNumber) (from, to *book) {
	if from, to = &t.stores.books[t.holderOf(span)], &t.stores.books[store]; from != to {
		lower(&from.holdings, span.price())
		to.holdings += span.price()
	}
	return from, to
}

// raiseClaim waits for the debt to end. Until then the holdings have both a wide report and what it
// replaced, so a store could raise its claim by merging.
func (t *Tree) raiseClaim(b *book) {
	if t.sweeper.debt == 0 {
		b.claim = max(b.claim, b.holdings)
	}
}

// withinClaim reports whether a store only regains what it has lost. A claim is to spans, so it covers no skipped ID.
func (t *Tree) withinClaim(b *book, g *growth) bool {
	return t.rules >= Rules5 && !g.skips && b.holdings+g.kept <= b.claim+g.replaced
}

// mostHoldings leaves room for lists of peers, from cluster version 9. A heartbeat is never refused, and may give any region a list
// of 32 bytes. So it is the price of six million spans with such keys, whose shared prefixes take less than they pay for.
func (t *Tree) mostHoldings(keyBytes int) uint64 {
	const allowancePerSpan, usualKeyBytes = 178, 30
	if !t.bounded {
		return t.limits.allowance
	}
	return t.limits.allowance * uint64(spanPrice+min(keyBytes, usualKeyBytes)) / allowancePerSpan
}

// checkHoldings refuses to let a store add to the map what it has no room for.
func (t *Tree) checkHoldings(store uint64, g *growth) error {
	// Other stores may have used the IDs that it skipped.
	runs := min(t.tombstones.skipped[store], uint64(t.tombstones.runs.count))
	if t.stores.book(store).holdings+runs*runPrice+g.kept-g.replaced > t.mostHoldings(g.keyBytes) {
		return fmt.Errorf("store %d holds as much of the map as one store may: merge its regions or move them to other stores, "+
			"and reset the keys of gaps that it has left, or all keys if it has left many IDs unused", store)
	}
	return nil
}
