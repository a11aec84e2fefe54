package storenode

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

// versionLead is how far a region that is made anew starts ahead of the lost one. After a restore, the store that was
// given up can return and split its copy before the true leader has reported, and must still be outdated then.
const versionLead = 512

// Obey carries out an order's present step. The node calls it for each order that it is given.
func (n *Node) Obey(ctx context.Context, order client.Order) error {
	kind := order.Step().Kind
	err := n.awaitGuard(ctx, &order)
	switch {
	case errors.Is(err, errNoTrace):
		err = n.explainAbsence(&order.Region)
	case err != nil:
	case kind == client.Split || kind == client.Merge || kind == client.RemovePeer:
		err = n.Reshape(ctx, order)
	case n.config.Move == nil:
		err = fmt.Errorf("this store cannot %s", kind)
	default:
		err = n.config.Move(ctx, n, order)
	}
	if n.life.Err() != nil {
		// The step may be on disk, so it must not be declined.
		return client.ErrOutdated
	}
	return err
}

var (
	errNoTrace  = fmt.Errorf("%w: the store has none of the region's keys", client.ErrOutdated)
	errUnserved = errors.New("the map has not saved this store as the region's leader")
)

// awaitGuard is check, but waits for the region's verdict, which an order can overtake.
func (n *Node) awaitGuard(ctx context.Context, order *client.Order) error {
	for {
		n.mu.RLock()
		err := n.check(ctx, order)
		n.mu.RUnlock()
		if !errors.Is(err, errUnserved) {
			return err
		}
		wake.Sleep(ctx, firstPause)
	}
}

// check says why a step may not be carried out now. The caller holds mu.
func (n *Node) check(ctx context.Context, order *client.Order) error {
	kind, ended := order.Step().Kind, cmp.Or(ctx.Err(), context.Cause(n.life))
	here, some := n.copyOf(order.Region.Range)
	switch {
	case kind == client.Recreate && !some:
		return ended
	case kind == client.Recreate && here.Epoch.Version <= order.Region.Epoch.Version:
		return errStillHere(&here)
	case !some:
		return errNoTrace
	case kind == client.Recreate, !n.guarded(&order.Region), kind == client.Merge && !n.guarded(&order.Other):
		return client.ErrOutdated
	case !n.find(order.Region.Range.Start).served(), kind == client.Merge && !n.find(order.Other.Range.Start).served():
		return cmp.Or(ended, errUnserved)
	default:
		return ended
	}
}

// explainAbsence declines an order for a region that the store has lost, as with its disk. No report would ever end that.
func (n *Node) explainAbsence(guard *region.Region) error {
	// Only with a Courier does the Node know of every region that is leaving.
	if n.config.Courier == nil {
		return errNoTrace
	}
	held, err := n.config.Client.Locate(n.life, guard.Range.Start)
	if err != nil || !sameState(&held.Region, guard) {
		return errNoTrace
	}
	return fmt.Errorf("store %d does not have region %d on its disk", n.config.Store.ID, guard.ID)
}

// Reshape carries out a Split, Merge, AddPeer or RemovePeer under its guard: it saves the regions that result, and announces them.
func (n *Node) Reshape(ctx context.Context, order client.Order) error {
	old, next := []region.Region{order.Region}, []region.Region{order.Region.Clone()}
	switch step, r := order.Step(), &next[0]; step.Kind {
	case client.Split:
		var err error
		if next, err = n.split(ctx, order.Region, step.Keys); err != nil {
			return err
		}
	case client.Merge:
		// The neighbour stays, since it is the one whose stores the other has joined.
		old, *r = append(old, order.Other), order.Other
		slices.SortFunc(old, func(a, b region.Region) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
		r.Range, r.Epoch.Version = region.Range{Start: old[0].Range.Start, End: old[1].Range.End}, max(old[0].Epoch.Version, old[1].Epoch.Version)+1
	case client.AddPeer:
		r.Peers, r.Epoch.ConfVer = append(r.Peers, step.Store), r.Epoch.ConfVer+1
	case client.RemovePeer:
		r.Peers, r.Epoch.ConfVer = slices.DeleteFunc(r.Peers, func(peer uint64) bool { return peer == step.Store }), r.Epoch.ConfVer+1
	default:
		return fmt.Errorf("a step of kind %s reshapes no region", step.Kind)
	}
	var installed []*led
	err := n.change(ctx, &order, func() error { return n.config.Engine.SaveRegions(old, next) }, func() { installed = n.install(next, true) })
	if err == nil {
		// Whoever hears next of the change finds it in the map. Without an answer, heartbeats bring that up to date.
		n.announce(ctx, installed)
	}
	return err
}

// change checks the guard, saves and applies in one step, with no write open.
func (n *Node) change(ctx context.Context, order *client.Order, save func() error, apply func()) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.check(ctx, order); err != nil {
		return err
	}
	if err := n.fatal(save()); err != nil {
		return err
	}
	apply()
	return nil
}

func (n *Node) split(ctx context.Context, parent region.Region, cuts [][]byte) (pieces []region.Region, err error) {
	if len(cuts) == 0 {
		_, _, middle, err := n.config.Engine.Measure(parent.Range)
		if err != nil || bytes.Compare(middle, parent.Range.Start) <= 0 {
			return nil, cmp.Or(err, errors.New("the region has no second key to split at"))
		}
		cuts = [][]byte{middle}
	}
	first, err := n.config.Client.AllocateIDs(ctx, uint64(len(cuts)))
	if err != nil {
		return nil, err
	}
	parent.Epoch.Version++
	for i, cut := range cuts {
		piece := parent
		piece.ID, piece.Range.End, parent.Range.Start = first+uint64(i), cut, cut
		pieces = append(pieces, piece)
	}
	return append(pieces, parent), n.cover(Bounds{RegionID: first + uint64(len(cuts)) - 1})
}

// Recreated returns the region that a Recreate order asks for.
func Recreated(order client.Order) region.Region {
	r, store := order.Region, order.Step().Store
	r.Epoch, r.Term = region.Epoch{Version: r.Epoch.Version + versionLead, ConfVer: r.Epoch.ConfVer + 1}, r.Term+1
	r.Leader, r.Peers = store, []uint64{store}
	return r
}
