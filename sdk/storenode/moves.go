package storenode

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/duty"
	"quarry.example/quarry/internal/holdings"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// Courier is the node's part in handing regions over. The Node decides when each step is safe. A manifest is bytes for
// the other store's Node.
type Courier interface {
	// Offer returns what AwaitVacancy returns on a store.
	Offer(ctx context.Context, store uint64, manifest []byte) error
	// Send tries once to hand keys over. It reads all that is left of their history, then calls manifest, and returns what
	// Take returns for both on the store. Nobody serves the keys until a try succeeds, so give one up only on silence,
	// as storehttp.Call does, and never because it takes long.
	Send(ctx context.Context, store uint64, keys region.Range, manifest func() ([]byte, error)) error
}

var errNoCourier = errors.New("this store moves no regions")

// offer asks a taker before a region is released, after which nobody serves its keys until they are taken.
func (n *Node) offer(ctx context.Context, order *client.Order) error {
	manifest, err := n.view.Load().Offer(order.Region, order.Step().Store)
	switch {
	case err != nil:
		return err
	case n.config.Courier == nil:
		return errNoCourier
	case order.Step().Kind == client.AddPeer && len(manifest.Peers) > 1:
		return errors.New("this store keeps one copy of a region, and names a second peer only while it moves")
	default:
		manifest.Peers = []uint64{manifest.Leader}
		return n.config.Courier.Offer(ctx, manifest.Leader, encode(manifest))
	}
}

func (n *Node) release(ctx context.Context, order *client.Order) error {
	now, err := n.Timestamp(ctx)
	if err != nil {
		return err
	}
	return n.change(ctx, func(l *holdings.Ledger) (holdings.Edit, error) {
		edit, err := l.Release(order.Region, order.Step().Store, rand.Uint64(), now)
		return edit, cmp.Or(err, ctx.Err())
	})
}

// deliver sends a claim until it has a receipt, and then forgets it. A plan can end that.
func (n *Node) deliver(c *holdings.Claim) {
	leaving := func(error) bool { return n.view.Load().Has(c) }
	manifest := func() ([]byte, error) {
		m, err := n.view.Load().Send(c)
		return encode(m), err
	}
	warnAt := time.Now().Add(time.Second)
	err := duty.Retry(n.life, leaving, func() error {
		_, err := manifest()
		if n.config.Courier == nil {
			err = errNoCourier
		} else if err == nil {
			err = n.config.Courier.Send(n.life, c.Leader, c.Range, manifest)
		}
		if err != nil && time.Now().After(warnAt) && leaving(err) {
			warnAt = time.Now().Add(time.Minute)
			n.config.Logger.Warn("a region has yet to leave, and nobody serves it: start its taker, or give that up and run `quarry survey`",
				"store", n.config.Store.ID, "region", c.ID, "to", c.Leader, "cause", err)
		}
		return err
	})
	if err == nil {
		_ = duty.Retry(n.life, mustWait, func() error {
			return n.change(n.life, func(l *holdings.Ledger) (holdings.Edit, error) { return l.Forget(c) })
		})
	}
}

// tellNewestClaim follows a process's first save, and each that takes a region. After the first it tells only of that region.
func (n *Node) tellNewestClaim(old, saved *view) error {
	var newest region.Timestamp
	for _, c := range saved.Claims {
		if old.unsaved != nil || !old.Has(c) {
			newest = max(newest, c.Released)
		}
	}
	return duty.Retry(n.life, refusal.Retryable, func() error { return n.config.Client.SaveNewestClaim(n.life, newest) })
}

func decodeManifest(encoded []byte) (*holdings.Manifest, error) {
	m := new(holdings.Manifest)
	if err := json.Unmarshal(encoded, m); err != nil {
		return nil, fmt.Errorf("the manifest cannot be read, as when its sender has not been upgraded: %w", err)
	}
	return m, nil
}

// AwaitVacancy returns once the store could take a region that is offered, or says why it cannot.
func (n *Node) AwaitVacancy(ctx context.Context, manifest []byte) error {
	m, err := decodeManifest(manifest)
	if err != nil {
		return err
	}
	if n.draining.Load() {
		return fmt.Errorf("store %d is being drained", n.config.Store.ID)
	}
	ctx, release := n.process.WhileAlive(ctx)
	defer release()
	return duty.Retry(ctx, mustWait, func() error { return n.view.Load().Admit(m) })
}

// Take is for a region that has been sent. Unless the store has taken it before, it calls save, which must add the region's
// history to the batch and do as Engine.Save. It returns nil once the store owns the region: that is the receipt.
func (n *Node) Take(ctx context.Context, manifest []byte, save func(Batch) (saves uint64, err error)) error {
	m, err := decodeManifest(manifest)
	if err != nil {
		return err
	}
	ctx, release := n.process.WhileAlive(ctx)
	defer release()
	// The saved bound must cover the history, whose giver may be lost before the next restore.
	if _, err := n.Timestamp(ctx); err != nil {
		return err
	}
	err = n.changeBy(ctx, save, func(l *holdings.Ledger) (holdings.Edit, error) {
		receipts, err := load[bool](n.config.Engine, receiptRecord(m.Move))
		if err != nil {
			return holdings.Edit{}, err
		}
		return l.Take(m, len(receipts) > 0)
	})
	if err != nil {
		return err
	}
	// Until the map has heard, the giver may be sent its order again, and must still know that it has obeyed.
	return n.announce(ctx, m.Range)
}
