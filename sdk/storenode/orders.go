package storenode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/duty"
	"quarry.example/quarry/internal/holdings"
	"quarry.example/quarry/region"
)

// Obey carries out an order's present step, once no survey is under way. The node calls it for each order that it is given.
func (n *Node) Obey(ctx context.Context, order client.Order) error {
	ctx, release := n.process.WhileAlive(ctx)
	defer release()
	err := duty.Retry(ctx, mustWait, func() error { return n.obey(ctx, &order) })
	if err != nil {
		// The step may have been done by an earlier call, or be on disk, and must not be declined then.
		if stale := n.checkUndone(&order); stale != nil {
			return stale
		}
	}
	return err
}

// checkUndone returns ErrOutdated unless a step is certain not to have happened.
func (n *Node) checkUndone(order *client.Order) error {
	if n.changing.take(n.life) != nil {
		return client.ErrOutdated
	}
	err := n.view.Load().Guard(duty.Guards(order)...)
	n.changing.free()
	switch {
	case n.life.Err() != nil:
		return client.ErrOutdated
	case errors.Is(err, holdings.ErrNoTrace):
		return n.explainAbsence(&order.Region)
	case mustWait(err):
		return nil
	default:
		return err
	}
}

// explainAbsence declines an order for a region that the map wrongly gives to this store. No report would ever end that.
func (n *Node) explainAbsence(guard *region.Region) error {
	held, err := n.config.Client.Locate(n.life, guard.Range.Start)
	if err != nil || !holdings.SameState(&held.Region, guard) {
		return holdings.ErrNoTrace
	}
	return fmt.Errorf("store %d does not have region %d on its disk", n.config.Store.ID, guard.ID)
}

func (n *Node) obey(ctx context.Context, order *client.Order) (err error) {
	old, next := duty.Guards(order), []region.Region{order.Region.Clone()}
	if err := n.view.Load().Guard(old...); err != nil {
		return err
	}
	if kind := order.Step().Kind; kind == client.AddPeer || kind == client.TransferLeader {
		if err := n.orders().CheckRoom(ctx, order, order.Region.Range); err != nil {
			return err
		}
	}
	switch step, r := order.Step(), &next[0]; step.Kind {
	case client.TransferLeader:
		if err := n.offer(ctx, order); err != nil {
			return err
		}
		return n.release(ctx, order)
	case client.Split:
		next, err = n.orders().Split(ctx, order.Region, step.Keys, false)
	case client.Merge:
		// The neighbour stays, since it is the one whose stores the other has joined.
		*r = order.Other
		r.Range, r.Epoch.Version = region.Range{Start: old[0].Range.Start, End: old[1].Range.End}, max(old[0].Epoch.Version, old[1].Epoch.Version)+1
	case client.AddPeer:
		err = n.offer(ctx, order)
		r.Peers, r.Epoch.ConfVer = append(r.Peers, step.Store), r.Epoch.ConfVer+1
	case client.RemovePeer:
		r.Peers, r.Epoch.ConfVer = slices.DeleteFunc(r.Peers, func(peer uint64) bool { return peer == step.Store }), r.Epoch.ConfVer+1
	default:
		err = fmt.Errorf("this store cannot %s", step.Kind)
	}
	if err != nil {
		return err
	}
	err = n.change(ctx, func(l *holdings.Ledger) (holdings.Edit, error) {
		edit, err := l.Reshape(old, next)
		return edit, cmp.Or(err, ctx.Err())
	})
	if err == nil {
		// Whoever hears next of the change finds it in the map. Without an answer, heartbeats bring that up to date.
		_ = n.announce(ctx, region.Range{Start: next[0].Range.Start, End: next[len(next)-1].Range.End})
	}
	return err
}

func (n *Node) orders() duty.Orders {
	return duty.Orders{Client: n.config.Client, Data: n.config.Engine, Now: n.Timestamp, Measure: n.config.Engine.Measure}
}
