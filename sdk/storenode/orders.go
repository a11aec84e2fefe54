package storenode

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// Obey carries out an order's present step. The node calls it for each order that it is given.
func (n *Node) Obey(ctx context.Context, order client.Order) error {
	kind := order.Step().Kind
	n.mu.RLock()
	err := n.check(ctx, &order)
	n.mu.RUnlock()
	switch {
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

// check says why a step may not be carried out now. The caller holds mu.
func (n *Node) check(ctx context.Context, order *client.Order) error {
	kind, keys := order.Step().Kind, order.Region.Range
	if kind == client.Recreate {
		if i := n.search(keys.Start); i < len(n.regions) && n.regions[i].Range.Overlaps(keys) {
			return client.ErrOutdated
		}
	} else if !n.guarded(&order.Region) || kind == client.Merge && !n.guarded(&order.Other) {
		return client.ErrOutdated
	}
	return cmp.Or(ctx.Err(), context.Cause(n.life))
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
	err := n.change(ctx, &order, func() error { return n.config.Engine.SaveRegions(old, next) }, func() { installed = n.install(next) })
	if err == nil {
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

// Release begins a TransferLeader under its guard. It calls save with the region as the next leader is to Lead it, and
// then stops serving it. save must record that, so that Load leaves the region out. From then on the caller must get the
// region and its history to that store, across restarts too, and may not decline the order.
func (n *Node) Release(ctx context.Context, order client.Order, save func(next region.Region) error) error {
	next := order.Region
	next.Leader, next.Term = order.Step().Store, next.Term+1
	return n.change(ctx, &order, func() error { return save(next) }, func() {
		n.feed.Release(next.Range)
		at := n.search(next.Range.Start)
		n.regions = slices.Delete(n.regions, at, at+1)
	})
}

// Recreated returns the region that a Recreate order asks for.
func Recreated(order client.Order) region.Region {
	r, store := order.Region, order.Step().Store
	r.Epoch, r.Term = region.Epoch{Version: r.Epoch.Version + 1, ConfVer: r.Epoch.ConfVer + 1}, r.Term+1
	r.Leader, r.Peers = store, []uint64{store}
	return r
}
