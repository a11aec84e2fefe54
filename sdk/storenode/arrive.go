package storenode

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

// AwaitVacancy returns once the store could take keys, which is when its own copy of them has left. It fails if the
// store has one that is not leaving. Ask it before Release, after which nobody serves the keys until they are taken.
func (n *Node) AwaitVacancy(ctx context.Context, keys region.Range) error {
	for {
		n.mu.RLock()
		here, some := n.copyOf(keys)
		n.mu.RUnlock()
		switch {
		case !some:
			return nil
		case here.Leader == n.config.Store.ID || !wake.Sleep(ctx, firstPause) || n.life.Err() != nil:
			return errStillHere(&here)
		}
	}
}

// Take is for a region that has been handed over, or is new. Unless the Courier has taken it before, it calls save, which must
// record the region, its history and that it was taken, all or none, so that Load returns it. It saves nothing once ctx has
// ended, or the giver may have been given up: the store may have told a roll call that it lacks the keys, so that another makes them anew.
//
// It returns nil once the map has saved this store as the leader: that is the receipt. If the region is on disk and
// the map has not saved it, the error is client.ErrOutdated, and the node goes on reporting it.
func (n *Node) Take(ctx context.Context, r region.Region, save func() error) error {
	if n.config.Courier == nil {
		return errors.New("a node needs a Courier to take regions")
	}
	err := n.arrive(r, n.config.Courier.Taken, func() error { return n.admit(ctx, &r) }, save)
	if err != nil {
		return err
	}
	if !n.confirm(ctx, &r) {
		return fmt.Errorf("%w: %w", client.ErrOutdated, errUnserved)
	}
	return nil
}

// Lead is Take for a node with no Courier, which has saved the region by itself. It returns once the map has answered
// or ctx has ended, and the region is served once the map has saved it.
func (n *Node) Lead(ctx context.Context, r region.Region) error {
	nothing := func() error { return nil }
	err := n.fatal(n.arrive(r, func(region.Region) (bool, error) { return false, nil }, nothing, nothing))
	if err == nil {
		n.confirm(ctx, &r)
	}
	return err
}

func (n *Node) arrive(r region.Region, taken func(region.Region) (bool, error), admit, save func() error) error {
	if err := (&region.Report{Region: r}).Validate(); err != nil {
		return err
	}
	if r.Leader != n.config.Store.ID {
		return fmt.Errorf("region %d is for store %d, and this is store %d", r.ID, r.Leader, n.config.Store.ID)
	}
	n.arriving.Lock()
	defer n.arriving.Unlock()
	if err := context.Cause(n.life); err != nil {
		return err
	}
	if before, err := taken(r); err != nil || before {
		return err
	}
	n.mu.RLock()
	here, some := n.copyOf(r.Range)
	n.mu.RUnlock()
	if some {
		return errStillHere(&here)
	}
	if err := admit(); err != nil {
		return err
	}
	if err := n.cover(Bounds{RegionID: r.ID}); err != nil {
		return err
	}
	if err := n.fatal(save()); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.install([]region.Region{r}, false)
	return nil
}

// admit keeps the store to its answers in roll calls. The one for a recreation begins after the giver has been given up, or
// an earlier recreation's ctx has ended. The caller holds arriving, so either that is seen here, or the roll call finds the region.
func (n *Node) admit(ctx context.Context, r *region.Region) error {
	if len(r.Peers) == 1 {
		return ctx.Err()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.life, cancel)()
	stores, err := n.config.Client.AllStores(ctx)
	if err != nil {
		return err
	}
	// No keys are made anew without a give-up.
	remakes := slices.ContainsFunc(stores, func(s client.Store) bool { return s.GivenUp })
	// A store may have been given up though the list does not say so: a restore can lose that, or the store, and before cluster
	// version 5 it was a plain removal.
	stores = slices.DeleteFunc(stores, func(s client.Store) bool { return s.Removed || s.Restored && s.Awaited })
	lost := slices.IndexFunc(r.Peers, func(peer uint64) bool {
		return peer != r.Leader && !slices.ContainsFunc(stores, func(s client.Store) bool { return s.ID == peer })
	})
	if lost < 0 && !remakes {
		return nil
	}
	// The giver is one of the peers. The map says which, or if that has forgotten, the giver has named its copy.
	held, err := n.config.Client.Locate(ctx, r.Range.Start)
	if err != nil {
		return err
	}
	held.Term++
	same := func(kept region.Region) bool { return kept.Range.Equal(r.Range) && kept.CompareState(r) == 0 }
	switch {
	case sameState(&held.Region, r) && slices.ContainsFunc(stores, func(s client.Store) bool { return s.ID == held.Leader }):
		return nil
	case lost >= 0 && !slices.ContainsFunc(stores, func(s client.Store) bool { return slices.ContainsFunc(s.Kept, same) }):
		return fmt.Errorf("region %d may come from store %d, which has been removed, is not registered or has not reported since a restore", r.ID, r.Peers[lost])
	}
	return n.checkNotRemade(ctx, r)
}

// checkNotRemade allows for a giver that answers no roll calls, or did not when a recreation asked, and so has not named its copy.
// An order that is still held back is ended by the region's report, which saves the keys.
func (n *Node) checkNotRemade(ctx context.Context, r *region.Region) error {
	orders, err := n.config.Client.Orders(ctx)
	for i := range orders {
		if o := &orders[i]; o.Delivered && o.Step().Kind == client.Recreate && o.Region.Range.Overlaps(r.Range) {
			return fmt.Errorf("order %d makes keys of region %d anew", o.ID, r.ID)
		}
	}
	return err
}

// confirm announces a region that has arrived, and says whether the map has saved it.
func (n *Node) confirm(ctx context.Context, r *region.Region) bool {
	n.mu.RLock()
	l := n.find(r.Range.Start)
	n.mu.RUnlock()
	// Only a region that is served can change or leave.
	if l == nil || l.ID != r.ID || l.Epoch != r.Epoch || l.known.Load() {
		return true
	}
	n.announce(ctx, []*led{l})
	n.followVerdicts()
	return l.known.Load()
}
