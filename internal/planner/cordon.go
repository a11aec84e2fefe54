package planner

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

// noticeTime is how long a leader may take to count a silent peer as lagging.
const noticeTime = 2 * time.Second

const nextHeartbeats = "the next heartbeats of its regions"

// AwaitCordon waits until a cordoned store can be stopped: it leads nothing, no order will change that, and each of its
// regions of three peers or more has a healthy majority elsewhere. The map may be late, so those regions' leaders and their
// other peers must bear it out, in reports that were made at least noticeTime after the call began. It may be wrong too, so the store
// itself must then find its regions there. With trustMap it does without that.
// If no planner is running, it moves the leaders itself.
func AwaitCordon(ctx context.Context, c *client.Client, store uint64, trustMap bool, waiting func(what string)) error {
	w := newCordonWait(store, trustMap)
	return await(ctx, waiting, func() (string, error) { return w.look(ctx, c) })
}

func newCordonWait(store uint64, trustMap bool) *cordonWait {
	return &cordonWait{
		store: store, trustMap: trustMap, noticed: time.Now().Add(noticeTime),
		heard: map[uint64]time.Time{}, words: map[uint64]int{}, began: map[uint64]int64{}, freshAfter: map[uint64]int64{},
		unsure: map[uint64]int64{}, repeated: map[uint64]bool{}, late: map[uint64]uint64{}, wasLate: map[uint64]bool{},
	}
}

// cordonWait is what has been seen while waiting for one store.
type cordonWait struct {
	store    uint64
	trustMap bool
	roster
	// counting is set by the first look that begins after noticed.
	noticed  time.Time
	counting bool
	// words counts how often each store's time in heard has changed since that look. began has the times that it found.
	heard map[uint64]time.Time
	words map[uint64]int
	began map[uint64]int64
	// noticedAt is a log position from that look. freshAfter has, for each store that has since had answers to all its reports
	// from before that, a time after which whatever the map has heard from it was made later.
	noticedAt  uint64
	freshAfter map[uint64]int64
	// late has each store's LateReports. If that rises, nothing that it has sent so far counts, and once counting it wasLate.
	late    map[uint64]uint64
	wasLate map[uint64]bool
	// counted has the leaders whose heartbeats this look has counted.
	counted map[uint64]bool
	// unsure has the last heartbeat that was counted of each leader which does not say what it has on its way. repeated
	// has those that have been asked for later ones.
	unsure   map[uint64]int64
	repeated map[uint64]bool
	// underWay has, by region, the orders whose present step can no longer be held back.
	underWay map[uint64]*client.Order
	// readySince is a position from which every look has found the map to allow the stop, or 0.
	readySince uint64
}

func (w *cordonWait) look(ctx context.Context, c *client.Client) (awaited string, err error) {
	late := time.Now().After(w.noticed)
	if late && w.noticedAt == 0 {
		now, err := c.Size(ctx, region.Range{})
		if err != nil {
			return "", err
		}
		w.noticedAt = now.Position
	}
	// The orders come first, so that one which ends meanwhile is seen in the map.
	orders, ordersErr := c.Orders(ctx)
	stores, storesErr := c.Stores(ctx)
	planners, err := c.Planners(ctx)
	if err = cmp.Or(ordersErr, storesErr, err); err != nil {
		return "", err
	}
	w.note(stores, orders)
	w.counting = late
	if !w.isCordoned(w.store) {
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
	if err == nil && awaited == "" {
		awaited, err = w.awaitedIfLate(ctx, c)
	}
	if err == nil && awaited == "" {
		awaited = w.awaitRepeats()
	}
	if err != nil || awaited != "" {
		w.readySince = 0
		return awaited, err
	}
	if w.readySince == 0 && !w.trustMap {
		now, err := c.Size(ctx, region.Range{})
		if err != nil {
			return "", err
		}
		w.readySince = now.Position
	}
	return w.awaitedOfMap(ctx, c)
}

// awaitedIfLate follows the scans, which may have counted a late heartbeat that arrived after the stores were listed.
func (w *cordonWait) awaitedIfLate(ctx context.Context, c *client.Client) (awaited string, _ error) {
	stores, err := c.Stores(ctx)
	if slices.ContainsFunc(stores, func(s client.Store) bool { return w.counted[s.ID] && s.LateReports != w.late[s.ID] }) {
		awaited = nextHeartbeats
	}
	return awaited, err
}

// awaitRepeats has the heartbeats of unsure leaders count for nothing so far, since they may have waited to be sent.
func (w *cordonWait) awaitRepeats() (awaited string) {
	for leader, heard := range w.unsure {
		if !w.repeated[leader] {
			w.began[leader], w.repeated[leader], awaited = heard, true, nextHeartbeats
		}
	}
	return awaited
}

// awaitedOfMap says what is needed before the map can be believed, which a wrong report may have left without a gap.
func (w *cordonWait) awaitedOfMap(ctx context.Context, c *client.Client) (string, error) {
	survey, err := c.SurveyStatus(ctx)
	switch own := w.byID[w.store]; {
	case err != nil:
		return "", err
	case len(survey.Refused) > 0:
		return fmt.Sprintf("the map to show the regions of store %d, which it keeps refusing. If that lasts, `quarry status` says what to do", survey.Refused[0]), nil
	case w.trustMap:
		return "", nil
	case own.Down:
		return "", errUnchecked("it is down")
	case own.MapCheck == nil && (own.TakesOrders && !w.hasSpoken(w.store) || !w.counting):
		return "the store to be heard from", nil
	case own.MapCheck == nil:
		return "", errUnchecked("it does not list its regions, as no store or cluster from before v0.8.0 does")
	case own.MapCheck.After <= w.readySince:
		return "the store to check the map", nil
	case own.MapCheck.Differing != 0:
		return fmt.Sprintf("the map to show region %d as the store has it. "+
			`If that lasts, and "quarry status" finds nothing wrong, the store may be cut off from its peers: --trust-map goes by the map alone`, own.MapCheck.Differing), nil
	default:
		return "", nil
	}
}

func errUnchecked(cause string) error {
	return fmt.Errorf("the map allows it, but a wrong report could be hiding its regions, and the store cannot rule that out: %s. "+
		`If "quarry status" finds nothing wrong, accept that risk with --trust-map`, cause)
}

func (w *cordonWait) note(stores []client.Store, orders []client.Order) {
	for _, s := range stores {
		if !w.counting {
			w.began[s.ID] = s.Heard.UnixMilli()
		} else if !s.Heard.Equal(w.heard[s.ID]) {
			w.words[s.ID]++
		}
		w.heard[s.ID] = s.Heard
		if w.noticedAt != 0 && s.ReportsAfter > w.noticedAt && w.freshAfter[s.ID] == 0 {
			w.freshAfter[s.ID] = s.Heard.UnixMilli()
		}
		if s.LateReports != w.late[s.ID] {
			w.late[s.ID], w.began[s.ID], w.wasLate[s.ID] = s.LateReports, s.Heard.UnixMilli(), w.counting
			delete(w.repeated, s.ID)
		}
	}
	w.roster, w.underWay, w.counted = newRoster(stores), map[uint64]*client.Order{}, map[uint64]bool{}
	for i := range orders {
		if orders[i].Delivered {
			w.underWay[orders[i].Region.ID] = &orders[i]
		}
	}
}

// scan returns whether the store leads a region, and what keeps it from being stopped.
func (w *cordonWait) scan(ctx context.Context, c *client.Client, filter region.Filter) (leads bool, awaited string, _ error) {
	for span, err := range c.Scan(ctx, region.Range{}, filter) {
		if err != nil {
			return false, "", err
		}
		switch {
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
	if tooFewWithout(func(peer uint64) bool { return w.byID[peer].TakesOrders && !w.hasSpoken(peer) }) {
		return "the other peers of its regions to be heard from"
	}
	// A peer may reach the replicas and not its leader, which only that leader can tell.
	if w.counting && w.byID[span.Leader].ReportsAfter != 0 && w.freshAfter[span.Leader] == 0 {
		return fmt.Sprintf("store %d's earlier heartbeats to arrive", span.Leader)
	}
	if !w.counting || span.HeardMillis <= max(w.began[span.Leader], w.freshAfter[span.Leader]) {
		return w.nextHeartbeatsOf(span.Leader)
	}
	w.counted[span.Leader] = true
	if w.byID[span.Leader].ReportsAfter == 0 {
		w.unsure[span.Leader] = max(w.unsure[span.Leader], span.HeardMillis)
	}
	if o := w.underWay[span.ID]; o != nil && o.Step().Kind == client.RemovePeer && slices.Contains(left, o.Step().Store) && 2*(len(left)-1) <= len(span.Peers)-1 {
		return fmt.Sprintf("order %d, which drops a peer that region %d would need, to end or be cancelled", o.ID, span.ID)
	}
	return ""
}

func (w *cordonWait) nextHeartbeatsOf(leader uint64) string {
	if w.wasLate[leader] {
		return fmt.Sprintf("%s, since some from store %d may have been sent before the cordon", nextHeartbeats, leader)
	}
	return nextHeartbeats
}

// hasSpoken needs two words, since the first may have been on its way already.
func (w *cordonWait) hasSpoken(store uint64) bool { return w.words[store] >= 2 }
