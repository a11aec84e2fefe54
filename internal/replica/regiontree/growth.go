package regiontree

import (
	"fmt"
	"maps"

	"quarry.example/quarry/region"
)

// From Rules4 on, each store has an account of the memory that its reports have added to the map.
// Its merges lower the account, and so does time. A report that would take it past the allowance is
// refused, so a sick store stops itself and no other.
//
// Prices depend only on the log, never on how a replica happens to have laid out its memory.

const (
	// spanPrice is about what a region or a gap takes in the tree and the size index, apart from its key.
	spanPrice = 128
	// shortKeyBytes is about how much of a key it shares with its neighbours, which is not kept again.
	shortKeyBytes = 64
	// stretchPrice is for an ID with no used one beside it, which will one day be a run of its own. That
	// is far more than a run takes, because runs are kept for good.
	stretchPrice = 1000
	// forgivenPerMilli is how fast an account falls. It pays for what a store splits off and others merge.
	forgivenPerMilli = 1
)

// account is what a store had added at a time of the log's clock.
type account struct {
	bytes  uint64
	millis int64
}

func (a account) at(nowMillis int64) uint64 {
	return a.bytes - min(a.bytes, uint64(max(nowMillis-a.millis, 0))*forgivenPerMilli)
}

// growth is what a report that reshapes the map adds, and what it frees apart from whole spans.
type growth struct {
	spans, bytes, freedBytes uint64
	// kept is the price of what it adds to the holdings, and replaced at most that of what it takes out of them.
	kept, replaced uint64
	// keyBytes is the length of its longest key.
	keyBytes int
	// skips says that its ID has no used one beside it, and joins that it has two.
	skips, joins bool
}

// priceOfKey counts the rest of a long key twice, which leaves room for a copy in a snapshot or a branch.
func priceOfKey(length int) uint64 { return uint64(length + max(length-shortKeyBytes, 0)) }

// keyPrice is what an account is charged for a key.
func (t *Tree) keyPrice(key []byte) uint64 {
	if t.rules < Rules5 {
		return uint64(len(key))
	}
	return priceOfKey(len(key))
}

// priceGrowth fills in t.growth for a report over t.overlap, and refuses one that its store cannot afford.
func (t *Tree) priceGrowth(r *region.Report, own uint32) error {
	if t.rules < Rules4 {
		return nil
	}
	o, g := &t.overlap, &t.growth
	newStart, newEnd := bit(!o.sameStart), bit(!o.sameEnd)
	*g = growth{spans: newStart + newEnd, freedBytes: o.innerKeyBytes, keyBytes: max(len(r.Range.Start), len(r.Range.End))}
	g.bytes = g.spans*spanPrice + newStart*t.keyPrice(r.Range.Start) + newEnd*t.keyPrice(r.Range.End)
	g.kept, g.replaced = g.bytes, o.narrowPrice
	// Looking at the neighbours would slow the first load of a map, and a few runs cost nothing.
	if own == 0 && t.tombstones.runs.count >= t.limits.freeRuns && !t.wasUsed(r.ID) {
		below, above := t.wasUsed(r.ID-1), t.wasUsed(r.ID+1)
		g.skips, g.joins = !below && !above, below && above
		g.bytes += bit(g.skips) * stretchPrice
		g.kept += bit(g.skips) * runPrice
		g.freedBytes += bit(g.joins) * stretchPrice
	}
	return t.checkAllowance(r.Leader, g)
}

func (t *Tree) checkAllowance(store uint64, g *growth) error {
	b := t.stores.book(store)
	if g.bytes == 0 || t.admitted || t.withinClaim(b, g) {
		return nil
	}
	if b.account.at(t.now)+g.bytes > t.limits.allowance {
		return fmt.Errorf("store %d has used up its allowance for growing the map: it has made too many regions or gaps, "+
			"or left too many IDs unused between those that it reports", store)
	}
	if t.rules >= Rules5 && g.kept > g.replaced {
		return t.checkHoldings(store, g)
	}
	return nil
}

// chargeGrowth enters t.growth in a store's account, once the map has changed from so many spans.
func (t *Tree) chargeGrowth(store, spansBefore uint64) {
	if t.rules < Rules4 {
		return
	}
	g := &t.growth
	t.enter(store, g.bytes, g.freedBytes+(spansBefore+g.spans-t.spans())*spanPrice)
	t.raiseClaim(t.stores.book(store))
	if t.rules >= Rules5 && g.skips {
		t.tombstones.skipped.add(store, 1)
	} else if g.joins {
		t.tombstones.skipped.subtract(store, 1)
	}
}

func (t *Tree) enter(store, added, freed uint64) {
	a := &t.stores.book(store).account
	*a = account{bytes: a.at(t.now) + added, millis: t.now}
	lower(&a.bytes, freed)
}

// refunds is the price of what wide reports have detached. Only the sweep sees that, so it is paid when the
// debt ends, which is when every replica has seen it all.
type refunds struct {
	// accounts has that of the keys, for the stores that merged them away, and holdings that of the spans, for their holders.
	accounts, holdings ledger
}

func (r *refunds) clone() refunds { return refunds{maps.Clone(r.accounts), maps.Clone(r.holdings)} }

// noteRefund is for a span of a list, which is being swept.
func (t *Tree) noteRefund(list *detachedList, span *record) {
	holder := t.holderOf(span)
	if t.rules < Rules5 {
		lower(&t.stores.books[holder].holdings, span.price())
		return
	}
	t.sweeper.refunds.add(list.store, t.stores.ids[holder], span)
	if s := t.snapshotter; s != nil && s != list.snapshotter {
		s.refunds.add(list.store, t.stores.ids[holder], span)
	}
}

func (r *refunds) add(merger, holder uint64, span *record) {
	r.accounts.add(merger, priceOfKey(int(span.keyBytes)))
	r.holdings.add(holder, span.price())
}

func (t *Tree) payRefunds() {
	for store, bytes := range t.sweeper.refunds.accounts {
		t.enter(store, 0, bytes)
	}
	for store, bytes := range t.sweeper.refunds.holdings {
		lower(&t.stores.book(store).holdings, bytes)
	}
	t.sweeper.refunds = refunds{}
}

// wasUsed reports whether an ID is in the map or has left it.
func (t *Tree) wasUsed(id uint64) bool { return t.knows(id) || t.tombstones.runs.version(id) != 0 }
