package storenode

import (
	"context"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

// The pause between two tries doubles from the first to the longest.
const firstPause, longestPause = 10 * time.Millisecond, 500 * time.Millisecond

// Courier is the node's part in handing regions over. The Node decides when each step is safe. What Forget and TakeBack change
// is on disk when they return, and an error from either stops the node. Each r is a region as Release gave it.
type Courier interface {
	// Leaving returns the regions that have been released, and neither forgotten nor taken back.
	Leaving() ([]region.Region, error)
	// Send tries once to get r and its history to r.Leader, and returns what Take returns there.
	Send(ctx context.Context, r region.Region) error
	// Taken says whether Take has ever saved r on this store.
	Taken(r region.Region) (bool, error)
	// Forget deletes r and its data.
	Forget(r region.Region) error
	// TakeBack replaces r by back, which Load is to return. Unless lost is 0, writes before it may be missing, so reads
	// of these keys from before it must be storefeed.ErrExpired. Here r can also be a region that Load returns, if a newer copy was given up.
	TakeBack(r, back region.Region, lost region.Timestamp) error
}

// Release carries out a TransferLeader under its guard. It calls save with the region as the next leader is to Take it, and
// then stops serving it. save must record that, so that Load leaves the region out and the Courier's Leaving has it.
// From then on the order may not be declined. A node with no Courier must do the rest by itself, across restarts too.
func (n *Node) Release(ctx context.Context, order client.Order, save func(next region.Region) error) error {
	if err := n.checkLossPassed(ctx); err != nil {
		return err
	}
	next := order.Region
	next.Leader, next.Term = order.Step().Store, next.Term+1
	err := n.change(ctx, &order, func() error { return save(next) }, func() {
		n.feed.Release(next.Range)
		at := n.search(next.Range.Start)
		n.regions[at].gone.Store(true)
		n.regions = slices.Delete(n.regions, at, at+1)
		if n.config.Courier != nil {
			n.depart(next)
		}
	})
	if err == nil && n.config.Courier == nil && !n.awaitVerdicts(n.life, next.Range) {
		return context.Cause(n.life)
	}
	return err
}

// depart sees a region off in the background. The caller holds mu.
func (n *Node) depart(r region.Region) {
	d := &r
	n.leaving = append(n.leaving, d)
	n.running.Go(func() {
		switch n.awaitFate(r) {
		case handedOver:
			n.settle(d, func() error { return n.config.Courier.Forget(r) })
		case neverServed:
			n.takeBack(d, 0)
		case maybeServed:
			n.retry(n.life, &r, func() error {
				now, err := n.Timestamp(n.life)
				if err == nil {
					n.takeBack(d, now)
				}
				return err
			})
		default:
		}
	})
}

// retry calls try until it succeeds or ctx ends, and logs why a leaving region waits for long.
func (n *Node) retry(ctx context.Context, r *region.Region, try func() error) bool {
	var logged time.Time
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := try()
		if err == nil {
			return true
		}
		if !wake.Sleep(ctx, pause) {
			return false
		}
		if pause == longestPause && time.Since(logged) > time.Minute {
			logged = time.Now()
			n.config.Logger.Warn("a region has yet to leave, and its data is kept", "store", n.config.Store.ID, "region", r.ID, "to", r.Leader, "cause", err)
		}
	}
}

// awaitFate sends a region until its fate is known. It is undecided if the node stops first.
func (n *Node) awaitFate(r region.Region) (decided fate) {
	ctx, stop := context.WithCancel(n.life)
	sent, receipt := make(chan struct{}), false
	go func() {
		defer close(sent)
		receipt = n.awaitVerdicts(ctx, r.Range) && n.retry(ctx, &r, func() error { return n.config.Courier.Send(ctx, r) })
	}()
	n.retry(ctx, &r, func() (err error) {
		// A taker that has been removed may never answer.
		select {
		case <-sent:
			decided, err = n.askFate(&r, receipt)
		case <-time.After(longestPause):
			decided, err = n.askFate(&r, false)
		}
		return err
	})
	stop()
	<-sent
	return decided
}

// takeBack leads a region again. Its version leaps, since a restore can bring back the taker, which may then split its copy.
func (n *Node) takeBack(d *region.Region, lost region.Timestamp) {
	back := d.Clone()
	back.Peers = slices.DeleteFunc(back.Peers, func(peer uint64) bool { return peer == d.Leader })
	back.Leader, back.Term, back.Epoch.ConfVer = n.config.Store.ID, back.Term+1, back.Epoch.ConfVer+1
	back.Epoch.Version += versionLead
	if n.settle(d, func() error { return n.config.Courier.TakeBack(*d, back, lost) }, back) {
		n.confirm(n.life, &back)
	}
}

// settle ends a handover, on disk and then in memory, with what the store leads in its place.
func (n *Node) settle(d *region.Region, save func() error, back ...region.Region) bool {
	if n.life.Err() != nil || n.fatal(save()) != nil {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.leaving = slices.DeleteFunc(n.leaving, func(other *region.Region) bool { return other == d })
	if len(back) > 0 {
		n.install(back, false)
	}
	return true
}
