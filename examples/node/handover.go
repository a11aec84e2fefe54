package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storenode"
)

// A region changes stores in four steps, and either node may be killed at any of them. Package storenode says when.
//
//  1. The leader saves that the region is leaving, and stops serving it.
//  2. It sends the region with its history, until it has a receipt.
//  3. The other saves them and reports the region. Once the map has saved that, it serves it and gives the receipt.
//  4. The first deletes its copy once the map shows the move. If the other is removed before, it takes the region back.

// parcel is a region on its way.
type parcel struct {
	Record  record
	History []region.Change
}

// move carries out the steps of orders that the library leaves to the node.
func (n *node) move(ctx context.Context, served *storenode.Node, order client.Order) error {
	step := order.Step()
	if step.Kind == client.Recreate {
		// Its history is lost, and feeds that need any are told so.
		now, err := served.Timestamp(ctx)
		if err != nil {
			return err
		}
		p := &parcel{Record: record{Region: storenode.Recreated(order), Since: now}}
		return served.Take(ctx, p.Record.Region, func() error { return n.save(p) })
	}
	if step.Kind == client.AddPeer && len(order.Region.Peers) > 1 {
		return errors.New("this node keeps one copy of a region, and names a second peer only while it moves")
	}
	if err := n.call(ctx, step.Store, http.MethodGet, &parcel{Record: record{Region: order.Region}}); err != nil {
		return err
	}
	if step.Kind == client.AddPeer {
		return served.Reshape(ctx, order)
	}
	return served.Release(ctx, order, func(next region.Region) error {
		leaving := n.engine.recordOf(next)
		leaving.Leaving = true
		return n.engine.replace(nil, []record{leaving}, func(*batch) {})
	})
}

func (n *node) Leaving() ([]region.Region, error) { return n.engine.regions(true), nil }

func (n *node) Send(ctx context.Context, r region.Region) error {
	if err := n.call(ctx, r.Leader, http.MethodGet, nil); err != nil {
		return err
	}
	var p parcel
	err := n.engine.versions(r.Range, func(c region.Change) error {
		p.History = append(p.History, c)
		return nil
	})
	if err != nil {
		return err
	}
	// This comes last, since history may be discarded while it is read.
	p.Record = n.engine.recordOf(r)
	return n.call(ctx, r.Leader, http.MethodPost, &p)
}

func (n *node) Forget(r region.Region) error {
	return n.engine.replace([]region.Region{r}, nil, func(b *batch) { b.clear(r.Range) })
}

func (n *node) TakeBack(_, back region.Region, lost region.Timestamp) error {
	kept := n.engine.recordOf(back)
	if lost != 0 {
		kept = record{Region: back, Since: lost}
	}
	return n.engine.replace(nil, []record{kept}, func(*batch) {})
}

func receiptOf(r *region.Region) []byte {
	return numberKey(receiptPrefix, r.ID, r.Term, r.Epoch.Version, r.Epoch.ConfVer)
}

// Taken also finds the receipts of older folders, which have no epoch.
func (n *node) Taken(r region.Region) (taken bool, err error) {
	err = errors.Join(n.engine.get(numberKey(receiptPrefix, r.ID, r.Term), &taken), n.engine.get(receiptOf(&r), &taken))
	return taken, err
}

func (n *node) take(ctx context.Context, p *parcel) error {
	return n.served.Take(ctx, p.Record.Region, func() error { return n.save(p) })
}

func (n *node) save(p *parcel) error {
	return n.engine.replace(nil, []record{p.Record}, func(b *batch) {
		b.put(receiptOf(&p.Record.Region), true)
		for _, c := range p.History {
			b.putChange(c)
		}
	})
}

// addressOf returns where a store serves HTTP.
func (n *node) addressOf(ctx context.Context, store uint64) (string, error) {
	stores, err := n.cluster.Stores(ctx)
	if err != nil {
		return "", err
	}
	at := slices.IndexFunc(stores, func(s client.Store) bool { return s.ID == store })
	if at < 0 {
		return "", fmt.Errorf("the cluster does not list store %d", store)
	}
	return stores[at].Labels[httpLabel], nil
}

// call sends a parcel to a store with POST. With GET it asks whether the store runs, and could take the parcel's keys.
func (n *node) call(ctx context.Context, store uint64, method string, p *parcel) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	address, err := n.addressOf(ctx, store)
	if err != nil {
		return err
	}
	body, err := json.Marshal(p)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, fmt.Sprintf("http://%s/stores/%d", address, store), bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		cause, _ := io.ReadAll(response.Body)
		return fmt.Errorf("store %d: %s", store, bytes.TrimSpace(cause))
	}
	return nil
}
