package storenode

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/ledger"
	"quarry.example/quarry/region"
)

// Obey carries out an order's present step, once no survey is under way. The node calls it for each order that it is given.
func (n *Node) Obey(ctx context.Context, order client.Order) error {
	ctx, release := n.whileAlive(ctx)
	defer release()
	err := retry(ctx, mustWait, func() error { return n.obey(ctx, &order) })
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
	err := n.view.Load().Guard(guardsOf(order)...)
	n.changing.free()
	switch {
	case n.life.Err() != nil:
		return client.ErrOutdated
	case errors.Is(err, ledger.ErrNoTrace):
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
	if err != nil || !ledger.SameState(&held.Region, guard) {
		return ledger.ErrNoTrace
	}
	return fmt.Errorf("store %d does not have region %d on its disk", n.config.Store.ID, guard.ID)
}

// guardsOf returns the regions that a step replaces, in key order.
func guardsOf(order *client.Order) []region.Region {
	guards := []region.Region{order.Region}
	if order.Step().Kind == client.Merge {
		guards = append(guards, order.Other)
		slices.SortFunc(guards, func(a, b region.Region) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
	}
	return guards
}

func (n *Node) obey(ctx context.Context, order *client.Order) (err error) {
	old, next := guardsOf(order), []region.Region{order.Region.Clone()}
	if err := n.view.Load().Guard(old...); err != nil {
		return err
	}
	if kind := order.Step().Kind; kind == client.AddPeer || kind == client.TransferLeader {
		if err := n.checkRoom(ctx, order); err != nil {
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
		next, err = n.split(ctx, order.Region, step.Keys)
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
	err = n.change(ctx, func(l *ledger.Ledger) (ledger.Edit, error) {
		edit, err := l.Reshape(old, next)
		return edit, cmp.Or(err, ctx.Err())
	})
	if err == nil {
		// Whoever hears next of the change finds it in the map. Without an answer, heartbeats bring that up to date.
		_ = n.announce(ctx, region.Range{Start: next[0].Range.Start, End: next[len(next)-1].Range.End})
	}
	return err
}

func (n *Node) checkRoom(ctx context.Context, order *client.Order) error {
	return n.config.Client.CheckRoom(ctx, order, func(yield func(region.Change) error) error {
		now, err := n.Timestamp(ctx)
		if err != nil {
			return err
		}
		return n.config.Engine.History(order.Region.Range, 0, now, yield)
	})
}

func (n *Node) keys(ctx context.Context, keys region.Range, yield func(key []byte) error) error {
	now, err := n.Timestamp(ctx)
	if err != nil {
		return err
	}
	return n.config.Engine.Contents(keys, now, func(c region.Change) error { return yield(c.Key) })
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
	return append(pieces, parent), nil
}
