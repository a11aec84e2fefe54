package rebalance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
)

// AwaitCordon waits until a cordoned store can be stopped: it leads nothing, no order will change that, and each of its
// regions of three peers or more has a healthy majority elsewhere, on stores that have spoken since the call began.
// If no planner is running, it moves the leaders itself.
func AwaitCordon(ctx context.Context, c *client.Client, store uint64, waiting func(what string)) error {
	w := &cordonWait{store: store, heard: map[uint64]time.Time{}, words: map[uint64]int{}}
	return await(ctx, waiting, func() (string, error) { return w.look(ctx, c) })
}

// cordonWait is what has been seen while waiting for one store.
type cordonWait struct {
	store uint64
	roster
	// words counts how often each store's time in heard has changed. beganMillis is the latest of the first of those times.
	heard       map[uint64]time.Time
	words       map[uint64]int
	beganMillis int64
	// underWay has, by region, the orders whose present step can no longer be held back.
	underWay map[uint64]*client.Order
}

func (w *cordonWait) look(ctx context.Context, c *client.Client) (awaited string, err error) {
	// The orders come first, so that one which ends meanwhile is seen in the map.
	orders, ordersErr := c.Orders(ctx)
	stores, storesErr := c.Stores(ctx)
	planners, err := c.Planners(ctx)
	if err = cmp.Or(ordersErr, storesErr, err); err != nil {
		return "", err
	}
	if w.note(stores, orders); !w.isCordoned(w.store) {
		return "", errors.New("its cordon has been ended meanwhile")
	}
	leads, awaited, err := w.scan(ctx, c, region.Filter{Store: w.store})
	coming := slices.IndexFunc(orders, func(o client.Order) bool {
		return slices.ContainsFunc(o.Steps[o.Index:], func(s client.Step) bool { return s.Store == w.store && s.Kind != client.RemovePeer })
	})
	switch {
	case err != nil:
	case leads && !planners.Active():
		_, err = lookAt(ctx, c, region.Range{}, Cordon, false)
	case !leads && coming >= 0:
		awaited = fmt.Sprintf("order %d, which brings it a region, to end", orders[coming].ID)
	case awaited == "":
		// Only a scan of everything shows the gaps.
		_, awaited, err = w.scan(ctx, c, region.Filter{})
	}
	return awaited, err
}

func (w *cordonWait) note(stores []client.Store, orders []client.Order) {
	for _, s := range stores {
		if w.byID == nil {
			w.beganMillis = max(w.beganMillis, s.Heard.UnixMilli())
		} else if !s.Heard.Equal(w.heard[s.ID]) {
			w.words[s.ID]++
		}
		w.heard[s.ID] = s.Heard
	}
	w.roster, w.underWay = newRoster(stores), map[uint64]*client.Order{}
	for i := range orders {
		if orders[i].Delivered {
			w.underWay[orders[i].Region.ID] = &orders[i]
		}
	}
}

// scan returns whether the store leads a region, and what keeps it from being stopped.
func (w *cordonWait) scan(ctx context.Context, c *client.Client, filter region.Filter) (leads bool, awaited string, _ error) {
	for span, err := range c.Scan(ctx, region.Range{}, filter) {
		switch {
		case err != nil:
			return false, "", err
		case span.Leader == w.store && len(span.Peers) == 1:
			return false, "", fmt.Errorf("region %d has no other peer to lead it: drain the store, or do without those keys while it is stopped", span.ID)
		case span.Leader == w.store:
			leads, awaited = true, "its regions to get other leaders"
		case awaited == "":
			awaited = w.awaitedBy(span)
		}
	}
	return leads, awaited, nil
}

// awaitedBy says what a span that the store does not lead needs before that is stopped, or is empty.
func (w *cordonWait) awaitedBy(span *region.Span) string {
	if span.MayHide(w.byID[w.store].Unaccounted) {
		return fmt.Sprintf("some store to report the keys %s, which it may hold", keytext.Range(span.Range))
	}
	if len(span.Peers) <= 2 || !slices.Contains(span.Peers, w.store) {
		return ""
	}
	left := slices.Clone(span.Peers)
	tooFewWithout := func(absent func(peer uint64) bool) bool {
		left = slices.DeleteFunc(left, absent)
		return 2*len(left) <= len(span.Peers)
	}
	if tooFewWithout(func(peer uint64) bool { return w.isSilent(peer) || w.isCordoned(peer) || !span.CaughtUp(peer) }) {
		if at := slices.IndexFunc(span.Peers, func(peer uint64) bool { return peer != w.store && w.isCordoned(peer) }); at >= 0 {
			return fmt.Sprintf("store %d to be uncordoned: region %d needs one of the two, so each cordon waits for the other to end", span.Peers[at], span.ID)
		}
		return fmt.Sprintf("region %d to have a majority without it: another peer is silent or lagging", span.ID)
	}
	if tooFewWithout(func(peer uint64) bool { return !w.hasSpoken(peer, span) }) {
		return "the other peers of its regions to be heard from"
	}
	if o := w.underWay[span.ID]; o != nil && o.Step().Kind == client.RemovePeer && slices.Contains(left, o.Step().Store) && 2*(len(left)-1) <= len(span.Peers)-1 {
		return fmt.Sprintf("order %d, which drops a peer that region %d would need, to end or be cancelled", o.ID, span.ID)
	}
	return ""
}

// hasSpoken needs two words, since the first may have been on its way when the wait began. A store that takes no orders
// need not report, so the region's leader may speak for it.
func (w *cordonWait) hasSpoken(peer uint64, span *region.Span) bool {
	return w.words[peer] >= 2 || !w.byID[peer].TakesOrders && span.HeardMillis > w.beganMillis
}
